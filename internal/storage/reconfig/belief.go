package reconfig

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// Histories are not signed, and what is merged cannot be taken back. But to ignore a report is always safe,
// for it might have been lost. So a node ignores those that would put it at the mercy of their sender:
//
//  1. A report must be about partitions that one of the two nodes may lead, and come from near them.
//     While the node sees keepers multiply, that may be a block whose configuration is sparse (growth.go).
//  2. A history is sound if the keepers of the list, as this node has met them, could retire all of it without
//     the sender, or meet every quorum of it. A sound one takes no configuration that they could not retire,
//     unless two keepers of the list have that too.
//  3. A gap that lasts for ever needs orders that explain it in a configuration that this node has, or the same two keepers.
//     Without either, the rest of the report may still be taken (lonegap.go). Any other gap ends with a vouch.
//
// Honest news passes the second rule, since a quorum of members knows whatever follows a configuration.
// A node whose history is not sound may need a stranger's. It takes any that two keepers of the list have too,
// or to which no witness opposes a sound one. One that has met too few of them cannot judge, and takes any at all,
// unless it has only just come back (early.go).

const (
	// Views differ for a while, so any of a list's first few keepers may lead it.
	mayLead = peer.WindowSize / 4
	// witnesses is the most keepers that are asked, one by one, about a configuration that is not sound.
	witnesses = 4
	// maxMet is well above the keepers in a view.
	maxMet = 512
)

// meet notes a keeper's own word on who it is, and reports whether that has changed.
func (x *exchanger) meet(m quorum.Member) (changed bool) {
	if len(x.met) >= maxMet {
		maps.DeleteFunc(x.met, func(id ring.ID, _ quorum.Member) bool {
			_, inView := x.Directory.InView(id)
			return !inView
		})
	}
	before, known := x.met[m.ID]
	x.met[m.ID] = m
	return known && before != m
}

// present lists the keepers of a partition as this node has met them, all but one. Those that give its leader
// no report that it believes are no help. Else two of them could each be refused for the sake of the other.
func (x *exchanger) present(p partition.ID, but ring.ID) (members []quorum.Member) {
	list, _ := placement.PreferenceList(x.Overlay.Keepers(), p)
	for _, k := range list {
		if m, met := x.met[k.ID]; k.ID == x.Self.ID {
			members = append(members, x.Index.Member)
		} else if met && k.ID != but && !x.silent(p, k.ID) {
			members = append(members, m)
		}
	}
	return members
}

// judges lists those who must be able to retire a configuration. Just after growth the keepers have yet to meet, and a block's members
// are not all on each of its lists. So its members that are in view are presumed present. A wrong guess shows when one is a witness.
func (x *exchanger) judges(r *rumour, c quorum.Config) []quorum.Member {
	members := x.present(r.First, r.teller)
	if !r.presumes {
		return members
	}
	for _, m := range c.Members {
		met, hasMet := x.met[m.ID]
		_, inView := x.Directory.InView(m.ID)
		isThere := inView && (!hasMet || met == m) && !x.silent(r.First, m.ID)
		if isThere && m.ID != r.teller && !hasID(members, m.ID) {
			members = append(members, m)
		}
	}
	return members
}

// hasSay is the first rule. Beyond its view a node cannot tell, and hears anybody on the histories that it has, or that wait for it.
func (x *exchanger) hasSay(now peer.Time, theirs *report) bool {
	span, teller, view := theirs.span, theirs.member, x.Overlay.Keepers()
	if !view.Arc.Contains(span.First.Start()) {
		awaitsSelf := func(told run) bool {
			return hasID(told.Value.History.Pending(), x.Self.ID) || hasID(told.Value.History.Succeeded(), x.Self.ID)
		}
		// A new keeper's first picture shows only those after it, and its leaders are before it.
		near := ring.Arc{First: span.First.Start(), Last: x.Self.ID}
		mayFollow := view.Copied && x.Role.Current().Keeper && near.Contains(teller.ID) && near.Share() < 2*view.Arc.Share()
		return mayFollow || slices.ContainsFunc(theirs.runs, awaitsSelf) || !x.anyHistory(span, quorum.History.Empty)
	}
	list, _ := placement.PreferenceList(view, span.First)
	leads := func(id ring.ID) bool {
		return isAmongFirst(id, span.First, list) && span.Last <= partition.LedFrom(span.First, id).Last
	}
	needsIt := func(mine run) bool {
		return mine.Value.History.Includes(teller) || !mine.Value.History.SoundAmong(x.present(mine.First, teller.ID))
	}
	return leads(teller.ID) || x.isFromHead(now, theirs) || leads(x.Self.ID) && (view.Arc.Contains(teller.ID) || slices.ContainsFunc(x.Index.In(span), needsIt))
}

// isAmongFirst reports whether a keeper, on a partition's list or not, is near enough to its start to lead it.
func isAmongFirst(id ring.ID, p partition.ID, list []peer.Info) bool {
	return len(list) < mayLead || p.Start().DistanceTo(id) <= p.Start().DistanceTo(list[mayLead-1].ID)
}

// A rumour is a run of a report that is merged only if witnesses confirm some of its configurations.
type rumour struct {
	run
	had       quorum.History // by this node
	teller    ring.ID
	configs   []quorum.Config
	gap       bool // it tells of a write-off's gap, which this node's orders do not explain
	present   []quorum.Member
	needy     bool // this node's own history is not sound
	contested bool // a witness has a sound one, without the configurations
	presumes  bool // see judges
	early     bool // see early.go
	witnesses []witness
	needed    int

	next []func(peer.Time) // see joinInquiry

	byLeader    bool
	inFullList  bool
	dispensable bool // this node's own history can be retired without the teller
}

// isSound leaves out the configurations of a network's first few keepers once there are many. Those have met too few of them to judge.
func (r *rumour) isSound(h quorum.History, among []quorum.Member) bool {
	isEarly := r.inFullList && len(h.Current().Members) < smallestConfig/2
	return h.SoundAmong(among) && !isEarly
}

type witness struct {
	peer.Contact
	named bool // in one of the configurations
}

// rumourIn returns the first that a report has, or nil.
func (x *exchanger) rumourIn(now peer.Time, theirs *report) *rumour {
	fromHead := x.isFromHead(now, theirs)
	presumes := x.growth.lately(now, budget.Refresh) && !fromHead
	for _, told := range theirs.runs {
		for _, mine := range x.Index.In(told.Span) {
			hasGap := told.Value.History.WrittenOff || told.Value.History.Rivals(mine.Value.History)
			if (fromHead || theirs.isReply) && x.isAtBirth(now, mine.Value.History) && !hasGap {
				continue
			}
			if r := x.weigh(now, mine.Value.History, run{Span: mine.Span, Value: told.Value}, theirs.member, presumes); r != nil {
				return r
			}
		}
	}
	return nil
}

// isAtBirth reports whether a history still waits for a network's first few keepers, while many more arrive.
// Only they know what has been proposed to them, so nobody could confirm it.
func (x *exchanger) isAtBirth(now peer.Time, h quorum.History) bool {
	size := len(oldest(h).Members)
	return x.growth.lately(now, headTime) && size > 0 && size < smallestConfig
}

func (x *exchanger) weigh(now peer.Time, had quorum.History, told run, teller quorum.Member, presumes bool) *rumour {
	merged := had.Merge(told.Value.History)
	if !merged.Complete() || merged.Equal(had) {
		return nil
	}
	list, complete := placement.PreferenceList(x.Overlay.Keepers(), told.First)
	presumes = presumes && complete // far from a partition, the members in view are those that have left its list, and know no more
	r := &rumour{run: told, had: had, teller: teller.ID, presumes: presumes, needed: 2}
	r.present = x.judges(r, had.Current())
	r.inFullList = len(list) == peer.WindowSize
	r.byLeader, r.needy = len(list) > 0 && leaderOf(list).ID == teller.ID, !r.isSound(had, r.present)
	r.dispensable = !r.needy && x.canOutbid(had, r.present, teller)
	for _, c := range merged.Active {
		if had.Knows(c.ConfigID) {
			continue
		}
		helpers := x.judges(r, c)
		// Nobody can confirm a leader's new proposal, and a teller that is needed cannot be outbid. So their lists need only be of real nodes.
		if r.byLeader || !r.dispensable && !r.needy {
			if helpers = x.real(c, presumes); !r.needy && c.Quorum() == 1 || r.dispensable && !x.outlasts(c, helpers, teller) {
				helpers = nil
			}
		}
		if r.needy || had.WrittenOff || !x.writeOffs.gone.WereQuorum(c) {
			c.HandedOff |= x.writeOffs.gone.Among(c)
		} else { // it would bring about a gap for ever
			c.Inherited, c.GivenUp = 0, 0
		}
		// One that is dated ahead would be beyond the reach of write-offs.
		if !c.RetirableBy(helpers) || c.AsOf > x.writeOffs.asOf() {
			r.configs = append(r.configs, c)
		}
	}
	r.gap = merged.WrittenOff && !had.WrittenOff && !x.believesGap(had, r)
	for _, m := range r.present {
		if k, _ := x.Directory.InView(m.ID); m.ID != x.Self.ID {
			r.witnesses = append(r.witnesses, witness{k.Contact, slices.ContainsFunc(r.configs, func(c quorum.Config) bool { return c.Includes(m) })})
		}
	}
	if placement.Includes(list, teller.ID) && !r.needy {
		r.needed--
	}
	if r.early = x.isTooEarlyFor(now, r); r.early {
		x.meetAnother(now, r)
		return r
	}
	if len(r.configs) == 0 || len(r.witnesses) < r.needed || r.needy && 3*len(r.present) <= 2*len(list) {
		if r.configs = nil; !r.gap {
			return nil
		}
	}
	return r
}

// canOutbid reports whether some keepers could replace all of a history without the teller. Heirs can help to retire it,
// but to open its successor takes votes, and the teller's may be the one that is lacking.
func (x *exchanger) canOutbid(h quorum.History, keepers []quorum.Member, teller quorum.Member) bool {
	current := h.Current()
	_, opens := current.Backers(x.asMembers(current, keepers))
	if !opens && slices.Contains(current.Members, teller) && x.hasRebooted(h) {
		return false
	}
	return !slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return !c.RetirableBy(keepers) })
}

// believesGap reports whether a write-off's gap needs no witness. A node that cannot do without the teller asks less of the orders.
func (x *exchanger) believesGap(had quorum.History, r *rumour) bool {
	needsTeller := r.needy || had.HeirsNeedMoreThan(r.present)
	return x.writeOffs.explains(had) || needsTeller && x.writeOffs.mayExplain(had, x.Overlay.Keepers())
}

// outlasts reports whether a leader's configuration could be retired once that leader is revoked.
func (x *exchanger) outlasts(c quorum.Config, real []quorum.Member, leader quorum.Member) bool {
	others := slices.DeleteFunc(slices.Clone(real), func(m quorum.Member) bool {
		_, inView := x.Directory.InView(m.ID)
		return m.ID == leader.ID || !inView && m.ID != x.Self.ID
	})
	return c.RetirableBy(others) || len(others) == len(c.Members)-1 && hasID(c.Members, leader.ID)
}

// real lists the members of a configuration as this node has met them. Those that it has not met count if it
// has believed another list with them: neighbouring lists share most of theirs. For presumes, see judges.
func (x *exchanger) real(c quorum.Config, presumes bool) (members []quorum.Member) {
	for _, m := range c.Members {
		_, inView := x.Directory.InView(m.ID)
		if met, has := x.met[m.ID]; has {
			members = append(members, met)
		} else if m.ID == x.Self.ID {
			members = append(members, x.Index.Member)
		} else if presumes && inView || x.anyHistory(partition.Everything, func(h quorum.History) bool { return h.Includes(m) }) {
			members = append(members, m)
		}
	}
	return members
}

// inquire is the second rule. It calls done once.
func (x *exchanger) inquire(now peer.Time, r *rumour, done func(now peer.Time, confirmed bool)) {
	// The likeliest to know are one that is named, and the first of the list. That one has a history if any has.
	rest := r.witnesses
	if r.needy && len(rest) > 0 {
		rest = rest[1:]
	}
	x.Rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	if i := slices.IndexFunc(rest, func(w witness) bool { return w.named }); i >= 0 {
		rest[0], rest[i] = rest[i], rest[0]
	}
	question := x.compose(partition.Span{First: r.First, Last: r.First}, nil).asQuestion()
	x.inquiries = append(x.inquiries, r)
	end := func(now peer.Time, confirmed bool) {
		x.inquiries = slices.DeleteFunc(x.inquiries, func(other *rumour) bool { return other == r })
		done(now, confirmed)
		for _, next := range r.next {
			next(now)
		}
	}
	var ask func(peer.Time, []witness)
	ask = func(now peer.Time, unasked []witness) {
		if r.needed == 0 || len(unasked) < r.needed {
			x.askMembers(now, r, question, end)
			return
		}
		x.call(now, unasked[0].Contact, question, func(now peer.Time, its *report) {
			var h quorum.History
			if its != nil {
				h = its.runs[0].Value.History
			}
			confirmed := r.confirmedBy(h)
			r.contested = r.contested || !confirmed && r.isSound(h, x.judges(r, h.Current()))
			if (confirmed || r.needy && !r.contested && !r.early) && (!r.gap || h.WrittenOff || h.Rivals(r.had)) {
				r.needed--
			}
			ask(now, unasked[1:])
		})
	}
	ask(now, r.asked())
}

// askMembers ends an inquiry. No floor can pass a proposal while an older configuration waits for its teller. So one that
// no witness knows, and that has been outbid, is taken if enough of its other members answer to retire it.
func (x *exchanger) askMembers(now peer.Time, r *rumour, question report, done func(now peer.Time, confirmed bool)) {
	isLive := func(c quorum.Config) bool {
		return c.Open || c.Compare(r.had.Current().ConfigID) > 0 || c.AsOf > x.writeOffs.asOf()
	}
	if r.needed == 0 || r.gap || len(r.configs) != 1 || isLive(r.configs[0]) || !hasID(oldest(r.had).Pending(), r.teller) {
		done(now, r.needed == 0)
		return
	}
	proposal, answered := r.configs[0], []quorum.Member(nil)
	one := rpc.Countdown(now, len(proposal.Members), func(now peer.Time) { done(now, proposal.RetirableBy(answered)) })
	for _, m := range proposal.Members {
		x.Directory.Search(now, m.ID, func(now peer.Time, at peer.Contact, found bool) {
			if !found || m.ID == r.teller {
				one(now)
				return
			}
			x.call(now, at, question, func(now peer.Time, its *report) {
				if its != nil && its.member.Is(m) {
					answered = append(answered, m)
				}
				one(now)
			})
		})
	}
}

// asked is the witnesses that an inquiry may call.
func (r *rumour) asked() []witness { return r.witnesses[:min(len(r.witnesses), witnesses)] }

// joinInquiry reports whether witnesses are being asked about the same configurations, and then has next called when that ends.
// After a heal every follower tells of the same at once.
func (x *exchanger) joinInquiry(r *rumour, next func(peer.Time)) bool {
	for _, other := range x.inquiries {
		if other.Overlaps(r.Span) && slices.EqualFunc(r.configs, other.configs, func(a, b quorum.Config) bool { return a.ConfigID == b.ConfigID }) {
			other.next = append(other.next, next)
			return true
		}
	}
	return false
}

// confirmedBy reports whether a history has every one of the configurations, or has retired it.
func (r *rumour) confirmedBy(h quorum.History) bool {
	return !slices.ContainsFunc(r.configs, func(c quorum.Config) bool {
		known, active := h.Find(c.ConfigID)
		return active && !slices.Equal(known.Members, c.Members) || !active && h.With(c).Knows(c.ConfigID)
	})
}
