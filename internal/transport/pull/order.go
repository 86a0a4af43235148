package pull

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// A fetch's slots usually hold the chain's pieces in turn. With an order they hold any cuts of it, and one of
// them may be the links (see blob.Proof). Sources know nothing of that: they send the chunks that they are asked for.

const (
	// longestIdle is how long a fetch with an order may take nothing from a relay. Storage would soon turn to other sources.
	longestIdle = 300 * time.Millisecond
	// longestAhead is more than a reader of a file begins its next part ahead. Two fetches that overlap for longer are two players'.
	longestAhead = 2 * time.Second
	// A window learns a slow link's rate within learningTime. It is also what a slow first source can cost a player.
	learningTime = 700 * time.Millisecond
	// promptPiece is a piece's time at 25 Mbit/s.
	promptPiece = 20 * time.Millisecond
)

// ServesLinks reports whether the source that granted a ticket will send the links, once it has the whole chain.
func ServesLinks(ticket []byte) bool {
	t, ok := parseTicket(ticket)
	return ok && t.links
}

// StartInOrder is Resume for some cuts of a chain. If the last are of the piece after had, all of that may come early in their stead.
func (r *Reader) StartInOrder(now peer.Time, size int64, had int, order []blob.Cut, class traffic.Class, wake func()) *Fetch {
	f := r.Start(now, int64(len(order))*blob.StepSize, class, wake)
	f.assembly = newAssembly(int64(len(order))*blob.PieceSize, 0)
	f.chain, f.order, f.backwards = newLayout(size), slices.Clone(order), had
	if f.beginsMidway() {
		r.putBeforeOtherOrders(f)
	}
	return f
}

// beginsMidway reports whether the body's first step is not the first that is wanted, as after a seek.
func (f *Fetch) beginsMidway() bool {
	i := slices.IndexFunc(f.order, func(c blob.Cut) bool { return c.Place < f.chain.pieces })
	return i >= 0 && (f.order[i].Place < f.chain.pieces-1 || f.order[i].From > blob.LinkSize)
}

// putBeforeOtherOrders serves a seek ahead of what was playing. Some players hang up on that only once the seek has been answered.
func (r *Reader) putBeforeOtherOrders(f *Fetch) {
	first := slices.IndexFunc(r.fetches, func(other *Fetch) bool { return other.order != nil })
	f.due = r.fetches[first].due
	r.fetches = slices.Insert(without(r.fetches, f), first, f)
}

// isAheadOfItsTime reports whether a fetch with an order would only take a full link from an earlier one, as the next part of a lecture would,
// or what was playing before a seek. The window alone gives it all that the earlier one's path has no room for yet.
func (r *Reader) isAheadOfItsTime(now peer.Time, f *Fetch) bool {
	if f.order == nil {
		return false
	}
	f.metQueue = f.metQueue || r.near.Queues(now) || r.far.Queues(now)
	return f.metQueue && slices.ContainsFunc(r.fetches[:slices.Index(r.fetches, f)], func(earlier *Fetch) bool {
		asks := earlier.fresh < earlier.pieces || slices.ContainsFunc(earlier.streams, (*stream).hasPending)
		return earlier.order != nil && earlier.active() && asks && now-max(f.began, earlier.began) < longestAhead
	})
}

// cut is what a slot is for.
func (a *assembly) cut(slot int) blob.Cut {
	if a.order == nil {
		return a.chain.whole(slot)
	}
	return a.order[slot]
}

func (l layout) whole(place int) blob.Cut { return blob.Cut{Place: place, To: l.lengthOf(place)} }

func (a *assembly) place(slot int) int {
	if a.order == nil {
		return slot
	}
	return a.order[slot].Place
}

// needs is how many pieces a source must have to fill a slot. Past the last slot, that is more than any has.
func (a *assembly) needs(slot int) int {
	if slot >= a.pieces {
		return a.chain.pieces + 1
	}
	return min(a.place(slot)+1, a.chain.pieces)
}

// canFill reports whether a source has a slot's piece.
func (s *stream) canFill(slot int) bool {
	f := s.fetch
	return f.needs(slot) <= s.pieces && (s.links || f.place(slot) < f.chain.pieces)
}

// waitsInOrder reports whether a fetch with an order is to claim no more just now. Its pieces are wanted one by one, so the link
// goes to one at a time, however many sources there are.
func (f *Fetch) waitsInOrder(now peer.Time) bool {
	if f.order == nil {
		return false
	}
	f.takeWhatIsThere(now)
	return slices.ContainsFunc(f.streams, func(s *stream) bool { return s.hasPending() && !s.silent() && !s.isFast() })
}

// standsBy reports whether a source is to leave a young fetch with an order to the one that has begun it, which may be filling the link.
// Two would overflow that before its rate is known, and leave no piece whole for long.
func (s *stream) standsBy(now peer.Time) bool {
	f := s.fetch
	return f.order != nil && len(s.claims) == 0 && now-f.began < learningTime && slices.ContainsFunc(f.streams, func(first *stream) bool {
		return len(first.claims) > 0 && !first.silent() && !first.isFast() && (f.metQueue || first.arrived < pieceChunks/3)
	})
}

// isFast reports whether a source's pieces have been seen to take so little time that their order does not matter.
func (s *stream) isFast() bool { return s.arrived >= pieceChunks/2 && pieceChunks*s.gap < promptPiece }

// takeWhatIsThere puts the chain's next piece in the place of the last cuts, and brings it forward, while relays have only the body's end.
// On a slow link that would hold up what is wanted first. So unless the link is fast, the fetch gives the relays time, and then takes one piece at a time.
func (f *Fetch) takeWhatIsThere(now peer.Time) {
	last := len(f.order) - 1
	if f.fresh >= last || f.place(last) != f.backwards || slices.ContainsFunc(f.streams, func(s *stream) bool { return s.has(f.fresh) }) {
		return
	}
	worthIt := func(s *stream) bool {
		seemsFast := s.RTT > 0 && s.RTT+pieceChunks*s.gap < promptPiece
		return s.has(last) && (s.isFast() || f.taken == f.fresh && (seemsFast || now-f.began >= longestIdle))
	}
	if !slices.ContainsFunc(f.streams, worthIt) {
		return
	}
	if f.place(last-1) == f.backwards {
		f.layout, f.missing, last = newLayout(int64(last)*blob.PieceSize), f.missing-1, last-1
	}
	f.order = slices.Insert(f.order[:last], f.fresh, f.chain.whole(f.backwards))
	f.backwards++
}
