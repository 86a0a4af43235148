package reconfig

import (
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Histories are not signed, and what is merged cannot be taken back. But to ignore a report is always safe,
// for it might have been lost. So a node ignores those that would put it at the mercy of their sender:
//
//  1. A report must be about partitions that one of the two nodes may lead, and come from near them.
//  2. A history is sound if the keepers of the list, as this node has met them, could retire all of it without
//     the sender. A sound one takes no configuration that is not, unless two keepers of the list have that too.
//
// Honest news passes the second rule, since a quorum of members knows whatever follows a configuration.
// A node whose history is not sound may need a stranger's. It takes any that two keepers of the list have too,
// or have nothing sound to set against. One that has met too few of them cannot judge, and takes any at all.

const (
	// Views differ for a while, so any of the first few keepers after a block may lead it.
	mayLead = peer.WindowSize / 4
	// witnesses is how many keepers are asked about a configuration that is not sound.
	witnesses = 4
	// maxLeap is how far a leader raises the epoch to get above a rumour, or a forger could use the epochs up.
	maxLeap = 1 << 10
	// young is the floor up to which a network may just have been founded.
	young = 3
	// maxMet is well above the keepers in a view.
	maxMet = 512
)

// meet notes a keeper's own word on who it is.
func (x *exchanger) meet(m quorum.Member) {
	if len(x.met) >= maxMet {
		maps.DeleteFunc(x.met, func(id ring.ID, _ quorum.Member) bool {
			_, inView := x.Directory.InView(id)
			return !inView
		})
	}
	x.met[m.ID] = m
}

// present lists the keepers of a partition as this node has met them or its configuration has them, all but one.
func (x *exchanger) present(p partition.ID, but ring.ID) (members []quorum.Member) {
	list, _ := placement.PreferenceList(x.Overlay.Keepers(), p)
	current := x.Index.Vote(p).History.Current().Members
	for _, k := range list {
		m, met := x.met[k.ID]
		if i := slices.IndexFunc(current, quorum.Member{ID: k.ID}.IsNode); !met && i >= 0 {
			m, met = current[i], true
		}
		if k.ID == x.Self.ID {
			members = append(members, x.Index.Member)
		} else if met && k.ID != but {
			members = append(members, m)
		}
	}
	return members
}

// hasSay is the first rule. Beyond its view a node cannot tell, and hears anybody on the histories that it has, or that wait for it.
func (x *exchanger) hasSay(theirs *report) bool {
	span, teller, view := theirs.span, theirs.member, x.Overlay.Keepers()
	mine := x.Index.In(span)
	grown := func(mine run) bool { return mine.Value.History.Floor > young }
	if span == partition.Everything && theirs.epoch() <= 2*young && !slices.ContainsFunc(mine, grown) {
		return true // it may be the founder
	}
	// One that leads is at the end of the span or just beyond it, with no more than a block's keepers before it.
	leads := func(id ring.ID) bool {
		start := span.First.Start()
		if len(view.List) <= blockKeepers {
			_, inView := x.Directory.InView(id)
			return span != partition.Everything || inView && (id == teller.ID || placement.Includes(view.List, teller.ID))
		}
		return start.DistanceTo(id) >= start.DistanceTo(span.Last.Start()) && span.Arc().Share() <= view.Arc.Share() && view.Arc.Contains(id) &&
			keepersOn(view, ring.Arc{First: start, Last: id}) <= blockKeepers+mayLead
	}
	needsIt := func(mine run) bool {
		return mine.Value.History.Includes(teller) || !mine.Value.History.RetirableBy(x.present(mine.First, teller.ID))
	}
	if leads(teller.ID) || leads(x.Self.ID) && (view.Arc.Contains(teller.ID) || slices.ContainsFunc(mine, needsIt)) {
		return true
	}
	awaitsSelf := func(told run) bool { return slices.ContainsFunc(told.Value.History.Pending(), x.Index.Member.IsNode) }
	return !view.Arc.Contains(span.First.Start()) &&
		(slices.ContainsFunc(theirs.runs, awaitsSelf) || !slices.ContainsFunc(mine, func(r run) bool { return r.Value.History.Empty() }))
}

// A rumour is a run of a report that is merged only if witnesses confirm some of its configurations.
type rumour struct {
	run
	teller    ring.ID
	configs   []quorum.Config
	needy     bool // this node's own history is not sound
	witnesses []witness
	needed    int
}

type witness struct {
	peer.Contact
	named bool // in one of the configurations
}

// rumourIn returns the first that a report has, or nil.
func (x *exchanger) rumourIn(now peer.Time, theirs *report) *rumour {
	for _, told := range theirs.runs {
		for _, mine := range x.Index.In(told.Span) {
			if r := x.weigh(now, mine.Value.History, run{Span: mine.Span, Value: told.Value}, theirs.member); r != nil {
				return r
			}
		}
	}
	return nil
}

func (x *exchanger) weigh(now peer.Time, had quorum.History, told run, teller quorum.Member) *rumour {
	merged := had.Merge(told.Value.History)
	if !merged.Complete() || merged.Equal(had) {
		return nil
	}
	r, present := &rumour{run: told, teller: teller.ID, needed: 2}, x.present(told.First, teller.ID)
	list, _ := placement.PreferenceList(x.Overlay.Keepers(), told.First)
	leader, _, known := x.leaderOf(now, told.First)
	fromLeader := known && leader.ID == teller.ID
	for _, c := range merged.Active {
		helpers := present
		if fromLeader { // nobody can confirm a leader's new proposal, so it need only be of real nodes
			helpers = slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool {
				_, inView := x.Directory.InView(m.ID)
				return !inView && x.met[m.ID] != m
			})
		}
		c.HandedOff |= x.writeOffs.gone.Among(c)
		// One that is dated ahead would be beyond the reach of write-offs.
		if !had.Knows(c.ConfigID) && (!c.RetirableBy(helpers) || c.AsOf > x.writeOffs.asOf()) {
			r.configs = append(r.configs, c)
		}
	}
	// A stranger's history may end a doubt. But it takes witnesses to overrule a current configuration that is sound.
	current := had.Current()
	r.needy = !had.RetirableBy(present) && (had.Empty() || merged.Knows(current.ConfigID) || !current.RetirableBy(present))
	for _, m := range present {
		if k, _ := x.Directory.InView(m.ID); m.ID != x.Self.ID {
			r.witnesses = append(r.witnesses, witness{k.Contact, slices.ContainsFunc(r.configs, func(c quorum.Config) bool { return c.Includes(m) })})
		}
	}
	if fromLeader && !r.needy {
		r.needed--
	}
	if len(r.configs) == 0 || len(present) < quorum.MinMembers || r.needy && 3*len(present) <= 2*len(list) {
		return nil
	}
	return r
}

// inquire is the second rule. It asks the witnesses one by one, and calls done once.
func (x *exchanger) inquire(now peer.Time, r *rumour, done func(peer.Time, outcome)) {
	x.Rand.Shuffle(len(r.witnesses), func(i, j int) { r.witnesses[i], r.witnesses[j] = r.witnesses[j], r.witnesses[i] })
	if i := slices.IndexFunc(r.witnesses, func(w witness) bool { return w.named }); i >= 0 { // the likeliest to know
		r.witnesses[0], r.witnesses[i] = r.witnesses[i], r.witnesses[0]
	}
	q, left, unconfirmed := question{partition: r.First, needy: r.needy}, r.witnesses[:min(len(r.witnesses), witnesses)], failed
	for _, c := range r.configs {
		q.claims = append(q.claims, claimOf(c))
	}
	var hear func(peer.Time, rpc.Yes, rpc.Reply)
	hear = func(now peer.Time, yes rpc.Yes, reply rpc.Reply) {
		if reply.Later {
			unconfirmed = postponed
		} else if bool(yes) || r.needy && !reply.OK { // the silent have nothing to set against it
			r.needed--
		}
		switch {
		case r.needed == 0:
			done(now, merged)
		case len(left) < r.needed:
			done(now, unconfirmed)
		default:
			next := left[0]
			if left = left[1:]; !rpc.Maintain(x.Calls, now, next.Contact, rpc.Confirm, upkeep.Puts, q, 1, hear) {
				hear(now, false, rpc.Reply{Later: true})
			}
		}
	}
	hear(now, false, rpc.Reply{OK: true})
}

// A question asks a witness whether it has some configurations too, or has retired them. For a needy asker
// it is as good if the witness has nothing sound to set against them.
type question struct {
	partition partition.ID
	needy     bool
	claims    []claim
}

func (m question) Write(w *wire.Writer) {
	w.U16(uint16(m.partition))
	w.Flags(m.needy)
	w.Uvarint(uint64(len(m.claims)))
	for _, c := range m.claims {
		c.write(w)
	}
}

func (m *question) Read(r *wire.Reader) {
	m.partition = partition.ID(r.U16())
	r.Flags(&m.needy)
	m.claims = make([]claim, r.Count(quorum.MaxActive))
	for i := range m.claims {
		m.claims[i] = readClaim(r)
	}
}

func (x *exchanger) serveConfirm(now peer.Time, _ peer.Identity, q question, respond rpc.Respond) {
	h := x.Index.Vote(q.partition).History
	denied := slices.ContainsFunc(q.claims, func(c claim) bool {
		known, active := h.Find(c.ConfigID)
		return active && claimOf(known) != c || !active && h.With(quorum.Config{ConfigID: c.ConfigID}).Knows(c.ConfigID)
	})
	respond(now, rpc.Yes(!denied || q.needy && !h.RetirableBy(x.present(q.partition, 0))))
}
