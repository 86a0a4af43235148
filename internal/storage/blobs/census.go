package blobs

import (
	"errors"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/quorum"
)

// A census decides whether the ballots on a partition show every key that was recorded there. It is pure, and
// is the one check that a 404 has to pass, whoever was asked and on whose advice.
//
// The tally guards against crashes, cuts and old disks, but believes every history. A rogue keeper can have
// strangers to the partition take one of its own making, and name only those. So three voters must also be on
// the list of the key's block as they themselves see it, and everybody on their lists must have been asked. Two of the
// three are then honest, and any keeper that has the key overrules all who have not.
type census struct {
	metBacklog bool // keepers have said that they are behind
	tally      quorum.Tally
	keepers    int          // voters that are on their own lists
	named      rpc.Contacts // by those
}

// add counts a ballot, and reports whether it is its voter's first.
func (c *census) add(from peer.Identity, b ballot) (first bool) {
	first = !c.tally.Has(from.ID)
	c.tally.Add(b.vote(from))
	if first && slices.ContainsFunc(b.leads, func(lead peer.Contact) bool { return lead.ID == from.ID }) {
		c.keepers++
		for _, lead := range b.leads {
			if !slices.Contains(c.named, lead) {
				c.named = append(c.named, lead)
			}
		}
	}
	return first
}

// complete reports whether a key is absent if no voter has it. It is told which keepers have been found silent.
func (c *census) complete(silent func(peer.Contact) bool) bool {
	awaited := func(k peer.Contact) bool { return !c.tally.Has(k.ID) && !silent(k) }
	return c.keepers >= quorum.MinMembers && !slices.ContainsFunc(c.named, awaited) && c.tally.Covered()
}

// refusal says why a key could not be recorded.
func (c *census) refusal() string {
	if c.tally.PutsAwaitVouch() {
		return env.Rebooted.String()
	}
	return c.doubt()
}

// doubt says why a census is not complete.
func (c *census) doubt() string {
	switch {
	case c.metBacklog && !c.tally.HasUnvouched(): // busy is not gone
		return errKeepersBusy.Error()
	case c.tally.Len() < quorum.MinMembers:
		return "fewer than three of the machines that keep this key can be reached"
	case c.tally.History.Empty():
		return env.NoHistory.String()
	case c.tally.HasUnvouched():
		return env.LostAndRebooted.String()
	}
	return env.NoQuorum.String()
}

var errKeepersBusy = errors.New("the machines that keep this key are too busy to answer: try again in a moment")
