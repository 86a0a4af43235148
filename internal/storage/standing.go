package storage

import "driftwood/internal/storage/partition"

// Standing is what a run has staked on its log, for the run that takes over on another data folder.
type Standing struct {
	disk   uint32
	synced uint64
	// HasVotes says that this very run is in an open configuration, and that none waits for another disk of the node.
	HasVotes bool
}

// Standing is that of the present run.
func (n *Node) Standing() Standing {
	self, isMember, otherDisk := n.Index.Member, false, false
	for _, run := range n.Index.In(partition.Everything) {
		for _, c := range run.Value.History.Active {
			for _, m := range c.Members {
				isMember = isMember || c.Open && m.Is(self)
				otherDisk = otherDisk || !c.Settled() && m.ID == self.ID && m.Disk != self.Disk
			}
		}
	}
	return Standing{self.Disk, n.log.Synced(), isMember && !otherDisk}
}

// isBehind reports whether the restored log is an old copy of that run's. No vouch may cover it.
func (n *Node) isBehind(s Standing) bool {
	return n.Index.Member.Disk == s.disk && n.log.Appended() < s.synced
}
