package storm

import (
	"encoding/binary"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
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
