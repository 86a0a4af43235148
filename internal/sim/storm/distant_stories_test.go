package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
)

// lists returns an epoch that grows with each change of keepers, and the most members that a current one has.
func (s *storm) lists() (epoch uint32, largestList int) {
	for _, m := range s.Members() {
		for _, run := range m.Process.Storage.Index.In(partition.Everything) {
			h := run.Value.History
			epoch, largestList = max(epoch, h.Newest().Epoch), max(largestList, len(h.Current().Members))
		}
	}
	return epoch, largestList
}

// Campuses 0 and 1 both reach campus 2. Each side's leaders must not keep dropping the other's members.
func TestListsKeepMembersBehindACutUntilTheyDie(t *testing.T) {
	university(t, 15, 3, func(t *testing.T, s *storm) {
		s.Sever(func(from, to *whole.Machine) bool { return from.Campus+to.Campus == 1 })
		s.Run(time.Minute)
		before, _ := s.lists()
		s.Run(2 * time.Minute)
		if after, _ := s.lists(); after != before {
			t.Errorf("behind a lasting cut the epochs went from %d to %d", before, after)
		}
		s.mustPut(s.Select((*whole.Machine).Serving), 8)

		far := s.Select(func(m *whole.Machine) bool { return m.Campus == 1 })
		each(far, (*whole.Machine).Destroy)
		s.Run(3 * time.Minute)
		if _, largest := s.lists(); largest != len(s.Machines)-len(far) {
			t.Errorf("three minutes after the far campus died, a list has %d members", largest)
		}
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
	})
}
