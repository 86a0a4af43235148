package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
)

// A ward is a blob that this node should hold and has no room for, so that others must stand in. Shedding
// would relieve the node of it, but that is slow and goes by averages.
type ward struct {
	tally
	size     int64
	retried  bool // it had been thwarted before, and there was no news of it
	offering bool
}

// maxWards is about 6 MB. A store that lacks more has yet to shed them, and only its sweep comes back to them.
const maxWards = 16_384

// refusalCost is the bytes of asking a keeper to stand in, and being told no.
const refusalCost = 250

// StandIns returns who has a blob that this node has no room for, as far as it knows.
func (k *Keeper) StandIns(key blob.Key) []peer.Contact {
	if w := k.wards[key]; w != nil {
		return w.sources()
	}
	return nil
}

// findStandIns is for a blob that has just found no room.
func (k *Keeper) findStandIns(now peer.Time, w *ward) {
	stretch := k.stretches.At(placement.SliceOf(w.key))
	if stretch == nil {
		return
	}
	k.askedInVain(now, len(stretch.Window)*len(w.key), w.retried) // its part of the census
	w.forget(absentFrom(k.Host.Keepers()))
	if k.wards[w.key] != nil || len(k.wards) < maxWards {
		k.wards[w.key] = w
	}
	if w.short() {
		k.offerInTurn(now, w, k.candidates(w, k.Host.Keepers()), 0)
	}
}

// candidates are those of some keepers that may take a ward: its window, the least crowded first, and then any
// others that shed nothing. A copy out there is found as a stray's is.
func (k *Keeper) candidates(w *ward, among []peer.Info) placement.Line {
	window := k.stretches.At(placement.SliceOf(w.key)).Line
	line := slices.DeleteFunc(slices.Clone(window), func(other peer.Info) bool { return !placement.Includes(among, other.ID) })
	slices.SortStableFunc(line, func(a, b peer.Info) int { return int(a.Shed) - int(b.Shed) })
	for _, other := range among {
		if other.Shed == 0 && !placement.Includes(window, other.ID) {
			line = append(line, other)
		}
	}
	return slices.DeleteFunc(line, func(other peer.Info) bool { return other.ID == k.Self || w.copyOn(other.ID) != nil })
}

// offerInTurn goes down the line until the ward has all its copies. Refusals on the way to a keeper that takes
// it were not in vain.
func (k *Keeper) offerInTurn(now peer.Time, w *ward, line placement.Line, refusals int) {
	if len(line) == 0 || !w.short() {
		k.askedInVain(now, refusals*refusalCost, w.retried)
		return
	}
	k.offer(now, w, line[0].Contact, func(now peer.Time, taken bool) {
		if refusals++; taken {
			refusals = 0
		}
		k.offerInTurn(now, w, line[1:], refusals)
	})
}

func (k *Keeper) offer(asked peer.Time, w *ward, to peer.Contact, done func(now peer.Time, taken bool)) {
	w.offering = true
	k.Host.AskToStandIn(asked, to, w.key, w.size, w.sources(), func(now peer.Time, taken bool) {
		if w.offering = false; taken {
			w.copies = append(w.copies, sighting{to, asked})
		}
		done(now, taken)
	})
}
