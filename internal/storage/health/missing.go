package health

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/presence"
	"driftwood/internal/upkeep"
)

// The view does not show the death of a lab that was out of it already: one that drains, or that left before this process began.
// So a keeper calls each of those once a minute, and can say who is down without asking anybody.

const (
	// downAfter calls in a row must have gone unanswered. Between the two the lab's heir is asked whether it had drained.
	downAfter = 2
	// greetingBytes is about what a call takes that finds nobody.
	greetingBytes = 400
)

// Missing lists the labs that are down as far as this node knows. It may name one twice.
func (s *Service) Missing(now peer.Time) []ring.ID {
	view := s.Overlay.Keepers()
	a, ids := s.auditOfOwnWord(now, view.Arc), s.Directory.Labs.Vanished(view)
	for _, m := range a.missed {
		switch {
		case m.State == presence.Resting && !m.Guess:
			ids = slices.DeleteFunc(ids, func(id ring.ID) bool { return id == m.ID })
		case s.Role.Current().Keeper && a.isDownIfSilent(m) && s.Peers.Misses(m.ID) >= downAfter:
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Down is Missing by the word of all keepers in the view, and by a fresh call to each lab that they miss. It calls done once.
func (s *Service) Down(now peer.Time, done func(peer.Time, []ring.ID)) {
	view := s.Overlay.Keepers()
	a := s.newAudit(now, view.Arc)
	for _, k := range view.List {
		a.invite(k.Contact)
	}
	a.callRoll(now, func(now peer.Time, a *audit) {
		var down []ring.ID
		for _, m := range a.missed {
			if _, spoke := a.spoken[m.ID]; !spoke && a.isDownIfSilent(m) {
				down = append(down, m.ID)
			}
		}
		done(now, down)
	})
}

func (a *audit) isDownIfSilent(m presence.Missed) bool {
	return !m.Laptop && m.State != presence.Resting && !a.words[m.ID].Empty && !a.Index.IsGivenUp(m.ID)
}

// CallUnseen calls the next such lab that is due, if there is room.
func (s *Service) CallUnseen(now peer.Time) {
	if !s.Role.Current().Keeper || s.callAt == 0 {
		s.callAt = now + firstComparison
	}
	if now < s.callAt {
		return
	}
	s.callAt = now + budget.Settle
	view, labs := s.Overlay.Keepers(), &s.Directory.Labs
	lab, isDue := labs.NextToCall(now, view, func(lab presence.Lab) bool {
		return !s.Index.IsGivenUp(lab.ID) && lab.Missed(s.Wall(now), view).State != presence.Resting
	})
	if !isDue || !s.Ceiling.Grant(now, upkeep.Routine, greetingBytes) {
		return
	}
	labs.CallAgainAt(lab.ID, now+budget.Refresh)
	rpc.Call(s.Calls, now, lab.Contact, rpc.Greet, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, _ rpc.Reply) {
		if s.Peers.Misses(lab.ID) != downAfter-1 {
			return
		}
		labs.CallAgainAt(lab.ID, now)
		if next := s.Overlay.Keepers().From(lab.ID, 1); len(next) > 0 && s.Ceiling.Grant(now, upkeep.Routine, comparisonBytes) {
			s.compareWith(now, next[0].Contact)
		}
	})
}
