package quorum

import (
	"slices"

	"driftwood/internal/ring"
)

// Vote is one node's word on one partition, as it is on that node's disk.
type Vote struct {
	Member
	History History
	// MinEpoch is above every configuration whose keys the node has forgotten. It has no say in those.
	MinEpoch uint32
}

// Voters lists who gave some votes.
func Voters(votes []Vote) (voters []Member) {
	for _, v := range votes {
		voters = append(voters, v.Member)
	}
	return voters
}

// HandOff returns the voter's history, with every older configuration left that it is a member of, or heir to.
// It also counts the hand-offs of whatever heirs have been vouched for.
func (v Vote) HandOff(o Orders) History {
	return v.History.superseded(func(c Config) Config { return v.leave(c, o).vouched(o) })
}

// leave adds the voter's hand-off to a configuration.
func (v Vote) leave(c Config, o Orders) Config {
	switch member, heir := v.place(c, o); {
	case member != 0:
		return c.merge(Config{HandedOff: member})
	case heir&c.pending() != 0:
		return c.merge(Config{Inherited: heir, Heirs: []uint32{v.Incarnation}})
	}
	return c
}

// place says which member of c the voter counts as, or else which it is only heir to.
func (v Vote) place(c Config, o Orders) (member, heir Set) {
	i := slices.IndexFunc(c.Members, v.ActsFor)
	switch {
	case i < 0 || c.Epoch < v.MinEpoch:
		return 0, 0
	case v.Is(c.Members[i]):
		return 1 << i, 0
	case !v.History.Knows(c.ConfigID): // the member may be its clone
		return 0, 0
	case o.vouchesFor(v.Incarnation, c, i):
		return 1 << i, 0
	}
	return 0, 1 << i
}

// Forget reports whether the voter may drop the partition's keys and history, and what its MinEpoch then is.
// Every configuration that it may have been in must be below the floor. A MinEpoch above the floor would keep it
// from handing off one that it has yet to hear of, and that one would never be retired.
//
// The caller must also know that current members on two campuses have merged the voter's history. If nobody
// is left who knows that the floor was raised, the old configurations wait for ever for those who forgot.
func (v Vote) Forget() (minEpoch uint32, may bool) {
	included := slices.ContainsFunc(v.History.Active, func(c Config) bool { return c.Includes(v.Member) })
	return max(v.MinEpoch, v.History.Floor), !included && len(v.History.Retired) == 0
}

// Tally is the votes on one partition, and all that they know between them. Its zero value has none.
type Tally struct {
	Orders  Orders // of whoever counts
	History History
	votes   []Vote
}

// Add counts a vote. One node has one, at however many addresses it runs.
func (t *Tally) Add(v Vote) {
	t.History = t.History.Merge(v.History)
	if !t.Has(v.ID) {
		t.votes = append(t.votes, v)
	}
}

// Has reports whether a node has voted.
func (t *Tally) Has(id ring.ID) bool {
	return slices.ContainsFunc(t.votes, func(v Vote) bool { return v.ID == id })
}

// Len counts the votes.
func (t *Tally) Len() int { return len(t.votes) }

// count returns the members of c whose votes on a write pass a test.
func (t *Tally) count(c Config, test func(Vote) bool) (members Set) {
	orders := t.Orders
	orders.allVouched = orders.allVouched || orders.Standing
	for _, v := range t.votes {
		if member, _ := v.place(c, orders); member != 0 && test(v) {
			members |= member
		}
	}
	return members
}

// heard is a configuration as it would be once all the voters had handed off.
func (t *Tally) heard(c Config) Config {
	for _, v := range t.votes {
		c = v.leave(c, t.Orders)
	}
	return c.vouched(t.Orders)
}

// serves reports whether the voter still takes writes for c. One that had never heard of c could not know,
// later, that it must keep them.
func (v Vote) serves(c Config) bool {
	return v.History.Knows(c.ConfigID) && v.History.Current().Compare(c.ConfigID) <= 0
}

// Recorded reports whether a key is safe with these voters, each of which synced it before it voted.
func (t *Tally) Recorded() bool {
	return slices.ContainsFunc(t.History.Active, func(c Config) bool {
		if !c.Open || len(c.Members) < MinMembers {
			return false
		}
		backers := t.count(c, func(v Vote) bool { return v.serves(c) }) &^ c.HandedOff
		return backers != 0 && c.rule().quorum(backers)
	})
}

// Seconded leaves out each vote whose current configuration no other voter knows. For a write that is as safe
// as if the vote had been lost on the way, and so no one forged history can overrule the rest.
func (t *Tally) Seconded() *Tally {
	others := &Tally{Orders: t.Orders}
	for _, v := range t.votes {
		current := v.History.Current().ConfigID
		if slices.ContainsFunc(t.votes, func(other Vote) bool { return other.ID != v.ID && other.History.Knows(current) }) {
			others.Add(v)
		}
	}
	return others
}

// Told is the tally as it would be once every voter had synced a proposal.
func (t *Tally) Told(proposal Config) *Tally {
	told := &Tally{Orders: t.Orders}
	for _, v := range t.votes {
		if !v.History.Empty() { // or its floor would be the proposal's epoch, and overrule all that could open it
			v.History = v.History.With(proposal)
		}
		told.Add(v)
	}
	return told
}

// MayOpen reports whether an older configuration has recorded a proposal. Whoever then reads or retires the
// older one is bound to hear of it. Machines that are written off agree with all the rest, never with some.
func (t *Tally) MayOpen(proposal ConfigID) bool {
	unanimous, enough := true, false
	for _, c := range t.History.Active {
		if c.Compare(proposal) >= 0 {
			break
		}
		backers := t.count(c, func(v Vote) bool { return v.serves(c) && v.History.Knows(proposal) }) &^ c.HandedOff
		opens := c.Open && c.mayOpen(proposal)
		if opens && c.rule().quorum(backers) {
			return true
		}
		waited := c.pending()
		backers = backers&waited | t.Orders.standIns(c, waited&^backers)
		enough = enough || opens && backers.len() >= c.Quorum()
		unanimous = unanimous && c.Members != nil && backers == waited
	}
	// If every member is here or is gone, then nobody is left who could remember more. But a newer
	// proposal may be open by now, and the write-offs may have retired the rest without a word from anybody.
	return enough && unanimous && t.History.Newest().ConfigID == proposal
}

// Covered reports whether every key that was recorded before the votes were asked for is known to one of
// the voters, or lies in a Gap. There is then nobody else to wait for.
func (t *Tally) Covered() bool {
	current := t.History.Current()
	if !current.Open || !t.History.Complete() {
		return false
	}
	// Three members at least must know it, so that one liar with a history of its own making proves nothing.
	knowing := 0
	for _, v := range t.votes {
		if member, heir := v.place(current, t.Orders); member|heir != 0 && v.History.Knows(current.ConfigID) {
			knowing++
		}
	}
	// No configuration may have been able to record a key without any of the voters.
	return knowing >= MinMembers && !slices.ContainsFunc(t.History.Active, func(c Config) bool {
		c = t.heard(c)
		return !c.retired() && !c.Settled()
	})
}
