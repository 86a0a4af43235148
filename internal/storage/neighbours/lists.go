package neighbours

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

const (
	// MayLead is how many of a list's first keepers are believed as its leader, since views differ for a while.
	MayLead = peer.WindowSize / 4
	// SmallestConfig is filled up with old members if the list is shorter, which may be an error of the view.
	SmallestConfig = 12
	// A configuration of LargeConfig members can do without two of them for a while.
	LargeConfig = 16
)

// LeaderOf is the first keeper of a list whose journal does not fail, if one is near enough to the first to be believed.
func LeaderOf(list []peer.Info) peer.Info {
	return append(WithSoundDisks(list[:min(len(list), MayLead)]), list[0])[0]
}

// WithSoundDisks leaves out the keepers whose journals fail.
func WithSoundDisks(keepers []peer.Info) []peer.Info {
	return slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return k.Failing })
}

// IsAmongFirst reports whether a keeper is near enough to the start of a range's list to lead it. One that lies in the range
// before the list would lead if its blocks were smaller.
func IsAmongFirst(id ring.ID, r placement.Range) bool {
	isBefore := ring.Arc{First: r.First.Start(), Last: r.Anchor}.Contains(id) && !placement.Includes(r.Keepers, id)
	return len(r.Keepers) < MayLead || isBefore || ring.Arc{First: r.Anchor, Last: r.Keepers[MayLead-1].ID}.Contains(id)
}

// Listed returns the members of a configuration that are on a block's list.
func Listed(c quorum.Config, list []peer.Info) []quorum.Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return !placement.Includes(list, m.ID) })
}

// HasID reports whether a node is among some members, in any run.
func HasID(members []quorum.Member, id ring.ID) bool {
	return slices.ContainsFunc(members, func(m quorum.Member) bool { return m.ID == id })
}

// Oldest is the first configuration that still waits for a machine, or the zero Config.
func Oldest(h quorum.History) quorum.Config {
	if i := slices.IndexFunc(h.Active, func(c quorum.Config) bool { return !c.Settled() }); i >= 0 {
		return h.Active[i]
	}
	return quorum.Config{}
}
