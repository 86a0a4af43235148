package directory

import (
	"cmp"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// A node that goes round the ring, and needs only some keeper of each block, does not ask for the blocks' lists. One keeper is in about
// three of them. It says where those end, and names a keeper of the next three, so a walk takes few lookups and few handshakes.

const (
	// stretchLife outlasts the rounds that follow a vouch. A keeper that has left a list meanwhile says so when it is called.
	stretchLife = 2 * budget.Refresh
	// maxStretch is twice the ranges that a keeper has where each keeper leads one.
	maxStretch = 2 * peer.WindowSize
)

// A stretch is a keeper's word on the ranges that it keeps, from some partition on.
type stretch struct {
	spans []partition.Span // which adjoin, round the ring
	next  onward

	keeper peer.Contact // which is not sent, nor is the time
	at     peer.Time
}

// An onward is a keeper that has the records of at least a span, or none.
type onward struct {
	keeper peer.Info
	span   partition.Span
}

func (m stretch) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m.spans)))
	for _, span := range m.spans {
		span.Write(w)
	}
	if m.next.keeper.ID != 0 {
		m.next.keeper.Write(w)
		m.next.span.Write(w)
	}
}

func (m *stretch) Read(r *wire.Reader) {
	if !r.More() { // from v0.3
		return
	}
	for range r.Count(maxStretch) {
		m.spans = append(m.spans, partition.ReadSpan(r))
	}
	if r.More() {
		m.next = onward{peer.ReadInfo(r), partition.ReadSpan(r)}
	}
}

// from returns the rest of the range that a partition is in.
func (m *stretch) from(p partition.ID) (span partition.Span, has bool) {
	if i := slices.IndexFunc(m.spans, func(s partition.Span) bool { return s.Contains(p) }); i >= 0 {
		return partition.Span{First: p, Last: m.spans[i].Last}, true
	}
	return span, false
}

// onwardFrom picks among the later keepers of the core of a partition's preference list, since those keep most beyond it.
// The lot is the asker's own, so that askers are spread evenly, and each comes back to the same keeper.
func onwardFrom(p partition.ID, list []peer.Info, asker ring.ID) onward {
	const coreFrom, from, to = peer.WindowSize / 4, peer.WindowSize / 2, peer.WindowSize * 3 / 4
	if len(list) < to {
		return onward{}
	}
	lot := func(k peer.Info) uint64 { return placement.Hash(blob.Key{}, k.ID^asker) }
	k := slices.MaxFunc(list[from:to], func(a, b peer.Info) int { return cmp.Compare(lot(a), lot(b)) })
	stillInCore := list[slices.Index(list, k)-coreFrom]
	return onward{k, partition.LedFrom(p, stillInCore.ID)}
}

// SomeKeeper finds one keeper of a partition's records, and the partitions from it on that have the same list. It makes one try,
// which counts as upkeep, and Range is for when that fails. It may call done before it returns.
func (d *Directory) SomeKeeper(now peer.Time, p partition.ID, done func(now peer.Time, span partition.Span, keeper peer.Contact, found bool)) {
	d.stretches = slices.DeleteFunc(d.stretches, func(s stretch) bool { return now-s.at >= stretchLife })
	for _, s := range slices.Backward(d.stretches) {
		if span, has := s.from(p); has {
			done(now, span, s.keeper, true)
			return
		}
	}
	ask := func(now peer.Time, k peer.Info) {
		if k.ID == 0 || d.Peers.Silent(now, k.ID) {
			done(now, partition.Span{}, peer.Contact{}, false)
			return
		}
		rpc.Call(d.Calls, now, k.Contact, rpc.Greet, locate{p, ofStretch}, func(now peer.Time, s stretch, _ rpc.Reply) {
			span, has := s.from(p)
			if s.keeper, s.at = k.Contact, now; has {
				d.stretches = append(d.stretches[max(0, len(d.stretches)+1-maxTold):], s)
			}
			done(now, span, k.Contact, has)
		})
	}
	if k, known := d.knownOnward(p); known {
		ask(now, k)
		return
	}
	d.Ceiling.Bill(func() {
		d.Locate(now, p, func(now peer.Time, found Located) { ask(now, onwardFrom(p, found.Keepers, d.Self.ID).keeper) })
	})
}

// knownOnward goes by this node's own view, or else by the last keeper that it has asked.
func (d *Directory) knownOnward(p partition.ID) (keeper peer.Info, known bool) {
	list, _ := placement.PreferenceList(d.Overlay.Keepers(), p)
	next := onwardFrom(p, list, d.Self.ID)
	if next.keeper.ID == 0 && len(d.stretches) > 0 {
		next = d.stretches[len(d.stretches)-1].next
	}
	return next.keeper, next.keeper.ID != 0 && next.span.Contains(p)
}

// Mistrust forgets what a keeper has said of its ranges.
func (d *Directory) Mistrust(keeper ring.ID) {
	d.stretches = slices.DeleteFunc(d.stretches, func(s stretch) bool { return s.keeper.ID == keeper })
}

// stretchFrom says nothing of lists that this node has not verified.
func (d *Directory) stretchFrom(p partition.ID, asker ring.ID) (s stretch) {
	view := d.Overlay.Keepers()
	for len(s.spans) < maxStretch && !view.Copied {
		r, complete := placement.RangeFrom(view, p)
		if !complete || !placement.Includes(r.Keepers, d.Self.ID) {
			list, _ := placement.PreferenceList(view, p)
			s.next = onwardFrom(p, list, asker)
			break
		}
		if s.spans, p = append(s.spans, r.Span), r.Last+1; s.spans[0].Contains(p) { // it keeps the whole ring
			break
		}
	}
	return s
}
