package freeing

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

// looksPerBeat is under a millisecond's work, and a full store in two minutes.
const looksPerBeat = 512

// A cursor goes through the store, a step at a time.
type cursor struct{ next blob.Key }

// step visits some copies, until visit says no to one. It reports whether it has got to the end, and then begins again.
func (c *cursor) step(s *Service, visit func(blob.Key) bool) (hasEnded bool) {
	keys := s.Inventory.Keys(c.next, looksPerBeat)
	for _, key := range keys {
		if !visit(key) {
			return false
		}
		c.next = keyset.After(key)
	}
	if len(keys) < looksPerBeat {
		c.next = blob.Key{}
	}
	return c.next == blob.Key{}
}

// A sweep keeps the charges true, and finds out whether any copy is dead.
type sweep struct {
	cursor
	isUnderWay    bool
	revision      uint64 // of the book, when it began
	nextAt        peer.Time
	dead, counted int // by the last sweep, and so far by this one
}

func (s *Service) advanceSweep(now peer.Time) {
	w := &s.sweep
	if !w.isUnderWay && (now < w.nextAt || s.isEmpty()) && w.revision == s.revision {
		return
	}
	if !w.isUnderWay {
		w.isUnderWay, w.revision, w.counted = true, s.revision, 0
		s.forgetLate(now)
	}
	hasEnded := w.step(s, func(key blob.Key) bool {
		s.keepIfRestored(now, key)
		if s.excuse(key); s.fateOf(key).isDead {
			w.counted++
		}
		return true
	})
	if hasEnded {
		w.isUnderWay, w.dead, w.nextAt = false, w.counted, now+s.rest()
	}
}

// rest is the pause between two passes through the store.
func (s *Service) rest() peer.Time {
	const longest = 10 * budget.Refresh
	pass := time.Duration(s.Inventory.Len()/looksPerBeat) * budget.Beat
	return min(max(cmp.Or(s.wait.Length/8, longest), budget.Call, 2*pass), longest)
}

// excuse leaves a copy's dead tags out of the charges, if a live one pays for it. A copy that only dead tags want is charged
// until it goes, or a publisher could fill the stores under stamps that it has released.
func (s *Service) excuse(key blob.Key) {
	var dead uint8
	tags := s.Inventory.Tags(key).AppendTags(make([]tag.Tag, 0, tag.MaxTags))
	for i, t := range tags {
		if len(tags) > 1 && !key.IsNote() && s.judgeTag(t).isDead {
			dead |= 1 << i
		}
	}
	if dead == 1<<len(tags)-1 {
		dead = 0
	}
	s.Inventory.Excuse(key, dead)
}

func (s *Service) forgetLate(now peer.Time) {
	for _, key := range s.late.Keys(blob.Key{}, ring.Whole.Last, s.late.Len()) {
		if _, isLate := s.lateness(now, key); !isLate || !s.Inventory.Has(key) {
			s.late.Remove(key)
		}
	}
}

// IsDead reports whether nobody wants a copy any more, so that it is about to go.
func (s *Service) IsDead(key blob.Key) bool { return s.fateOf(key).isDead }

// A search gathers the copies of the next round. One holder of each blob acts, and the others stand in once they hear of no more deletions.
type search struct {
	cursor
	round    *round    // under way, or being gathered
	nextAt   peer.Time // when the next pass may begin
	paceAt   peer.Time // and the next round
	heardAt  peer.Time // when a copy was last freed on another holder's word, or was first left to one
	standsIn bool      // in this pass
	hasLeft  bool      // this pass has left a copy to another holder
	hasFreed bool      // or has freed one
}

func (s *Service) seek(now peer.Time) {
	h := &s.search
	if h.round != nil && h.round.phase != gathering {
		h.round.advance(now)
		return
	}
	if s.sweep.dead == 0 || !s.mayAsk() || now < max(h.nextAt, h.paceAt, s.Partners.SettleAt) || s.Peers.Congested(now) {
		return
	}
	if h.round == nil {
		h.round = &round{Service: s}
	}
	hasEnded := h.step(s, func(key blob.Key) bool { return s.consider(now, key) })
	if hasEnded {
		s.endPass(now)
	}
	if hasEnded || h.round.isFull() {
		h.round.begin(now)
	}
}

// consider adds a copy to the round if it is to go, and reports false if the round is full.
func (s *Service) consider(now peer.Time, key blob.Key) bool {
	h := &s.search
	if h.round.isFull() {
		return false
	}
	if !s.isDue(now, key) || !s.isUnwanted(now, key) {
		return true
	}
	s.Heed(now, key) // the record may name the holders of a later put
	copies, sure := s.Partners.Others(key, []placement.Copy{{Info: s.Overlay.Self(), State: placement.Live}})
	switch {
	case !sure || !allAnswer(copies):
	case h.standsIn || placement.Primary(key, copies) == 0:
		h.round.add(key, copies[1:])
	case !h.hasLeft:
		h.hasLeft = true
		if h.heardAt == 0 {
			h.heardAt = now
		}
	}
	return true
}

func (s *Service) endPass(now peer.Time) {
	h := &s.search
	if !h.hasLeft {
		h.heardAt = 0
	}
	switch h.standsIn = h.hasLeft && !h.hasFreed && now-h.heardAt >= 2*budget.Settle; {
	case h.hasFreed, h.standsIn:
	case h.hasLeft:
		h.nextAt = now + budget.Settle
	default:
		h.nextAt = now + s.rest()
	}
	h.hasLeft, h.hasFreed = false, false
}

// allAnswer reports whether every holder that repair counts can be asked.
func allAnswer(copies []placement.Copy) bool {
	return !slices.ContainsFunc(copies, func(c placement.Copy) bool { return c.State != placement.Live && c.State != placement.Leaving })
}
