package quorum

import (
	"fmt"
	"maps"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// world is one partition with no network and no clock. Any step may come next, so every cut, delay and
// crash is among its histories: a node that has crashed is one that takes no more steps.
type world struct {
	mistake  mistake
	format3  bool   // writers take one of three members, as they did under data format 3
	standbys bool   // most configurations have some
	campuses string // a letter for each node
	runs     []run
	gone     WriteOffs

	keys, proposals int
	put, read       []Vote // the votes so far
	acknowledged    writes
	backings        []backing
}

// restoring is the one campus whose disks are rolled back and cloned.
const restoring = 'X'

// mistake is a way to misuse the rule, to show that the checks would notice.
type mistake string

const (
	mergeWithoutKeys mistake = "merge a history without its keys"
	openAtOnce       mistake = "open at once"
	heirsAsMembers   mistake = "count heirs as members"
	noCampuses       mistake = "drop the campus discount"
	noMargin         mistake = "write without the margin"
	emptiedAsHeir    mistake = "let an emptied disk inherit"
	noMinEpoch       mistake = "forget without a minimum epoch"
	forgetUntold     mistake = "forget before the current members know"
)

// unsafe reports whether the mistake should show as a wrong 404, and not only as doubt that never ends.
func (m mistake) unsafe() bool { return m != "" && m != forgetUntold }

// run is one line of a disk's life. A restart continues it, and a rollback or a clone starts another.
type run struct {
	Vote
	keys    writes
	stopped bool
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
	w := &world{campuses: campuses, mistake: m}
	first := Config{ConfigID: ConfigID{Epoch: 1}}
	for i, campus := range campuses {
		if m == noCampuses {
			campus = rune(i)
		}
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

// useFormat3 is for a new world. All its configurations are legacy ones.
func (w *world) useFormat3() {
	w.format3 = true
	first := w.runs[0].History.Current()
	first.Legacy = true
	for i := range w.runs {
		w.runs[i].History = Found(first)
	}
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

func (w *world) writersTally(votes []Vote) *Tally {
	t := tally(votes)
	for i := range t.History.Active {
		t.History.Active[i].Marginless = w.mistake == noMargin
	}
	return &t
}

func (r *run) learn(h History) {
	r.History = r.History.Merge(h)
	r.noteLeaving(func(m Member) bool { return m == r.Member })
	r.History = r.HandOff()
}

func (r *run) noteLeaving(speaksFor func(Member) bool) {
	for _, c := range r.History.Active {
		if c.Compare(r.History.Current().ConfigID) < 0 && slices.ContainsFunc(c.Members, speaksFor) {
			r.left.add(writeOf(c.ConfigID))
		}
	}
}

func (w *world) merge(into, from int) {
	if w.mistake != mergeWithoutKeys {
		w.runs[into].keys.addAll(w.runs[from].keys)
	}
	w.runs[into].learn(w.runs[from].History)
}

func (w *world) inherit(i int) {
	r := &w.runs[i]
	r.noteLeaving(r.HeirOf)
	r.History = r.Inherit()
}

// propose makes run i a leader. Among proposals of one epoch, the higher rank is the newer.
func (w *world) propose(i int, members []Member, rank uint32) {
	r := &w.runs[i]
	w.proposals++
	id := ConfigID{Epoch: r.History.Newest().Epoch + 1, Nonce: rank<<8 | uint32(w.proposals), Line: r.History.Current().Line}
	if rank%2 == 0 { // a leader may start a line whenever it likes
		id.Line = id.Nonce
	}
	r.proposal, r.ballots = Config{ConfigID: id, Members: members, Open: w.mistake == openAtOnce, Legacy: w.format3}, nil
	if rank == 3 && !w.format3 { // only the walks go so high
		r.proposal.Away = []Member{{ID: 99, Campus: 1}}
	}
	if w.standbys && rank != 0 {
		r.proposal.Standbys = w.others(r.proposal)
	}
	r.learn(History{Active: []Config{r.proposal}})
}

// others is some nodes that have no seat in a configuration.
func (w *world) others(c Config) (others []Member) {
	for _, r := range slices.Backward(w.runs) {
		if len(others) < 4 && !repeats(slices.Concat(c.Members, others, []Member{r.Member})) {
			others = append(others, r.Member)
		}
	}
	return others
}

// useStandbys is for a new world. The nodes that are not in its first configuration become standbys.
func (w *world) useStandbys() {
	w.standbys = true
	first := w.runs[0].History.Current()
	first.Standbys = w.others(first)
	for i := range w.runs {
		w.runs[i].History = Found(first)
	}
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
	t := w.writersTally(l.ballots)
	if !t.MayOpen(l.proposal.ConfigID, w.goneFor(leader)) {
		return false
	}
	w.noteBackings(writeOf(l.proposal.ConfigID), t, l.proposal, w.goneFor(leader))
	l.proposal.Open = true
	l.learn(History{Active: []Config{l.proposal}})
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
	t := w.writersTally(w.put)
	if recorded, _ := t.Recorded(); !recorded {
		t = t.Seconded()
	}
	if recorded, _ := t.Recorded(); !recorded {
		return false
	}
	w.noteBackings(w.keys, t, Config{}, nil)
	w.acknowledged.add(w.keys)
	w.keys, w.put = w.keys+1, nil
	return true
}

// forget drops the partition if the rule allows it and a current member that will not be rolled back has it.
func (w *world) forget(i int) bool {
	r := &w.runs[i]
	minEpoch, may := r.Forget()
	if !may || r.History.Empty() {
		return false
	}
	told := func(o run) bool {
		return w.campuses[o.ID] != restoring && slices.Contains(r.History.Current().Members, o.Member) &&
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

// started is a disk as a new process finds it.
func (w *world) started(disk run) run {
	disk.stopped, disk.proposal, disk.ballots = false, Config{}, nil
	for _, r := range w.runs {
		if r.ID == disk.ID && w.mistake != heirsAsMembers {
			disk.Incarnation = max(disk.Incarnation, r.Incarnation+1)
		}
	}
	return disk
}

func (w *world) restart(i int) { w.runs[i] = w.started(w.runs[i]) }

// clone starts a copy of a disk, as it is or once was. If the original takes no more steps, this is a rollback.
func (w *world) clone(disk run) { w.runs = plus(w.runs, w.started(disk)) }

func (w *world) empty(i int) {
	fresh := w.started(run{Vote: Vote{Member: w.runs[i].Member}})
	if w.mistake == emptiedAsHeir {
		fresh.took = w.runs[i].took
		w.runs[i] = fresh
		return
	}
	fresh.Disk = fresh.Incarnation
	w.runs[i].stopped = true
	w.runs = plus(w.runs, fresh)
}

// writeOff stops a machine for good, and names it.
func (w *world) writeOff(id ring.ID) {
	for i, r := range w.runs {
		w.runs[i].stopped = r.stopped || r.ID == id
	}
	w.name(id)
}

// name writes a machine off, whether or not it is gone.
func (w *world) name(id ring.ID) {
	gone := WriteOffs{id: 1}
	maps.Copy(gone, w.gone)
	w.gone = gone
}

// goneFor is the orders that a run has. One that they name was cut off, and has none.
func (w *world) goneFor(i int) WriteOffs {
	if w.gone[w.runs[i].ID] > 0 {
		return nil
	}
	return w.gone
}

func (w *world) applyWriteOffs(i int) { w.runs[i].History = w.runs[i].History.WriteOff(w.goneFor(i)) }

// recovers lets one run of each node talk to all the others, and fails unless a put and a 404 then work.
// The run is the newest, which makes every clone a rollback.
func (w *world) recovers() error {
	w = w.copy()
	var live []int
	var members []Member
	for i, r := range slices.Backward(w.runs) {
		if !r.stopped && w.gone[r.ID] == 0 && !slices.ContainsFunc(members, func(m Member) bool { return m.ID == r.ID }) {
			live, members = append(live, i), append(members, r.Member)
		}
	}
	leader := live[0]
	talk := func() {
		for range 3 {
			for _, i := range live {
				w.merge(i, leader)
				w.inherit(i)
				w.merge(leader, i)
			}
			w.applyWriteOffs(leader)
		}
	}
	talk()
	w.propose(leader, members[:min(len(members), peer.WindowSize)], 0)
	for _, i := range live {
		w.canvass(leader, i)
	}
	if !w.open(leader) {
		return fmt.Errorf("nothing can be opened after %s", describe(w.runs[leader].History))
	}
	talk()
	var t Tally
	for _, i := range live {
		t.Add(w.runs[i].Vote)
	}
	if recorded, spread := t.Recorded(); !recorded || !spread || !t.Covered() {
		return fmt.Errorf("a put or a 404 stays impossible in %s", describe(t.History))
	}
	return nil
}

func describe(h History) string {
	s := fmt.Sprintf("floor %d, retired %v", h.Floor, h.Retired)
	for _, c := range h.Active {
		s += fmt.Sprintf("\n  %v open %t, handed off %b, inherited %b:", c.ConfigID, c.Open, c.HandedOff, c.Inherited)
		for _, m := range c.Members {
			s += fmt.Sprintf(" %c%d.%d", m.Campus, uint64(m.ID), m.Incarnation)
		}
	}
	return s
}
