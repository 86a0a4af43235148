package keyindex

import (
	"testing"

	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

func (m *machine) reboot() quorum.Member {
	m.mayVote()
	m.note = nil
	m.start()
	return m.Member
}

func TestARunThatIsVouchedForCountsForItsFormerRunsAndNotForAClone(t *testing.T) {
	for _, isClone := range []bool{false, true} {
		original, clone := newMachine(1), newMachine(2)
		member := original.Member
		original.reboot()
		clone.written = original.disk
		if isClone {
			member = clone.reboot()
		}
		original.reboot()
		original.Orders.Vouched[original.Member.Incarnation] = true

		old := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1}, Members: []quorum.Member{member}}
		next := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 2}, Members: []quorum.Member{{ID: 9}}, Open: true}
		original.Amend(partition.Everything, quorum.Found(old).With(next).Merge)
		if waits := original.Vote(0).History.Knows(old.ConfigID); waits != isClone {
			t.Errorf("the member is a clone: %t, and its list still waits: %t", isClone, waits)
		}
	}
}
