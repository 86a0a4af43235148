package quorum

import (
	"fmt"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// world is one partition with no network and no clock. Any step may come next, so every cut, delay and
// crash is among its histories: a node that has crashed is one that takes no more steps.
type world struct {
	mistake  mistake
	campuses string // a letter for each node
	runs     []run

	orders   Orders
	date     int64  // of the last write-off
	restored uint64 // a bit for each node that was restored or cloned, and not written off since
	folds    uint32
	command  command
	// overlooked has a bit for each node that a roll call took for accounted for, though a run of it went on without the gap.
	overlooked uint64

	keys, proposals int
	put, read       []Vote // the votes so far
	acknowledged    writes
	backings        []backing
}

// restoring is the campus whose disks a search may roll back and clone. Walks and stories take any.
const restoring = 'X'

// mistake is a way to misuse the rule, to show that the checks would notice.
type mistake string

const (
	mergeWithoutKeys   mistake = "merge a history without its keys"
	openAtOnce         mistake = "open at once"
	rebootAsRestart    mistake = "take a reboot for a restart"
	heirsAsMembers     mistake = "count heirs that nobody has vouched for"
	heirToItsClone     mistake = "let a run be heir to its clone"
	vouchForWrittenOff mistake = "vouch for a machine that was written off since"
	noMargin           mistake = "write without the margin"
	emptiedAsHeir      mistake = "let an emptied disk inherit"
	noMinEpoch         mistake = "forget without a minimum epoch"
	forgetUntold       mistake = "forget before the current members know"
)

// unsafe reports whether the mistake should show as a wrong 404, and not only as doubt that never ends.
func (m mistake) unsafe() bool { return m != "" && m != forgetUntold }

// run is one line of a disk's life. A restart or a reboot continues it, and a rollback or a clone starts another.
type run struct {
	Vote
	keys    writes
	stopped bool
	former  []uint32 // the runs that it descends from
	obeyed  int64    // the date of the last write-off of itself
	hasGap  bool     // it holds the order that abandons the partition
	defiant bool     // for the judge: it was written off while it ran
	// For the judge alone: the writes that it voted on itself, and the configurations that it handed off.
	took, left writes

	proposal Config // as a leader
	ballots  []Vote
}

// writes is a set of keys, numbered from 0, and of proposals, numbered from maxKeys.
type writes [4]uint64

const maxKeys, maxProposals = 128, 127

func (s writes) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s *writes) add(i int)     { s[i/64] |= 1 << (i % 64) }
func (s *writes) addAll(other writes) {
	for i := range s {
		s[i] |= other[i]
	}
}

func writeOf(id ConfigID) int { return maxKeys + int(uint8(id.Nonce)) }

// newWorld has a first configuration of the first few nodes, which every node knows.
func newWorld(campuses string, members int, m mistake) *world {
	w := &world{campuses: campuses, mistake: m, orders: Orders{allVouched: m == heirsAsMembers}}
	first := Config{ConfigID: ConfigID{Epoch: 1}}
	for i, campus := range campuses {
		w.runs = append(w.runs, run{Vote: Vote{Member: Member{ID: ring.ID(i), Campus: peer.Campus(campus)}}})
		if i < members {
			first.Members = append(first.Members, w.runs[i].Member)
		}
	}
	for i := range w.runs {
		w.runs[i].History = Found(first)
	}
	return w
}

func (w *world) copy() *world {
	c := *w
	c.runs = slices.Clone(w.runs)
	return &c
}

// plus appends without touching what a copy of the world may share.
func plus[T any](list []T, more T) []T { return append(slices.Clip(list), more) }

func tally(votes []Vote) (t Tally) {
	for _, v := range votes {
		t.Add(v)
	}
	return t
}

func (w *world) writersTally(votes []Vote, o Orders) *Tally {
	t := tally(votes)
	t.Orders = o
	if w.mistake == noMargin {
		t.History.Active = slices.Clone(t.History.Active)
		for i, c := range t.History.Active {
			t.History.Active[i].Fixed.Size = uint8(c.Quorum())
		}
	}
	return &t
}

// passes returns a tally of the votes that passes a test by some node's orders, or nil.
func (w *world) passes(votes []Vote, test func(*Tally) bool) *Tally {
	for _, o := range w.views() {
		if t := w.writersTally(votes, o); test(t) {
			return t
		}
	}
	return nil
}

// disown makes a run nobody's heir.
func (r *run) disown() {
	r.Disk, r.former = uint32(mix(uint64(r.Disk), uint64(uint16(r.Incarnation)))), nil
}

func (w *world) learn(r *run, h History) {
	if r.History = r.History.Merge(h); r.hasGap && !r.History.Empty() {
		r.History = r.History.Merge(History{WrittenOff: true})
	}
	isStranger := func(run uint32) bool { return !slices.Contains(r.former, run) }
	if w.mistake != heirToItsClone && slices.ContainsFunc(r.History.RunsOf(r.Member), isStranger) {
		r.disown()
	}
	r.noteLeaving()
	r.History = r.HandOff(Orders{})
}

func (r *run) noteLeaving() {
	for _, c := range r.History.Active {
		if c.Compare(r.History.Current().ConfigID) < 0 && slices.ContainsFunc(c.Members, r.ActsFor) {
			r.left.add(writeOf(c.ConfigID))
		}
	}
}

func (w *world) merge(into, from int) {
	if w.mistake != mergeWithoutKeys {
		w.runs[into].keys.addAll(w.runs[from].keys)
	}
	w.learn(&w.runs[into], w.runs[from].History)
}

// propose makes run i a leader. Among proposals of one epoch, the higher rank is the newer.
func (w *world) propose(i int, members []Member, rank uint32) {
	r := &w.runs[i]
	w.proposals++
	id := ConfigID{Epoch: r.History.Newest().Epoch + 1, Nonce: rank<<8 | uint32(w.proposals), Line: r.History.Current().Line}
	if rank%2 == 0 { // a leader may start a line whenever it likes
		id.Line = id.Nonce
	}
	r.proposal, r.ballots = Config{ConfigID: id, Members: members, Open: w.mistake == openAtOnce}, nil
	w.learn(r, History{Active: []Config{r.proposal}})
}

func (r *run) leads() bool { return r.proposal.Members != nil }

// canvass gets a leader one vote, which it keeps however old it grows.
func (w *world) canvass(leader, voter int) {
	l, v := &w.runs[leader], &w.runs[voter]
	if !v.History.Knows(l.proposal.ConfigID) {
		w.merge(voter, leader)
	}
	v.took.add(writeOf(l.proposal.ConfigID))
	l.ballots = plus(l.ballots, v.Vote)
	w.merge(leader, voter)
}

func (w *world) open(leader int) bool {
	l := &w.runs[leader]
	t := w.passes(l.ballots, func(t *Tally) bool { return t.MayOpen(l.proposal.ConfigID) })
	if t == nil {
		return false
	}
	w.noteBackings(writeOf(l.proposal.ConfigID), t, l.proposal)
	l.proposal.Open = true
	w.learn(l, History{Active: []Config{l.proposal}})
	l.proposal, l.ballots = Config{}, nil
	return true
}

// store gets the put in progress one vote.
func (w *world) store(i int) {
	w.runs[i].keys.add(w.keys)
	w.runs[i].took.add(w.keys)
	w.put = plus(w.put, w.runs[i].Vote)
}

// acknowledge ends the put on the weakest terms that a caller may use.
func (w *world) acknowledge() bool {
	t := w.passes(w.put, func(t *Tally) bool { return t.Recorded() || t.Seconded().Recorded() })
	if t == nil {
		return false
	}
	if !t.Recorded() {
		t = t.Seconded()
	}
	w.noteBackings(w.keys, t, Config{})
	w.acknowledged.add(w.keys)
	w.keys, w.put = w.keys+1, nil
	return true
}

// forget drops the partition if the rule allows it and a current member has it.
func (w *world) forget(i int) bool {
	r := &w.runs[i]
	minEpoch, may := r.Forget()
	if !may || r.History.Empty() {
		return false
	}
	told := func(o run) bool {
		return slices.Contains(r.History.Current().Members, o.Member) &&
			o.History.Merge(r.History).Equal(o.History)
	}
	if w.mistake != forgetUntold && !slices.ContainsFunc(w.runs, told) {
		return false
	}
	r.History, r.keys, r.proposal, r.ballots = History{}, writes{}, Config{}, nil
	if w.mistake != noMinEpoch {
		r.MinEpoch = minEpoch
	}
	return true
}

// started is a disk as a machine that boots finds it.
func (w *world) started(disk run) run {
	disk.stopped, disk.proposal, disk.ballots = false, Config{}, nil
	if w.mistake == rebootAsRestart {
		return disk
	}
	disk.former = plus(disk.former, disk.Incarnation)
	for _, r := range w.runs {
		if r.ID == disk.ID {
			disk.Incarnation = max(disk.Incarnation, uint32(r.ID)<<16|r.Incarnation+1)
		}
	}
	return disk
}

// restart loses only what a process has in memory.
func (w *world) restart(i int) { w.runs[i].proposal, w.runs[i].ballots = Config{}, nil }

func (w *world) reboot(i int) { w.runs[i] = w.started(w.runs[i]) }

// clone starts a copy of a disk, as it is or once was. If the original takes no more steps, this is a rollback.
func (w *world) clone(disk run) {
	disk = w.started(disk)
	w.runs, w.restored = plus(w.runs, disk), w.restored|1<<disk.ID
}

func (w *world) empty(i int) {
	fresh := w.started(run{Vote: Vote{Member: w.runs[i].Member}})
	if w.mistake == emptiedAsHeir {
		fresh.took = w.runs[i].took
		w.runs[i] = fresh
		return
	}
	fresh.disown()
	w.runs[i].stopped = true
	w.runs = plus(w.runs, fresh)
}

// recovers lets one run of each node talk to all the others, and fails unless a put then works, and a 404 too if nobody was written off.
// The run is the newest, which makes every clone a rollback. The operator writes those off, and vouches for the rest.
func (w *world) recovers() error {
	w = w.copy()
	for id := range ring.ID(len(w.campuses)) {
		if w.restored>>id&1 != 0 {
			w.name(id)
		}
	}
	var live []int
	var members []Member
	for i, r := range slices.Backward(w.runs) {
		if !r.stopped && !slices.ContainsFunc(members, func(m Member) bool { return m.ID == r.ID }) {
			w.resign(i)
			live, members = append(live, i), append(members, w.runs[i].Member)
		}
	}
	leader := live[0]
	talk := func() {
		for range 3 {
			for _, i := range live {
				w.merge(i, leader)
				w.runs[i].History = w.runs[i].HandOff(w.orders)
				w.merge(leader, i)
			}
			w.obey(leader, w.orders)
		}
	}
	talk()
	w.replaceLost(live...)
	w.vouch(live...)
	talk()
	w.propose(leader, members[:min(len(members), peer.WindowSize)], 0)
	for _, i := range live {
		w.canvass(leader, i)
	}
	if !w.open(leader) {
		return fmt.Errorf("nothing can be opened after %s", describe(w.runs[leader].History))
	}
	talk()
	t := Tally{Orders: w.orders}
	for _, i := range live {
		t.Add(w.runs[i].Vote)
	}
	if !t.Recorded() || !t.Covered() || t.Gap() == GapAfterReboots || t.Gap() != NoGap && w.orders.Gone == nil {
		return fmt.Errorf("a put or a 404 stays impossible in %s", describe(t.History))
	}
	return nil
}

func describe(h History) string {
	s := fmt.Sprintf("floor %d, retired %v", h.Floor, h.Retired)
	for _, c := range h.Active {
		s += fmt.Sprintf("\n  %v open %t, handed off %b, inherited %b, given up %b:", c.ConfigID, c.Open, c.HandedOff, c.Inherited, c.GivenUp)
		for _, m := range c.Members {
			s += fmt.Sprintf(" %c%d.%d", m.Campus, uint64(m.ID), uint16(m.Incarnation))
		}
	}
	return s
}
