package blobs

import (
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/quorum"
)

// In each case three voters are the only members of the history that they show, so the tally is content.
func TestACensusNeedsThreeKeepersAndAllWhomTheyName(t *testing.T) {
	list := func(ids ...ring.ID) (contacts rpc.Contacts) {
		for _, id := range ids {
			contacts = append(contacts, peer.Contact{ID: id})
		}
		return contacts
	}
	h := quorum.Found(quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1}, Members: []quorum.Member{{ID: 1}, {ID: 2}, {ID: 3}}})
	for name, c := range map[string]struct {
		leads    [3]rpc.Contacts
		silent   ring.ID
		complete bool
	}{
		"they are the whole list":      {[3]rpc.Contacts{list(1, 2, 3), list(1, 2, 3), list(1, 2, 3)}, 0, true},
		"two are far from the key":     {[3]rpc.Contacts{list(1, 2, 3)}, 0, false},
		"two are only near its list":   {[3]rpc.Contacts{list(1, 2, 3), list(1), list(1)}, 0, false},
		"one names another keeper":     {[3]rpc.Contacts{list(1, 2, 3), list(1, 2, 3), list(3, 4)}, 0, false},
		"that keeper was found silent": {[3]rpc.Contacts{list(1, 2, 3), list(1, 2, 3), list(3, 4)}, 4, true},
	} {
		var count census
		for range quorum.MinMembers { // to vote again gains nothing
			for i, leads := range c.leads {
				count.add(peer.Identity{Contact: peer.Contact{ID: ring.ID(1 + i)}}, ballot{state: keyindex.State{History: h}, leads: leads})
			}
		}
		if !count.tally.Covered() || count.complete(func(k peer.Contact) bool { return k.ID == c.silent }) != c.complete {
			t.Errorf("%s: complete is not %t", name, c.complete)
		}
	}
}
