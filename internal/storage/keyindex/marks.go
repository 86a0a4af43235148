package keyindex

import (
	"slices"

	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// maxCrowdedOut is months of nightly power cuts with no vouch.
const maxCrowdedOut = 4096

// CrowdedOut is the runs whose marks have made way for later ones in a node's histories, the latest last.
// A machine that has been away may still have those marks, so a vouch must name them too.
type CrowdedOut []uint32

// Without leaves out those that have been vouched for.
func (c CrowdedOut) Without(vouched quorum.Vouched) []uint32 {
	return slices.DeleteFunc(slices.Clone(c), func(run uint32) bool { return vouched[run] })
}

func (c *CrowdedOut) note(log *wal.Log, before, after quorum.Gaps) {
	for _, mark := range before.Restarts {
		if run := mark.Incarnation; !slices.Contains(after.Restarts, mark) && !slices.Contains(*c, run) {
			c.add(run)
			log.Append(crowdedOutEntry(run))
		}
	}
}

func (c *CrowdedOut) add(run uint32) { *c = append((*c)[max(0, len(*c)+1-maxCrowdedOut):], run) }

func crowdedOutEntry(run uint32) wire.Writer {
	w := wire.Writer{wal.CrowdedOut}
	w.U32(run)
	return w
}
