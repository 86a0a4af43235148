package storm

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
)

// A keeper with keys that its leaders lack must search theirs, finds nothing, and says "catching up" until it has done.
func TestAWriteOffWaitsForNoFollowersBudget(t *testing.T) {
	s := story(t, shape{Size: 12, Campuses: 1, AlwaysOn: 1})
	learn := func(m *whole.Machine, from, to uint64) {
		m.Process.Do(func(now peer.Time) {
			for i := from; i < to; i++ {
				m.Process.Storage.Index.Learn(now, 0, budget.Writes, keyindex.Record{Key: blob.KeyOf(binary.AppendUvarint(nil, i))})
			}
		})
	}
	each(s.Machines, func(m *whole.Machine) { learn(m, 0, 40_000) })
	each(s.Machines[8:], (*whole.Machine).Destroy)
	s.Run(30 * time.Second)

	slow := s.Machines[0]
	var spend func()
	spend = func() {
		slow.Process.Do(func(now peer.Time) { slow.Process.Storage.Blobs.Budget.Spend(now, budget.AntiEntropy, 1<<30) })
		s.After(time.Second, spend)
	}
	spend()
	learn(slow, 40_000, 42_000)
	s.Run(70 * time.Second)
	if s.checkService() == nil {
		t.Fatal("there is no doubt")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

// The order names the dead. One more keeper loses its disk at that moment, as one does whose rollback is proved late.
func TestOneOrderIsEnoughThoughAnotherDiskIsLostMeanwhile(t *testing.T) {
	for _, dead := range []int{8, 13} { // the rest can take puts, or cannot
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			university(t, 18, 3, func(t *testing.T, s *storm) {
				var gone []ring.ID
				for _, m := range s.Machines[18-dead:] {
					gone = append(gone, m.ID)
					m.Destroy()
				}
				each(s.Machines[3:4], kill, wipe, start)
				s.Run(30 * time.Second)
				if s.checkService() == nil {
					t.Fatal("there is no doubt")
				}
				s.Machines[0].Process.WriteOff(gone)
				s.demand(PutsWork, s.Await(serviceTime, s.checkService))
			})
		})
	}
}
