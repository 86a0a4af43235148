package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
)

// A put cannot always stop at four copies. It must get past two dead keepers, and cannot tell them from late ones.
// And behind a cut each of its holders needs three copies in its own reach. So a copy that a put has made is young
// until its blob has settled, and a young copy that proves to be surplus is deleted however empty the store is.

// maxYoung is three minutes of puts at ninety a second for each keeper. The copies beyond it wait until their room is needed.
const maxYoung = 1 << 14

// A youth is the state of a young copy.
type youth struct {
	since peer.Time
	turns int  // the chances that it has had to be deleted
	timed bool // the next is set
}

// markYoung is told of each copy that a put has made here.
func (r *Repairer) markYoung(now peer.Time, key blob.Key) {
	if len(r.young) < maxYoung && r.young[key] == nil && r.Inventory.Has(key) {
		r.young[key] = &youth{since: now}
	}
}

// trimSoon gives a young copy chances to be deleted, ever more rarely, for as long as it is surplus.
func (r *Repairer) trimSoon(now peer.Time, key blob.Key) {
	y := r.young[key]
	if y == nil || y.timed {
		return
	}
	y.timed = true
	r.Alarms.Set(now+budget.Call<<min(y.turns/placement.Copies, 5), func(now peer.Time) {
		if y.timed = false; r.assess(key).priority == trimming {
			r.queues[trimming].Put(key, keyset.None{})
			r.trimSoon(now, key)
		}
	})
}

// takesTurn reports whether a surplus copy is to go now. Unless its room is needed, it adds nothing to an overload.
// And it first leaves a turn to each holder that ranks before it, since deletions at the same time foil each other.
func (r *Repairer) takesTurn(now peer.Time, key blob.Key, others []placement.Copy) bool {
	y := r.young[key]
	if y == nil || placement.Fill(r.Bodies.Space()) >= placement.Crowded {
		return true
	}
	if r.Peers.Congested(now) {
		return false
	}
	before := 0
	for _, c := range others {
		if placement.Hash(key, c.ID) < placement.Hash(key, r.Self.ID) {
			before++
		}
	}
	y.turns++
	return y.turns > before
}

// agreesOnSurplus takes a holder's word that a young blob has too many copies, and reports whether this node reaches four without that one's.
// Behind a cut it does not, and would only have the copy made again. It meets the holders that it did not know of, for the same reason.
func (r *Repairer) agreesOnSurplus(now peer.Time, from ring.ID, key blob.Key, holders []ring.ID) bool {
	r.markYoung(now, key)
	inReach := 0
	for _, id := range holders {
		r.Partners.Inquire(now, from, key, peer.Contact{ID: id})
		if absent, _ := r.Partners.Absent(id); !absent {
			inReach++
		}
	}
	return inReach >= placement.Copies
}

// mature ends a copy's youth once the put is long over, and has left enough copies, no surplus and no holder out of reach.
func (r *Repairer) mature(now peer.Time, key blob.Key, copies []placement.Copy) {
	away := func(c placement.Copy) bool { return c.State == placement.Down }
	if y := r.young[key]; y == nil || now-y.since <= 2*budget.Refresh {
		return
	}
	if len(copies) <= placement.Copies && !slices.ContainsFunc(copies, away) && !r.seemsRefused(key) {
		delete(r.young, key)
	}
}
