package quorum

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"runtime/debug"
	"slices"
	"testing"
)

var scale = flag.Float64("scale", 1, "multiplies the states that each search may visit, and the random walks")

// effort scales a bound by the flag, and down for -short and for the race detector.
func effort(n int) int {
	info, _ := debug.ReadBuildInfo()
	if testing.Short() || info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		n /= 20
	}
	return max(1, int(float64(n)**scale))
}

// bounds is a small network and how much may happen in it, beside one put, one read and any gossip.
type bounds struct {
	campuses string
	members  int // of the first configuration
	start    func(*world)
	allowance
}

type allowance struct {
	proposals, restarts, reboots, clones, emptied, forgets uint8
	vouches, writeOffs                                     uint8
	restoredOff                                            uint8 // write-offs of restored machines, which run on
	earlyReads                                             uint8 // votes of the read that other steps may follow
}

// proposing starts with a proposal of some runs, by the first of them.
func proposing(runs ...int) func(*world) {
	return func(w *world) {
		var members []Member
		for _, i := range runs {
			members = append(members, w.runs[i].Member)
		}
		w.propose(runs[0], members, uint32(1+w.proposals))
	}
}

func cloning(runs ...int) func(*world) {
	return func(w *world) {
		for _, i := range runs {
			w.clone(w.runs[i])
		}
	}
}

func rebooting(runs ...int) func(*world) {
	return func(w *world) {
		for _, i := range runs {
			w.reboot(i)
		}
	}
}

func inTurn(steps ...func(*world)) func(*world) {
	return func(w *world) {
		for _, step := range steps {
			step(w)
		}
	}
}

var networks = map[string]bounds{
	"founder":                {"XYYY", 1, nil, allowance{proposals: 1, clones: 1}},
	"move":                   {"YYYY", 3, nil, allowance{proposals: 1, earlyReads: 2}},
	"move of 5":              {"YYYYY", 4, proposing(4, 3, 2), allowance{earlyReads: 1}},
	"move out":               {"YYYYY", 3, proposing(4, 3, 2), allowance{}},
	"two forget":             {"YYYYY", 3, inTurn(proposing(4, 3, 2), func(w *world) { w.canvass(4, 0); w.canvass(4, 1); w.open(4) }), allowance{forgets: 2}},
	"forget":                 {"YYYY", 3, proposing(3, 2, 1), allowance{forgets: 1}},
	"restart":                {"YYYY", 3, proposing(3, 2, 1), allowance{restarts: 1, proposals: 1}},
	"reboot":                 {"YYYY", 3, proposing(3, 2, 1), allowance{reboots: 2, vouches: 1}},
	"power cut":              {"XYY", 3, rebooting(0, 1, 2), allowance{proposals: 1, vouches: 1, clones: 1}},
	"all restored":           {"ABC", 3, cloning(0, 1, 2), allowance{proposals: 1, restoredOff: 3, vouches: 1}},
	"two restored":           {"YYYY", 4, inTurn(cloning(0, 1), proposing(2, 3, 4)), allowance{restoredOff: 2, vouches: 1}},
	"restored, then vouched": {"YYY", 3, cloning(0, 1), allowance{restoredOff: 2, vouches: 1, reboots: 1}},
	"vouched, then cloned":   {"YYYY", 4, inTurn(rebooting(0), func(w *world) { w.vouch(0) }, cloning(0), proposing(1, 2, 4), func(w *world) { w.elect(1, 2) }), allowance{}},
	"clone":                  {"XYY", 3, nil, allowance{proposals: 1, clones: 1}},
	"clone of 4":             {"XYYY", 4, proposing(3, 2, 1), allowance{clones: 1}},
	"two clones":             {"XXYY", 4, inTurn(cloning(0, 1), proposing(4, 5, 2)), allowance{}},
	"campus":                 {"XXXY", 4, inTurn(cloning(0, 1, 2), proposing(4, 5, 3)), allowance{}},
	"spread":                 {"XXAB", 4, cloning(0, 1), allowance{proposals: 1}},
	"spread off":             {"XXABC", 4, inTurn(cloning(0, 1), proposing(5, 6, 4)), allowance{writeOffs: 1}},
	"emptied":                {"YYY", 3, nil, allowance{proposals: 1, emptied: 1}},
	"two empty":              {"ABCD", 4, nil, allowance{emptied: 2, vouches: 1}},
	"rivals":                 {"YYYY", 3, inTurn(proposing(0, 1, 3), proposing(2, 1, 3)), allowance{}},
	"write-off":              {"YYYYY", 3, proposing(3, 4, 2), allowance{writeOffs: 1}},
	"late rival":             {"YYYY", 3, inTurn(proposing(0, 1, 3), proposing(2, 1, 0)), allowance{forgets: 1, proposals: 1}},
}

// state is a world and how the search came to it.
type state struct {
	*world
	left allowance
	path *step
}

type step struct {
	before *step
	verb   string
	a, b   int
}

func (s *step) String() string {
	if s == nil {
		return ""
	}
	return fmt.Sprintf("%v\n  %s %d %d", s.before, s.verb, s.a, s.b)
}

// successors visits every state that is one step on.
func (s state) successors(visit func(state)) {
	try := func(verb string, a, b int, change func(n *state) bool) {
		if n := (state{s.copy(), s.left, &step{s.path, verb, a, b}}); change(&n) {
			visit(n)
		}
	}
	spend := func(left *uint8) bool { *left--; return true }
	if s.left.vouches > 0 {
		try("vouch", 0, 0, func(n *state) bool { return n.vouch(n.everybody()...) && spend(&n.left.vouches) })
	}
	for i, r := range s.runs {
		if r.stopped {
			continue
		}
		canvassing := r.leads() && s.passes(r.ballots, func(t *Tally) bool { return t.MayOpen(r.proposal.ConfigID) }) == nil
		for j, other := range s.runs {
			if other.stopped {
				continue
			}
			if i != j && (!r.History.Equal(other.History) || r.keys != other.keys) {
				try("merge", i, j, func(n *state) bool { n.merge(i, j); return true })
			}
			if canvassing && !hasVoted(r.ballots, other) && other.History.Includes(other.Member) {
				try("canvass", i, j, func(n *state) bool { n.canvass(i, j); return true })
			}
		}
		if r.leads() && !canvassing {
			try("open", i, 0, func(n *state) bool { return n.open(i) })
		}
		for view, o := range s.views() {
			if o.Gone != nil || o.Vouched != nil {
				try("obey", i, view, func(n *state) bool { n.obey(i, o); return !n.runs[i].History.Equal(r.History) })
			}
		}
		if s.orders.Gone != nil {
			try("resign", i, 0, func(n *state) bool { return n.resign(i) })
		}
		// More votes than it needs only make a put safer.
		if s.keys == 0 && !hasVoted(s.put, r) {
			try("store and acknowledge", i, 0, func(n *state) bool { n.store(i); return n.acknowledge() })
			if r.History.Includes(r.Member) && len(s.put) < 2 {
				try("store", i, 0, func(n *state) bool {
					n.store(i)
					return !n.copy().acknowledge()
				})
			}
		}
		if s.keys > 0 && s.left.earlyReads > 0 && !r.keys.has(0) {
			try("read", i, 0, func(n *state) bool { n.read = plus(n.read, r.Vote); return spend(&n.left.earlyReads) })
		}
		if s.left.proposals > 0 && !r.History.Empty() {
			for set, members := range s.candidates() {
				for _, rank := range []uint32{1, 0, 2}[min(s.proposals, 1) : 1+2*min(s.proposals, 1)] {
					try("propose", i, set, func(n *state) bool { n.propose(i, members, rank); return spend(&n.left.proposals) })
				}
			}
		}
		if s.left.reboots > 0 {
			try("reboot", i, 0, func(n *state) bool { n.reboot(i); return spend(&n.left.reboots) })
		}
		if s.left.restoredOff > 0 && s.restored>>r.ID&1 != 0 {
			try("write off as restored", i, 0, func(n *state) bool { n.name(r.ID); return spend(&n.left.restoredOff) })
		}
		if s.left.restarts > 0 && r.leads() {
			try("restart", i, 0, func(n *state) bool { n.restart(i); return spend(&n.left.restarts) })
		}
		if s.left.clones > 0 && s.campuses[r.ID] == restoring {
			try("clone", i, 0, func(n *state) bool { n.clone(r); return spend(&n.left.clones) })
		}
		if s.left.emptied > 0 {
			try("empty", i, 0, func(n *state) bool { n.empty(i); return spend(&n.left.emptied) })
		}
		if s.left.writeOffs > 0 {
			try("write off", i, 0, func(n *state) bool { n.writeOff(r.ID); return spend(&n.left.writeOffs) })
		}
		if s.left.forgets > 0 {
			try("forget", i, 0, func(n *state) bool { return n.forget(i) && spend(&n.left.forgets) })
		}
	}
}

func hasVoted(votes []Vote, r run) bool {
	return slices.ContainsFunc(votes, func(v Vote) bool { return v.ID == r.ID })
}

// candidates yields every three or more runs of different nodes, with a bit for each run.
func (s state) candidates() func(func(int, []Member) bool) {
	return func(yield func(int, []Member) bool) {
		for set := range 1 << len(s.runs) {
			var members []Member
			var nodes uint
			for i, r := range s.runs {
				if set>>i&1 != 0 {
					members, nodes = append(members, r.Member), nodes|1<<r.ID
				}
			}
			if len(members) >= MinMembers && len(members) == bits.OnesCount(nodes) && !yield(set, members) {
				return
			}
		}
	}
}

// denials finishes a read in every way, by any orders that a node may have.
func (w *world) denials(read []Vote, visit func([]Vote)) {
	for _, o := range w.views() {
		t := tally(read)
		t.Orders = o
		denials(t, w.runs, visit)
	}
}

// denials visits each way in which some of the runs that lack the key can finish the read with a 404.
func denials(t Tally, runs []run, visit func([]Vote)) {
	for i, r := range runs {
		if more := t; !r.stopped && !r.keys.has(0) {
			more.votes = slices.Clip(more.votes)
			if more.Add(r.Vote); more.Covered() && more.Gap() == NoGap {
				visit(more.votes)
			} else {
				denials(more, runs[i+1:], visit)
			}
		}
	}
}

// settled reports whether the key is on so many nodes that no read can ever find three without it.
func (s state) settled() bool {
	var lacking uint
	for _, r := range s.runs {
		if !r.stopped && !r.keys.has(0) || hasVoted(s.read, r) {
			lacking |= 1 << r.ID
		}
	}
	return bits.OnesCount(lacking)+int(s.left.emptied+s.left.forgets) < MinMembers
}

func mix(values ...uint64) (sum uint64) {
	for _, v := range values {
		high, low := bits.Mul64(sum^v^0x9e3779b97f4a7c15, 0xd1342543de82ef95)
		sum = high ^ low
	}
	return sum
}

var seed = maphash.MakeSeed()

// fingerprint is the same for states that differ only in the names of nodes of one campus. It sums where order
// does not matter, and takes the least result of all the ways to rename.
func (s state) fingerprint(renamings [][]uint64) uint64 {
	least := ^uint64(0)
	excusable := s.orders.Gone != nil || s.left.writeOffs+s.left.restoredOff > 0 // else nobody asks who backed what
	for _, names := range renamings {
		member := func(m Member) uint64 {
			return mix(names[m.ID], uint64(m.Disk)<<32|uint64(uint16(m.Incarnation)))
		}
		id := func(id ConfigID) uint64 { return uint64(id.Epoch)<<32 | uint64(id.Nonce) }
		config := func(c Config) (sum uint64) {
			for i, m := range c.Members {
				sum += mix(member(m), uint64(c.HandedOff>>i&1|c.GivenUp>>i&1<<1), uint64(uint16(c.heir(i))))
			}
			if c.Open {
				sum++
			}
			return mix(sum, id(c.ConfigID), uint64(c.AsOf))
		}
		vote := func(v Vote) (sum uint64) {
			for _, c := range v.History.Active {
				sum += config(c)
			}
			for _, retired := range v.History.Retired {
				sum += mix(id(retired))
			}
			if v.History.WrittenOff {
				sum++
			}
			return mix(sum, member(v.Member), uint64(v.MinEpoch)<<32|uint64(v.History.Floor))
		}
		votes := func(votes []Vote) (sum uint64) {
			for _, v := range votes {
				sum += vote(v)
			}
			return sum
		}
		var runs, backings uint64
		for _, r := range s.runs {
			sum := mix(vote(r.Vote), r.keys[0], config(r.proposal), votes(r.ballots))
			sum = mix(sum, uint64(s.orders.Gone[r.ID]), s.restored>>r.ID&1)
			if excusable {
				sum = mix(sum, r.left[maxKeys/64], r.took[maxKeys/64])
			}
			if r.stopped {
				sum = mix(sum)
			}
			runs += sum
		}
		for run := range s.orders.Vouched {
			runs += mix(names[run>>16], uint64(uint16(run)))
		}
		for _, b := range s.backings {
			var takers uint64
			for _, m := range b.takers {
				takers += member(m)
			}
			if excusable {
				backings += mix(takers, uint64(b.write), id(b.in.ConfigID))
			}
		}
		least = min(least, mix(runs, backings, votes(s.put), votes(s.read), uint64(s.keys), maphash.Comparable(seed, s.left)))
	}
	return least
}

// renamings lists the ways to swap nodes that start alike.
func (b bounds) renamings(names []uint64) (all [][]uint64) {
	i := len(names)
	if i == len(b.campuses) {
		return [][]uint64{names}
	}
	for j := range b.campuses {
		if b.campuses[i] == b.campuses[j] && i < b.members == (j < b.members) && !slices.Contains(names, uint64(j)) {
			all = append(all, b.renamings(plus(names, uint64(j)))...)
		}
	}
	return all
}

type findings struct {
	states, depth int // every state within that many steps was checked
	exhausted     bool
	excused       map[excuse]int
}

var errWrong404 = errors.New("a 404 for an acknowledged key")

// search checks states breadth first, until none is left or it has seen limit of them.
func (b bounds) search(m mistake, limit int) (findings, error) {
	start := state{world: newWorld(b.campuses, b.members, m), left: b.allowance}
	if b.start != nil {
		b.start(start.world)
	}
	renamings, seen := b.renamings(nil), map[uint64]bool{}
	f := findings{excused: map[excuse]int{}}
	for level := []state{start}; len(level) > 0; f.depth++ {
		var next []state
		var err error
		for _, s := range level {
			s.successors(func(n state) {
				if sum := n.fingerprint(renamings); err == nil && !seen[sum] {
					if seen[sum] = true; !n.settled() {
						next = append(next, n)
					}
					if err = n.check(&f, b.emptied == 0 && !m.unsafe()); err != nil {
						err = fmt.Errorf("%w, after%v", err, n.path)
					}
				}
			})
			if f.states = len(seen); err != nil || f.states >= limit {
				return f, err
			}
		}
		level = next
	}
	f.exhausted = true
	return f, nil
}

func (s state) check(f *findings, mustRecover bool) error {
	for _, r := range s.runs {
		if !r.History.Valid() {
			return fmt.Errorf("an honest history is not valid: %+v", r.History)
		}
	}
	if s.keys > 0 {
		s.denials(s.read, func(read []Vote) { f.excused[s.excuseFor(0, read)]++ })
	}
	if f.excused[inexcusable] > 0 {
		return errWrong404
	}
	// Merging alone reaches whatever histories a put or a canvass does.
	if mustRecover && s.keys == 0 && s.put == nil && !slices.ContainsFunc(s.runs, func(r run) bool { return r.ballots != nil }) {
		return s.recovers()
	}
	return nil
}

const statesPerNetwork = 25_000

func TestEveryStateOfSmallNetworks(t *testing.T) {
	t.Parallel()
	for name, b := range networks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, err := b.search("", effort(statesPerNetwork))
			if t.Logf("%+v", f); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestTheSearchNoticesMistakes(t *testing.T) {
	t.Parallel()
	for m, network := range map[mistake]string{
		mergeWithoutKeys: "move out", openAtOnce: "move out", rebootAsRestart: "two clones", heirsAsMembers: "two clones",
		heirToItsClone: "vouched, then cloned", vouchForWrittenOff: "restored, then vouched", emptiedAsHeir: "two empty", forgetUntold: "two forget",
	} {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			f, err := networks[network].search(m, 100_000)
			if t.Logf("%d states, %d steps", f.states, f.depth+1); err == nil || errors.Is(err, errWrong404) != m.unsafe() {
				t.Fatalf("got %v", err)
			}
		})
	}
}
