package reconfig

import (
	"cmp"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// A leader's state has three parts. It stores why it pauses, if it does, and how far its next change has got. The third is its histories,
// which other leaders change too, and in which one configuration may be retiring while the next is proposed. Its Phase follows from those:
//
//	Phase       It                                               And leaves for
//	StandingBy  waits for a wave, or for its own view to fill    any, once the keepers stop multiplying
//	Seeking     fetches a history, or waits for a write-off      Surveying, or by that order a fresh start
//	Surveying   polls followers that are new, or asks all again  Steady, Settling, Proposed or Blocked
//	Steady      compares records ever more rarely                Settling or Surveying, when the list or a member changes
//	Settling    waits for a still list, or on another hold       Surveying, or Steady if the cause has gone
//	Proposed    has a quorum of the old configuration sync it    Retiring once it is open, or Settling if it cannot be
//	Retiring    collects the old members' hand-offs              Steady, or Blocked
//	Blocked     names the machines or the order that it needs    Surveying or Retiring, when one comes

// Phase is what a leader is doing.
type Phase string

// The phases are as in the table above.
const (
	StandingBy Phase = "standing by"
	Seeking    Phase = "seeking"
	Surveying  Phase = "surveying"
	Steady     Phase = "steady"
	Settling   Phase = "settling"
	Proposed   Phase = "proposed"
	Retiring   Phase = "retiring"
	Blocked    Phase = "blocked"
)

// A pause keeps a leader from polling and deciding. It is chosen afresh at each step, and leaves the change as it is.
type pause uint8

const (
	working      pause = iota
	standingBy         // see standsBy
	awaitingList       // see waitsForList
)

// A change is a leader's way to its next configuration. Only step moves it from one stage to another.
type change struct {
	wantedAt   peer.Time // since when it has had a cause, or zero
	dueAt      peer.Time // since when it has waited only for fresh reports, or zero
	canvassing bool

	proposedAt peer.Time // the last one, or when the leader began
	busyUntil  peer.Time // one that has begun is seen through until then, since half of one refuses puts

	cause cause // as last found
	hold  hold
}

// A stage is how far a change has got.
type stage uint8

const (
	idle       stage = iota // there is no cause for one
	wanted                  // there is a cause, and a hold
	confirming              // it is due, and followers whose reports are old are asked again
	canvassing              // it is proposed, and only those hear of it who are needed to open it
)

// An event is what a leader has found, or done.
type event uint8

const (
	heardAll      event = iota // every follower has reported or is silent, so the leader decides. Only then do the others happen
	foundCause                 // see causes.go
	foundNeedless              // there is no cause any more
	fellDue                    // a proposal, or a fresh start, needs only fresh reports
	putOff                     // neither does any more
	madeProposal
)

func (c *change) stage() stage {
	switch {
	case c.canvassing:
		return canvassing
	case c.dueAt != 0:
		return confirming
	case c.wantedAt != 0:
		return wanted
	}
	return idle
}

func (c *change) step(now peer.Time, e event) {
	env.Assert(e == heardAll || c.stage() != canvassing, "a leader decides nothing before its proposal's backers have been heard")
	switch e {
	case heardAll:
		c.canvassing = false
	case foundCause:
		c.wantedAt = cmp.Or(c.wantedAt, now)
	case foundNeedless:
		c.wantedAt = 0
	case fellDue:
		c.dueAt = cmp.Or(c.dueAt, now)
	case putOff:
		c.dueAt = 0
	case madeProposal:
		env.Assert(c.cause != noCause && c.hold == noHold, "a proposal has a cause, and no hold")
		c.wantedAt, c.dueAt, c.canvassing, c.proposedAt = 0, 0, true, now
	}
}

// A situation is all that a phase depends on.
type situation struct {
	pause   pause
	stage   stage
	unheard bool // some follower has yet to be polled
	waiting bool // puts or 404s are
	// Some history of the span is empty; has a proposal; waits for hand-offs.
	lacking, proposed, retiring bool
}

func (s situation) phase() Phase {
	switch {
	case s.pause == standingBy:
		return StandingBy
	case s.lacking:
		return Seeking
	case s.pause == awaitingList, s.stage == wanted:
		return Settling
	case s.stage == canvassing:
		return Proposed
	case s.stage == confirming, s.unheard:
		return Surveying
	case s.waiting:
		return Blocked
	case s.proposed:
		return Proposed
	case s.retiring:
		return Retiring
	}
	return Steady
}

func (l *leader) phase() Phase {
	return situation{
		pause: l.pause, stage: l.change.stage(), unheard: l.hasUnheard(), waiting: l.counts.any() || l.counts.unvouched > 0,
		lacking:  l.AnyHistory(l.span, quorum.History.Empty),
		proposed: l.AnyHistory(l.span, func(h quorum.History) bool { return !h.Newest().Open }),
		retiring: l.AnyHistory(l.span, func(h quorum.History) bool { return h.Unsettled() > 1 }),
	}.phase()
}

// A Post is what one of a node's leaders is doing, and why.
type Post struct {
	Span  partition.Span
	Phase Phase
	// Cause is why its next change is wanted, and Hold why that waits, as it last found them. Either may be empty.
	Cause, Hold string
}

// Posts describes the spans that this node leads.
func (r *Reconfigurer) Posts() (posts []Post) {
	for _, l := range r.leaders {
		posts = append(posts, Post{l.span, l.phase(), string(l.change.cause), string(l.change.hold)})
	}
	return posts
}
