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

// HandOff returns the voter's history, with every older configuration left that it is a member of.
func (v Vote) HandOff() History {
	return v.History.superseded(func(c *Config) {
		members, _ := v.places(*c)
		c.HandedOff |= members
	})
}

// Inherit is HandOff for the members that the voter is heir to.
func (v Vote) Inherit() History {
	return v.History.superseded(func(c *Config) {
		if _, heirs := v.places(*c); heirs&c.pending() != 0 {
			*c = c.heard(0, heirs).withHeirs(v.Incarnation)
		}
	})
}

// places says which member of c the voter is, and which it is heir to.
func (v Vote) places(c Config) (members, heirs Set) {
	if c.Epoch < v.MinEpoch {
		return 0, 0
	}
	for i := range c.Members {
		switch m := &c.Members[i]; {
		case m.ID != v.ID:
		case v.Is(*m):
			members |= 1 << i
		case v.HeirOf(*m):
			heirs |= 1 << i
		}
	}
	for i, m := range c.Standbys {
		if v.actsFor(m) {
			heirs |= 1 << (len(c.Members) + i)
		}
	}
	return members, heirs
}

// Forget reports whether the voter may drop the partition's keys and history, and what its MinEpoch then is.
// Every configuration that it may have been in must be below the floor. A MinEpoch above the floor would keep it
// from handing off one that it has yet to hear of, and that one would never be retired.
//
// The caller must also know that current members on two campuses have merged the voter's history. If nobody
// is left who knows that the floor was raised, the old configurations wait for ever for those who forgot.
func (v Vote) Forget() (minEpoch uint32, may bool) {
	return max(v.MinEpoch, v.History.Floor), !v.History.Includes(v.Member) && len(v.History.Retired) == 0
}

// Tally is the votes on one partition, and all that they know between them. Its zero value has none.
type Tally struct {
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

// count returns the members of c, and the heirs, whose votes pass a test.
func (t *Tally) count(c Config, test func(Vote) bool) (members, heirs Set) {
	for _, v := range t.votes {
		if m, h := v.places(c); m|h != 0 && test(v) {
			members, heirs = members|m, heirs|h
		}
	}
	return members, heirs
}

// serves reports whether the voter still takes writes for c. One that had never heard of c could not know,
// later, that it must keep them.
func (v Vote) serves(c Config) bool {
	return v.History.Knows(c.ConfigID) && v.History.Current().Compare(c.ConfigID) <= 0
}

// Recorded reports whether a key is safe with these voters, each of which synced it before it voted.
// Without a margin one campus may have all the votes that count. It is then final only if it could have had no company.
func (t *Tally) Recorded() (recorded, final bool) {
	for _, c := range t.History.Active {
		members, heirs := t.count(c, func(v Vote) bool { return v.serves(c) })
		backers := members&^c.HandedOff | heirs&c.pending()&c.members()
		if !c.Open || len(c.Members) < MinMembers || backers == 0 {
			continue
		}
		if r := c.rule(); r.records(backers, heirs) {
			recorded, final = true, final || r.onTwoCampuses(backers)
		}
	}
	return recorded, final
}

// Seconded leaves out each vote whose current configuration no other voter knows. For a write that is as safe
// as if the vote had been lost on the way, and so no one forged history can overrule the rest.
func (t *Tally) Seconded() *Tally {
	others := new(Tally)
	for _, v := range t.votes {
		current := v.History.Current().ConfigID
		if slices.ContainsFunc(t.votes, func(other Vote) bool { return other.ID != v.ID && other.History.Knows(current) }) {
			others.Add(v)
		}
	}
	return others
}

// MayOpen reports whether an older configuration has recorded a proposal. Whoever then reads or retires the
// older one is bound to hear of it. Machines that are written off agree with all the rest, never with some.
func (t *Tally) MayOpen(proposal ConfigID, gone WriteOffs) bool {
	unanimous, enough := true, false
	for _, c := range t.History.Active {
		if c.Compare(proposal) >= 0 {
			break
		}
		members, heirs := t.count(c, func(v Vote) bool { return v.serves(c) && v.History.Knows(proposal) })
		backers := (members | heirs) & c.pending()
		opens := c.Open && c.mayOpen(proposal)
		if opens && c.rule().records(backers, heirs) {
			return true
		}
		waited := c.pending() & c.members()
		backers = (backers | gone.Among(c)) & waited
		enough = enough || opens && backers.len() >= c.Quorum()
		unanimous = unanimous && c.Members != nil && backers == waited
	}
	// If every member is here, or its heir, or is gone, then nobody is left who could remember more. But a newer
	// proposal may be open by now, and the write-offs may have retired the rest without a word from anybody.
	return enough && unanimous && t.History.Newest().ConfigID == proposal
}

// Covered reports whether every key that was recorded before the votes were asked for is known to one of
// the voters, or lies in one of the Gaps. There is then nobody else to wait for.
func (t *Tally) Covered() bool {
	current := t.History.Current()
	if !current.Open || !t.History.Complete() {
		return false
	}
	// Three members at least must know it, so that one liar with a history of its own making proves nothing.
	if members, heirs := t.count(current, func(v Vote) bool { return v.History.Knows(current.ConfigID) }); (members | heirs&current.members()).len() < MinMembers {
		return false
	}
	// No configuration may have been able to record a key without any of the voters.
	return !slices.ContainsFunc(t.History.Active, func(c Config) bool {
		return !c.heard(t.count(c, func(Vote) bool { return true })).retired()
	})
}
