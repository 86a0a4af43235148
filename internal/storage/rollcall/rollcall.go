// Package rollcall is the write-off command's part in replacing a lost quorum, by the rule of quorum.Roll.
// It takes the machines' statements, and says which partitions are lost and whether the next order may be signed.
// It is pure: the command and the simulator do the asking.
package rollcall

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

const (
	// AskEvery is how often the machines are asked whether they have the gap, and Patience for how long.
	// An order reaches nearly all within seconds, and each of the rest asks for news every five.
	AskEvery = time.Second
	Patience = 30 * time.Second
	// GuestsTime is for an order to reach the guests, and for them to call.
	GuestsTime = 12 * time.Second
)

// Call is the roll call of one write-off.
type Call struct {
	roll       quorum.Roll
	gone       quorum.WriteOffs
	statements map[ring.ID]Statement
	strangers  bool
}

// New begins a call. storers are all the members to whom the authority has ever given the right to store, and named are those
// of this write-off. gone has every write-off, this one too.
func New(storers, named []ring.ID, gone quorum.WriteOffs) *Call {
	c := &Call{roll: quorum.Roll{}, gone: gone, statements: map[ring.ID]Statement{}}
	for _, id := range storers {
		c.roll[id] = quorum.Attendance{}
	}
	for _, id := range named {
		c.roll[id] = quorum.Attendance{Named: true}
	}
	return c
}

// Hear takes a machine's whole statement, in place of any earlier one. Whoever its histories name joins the roll.
func (c *Call) Hear(s Statement) {
	listed := len(c.roll)
	own := c.roll[s.Member.ID]
	own.Answered = true
	c.roll[s.Member.ID], c.statements[s.Member.ID] = own, s
	if founder := c.roll[s.Founder]; s.Founder != 0 {
		founder.Founder = true
		c.roll[s.Founder] = founder
	}
	for _, run := range s.Runs {
		for _, config := range run.Value.History.Active {
			if config.Nameless {
				continue
			}
			for _, m := range config.Members {
				if _, known := c.roll[m.ID]; !known {
					c.roll[m.ID] = quorum.Attendance{}
				}
			}
		}
	}
	c.strangers = c.strangers || len(c.roll) > listed
}

// MetStrangers reports whether the statements have added machines to the roll, which shows that the authority's list lacks some.
func (c *Call) MetStrangers() bool { return c.strangers }

// Unheard lists the machines on the roll that have given no statement, named or not.
func (c *Call) Unheard() []ring.ID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.roll)), func(id ring.ID) bool { return c.roll[id].Answered })
}

// Runs lists the incarnations of those that have answered.
func (c *Call) Runs() (runs []uint32) {
	for _, id := range slices.Sorted(maps.Keys(c.statements)) {
		runs = append(runs, c.statements[id].Member.Incarnation)
	}
	return runs
}

// Verdict is what the statements so far allow.
type Verdict struct {
	// Lost and Blank are the partitions to abandon: those that have lost their quorum, and those of which nobody has a history.
	Lost, Blank []partition.Span
	// Absent must answer, or be named, before some other such partitions can be.
	Absent []ring.ID
	// Awaited are silent or have lost their disks, and are not written off, though puts wait for their votes.
	Awaited []ring.ID
}

// Abandoned returns the partitions of both kinds.
func (v Verdict) Abandoned() []partition.Span { return slices.Concat(v.Lost, v.Blank) }

// FindsLoss reports whether anything is lost, whether or not the roll is complete.
func (v Verdict) FindsLoss() bool { return len(v.Lost)+len(v.Blank)+len(v.Absent) > 0 }

// Verdict judges every partition by all the histories that have been heard.
func (c *Call) Verdict() (v Verdict) {
	for span, histories := range c.pieces {
		h := merged(histories)
		switch {
		case h.Empty():
			v.Blank = extended(v.Blank, span)
		case c.isLost(span.First, histories):
			v.Lost = extended(v.Lost, span)
		}
		v.Awaited = append(v.Awaited, c.awaitedIn(h)...)
	}
	slices.Sort(v.Awaited)
	v.Awaited = slices.Compact(v.Awaited)
	absent := c.roll.Absent()
	if len(v.Blank) > 0 && !c.roll.MayLeaveOut(absent, true) {
		v.Blank, v.Absent = nil, absent
	}
	if len(v.Lost) > 0 && !c.roll.MayLeaveOut(absent, false) {
		v.Lost, v.Absent = nil, absent
	}
	return v
}

// WithoutGap lists the machines that have yet to show the order that abandons a verdict's partitions, and reports
// whether their quorums may be replaced all the same.
func (c *Call) WithoutGap(v Verdict) (ids []ring.ID, mayReplace bool) {
	abandoned := v.Abandoned()
	lacksIt := func(run partition.Run[Entry]) bool {
		return !run.Value.Abandoned && slices.ContainsFunc(abandoned, run.Overlaps)
	}
	for id, s := range c.statements {
		line := c.roll[id]
		line.HasGap = !slices.ContainsFunc(s.Runs, lacksIt)
		c.roll[id] = line
	}
	ids = c.roll.WithoutGap()
	return ids, c.roll.MayLeaveOut(ids, len(v.Blank) > 0)
}

// pieces yields the spans on which no history changes, each with those that are not empty there.
func (c *Call) pieces(yield func(partition.Span, []quorum.History) bool) {
	var starts []partition.ID
	for _, s := range c.statements {
		starts = append(starts, partition.Edges(s.Runs)...)
	}
	spans := partition.Pieces(partition.Everything, starts)
	histories := make([][]quorum.History, len(spans))
	for _, id := range slices.Sorted(maps.Keys(c.statements)) {
		for _, run := range c.statements[id].Runs {
			if run.Value.History.Empty() {
				continue
			}
			i, _ := slices.BinarySearchFunc(spans, run.First, func(span partition.Span, p partition.ID) int { return int(span.First) - int(p) })
			for ; i < len(spans) && spans[i].First <= run.Last; i++ {
				histories[i] = append(histories[i], run.Value.History)
			}
		}
	}
	for i, span := range spans {
		if !yield(span, histories[i]) {
			return
		}
	}
}

func merged(histories []quorum.History) (all quorum.History) {
	for _, h := range histories {
		all = all.Merge(h)
	}
	return all
}

// isLost must hold without any one history too, or a single hostile keeper could have a sound partition abandoned.
func (c *Call) isLost(p partition.ID, histories []quorum.History) bool {
	lost := func(h quorum.History) bool { return h.Lost(c.gone, c.votesOf(h.Pending(), p)) }
	if !lost(merged(histories)) {
		return false
	}
	for i := range histories {
		if !lost(merged(slices.Concat(histories[:i], histories[i+1:]))) {
			return false
		}
	}
	return true
}

// votesOf returns what the machines of some members have stated of a partition.
func (c *Call) votesOf(members []quorum.Member, p partition.ID) (votes []quorum.Vote) {
	for _, m := range members {
		s := c.statements[m.ID]
		if i := slices.IndexFunc(s.Runs, func(run partition.Run[Entry]) bool { return run.Contains(p) }); i >= 0 {
			votes = append(votes, quorum.Vote{Member: s.Member, History: s.Runs[i].Value.History, MinEpoch: s.Runs[i].Value.MinEpoch})
		}
	}
	return votes
}

// awaitedIn lists the members that a history waits for in vain, if those that have answered are no quorum even with a vouch.
func (c *Call) awaitedIn(h quorum.History) (ids []ring.ID) {
	current := h.Current()
	isAway := func(m quorum.Member) bool { return !c.statements[m.ID].Member.ActsFor(m) }
	if _, enough := current.Backers(slices.DeleteFunc(slices.Clone(current.Members), isAway)); enough {
		return nil
	}
	for _, config := range h.Active {
		for _, m := range config.Pending() {
			if isAway(m) && c.gone[m.ID] <= config.AsOf {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// extended appends a span, or joins it to the last.
func extended(spans []partition.Span, next partition.Span) []partition.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Last+1 == next.First {
		spans[last].Last = next.Last
		return spans
	}
	return append(spans, next)
}
