package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/rpc"
	"driftwood/internal/sim/whole"
)

// farLabs have a third of their partners beyond their views.
const farLabs = 96

// farthestHolder finds the blob with the holder from which the others are farthest, counted in keepers.
func (s *storm) farthestHolder(blobs []*whole.Blob) (found *whole.Blob, holder *whole.Machine) {
	keepers, farthest := s.Keepers(), 0
	for _, b := range blobs {
		for _, m := range b.Holders() {
			sum := 0
			for _, other := range b.Holders() {
				apart := (slices.Index(keepers, m) - slices.Index(keepers, other) + len(keepers)) % len(keepers)
				sum += min(apart, len(keepers)-apart)
			}
			if sum > farthest {
				found, holder, farthest = b, m, sum
			}
		}
	}
	return found, holder
}

func TestFarPartnersWaitAfterARestartUnlessABlobHangsOnThem(t *testing.T) {
	university(t, farLabs, 8, func(t *testing.T, s *storm) {
		heartbeats := map[*whole.Machine]float64{}
		s.WatchUpkeep(func(m *whole.Minute) {
			if m.Ends%(5*time.Second) < time.Second {
				at := slices.IndexFunc(m.Shares(), func(share whole.Share) bool { return share.Kind == fmt.Sprint("holders#", int(rpc.Heartbeat)) })
				if at >= 0 {
					heartbeats[m.Machine] = max(heartbeats[m.Machine], m.Shares()[at].Rate)
				}
			}
		})
		blobs := s.StockAsRepaired(100*farLabs, stockedBlob)
		s.Run(time.Minute)
		mean := 0.0
		for _, m := range s.Machines {
			mean += heartbeats[m] / farLabs
		}
		if t.Logf("heartbeats take %.0f B/s of the mean lab's worst minute", mean); mean > 800 {
			t.Fail()
		}

		b, last := s.farthestHolder(blobs)
		others := slices.DeleteFunc(b.Holders(), func(m *whole.Machine) bool { return m == last })
		each(s.Machines, (*whole.Machine).CutPower)
		others[0].Destroy()
		each(others[1:], wipe)
		each(s.Select(func(m *whole.Machine) bool { return m != others[0] }), start)
		began := s.Now()
		s.demand(FullCopies, s.Await(repairTime, safe(slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound == 0 }))))
		t.Logf("every blob has three copies after %v", s.Now()-began)
	})
}

// The first to start take thousands of extra copies for the last. To find those again, one arc after another, took thousands of B/s.
func TestHoldersDoNotSearchForTheCopiesThatTheyHaveYetToTellOf(t *testing.T) {
	university(t, 24, 8, func(t *testing.T, s *storm) {
		const blobs = 12_000
		worst := 0.0
		s.WatchUpkeep(func(m *whole.Minute) {
			var b whole.Breakdown
			b.Add(m, 1)
			worst = max(worst, b.Own[whole.OnHolders])
		})
		s.StockAsRepaired(blobs, 32)
		for _, m := range s.Machines {
			m.CutPower()
			s.After(s.Between(0, 25*time.Second), m.Start)
		}
		s.Run(80 * time.Second)
		extra := -4 * blobs
		for _, m := range s.Machines {
			extra += m.Process.Storage.Inventory.Len()
		}
		if t.Logf("with %d extra copies, holders take %.0f B/s", extra, worst); extra < blobs/50 || worst > 1700 {
			t.Fail()
		}
	})
}
