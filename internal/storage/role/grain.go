package role

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// A keeper's grain remembers how far its block has been halved (placement/block.go). It rises at once, and falls only after
// the block has long been too small. It is on disk, so a restart of all keepers moves no borders either.
//
// A keeper that shows no card follows only the first keeper after each partition. So all who see one declare the finest grain,
// which gives the same lists, and take a coarser one together once it has gone.

const (
	// fallAfter outlasts most cuts.
	fallAfter = time.Hour
	// joinGap is the calendar's step for leaving the finest grain. A lab that is being upgraded is back within that.
	joinGap = budget.Refresh
)

type grain struct {
	log    *wal.Log
	value  uint8
	logged bool
	shown  uint8     // to the whole view
	fallAt peer.Time // or zero
}

// Restore implements wal.Keeper.
func (g *grain) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Grain {
		g.value, g.logged = min(r.U8(), peer.FinestGrain), true
	}
}

// Snapshot implements wal.Keeper.
func (g *grain) Snapshot(emit func(wire.Writer)) {
	if g.logged {
		emit(wire.Writer{wal.Grain, g.value})
	}
}

// Open takes the log, before it is restored.
func (r *Role) Open(log *wal.Log) {
	r.grain.log = log
	log.Attach(&r.grain)
}

// Resume says that the log has histories. If it has no grain, they are from before keepers shared lists, and the others may not yet.
func (r *Role) Resume() {
	if !r.grain.logged {
		r.grain.value = peer.FinestGrain
	}
}

// reviewCard is for a keeper. moved says that its view has changed.
func (r *Role) reviewCard(now peer.Time, moved bool) {
	if moved || r.grain.fallAt != 0 && now >= r.grain.fallAt {
		r.judgeGrain(now)
	}
	r.showCard(now)
}

// judgeGrain follows a keeper's view.
func (r *Role) judgeGrain(now peer.Time) {
	g, view, own := &r.grain, r.env.Overlay.Keepers(), partition.At(r.env.Self.ID)
	showsNoCard := func(k peer.Info) bool { card, has := view.Cards[k.ID]; return has && !card.NamesRun() }
	least, most := placement.Grains(view, own)
	settled := max(least, min(most, placement.DeclaredGrain(view, own, peer.FinestGrain-1)))
	next := max(g.value, settled)
	switch {
	case slices.ContainsFunc(view.List, showsNoCard):
		next, g.fallAt = peer.FinestGrain, 0
	case next <= most || view.Copied:
		g.fallAt = 0
	case g.fallAt != 0 && now >= g.fallAt:
		next, g.fallAt = settled, 0
	case next == peer.FinestGrain:
		g.fallAt = cmp.Or(g.fallAt, r.onCalendar(now, joinGap, joinGap))
	default:
		g.fallAt = cmp.Or(g.fallAt, now+fallAfter)
	}
	if (next != g.value || !g.logged) && g.log != nil {
		g.logged = true
		g.log.Append(wire.Writer{wal.Grain, next})
	}
	g.value = next
}

// showCard has the keepers in view told at once if this node has become another run, or they could not work out its block.
// Every keeper of a block's list has the block's last keeper in view, so only that one hurries to say that it was halved.
func (r *Role) showCard(now peer.Time) {
	g, card := &r.grain, peer.Card{Disk: r.Run.Disk, Incarnation: r.Run.Incarnation, Grain: r.grain.value}
	isNews := g.value < g.shown || g.value > g.shown && (g.value == peer.FinestGrain || r.endsBlock())
	urgent := isNews || card.Disk != r.card.Disk || card.Incarnation != r.card.Incarnation
	if card.NamesRun() && (urgent || card != r.card) {
		if r.card = card; urgent {
			g.shown = g.value
		}
		r.env.Overlay.SetCard(now, card, urgent)
	}
}

func (r *Role) endsBlock() bool {
	self := r.env.Self.ID
	block := partition.Block(partition.At(self), partition.Everything.Len()>>r.grain.value)
	return !slices.ContainsFunc(r.env.Overlay.Keepers().List, func(k peer.Info) bool { return k.ID > self && block.Contains(partition.At(k.ID)) })
}
