package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/lab/record"
)

const (
	// ownerGrace is how far a lookup's answer may trail a join or a departure.
	ownerGrace = 5 * time.Second
	// staysRight is the share of the time for which a ring that has formed must
	// stay so. Packet loss goes on, and a doubted neighbour is a new disturbance.
	staysRight = 0.9
)

// A ringState is the whole ring at one second of the run, by the nodes' own word.
type ringState struct {
	ringCount
	undisturbed ringCount // a wrong successor counts only if no disturbed host has a part in it
	example     *node     // one whose successor is wrong
}

type ringCount struct{ live, wrong int }

// surveyRing replays the status entries against the truth of who ran. A node
// counts from its start, so one that never joins keeps the ring wrong.
func (j *judge) surveyRing() {
	type change struct {
		at        time.Duration
		node      *node
		successor record.ID
	}
	var changes []change
	j.round = maxRoundMS * time.Millisecond
	j.each(func(h *host, e record.Entry) {
		c := change{at: e.At, node: h.node(e.Node)}
		if e.Kind == record.Status && e.Outcome == record.OK && !e.Flags.Has(record.Guest) {
			c.successor = e.IDs[0]
			j.round = min(j.round, time.Duration(max(1, e.N))*time.Millisecond)
		}
		changes = append(changes, c)
	}, record.Started, record.Status)
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	for _, m := range j.marks {
		if m.What == record.MarkCut && len(m.Hosts) > 0 {
			j.splits = append(j.splits, split{Mark: m, span: j.spanOf(m), formed: forever})
		}
	}

	for t := time.Duration(0); t <= j.End(); t += time.Second {
		for ; len(changes) > 0 && changes[0].at <= t; changes = changes[1:] {
			changes[0].node.successor = changes[0].successor
		}
		live := slices.DeleteFunc(slices.Clone(j.ring), func(n *node) bool { return !n.liveIn(span{t, t}) })
		j.rings = append(j.rings, j.ringOf(live))
		for i := range j.splits {
			j.splits[i].look(j.Run, t, live)
		}
	}
}

func (r *Run) ringOf(live []*node) ringState {
	state := ringState{ringCount: ringCount{live: len(live)}}
	for i, n := range live {
		next := live[(i+1)%len(live)]
		if !n.host.disturbed {
			state.undisturbed.live++
		}
		if n.id != 0 && n.successor == next.id {
			continue
		}
		state.wrong++
		state.example = n
		if named := cmp.Or(r.byID[n.successor], n); !n.host.disturbed && !next.host.disturbed && !named.host.disturbed {
			state.undisturbed.wrong++
		}
	}
	return state
}

// A split is a cut whose mark names the hosts of one side.
type split struct {
	record.Mark
	span
	formed time.Duration // when each side first was a ring of its own
	sides  [2]ringState  // then, or else at the end
}

func (s *split) look(r *Run, t time.Duration, live []*node) {
	if s.formed != forever || !s.overlaps(span{t, t}) {
		return
	}
	for i := range s.sides {
		s.sides[i] = r.ringOf(slices.DeleteFunc(slices.Clone(live), func(n *node) bool { return slices.Contains(s.Hosts, n.host.number) == (i == 1) }))
	}
	if s.sides[0].wrong+s.sides[1].wrong == 0 {
		s.formed = t
	}
}

// ownRings judges that a split lasted until its sides were two rings, without which its healing proves little.
func (j *judge) ownRings() {
	for _, s := range j.splits {
		v, a, b := j.promise(OwnRings), s.sides[0], s.sides[1]
		if s.formed == forever {
			v.fail("%d of %d and %d of %d successors are wrong as the cut ends", a.wrong, a.live, b.wrong, b.live)
		} else {
			v.Evidence = fmt.Sprintf("%d and %d nodes, %.1f rounds after the cut", a.live, b.live, float64(s.formed-s.from)/float64(j.round))
		}
	}
}

// lastDisturbance returns the latest join, departure, cut or healing before t.
func (j *judge) lastDisturbance(t time.Duration) (last time.Duration) {
	note := func(s span) {
		if s.to < t {
			last = max(last, s.to)
		} else if s.from < t {
			last = max(last, s.from)
		}
	}
	for _, n := range j.ring {
		for _, l := range n.lives {
			note(l.span)
		}
	}
	for _, m := range j.marks {
		if m.What == record.MarkCut || m.What == record.MarkPause {
			note(j.spanOf(m))
		}
	}
	return last
}

// oneRing judges that every successor came right in time, and stayed so to the phase's end.
func (j *judge) oneRing(phase int) {
	p := j.Phases[phase]
	_, end := j.Span(phase)
	v := j.promise(OneRing + " (" + p.Name + ")")
	calm := j.lastDisturbance(end)
	first := int(calm/time.Second) + 1
	states := j.rings[min(first, len(j.rings)) : int(end/time.Second)+1]
	isRight := func(s ringState) bool { return s.wrong == 0 && s.live > 0 }
	formed := slices.IndexFunc(states, isRight)
	if formed < 0 {
		last := j.rings[end/time.Second]
		v.fail("%d of %d successors are wrong as the phase ends, %v after the last disturbance%s",
			last.wrong, last.live, (end - calm).Round(time.Second), last.example.label())
		return
	}
	rounds := float64(time.Duration(first+formed)*time.Second-calm) / float64(j.round)
	if rounds > float64(p.Expect.RingRounds) {
		v.fail("the ring took over %d rounds", p.Expect.RingRounds)
	}
	due := int((calm+time.Duration(p.Expect.RingRounds)*j.round)/time.Second) - first
	later := states[min(max(due, formed), len(states)-1):]
	wrong := len(slices.DeleteFunc(slices.Clone(later), isRight))
	if float64(len(later)-wrong) < staysRight*float64(len(later)) {
		v.fail("the ring did not stay right")
	}
	v.Evidence = fmt.Sprintf("%d nodes right %.1f rounds of %v after the disturbance at %.0f s; wrong in %d of the last %d seconds",
		states[formed].live, rounds, j.round, calm.Seconds(), wrong, len(later))
}

func (n *node) label() string {
	if n == nil {
		return ""
	}
	return fmt.Sprintf(", as at host %d node %d (%016x)", n.host.number, n.index, n.id)
}

// rightOwner says whether a lookup named a node that ran, and passed over none that was ready throughout.
func (j *judge) rightOwner(e record.Entry) bool {
	key := j.Key(e.Blob)
	position := record.ID(binary.BigEndian.Uint64(key[:]))
	during := span{e.At - ownerGrace, e.Done()}
	first, _ := slices.BinarySearchFunc(j.ring, position, func(n *node, id record.ID) int { return cmp.Compare(n.id, id) })
	for i := range j.ring {
		switch n := j.ring[(first+i)%len(j.ring)]; {
		case n.id == e.IDs[0]:
			return n.liveIn(during)
		case n.readyThrough(during):
			return false
		}
	}
	return false
}
