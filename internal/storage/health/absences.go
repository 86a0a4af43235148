package health

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
)

// maxMissed is a few views' worth.
const maxMissed = 128

// absences are the lab machines that this node has seen leave its view. Only their return, a drain or an order ends one.
type absences struct {
	labs []peer.Info // in the last view
	left []absentee
}

type absentee struct {
	peer.Info
	heardAt time.Time // at the earliest, since the view takes a while to miss a machine
}

// Follow takes up a change of the view.
func (s *Service) Follow(now peer.Time) {
	view := s.Overlay.Keepers()
	for _, k := range s.labs {
		_, stays := s.Directory.InView(k.ID)
		if !stays && k.ID != s.Self.ID && view.Arc.Contains(k.ID) {
			s.left = append(s.left[max(0, len(s.left)+1-maxMissed):], absentee{k, s.Wall(now).Add(-longestLife)})
		}
	}
	s.left = slices.DeleteFunc(s.left, func(k absentee) bool { return s.isAccountedFor(k.ID) || s.isGivenUp(k.ID, k.heardAt) })
	s.labs = slices.DeleteFunc(append(s.labs[:0], view.List...), func(k peer.Info) bool { return !k.Stable })
}

func (s *Service) isAccountedFor(id ring.ID) bool {
	_, keeps := s.Directory.InView(id)
	return keeps || slices.Contains(s.Overlay.Keepers().Drained, id)
}

// isGivenUp reports whether the operator has revoked a machine, or written it off since it was last heard.
func (s *Service) isGivenUp(id ring.ID, heardAt time.Time) bool {
	date, writtenOff := s.Index.Orders.Gone[id]
	return s.Index.Orders.Revoked[id] || writtenOff && placement.IsGivenUp(heardAt, time.UnixMilli(date))
}

// missedOn lists the lab machines on an arc that this node misses, some of them twice. Its partners outlast a restart.
func (s *Service) missedOn(now peer.Time, arc ring.Arc) []partners.Missed {
	missed := s.Partners.Missed(now)
	for _, k := range s.left {
		isOpen := func(lab peer.Info) bool { return lab.Nightly && lab.Campus == k.Campus }
		if !s.isGivenUp(k.ID, k.heardAt) {
			missed = append(missed, partners.Missed{Contact: k.Contact, Campus: k.Campus, Closed: k.Nightly && !slices.ContainsFunc(s.labs, isOpen), Guess: true})
		}
	}
	missed = slices.DeleteFunc(missed, func(m partners.Missed) bool { return !arc.Contains(m.ID) || s.isAccountedFor(m.ID) })
	return missed[:min(len(missed), maxMissed)]
}
