package storm

import (
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

// Storm 62000425.
func TestTheJudgeWantsNoFourthCopyWhileALabThatDiedAsItClosedIsExpectedBack(t *testing.T) {
	s := story(t, shape{Size: 16, Campuses: 4, AlwaysOn: 1})
	b := s.mustPut(s.Machines, 1)[0]
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
	for _, closes := range []bool{false, true} {
		lab := b.Holders()[0]
		if closes {
			lab.SetHours(s.Calendar().Add(placement.HandOver), s.Calendar().Add(-time.Hour))
			s.Run(time.Minute)
		}
		if lab.Destroy(); !closes && s.checkCopies() == nil {
			t.Error("it wants no fourth copy after a plain death")
		}
		s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
		if s.Run(repairTime); closes != (len(b.Holders()) < 4) {
			t.Fatalf("it is on %v", b.Holders())
		} else if closes {
			s.Pick(member).Process.WriteOff([]ring.ID{lab.ID})
			if s.checkCopies() == nil {
				t.Error("it wants none after the write-off")
			}
			s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
		}
	}
}
