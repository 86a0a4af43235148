package quorum

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"testing"

	"driftwood/internal/ring"
)

// This search has an operator who says only true things, at any moment and to any set of machines. A write-off's fault takes
// seven machines and some twenty messages, which is beyond the search in model_test.go. So here a step is a whole change of keepers,
// or half a command, and each state is judged by all that could follow it: the network is cut in every way, each side is
// joined by two newcomers, and one side must not be able to take a put while another can say 404.

// Each of these drops one clause of the rule in roll.go.
const (
	replaceWithoutRoll      mistake = "let every write-off replace a quorum"
	replaceWithoutGap       mistake = "replace a quorum before those who answered have the gap"
	leaveOutTwo             mistake = "leave two machines out"
	leaveOutTheFounder      mistake = "leave the founder out"
	countEarlierWriteOffs   mistake = "let earlier write-offs account for machines"
	excuseTheNamed          mistake = "ask no gap of a named machine that has answered"
	trustARestoredAuthority mistake = "go by a list of members that lacks the later ones"
	askOneHistory           mistake = "judge what is lost by one answer"
)

var (
	errNeedlessGap = errors.New("a partition was abandoned though it could take puts")
	errPutsWait    = errors.New("puts wait though every machine has answered or is named")
)

// A plot is a network of five machines, and how often each thing may happen to it.
type plot struct {
	members, informed int // how many machines are in the first configuration, and how many know it
	events
}

type events struct {
	changes, merges, destroyed, emptied, restored, reboots, writeOffs uint8
	// Every write-off names the machines that are gone or have lost their disks. With namesRunning it may also name all that answer it.
	namesRunning bool
	// The backers of a change hear that it is open. With tellsNobody they may not.
	tellsNobody bool
}

var plots = map[string]plot{
	"deaths":         {3, 3, events{changes: 1, merges: 1, destroyed: 3, writeOffs: 1}},
	"all named":      {3, 3, events{changes: 1, merges: 1, destroyed: 2, writeOffs: 1, namesRunning: true}},
	"two changes":    {3, 3, events{changes: 2, destroyed: 2, writeOffs: 1}},
	"two write-offs": {3, 3, events{changes: 1, destroyed: 2, writeOffs: 2, namesRunning: true}},
	"restores":       {3, 3, events{changes: 1, restored: 2, writeOffs: 1}},
	"reboots":        {3, 3, events{changes: 1, destroyed: 2, reboots: 1, writeOffs: 1}},
	"emptied":        {3, 3, events{changes: 1, emptied: 3, writeOffs: 1}},
	"founder":        {1, 1, events{changes: 1, merges: 1, destroyed: 2, writeOffs: 1, tellsNobody: true}},
}

const machines = "YYYYY"

// A scene is a world in which each machine has one run, at the place of its id, and how the search came to it.
type scene struct {
	*world
	images  []run // of the disks at the start
	left    events
	lost    Set // machines that have lost their disks, and have been in no proposal since
	unnamed Set // machines that have lost their disks, and have not been written off since
	reached Set // by the last write-off
	afresh  Set // runs that may start a history afresh
	alike   Set // machines that have had just the same past as the next one
	path    []event
}

// An event is a step, with the machines that had each part in it.
type event struct {
	story string
	parts []Set
}

func (e event) String() string {
	var parts []any
	for _, part := range e.parts {
		parts = append(parts, part.places())
	}
	return "\n  " + fmt.Sprintf(e.story, parts...)
}

func (s Set) places() (places []int) {
	for ; s != 0; s &= s - 1 {
		places = append(places, bits.TrailingZeros32(uint32(s)))
	}
	return places
}

// subsets yields those that are not empty.
func (s Set) subsets(yield func(Set) bool) {
	for sub := s; sub != 0 && yield(sub); sub = (sub - 1) & s {
	}
}

func (s scene) running() (set Set) {
	for i, r := range s.runs {
		if !r.stopped {
			set |= 1 << i
		}
	}
	return set
}

func (w *world) membersAt(places []int) (members []Member) {
	for _, i := range places {
		members = append(members, w.runs[i].Member)
	}
	return members
}

// successors visits every scene that is one step on, but for those that differ only in the names of machines.
func (s scene) successors(visit func(scene)) {
	try := func(story string, parts []Set, change func(n *scene) bool) {
		alike, inOrder := s.alikeAfter(parts)
		if !inOrder {
			return
		}
		n := s
		if n.world, n.alike = s.copy(), alike; change(&n) {
			n.path = plus(s.path, event{story, parts})
			visit(n)
		}
	}
	running := s.running()
	for _, i := range running.places() {
		s.mishaps(i, func(story string, change func(n *scene)) {
			try(story, []Set{1 << i}, func(n *scene) bool { change(n); return true })
		})
		for _, j := range running.places() {
			if s.left.merges > 0 && !s.runs[i].History.Equal(s.runs[j].History) {
				try("%v hears from %v", []Set{1 << i, 1 << j}, func(n *scene) bool { n.left.merges--; n.merge(i, j); return true })
			}
		}
	}
	gone := s.lost | (1<<len(machines)-1)&^running
	for reach := range running.subsets {
		for members := range running.subsets {
			if s.left.changes == 0 || members.len() != MinMembers || reach.len() > 2 {
				continue
			}
			for _, leader := range members.places() {
				try("%v opens %v, backed by %v", []Set{1 << leader, members, reach}, func(n *scene) bool { return n.change(leader, members, reach, reach) })
				if s.left.tellsNobody {
					try("%v opens %v, backed by %v, and tells nobody", []Set{1 << leader, members, reach}, func(n *scene) bool { return n.change(leader, members, reach, 0) })
				}
			}
		}
		for _, named := range []Set{gone, gone | reach} {
			if s.left.writeOffs == 0 || named == 0 || named != gone && !s.left.namesRunning {
				continue
			}
			try("%v are written off, and %v answer", []Set{named, reach}, func(n *scene) bool { n.order(named, reach, false); return true })
			try("%v are written off, and %v answer that 0 is the founder", []Set{named, reach}, func(n *scene) bool { n.order(named, reach, true); return n.command.afresh })
		}
		if s.command.roll != nil {
			try("%v show the gap", []Set{reach}, func(n *scene) bool { return n.finish(reach) })
		}
	}
}

// alikeAfter returns the machines that are still just like the next one after a step, and whether they take their parts in order.
func (s scene) alikeAfter(parts []Set) (alike Set, inOrder bool) {
	alike = s.alike
	for _, part := range parts {
		if alike&(part>>1)&^part != 0 {
			return 0, false
		}
		alike &^= part ^ part>>1
	}
	return alike, true
}

// mishaps visits what may happen to one machine.
func (s scene) mishaps(i int, visit func(story string, change func(*scene))) {
	if s.left.destroyed > 0 {
		visit("%v is destroyed", func(n *scene) { n.left.destroyed--; n.runs[i].stopped = true })
	}
	if s.left.reboots > 0 {
		visit("%v reboots", func(n *scene) { n.left.reboots--; n.reboot(i) })
	}
	if s.left.emptied > 0 && !s.lost.has(i) {
		visit("%v is emptied", func(n *scene) {
			n.left.emptied--
			n.unnamed |= 1 << i
			n.runs[i], n.lost = n.started(run{Vote: Vote{Member: s.runs[i].Member}}), s.lost|1<<i
			n.runs[i].disown()
		})
	}
	if s.left.restored > 0 && !s.lost.has(i) {
		visit("%v is restored", func(n *scene) {
			n.left.restored--
			n.unnamed |= 1 << i
			n.runs[i], n.lost, n.restored = n.started(s.images[i]), s.lost|1<<i, s.restored|1<<i
		})
	}
}

// change opens a configuration, and has those that are told of that hand off to the leader.
func (s *scene) change(leader int, members, backers, told Set) bool {
	s.left.changes--
	s.lost &^= members
	for _, i := range backers.places() {
		s.merge(leader, i)
	}
	if s.runs[leader].History.Empty() || !s.install(leader, members.places(), backers.places()) {
		return false
	}
	s.talk(append([]int{leader}, told.places()...)...)
	return true
}

// install proposes a configuration, as of the latest write-off, and opens it if it may.
func (w *world) install(leader int, members, backers []int) bool {
	r := &w.runs[leader]
	w.proposals++
	id := ConfigID{Epoch: r.History.Newest().Epoch + 1, Nonce: uint32(w.proposals), Line: uint32(w.proposals)}
	r.proposal, r.ballots = Config{ConfigID: id, Members: w.membersAt(members), AsOf: w.date}, nil
	w.learn(r, History{Active: []Config{r.proposal}})
	for _, i := range backers {
		w.canvass(leader, i)
	}
	return w.open(leader)
}

// order gives a write-off, and calls its roll.
func (s *scene) order(named, reach Set, founderIsKnown bool) {
	s.left.writeOffs--
	s.unnamed, s.reached = s.unnamed&^named, reach
	date := s.date
	for _, i := range named.places() {
		s.date = date // one for all
		if s.name(ring.ID(i)); reach.has(i) {
			s.resign(i)
		}
	}
	if s.mistake == replaceWithoutRoll {
		s.orders.Replaced = s.date
	} else {
		s.callRoll(func(id ring.ID) bool { return named.has(int(id)) }, founderIsKnown, reach.places()...)
	}
}

// finish ends the command, if that is enough of them. To stop short would only leave more gaps, and so fewer 404s.
func (s *scene) finish(reach Set) bool {
	if s.command.afresh {
		s.afresh = reach
	}
	return s.confirm(reach.places()...)
}

// powers is what some machines can bring about by themselves.
type powers struct{ put, deny bool }

// powersOf leaves some machines alone with two newcomers, and with all the orders or only the vouches. The operator vouches truly.
func (s scene) powersOf(side Set) (p powers) {
	for _, informed := range []bool{true, false} {
		w, group := s.copy(), side.places()
		for range 2 {
			group = append(group, len(w.runs))
			w.runs = plus(w.runs, run{Vote: Vote{Member: Member{ID: ring.ID(len(w.runs)), Campus: w.runs[0].Campus}}})
		}
		if w.vouch(group...); !informed {
			w.orders, w.date = Orders{Vouched: w.orders.Vouched}, 0
		}
		if w.talk(group...); w.runs[group[0]].History.Empty() {
			return powers{put: side&s.afresh != 0} // a history that starts afresh has a gap
		}
		if w.install(group[0], group, group) {
			w.talk(group...)
		}
		t := Tally{Orders: w.orders}
		for _, i := range group {
			t.Add(w.runs[i].Vote)
		}
		p.put, p.deny = p.put || t.Recorded(), p.deny || t.Covered() && t.Gap() == NoGap
	}
	return p
}

// fingerprint is of some machines and the orders.
func (s scene) fingerprint(side Set) uint64 {
	flag := func(set bool) uint64 { return maphash.Comparable(seed, set) }
	sum := mix(uint64(s.orders.Replaced), s.restored&uint64(side), uint64(s.afresh&side))
	for id := range ring.ID(len(machines)) {
		sum = mix(sum, uint64(s.orders.Gone[id]))
	}
	for i, r := range s.runs {
		if !side.has(i) {
			continue
		}
		sum = mix(sum, maphash.Comparable(seed, r.Member), flag(r.hasGap), flag(r.History.WrittenOff), uint64(r.History.Floor))
		for _, id := range r.History.Retired {
			sum = mix(sum, uint64(id.Nonce))
		}
		for _, c := range r.History.Active {
			sum = mix(sum, uint64(c.Epoch), uint64(c.Nonce), uint64(c.AsOf), flag(c.Open), uint64(c.HandedOff), uint64(c.Inherited), uint64(c.GivenUp))
			for place, m := range c.Members {
				sum = mix(sum, uint64(m.ID), uint64(m.Disk), uint64(m.Incarnation), uint64(c.heir(place)))
			}
		}
	}
	return sum
}

// identity is the fingerprint of all that a scene's future depends on.
func (s scene) identity() uint64 {
	sum := mix(s.fingerprint(s.running()), maphash.Comparable(seed, s.left), uint64(s.lost), maphash.Comparable(seed, s.command.afresh))
	for id := range ring.ID(len(machines)) {
		sum = mix(sum, maphash.Comparable(seed, s.command.roll[id]))
	}
	return sum
}

// An inquest judges scenes, and remembers what each side could do.
type inquest struct {
	powers                   map[uint64]powers
	scenes, replaced, afresh int
	exhausted                bool
}

func (q *inquest) powersOf(s scene, side Set) powers {
	sum := s.fingerprint(side)
	p, known := q.powers[sum]
	if !known {
		p = s.powersOf(side)
		q.powers[sum] = p
	}
	return p
}

func (q *inquest) judge(before, s scene) error {
	running, replaces := s.running(), s.orders.Replaced > before.orders.Replaced
	if q.scenes++; s.afresh != before.afresh {
		q.afresh++
	} else if replaces {
		q.replaced++
	}
	if s.date == 0 { // the other search has those
		return nil
	}
	for near := range running.subsets {
		for far := range (running &^ near).subsets {
			if q.powersOf(s, far).deny && q.powersOf(s, near).put {
				return fmt.Errorf("%w: %v take a put and %v deny it", errWrong404, near.places(), far.places())
			}
		}
	}
	if s.date == before.date || s.reached != running || s.mistake == replaceWithoutRoll {
		return nil
	}
	// A write-off has just reached everybody.
	if s.command.roll != nil && s.orders.Replaced == 0 && q.powersOf(s, running).put {
		return errNeedlessGap
	}
	s.world = s.copy()
	if s.finish(running); s.unnamed == 0 && !q.powersOf(s, running).put {
		return errPutsWait
	}
	return nil
}

// search judges scenes depth first, until none is left or it has seen limit of them.
func (p plot) search(m mistake, limit int) (q *inquest, err error) {
	w := newWorld(machines, p.members, m)
	for i := p.informed; i < len(machines); i++ {
		w.runs[i].History = History{}
	}
	q, seen := &inquest{powers: map[uint64]powers{}}, map[uint64]bool{}
	var explore func(scene)
	explore = func(s scene) {
		s.successors(func(n scene) {
			if sum := n.identity(); err == nil && q.scenes < limit && !seen[sum] {
				seen[sum] = true
				if err = q.judge(s, n); err != nil {
					err = fmt.Errorf("%w, after%v", err, n.path)
					return
				}
				explore(n)
			}
		})
	}
	alike := Set(1<<(len(machines)-1)-1) &^ (1 | 1<<(p.members-1) | 1<<(p.informed-1)) // 0 is the founder
	explore(scene{world: w, images: slices.Clone(w.runs), left: p.events, alike: alike})
	q.exhausted = err == nil && q.scenes < limit
	return q, err
}

// scenesPerPlot exhausts the smaller plots.
const scenesPerPlot = 18_000

func TestNoTrueWriteOffGivesAWrong404(t *testing.T) {
	t.Parallel()
	for name, p := range plots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q, err := p.search("", effort(scenesPerPlot))
			if t.Logf("%d scenes, %d replacements, %d fresh starts, exhausted: %t", q.scenes, q.replaced, q.afresh, q.exhausted); err != nil {
				t.Fatal(err)
			}
			if q.replaced+q.afresh == 0 {
				t.Fatal("nothing was ever replaced")
			}
		})
	}
}

func TestEachClauseOfTheRollCallIsNeeded(t *testing.T) {
	t.Parallel()
	for m, c := range map[mistake]struct {
		plot string
		want error
	}{
		replaceWithoutRoll: {"deaths", errWrong404}, replaceWithoutGap: {"deaths", errWrong404},
		leaveOutTwo: {"deaths", errWrong404}, leaveOutTheFounder: {"founder", errWrong404},
		countEarlierWriteOffs: {"two write-offs", errWrong404}, excuseTheNamed: {"all named", errWrong404},
		trustARestoredAuthority: {"deaths", errWrong404}, askOneHistory: {"deaths", errNeedlessGap},
	} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			q, err := plots[c.plot].search(m, 1_000_000)
			if t.Logf("%d scenes: %v", q.scenes, err); !errors.Is(err, c.want) {
				t.Fatal("unnoticed")
			}
		})
	}
}
