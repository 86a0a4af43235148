package health

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
)

const (
	// maxMissed is a few views' worth.
	maxMissed = 128
	// missedFor is a week: an outage outlasts no holiday unseen, and a machine that was just thrown away is not missed for ever.
	missedFor = 14 * placement.OutAfter
)

// absences are the lab machines that this node has seen leave its view.
type absences struct {
	labs []peer.Info // in the last view
	left []partners.Missed
}

// Follow takes up a change of the view.
func (s *Service) Follow(now peer.Time) {
	view := s.Overlay.Keepers()
	for _, k := range s.labs {
		_, stays := s.Directory.InView(k.ID)
		if !stays && k.ID != s.Self.ID && view.Arc.Contains(k.ID) {
			s.left = append(s.left[max(0, len(s.left)+1-maxMissed):], partners.Missed{Contact: k.Contact, Campus: k.Campus, Closed: k.Nightly, Since: s.Wall(now)})
		}
	}
	s.left = slices.DeleteFunc(s.left, func(m partners.Missed) bool { return !s.isMissed(now, m) })
	s.labs = slices.DeleteFunc(append(s.labs[:0], view.List...), func(k peer.Info) bool { return !k.Stable })
}

func (s *Service) isMissed(now peer.Time, m partners.Missed) bool {
	_, back := s.Directory.InView(m.ID)
	drained := slices.Contains(s.Overlay.Keepers().Drained, m.ID)
	return !back && !drained && !s.isGivenUp(m.ID, m.Since.Add(-longestLife)) && s.Wall(now).Sub(m.Since) < missedFor
}

// isGivenUp reports whether the operator has revoked a machine, or written it off after some time.
func (s *Service) isGivenUp(id ring.ID, after time.Time) bool {
	date, writtenOff := s.Index.Orders.Gone[id]
	return s.Index.Orders.Revoked[id] || writtenOff && date > after.UnixMilli()
}

// missedOn lists the lab machines on an arc that this node misses, some of them twice. Its partners outlast a restart.
func (s *Service) missedOn(now peer.Time, arc ring.Arc) []partners.Missed {
	missed := slices.DeleteFunc(append(s.Partners.Missed(now), s.left...), func(m partners.Missed) bool { return !arc.Contains(m.ID) || !s.isMissed(now, m) })
	return missed[:min(len(missed), maxMissed)]
}
