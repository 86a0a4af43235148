package ledger

import (
	"maps"
	"math/rand/v2"
	"testing"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// world is one slice with no network and no time: any nodes may talk, in any order, and so any cut or
// delay is among its histories. Clerks are as many and as ill-informed as can be.
type world struct {
	random   *rand.Rand
	nodes    []*node
	accepted map[int]bool
	names    int

	forgetful bool // nodes drop their ledgers and names as soon as they may
	forgotten int

	// Ways to break the rule, to show that the test would notice.
	mergeWithoutNames, openAtOnce, noFence bool
}

type node struct {
	seat   Seat
	ledger Ledger
	names  map[int]bool
	fence  Fence
}

func (n *node) warm() bool { return !n.ledger.Empty() && n.fence.Admits(n.ledger) }

func (n *node) learn(l Ledger) {
	if n.ledger = n.ledger.Merge(l); n.warm() {
		n.ledger = n.ledger.SignOff(n.seat)
	}
}

func (w *world) forget(n *node) {
	fence, free := n.ledger.Release(n.seat)
	if !free || len(n.names) == 0 {
		return
	}
	n.ledger, n.names = Ledger{}, map[int]bool{}
	if w.forgotten++; !w.noFence {
		n.fence = max(n.fence, fence)
	}
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), accepted: map[int]bool{}}
	for i := range 6 + w.random.IntN(14) {
		w.nodes = append(w.nodes, &node{seat: Seat{ID: ring.ID(i + 1), Tag: 1}, names: map[int]bool{}})
	}
	w.nodes[0].ledger = Found(RosterID{Generation: 1}, []Seat{w.nodes[0].seat})
	return w
}

func (w *world) some() (group []*node) {
	for _, i := range w.random.Perm(len(w.nodes))[:1+w.random.IntN(len(w.nodes))] {
		group = append(group, w.nodes[i])
	}
	return group
}

func (w *world) merge(into, from *node) {
	if !w.mergeWithoutNames {
		maps.Copy(into.names, from.names)
	}
	into.learn(from.ledger)
}

func poll(group []*node) (merged Ledger, witnesses Witnesses) {
	witnesses = Witnesses{}
	for _, n := range group {
		merged, witnesses[n.seat] = merged.Merge(n.ledger), Standing{n.ledger, n.warm()}
	}
	return merged, witnesses
}

// step reports whether a poll was conclusive, and whether it then missed an accepted name.
func (w *world) step() (conclusive, wrong bool) {
	group := w.some()
	clerk := group[0]
	if w.forgetful {
		w.forget(w.nodes[w.random.IntN(len(w.nodes))])
	}
	switch w.random.IntN(5) {
	case 0: // a put
		w.names++
		for _, n := range group {
			n.names[w.names] = true
		}
		if merged, witnesses := poll(group); merged.Accepts(witnesses) {
			w.accepted[w.names] = true
		}
	case 1: // a proposal, of anybody
		if !clerk.ledger.Empty() && len(clerk.ledger.Rosters) < 4 {
			r := Roster{RosterID: RosterID{clerk.ledger.Newest().Generation + 1, w.random.Uint64()}, Open: w.openAtOnce}
			for _, n := range w.some() {
				r.Seats = append(r.Seats, n.seat)
			}
			clerk.learn(Ledger{Rosters: []Roster{r}})
		}
	case 2, 3: // a clerk's round
		for _, n := range group[1:] {
			w.merge(n, clerk)
			w.merge(clerk, n)
		}
		_, witnesses := poll(group)
		if r := clerk.ledger.Newest(); !r.Open && clerk.ledger.MayOpen(r.RosterID, witnesses) {
			r.Open = true
			clerk.learn(Ledger{Rosters: []Roster{r}})
		}
	case 4: // a get, of every key at once
		if merged, witnesses := poll(group); merged.Covered(witnesses) {
			unheard := maps.Clone(w.accepted)
			for _, n := range group {
				maps.DeleteFunc(unheard, func(name int, _ bool) bool { return n.names[name] })
			}
			return true, len(unheard) > 0
		}
	}
	return false, false
}

func explore(breakRule func(*world)) (conclusive, wrong, generations int) {
	for seed := range uint64(400) {
		w := newWorld(seed)
		breakRule(w)
		for range 150 {
			c, bad := w.step()
			if c {
				conclusive++
			}
			if bad {
				wrong++
			}
		}
		generations += int(w.nodes[0].ledger.Floor)
	}
	return conclusive, wrong, generations
}

func TestNotFoundNeverMissesAnAcceptedName(t *testing.T) {
	conclusive, wrong, generations := explore(func(*world) {})
	t.Logf("%d conclusive polls over %d generations", conclusive, generations)
	if wrong > 0 {
		t.Errorf("%d of %d conclusive polls missed an accepted name", wrong, conclusive)
	}
	if conclusive < 1000 || generations < 1000 {
		t.Error("the histories were too tame to show anything")
	}
}

func TestForgettingIsSafeOnlyBehindAFence(t *testing.T) {
	var worlds []*world
	conclusive, wrong, _ := explore(func(w *world) { w.forgetful, worlds = true, append(worlds, w) })
	forgotten := 0
	for _, w := range worlds {
		forgotten += w.forgotten
	}
	t.Logf("%d conclusive polls, with names forgotten %d times", conclusive, forgotten)
	if wrong > 0 || conclusive < 1000 || forgotten < 1000 {
		t.Errorf("%d missed an accepted name, or the histories were too tame", wrong)
	}
	if _, wrong, _ := explore(func(w *world) { w.forgetful, w.noFence = true, true }); wrong == 0 {
		t.Error("forgetting with no fence went unnoticed")
	}
}

func TestASeatCountsOnlyForARosterThatItKnows(t *testing.T) {
	seat := Seat{2, 1}
	old := Found(RosterID{Generation: 1}, []Seat{{1, 1}})
	renewed := old.With(Roster{RosterID: RosterID{Generation: 2}, Seats: []Seat{seat}, Open: true})
	if renewed.Accepts(Witnesses{seat: {old, true}}) || !renewed.Accepts(Witnesses{seat: {renewed, true}}) {
		t.Error("a seat must back a roster once it has heard of it, and not before, when it is free to forget")
	}
}

func TestEachHalfOfTheRuleIsNeeded(t *testing.T) {
	if _, wrong, _ := explore(func(w *world) { w.mergeWithoutNames = true }); wrong == 0 {
		t.Error("a ledger that runs ahead of its names went unnoticed")
	}
	if _, wrong, _ := explore(func(w *world) { w.openAtOnce = true }); wrong == 0 {
		t.Error("opening a roster that no older one accepted went unnoticed")
	}
}

func TestColdSeatsCountForNothing(t *testing.T) {
	seats := []Seat{{1, 1}, {2, 1}, {3, 1}, {4, 1}}
	l := Found(RosterID{Generation: 1}, seats)
	cold := Witnesses{}
	for _, seat := range seats {
		cold[seat] = Standing{Ledger: l}
	}
	if l.Accepts(cold) || l.Covered(cold) || !l.Recalled(cold) {
		t.Error("cold seats may only recall a roster")
	}
	emptied := Witnesses{}
	for _, seat := range seats {
		emptied[Seat{seat.ID, 2}] = Standing{l, true}
	}
	if l.Accepts(emptied) || l.Covered(emptied) || l.Recalled(emptied) {
		t.Error("a node with a new disk was taken for its old seat")
	}
}

func TestAFounderDoesNotAcknowledgeOnItsOwnWord(t *testing.T) {
	l := Found(RosterID{Generation: 1}, []Seat{{1, 1}})
	witnesses := Witnesses{{1, 1}: {l, true}, {2, 1}: {}, {3, 1}: {}}
	if l.Acknowledges(witnesses) || witnesses.AcceptButForOne() {
		t.Error("it acknowledged beside two nodes that may belong to an older network")
	}
	witnesses[Seat{2, 1}], witnesses[Seat{3, 1}] = Standing{l, true}, Standing{l, true}
	if !l.Acknowledges(witnesses) {
		t.Error("it did not acknowledge once two had joined it")
	}
}

func TestMergeIgnoresOrderAndSurvivesTheWire(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed)
		for range 60 {
			w.step()
		}
		a, b := w.nodes[0].ledger, w.nodes[1].ledger
		if !a.Merge(b).Equal(b.Merge(a)) || !a.Merge(a).Equal(a) {
			t.Fatalf("seed %d: merge depends on order or repetition", seed)
		}
		var full, brief wire.Writer
		a.Write(&full, nil)
		a.Write(&brief, Known{a.Newest().RosterID: true})
		if got := Read(wire.NewReader(full)); !got.Equal(a) || !got.Complete() {
			t.Fatalf("seed %d: read %+v, want %+v", seed, got, a)
		}
		if got := Read(wire.NewReader(brief)); got.Complete() || !got.Merge(a).Complete() {
			t.Fatalf("seed %d: seats that were left out must come from the reader's own ledger", seed)
		}
	}
}

func TestOnlyWhatAnHonestNodeCouldHaveIsRead(t *testing.T) {
	readable := func(l Ledger) bool {
		var w wire.Writer
		l.Write(&w, nil)
		r := wire.NewReader(w)
		Read(r)
		return r.OK()
	}
	for seed := range uint64(200) {
		w := newWorld(seed)
		for range 100 {
			w.step()
			if merged, _ := poll(w.some()); !readable(merged) {
				t.Fatalf("seed %d: %+v was refused", seed, merged)
			}
		}
	}
	seats := []Seat{{1, 1}, {2, 1}, {3, 1}}
	open := Roster{RosterID: RosterID{5, 0}, Seats: seats, Open: true}
	for name, l := range map[string]Ledger{
		"a floor alone":                  {Floor: 9},
		"a floor above its rosters":      {Floor: 9, Rosters: []Roster{open}},
		"a proposal alone":               {Rosters: []Roster{{RosterID: RosterID{9, 0}, Seats: seats}}},
		"a roster left for nothing":      {Rosters: []Roster{{RosterID: RosterID{9, 0}, Seats: seats, Open: true, SignedOff: 1}}},
		"a roster settled by no new one": {Rosters: []Roster{open}, Settled: []RosterID{{6, 0}}},
	} {
		if readable(l) {
			t.Errorf("%s was read", name)
		}
	}
}

func FuzzRead(f *testing.F) {
	var seed wire.Writer
	Found(RosterID{1, 2}, []Seat{{3, 4}}).Write(&seed, nil)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		l := Read(r)
		l.SignOff(Seat{3, 4}).Covered(Witnesses{})
		var again wire.Writer
		if l.Write(&again, nil); r.OK() && !Read(wire.NewReader(again)).Equal(l) {
			t.Errorf("%+v does not survive the wire", l)
		}
	})
}
