package witness

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/upkeep"
)

// The news of thousands of restarts does not fit under the limit on maintenance, and a liar can crowd any news out.
// A witness then calls the keepers of which it has stamps, by lot. A few calls show whether many are on old disks,
// and it takes many to hide a key from all but a lone witness.

const (
	// sampleEvery gives a witness several tries while the keepers wait, and each of them a few dozen calls in all.
	sampleEvery = 4 * time.Second
	// Each old disk earns so many calls more. They reach all the keepers if most are old, and soon end if under a third are.
	earnedByOldDisk = 3
)

type sample struct {
	left   []ring.ID // whose turn is to come
	nextAt peer.Time
}

func (s *Service) sampleIfCrowded(now peer.Time) {
	if s.rumours.crowded(now) && now >= s.sample.nextAt && s.Ceiling.Fits(now, upkeep.Holders, 2*budget.LookupBytes) {
		s.sample.nextAt = now + sampleEvery
		s.callByLot(now)
	}
}

func (s *Service) callByLot(now peer.Time) {
	left := &s.sample.left
	if len(*left) == 0 {
		*left = s.Calls.Witnessed()
		s.Rand.Shuffle(len(*left), func(i, j int) { (*left)[i], (*left)[j] = (*left)[j], (*left)[i] })
	}
	if len(*left) == 0 {
		return
	}
	id := (*left)[0]
	if *left = (*left)[1:]; id != s.Self.ID {
		s.call(now, id, false, func(peer.Time, bool) {})
	}
}

// foundOld is told that this node has met a new run of a keeper's, whose disk is old.
func (s *Service) foundOld(now peer.Time) {
	if s.rumours.crowded(now) {
		for range earnedByOldDisk {
			s.callByLot(now)
		}
	}
}
