package health

import (
	"maps"
	"math"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/wire"
)

const (
	// A branch has eight below it. The deepest is two partitions wide, and 6,000 keepers need three levels.
	fanoutBits, maxDepth = 3, 5
	// longestLife lets a change show within a minute, though the first sum after it was taken too early.
	longestLife = 2 * budget.Settle
	// rootPatience ends within the ten seconds of a client's call. Each level below has an Answer less.
	rootPatience = 4 * budget.Call
	// maxKept is several times the branches that one keeper heads or stands in for.
	maxKept = 32
	// standIns is how many keepers in a row are tried as the head of a branch.
	standIns = 3
	// sharers is how many keepers in a row share the askers that lie before them.
	sharers = 16
)

// A branch is the positions that share their first bits. Its head is the first keeper from its start.
type branch struct {
	depth uint8
	first partition.ID
}

func branchAt(position ring.ID, depth uint8) branch {
	return branch{depth, partition.At(position &^ (ring.Whole.Last >> (fanoutBits * depth)))}
}

func (b branch) arc() ring.Arc {
	return ring.Arc{First: b.first.Start(), Last: b.first.Start() + ring.Whole.Last>>(fanoutBits*b.depth)}
}

// A question asks for one Sum.
type question struct {
	of subject
	branch
}

type subject uint8

const (
	// The fleet's sum is passed down from head to head, or all who ask would call the root.
	ofFleet subject = iota
	ofBranch
	ofKeeper
)

func (q question) Write(w *wire.Writer) { w.U8(uint8(q.of)); w.U8(q.depth); w.U16(uint16(q.first)) }

func (q *question) Read(r *wire.Reader) {
	q.of, q.depth, q.first = subject(r.U8()), r.U8(), partition.ID(r.U16())
	isBranch := q.depth <= maxDepth && q.branch == branchAt(q.first.Start(), q.depth)
	if !isBranch || q.of > ofKeeper || q.of == ofKeeper && q.depth > 0 {
		r.Fail()
	}
}

// kept is the answer to a question, or those who wait for it.
type kept struct {
	sum     Sum
	at      peer.Time
	waiting []func(peer.Time, Sum)
}

func (k *kept) asOf(now peer.Time) Sum {
	sum := k.sum
	sum.Age, sum.life = sum.Age+now-k.at, sum.life-(now-k.at)
	return sum
}

// Fleet sums up all the keepers that are in reach. It calls done once, with a Sum that must not be changed. That is empty if none is.
func (s *Service) Fleet(now peer.Time, done func(peer.Time, Sum)) {
	s.answer(now, question{ofFleet, branch{maxDepth + 1, partition.At(s.Self.ID)}}, done)
}

func (s *Service) serveSum(now peer.Time, from peer.Identity, q question, respond rpc.Respond) {
	isAnothers := q.of == ofBranch && !s.Overlay.Keepers().Arc.Contains(q.first.Start())
	if isAnothers || !from.MayStore && q.of != ofFleet {
		respond(now, Sum{})
		return
	}
	if q.of == ofFleet { // so that all such questions share a few answers
		q.first = partition.At(s.Self.ID)
	}
	s.answer(now, q, func(now peer.Time, sum Sum) { respond(now, sum) })
}

// answer works a question out once for all who ask it meanwhile, or soon after.
func (s *Service) answer(now peer.Time, q question, done func(peer.Time, Sum)) {
	const maxWaiting = 4096
	maps.DeleteFunc(s.sums, func(_ question, k *kept) bool { return k.waiting == nil && k.asOf(now).life <= 0 })
	k := s.sums[q]
	switch {
	case k == nil && q.of == ofBranch && len(s.sums) >= maxKept, k != nil && len(k.waiting) == maxWaiting:
		done(now, Sum{})
	case k == nil:
		s.sums[q] = &kept{waiting: []func(peer.Time, Sum){done}}
		s.workOut(now, q, s.sums[q])
	case k.waiting == nil:
		done(now, k.asOf(now))
	default:
		k.waiting = append(k.waiting, done)
	}
}

func (s *Service) workOut(began peer.Time, q question, k *kept) {
	keep := func(now peer.Time, sum Sum) {
		switch {
		case q.of == ofFleet:
			sum.life = min(max(sum.life, budget.Answer), longestLife)
		case q == question{of: ofBranch}:
			sum.Age, sum.life = max(sum.Age, now-began), s.shelfLife()
		default: // which must have lapsed when the root next asks
			sum.Age, sum.life = max(sum.Age, now-began), s.shelfLife()*3/4
		}
		waiting := k.waiting
		*k = kept{sum: sum, at: now}
		for _, done := range waiting {
			done(now, sum)
		}
	}
	switch q.of {
	case ofFleet:
		s.askHead(began, s.above(q), keep)
	case ofBranch:
		s.sumBranch(began, q.branch, keep)
	case ofKeeper:
		s.sumSelf(began, keep)
	}
}

// above is where the fleet's sum comes from. A small fleet skips the levels that would have a head for every few nodes.
func (s *Service) above(q question) question {
	levels := uint8(math.Log2(max(s.Overlay.Population(), 1<<fanoutBits)) / fanoutBits)
	depth := min(q.depth, levels)
	switch {
	case q.depth > maxDepth && (!s.Self.MayStore || levels > 1):
		return question{ofFleet, branchAt(q.first.Start(), maxDepth)}
	case depth <= 1:
		return question{of: ofBranch}
	}
	return question{ofFleet, branchAt(q.first.Start(), depth-1)}
}

// askHead has the fleet's sum passed down by the keeper a third of the way into a branch. The one at its start heads several sums already.
// The last step is shared among several, since some keepers have many more laptops before them than others.
func (s *Service) askHead(now peer.Time, q question, done func(peer.Time, Sum)) {
	at, arc := q.first, q.arc()
	if q.of == ofFleet {
		at = partition.At(arc.First + (arc.Last-arc.First)/3)
	}
	s.Directory.Locate(now, at, func(now peer.Time, found directory.Located) {
		heads := found.Keepers
		if q.of == ofFleet && q.depth == maxDepth && len(heads) >= sharers+standIns {
			heads = heads[s.Self.ID%sharers:]
		}
		heads = s.Peers.SilentLast(now, slices.Clone(heads))
		s.askInTurn(now, heads[:min(len(heads), standIns)], q, done)
	})
}

func (s *Service) askInTurn(now peer.Time, keepers []peer.Info, q question, done func(peer.Time, Sum)) {
	if len(keepers) == 0 {
		done(now, Sum{})
		return
	}
	rpc.Call(s.Calls, now, keepers[0].Contact, rpc.Health, q, func(now peer.Time, sum Sum, reply rpc.Reply) {
		if reply.OK {
			done(now, sum)
		} else {
			s.askInTurn(now, keepers[1:], q, done)
		}
	})
}

// sumBranch asks a branch's keepers if this node has them all in view, and else the heads of the branches below. It leaves out the late.
func (s *Service) sumBranch(now peer.Time, b branch, done func(peer.Time, Sum)) {
	var total Sum
	oldest, open, over := now, 1, false
	finish := func(now peer.Time) {
		over, total.Age = true, now-oldest
		done(now, total)
	}
	take := func(now peer.Time, sum Sum) {
		if over {
			return
		}
		total.add(sum)
		oldest, open = min(oldest, now-sum.Age), open-1
		if open == 0 {
			finish(now)
		}
	}
	s.Alarms.SetUnless(now+rootPatience-time.Duration(b.depth)*budget.Answer, func() bool { return over }, finish)
	view, arc := s.Overlay.Keepers(), b.arc()
	inView := view.Arc.Contains(arc.First) && ring.Arc{First: arc.First, Last: view.Arc.Last}.Contains(arc.Last)
	if inView || view.Arc.IsWhole() || b.depth == maxDepth {
		for _, k := range view.List {
			if arc.Contains(k.ID) {
				open++
				s.askInTurn(now, []peer.Info{k}, question{of: ofKeeper}, take)
			}
		}
	} else {
		width := (arc.Last-arc.First)>>fanoutBits + 1
		for i := range ring.ID(1 << fanoutBits) {
			open++
			s.askHead(now, question{ofBranch, branchAt(arc.First+i*width, b.depth+1)}, take)
		}
	}
	take(now, Sum{})
}
