package rollcall

import (
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/quorum"
)

// Restored lists the machines, among some runs, whose disks lack their own earlier word, so that a vouch for them would be untrue:
// each takes a configuration for the current one, though somebody has its hand-off. If that configuration is only known to be
// retired, they are listed if they are a quorum of it, since at least one of them must then have handed off.
//
// A machine may have handed off since it answered. So the list holds only once those on it have answered after all the rest.
func (c *Call) Restored(runs []uint32) (ids []ring.ID) {
	for span, histories := range c.pieces {
		// A write-off retires configurations without anybody's word.
		known := merged(slices.DeleteFunc(slices.Clone(histories), func(h quorum.History) bool { return h.WrittenOff }))
		var judged []quorum.ConfigID
		for _, h := range histories {
			config := h.Current()
			if h.WrittenOff || config.ConfigID == known.Current().ConfigID || slices.Contains(judged, config.ConfigID) {
				continue
			}
			judged = append(judged, config.ConfigID)
			votes := slices.DeleteFunc(c.votesOf(config.Members, span.First), func(v quorum.Vote) bool { return !slices.Contains(runs, v.Incarnation) })
			unaware := c.heirsThatServe(config, votes)
			if active, isActive := known.Find(config.ConfigID); isActive {
				unaware = slices.DeleteFunc(unaware, func(m quorum.Member) bool { return !active.HasHandedOff(m) })
			} else if _, enough := config.Backers(unaware); !enough {
				continue
			}
			for _, m := range unaware {
				ids = append(ids, m.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// heirsThatServe lists the members of a configuration whose heirs know of no later one, and are not written off.
func (c *Call) heirsThatServe(config quorum.Config, votes []quorum.Vote) []quorum.Member {
	return slices.DeleteFunc(slices.Clone(config.Members), func(m quorum.Member) bool {
		serves := func(v quorum.Vote) bool { return v.HeirOf(m) && v.History.Current().ConfigID == config.ConfigID }
		return c.gone[m.ID] > config.AsOf || !slices.ContainsFunc(votes, serves)
	})
}
