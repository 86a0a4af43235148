package storm

import (
	"errors"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// Tests of what a calm itself demands.

// One partition's list has just lost two members of three. Its leader has yet to notice.
func TestACalmIsNotOverWhileSomeListIsStuck(t *testing.T) {
	s := story(t, shape{Size: 8, Campuses: 3, AlwaysOn: 1})
	small := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 100, Nonce: 1, Line: 1}}
	for _, m := range s.Machines[5:] {
		small.Members = append(small.Members, m.Process.Storage.Index.Member)
	}
	led := partition.At(s.Machines[0].ID)
	for _, m := range s.Machines {
		m.Process.Storage.Index.Amend(partition.Span{First: led, Last: led}, func(quorum.History) quorum.History { return quorum.Found(small) })
	}
	each(s.Machines[6:], destroy)
	if s.awaitService() == nil {
		t.Error("puts and 404s were said to work again")
	}
}

// The storms' last demand is for service everywhere, which a campus that the drill has cut off must refuse.
func TestTheLastVouchWaitsForTheDrillsCutToHeal(t *testing.T) {
	campuses(t, []int{8, 8, 8}, func(t *testing.T, s *storm) {
		s.cutOffAndPut(s.onCampus(0))
		s.rebootAtOnce(s.Machines)
		if !s.AsksForAVouch() {
			t.Fatal("nobody asks for a vouch")
		}
		s.finishVouch()
		if !s.AllVouchedFor() {
			t.Error("the last vouch was cut short")
		}
	})
}

// Storms 12004887 and 19001285. The drill does not judge a blow that the lists need not bear, and the vouch that
// follows cannot bring the 404s back by itself.
func TestTheLastVouchDemandsNo404sOfListsThatNeedAnOrder(t *testing.T) {
	university(t, 24, 3, func(t *testing.T, s *storm) {
		s.bear(blow{name: "everybody reboots, and nine more are lost", margin: fullMargin, strike: func(s *storm, _ []*whole.Machine) {
			each(s.Machines[3:12], destroy)
			s.rebootAtOnce(s.Machines)
		}}, s.Lists())
		s.finishVouch()
		if s.Excused[PutsNeedVouch] != 1 || s.Excused[NeededWriteOff] != 1 {
			t.Errorf("it takes one vouch and one write-off, and the judge has counted %v", s.Excused)
		}
	})
}

func TestALateFleetMustStillRecover(t *testing.T) {
	t.Parallel()
	for at, recovers := range map[time.Duration]bool{2 * time.Minute: true, time.Hour: false} {
		s := &storm{World: whole.New(1)}
		s.Patient = true
		s.expect(FullCopies, time.Minute, func() error {
			if s.Now() < at {
				return errors.New("not yet")
			}
			return nil
		})
		verdict := Outcome{Verdict: s.Verdict}.Err()
		if len(s.Missed) != 1 || (luck.Play{Output: verdict.Error()}.Unsafe() == "") != recovers {
			t.Errorf("of a fleet that is whole after %v the verdict is %v", at, verdict)
		}
	}
}
