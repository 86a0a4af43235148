package reconfig

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/partition"
)

// A leader looks after one span of partitions that share a list. A node has one for each list in which it is first or stands in.
type leader struct {
	*Reconfigurer
	span      partition.Span
	list      []peer.Info // of its blocks
	anchor    ring.ID     // where that begins
	heldOver  bool        // the span is no longer its own: see holdsOn
	stir                  // of the list
	followers []*follower // the list in order, then the members outside it

	// Its state: see phase.go.
	pause  pause
	change change
	counts counts

	startAt, reviewAt peer.Time // it takes no step before the first, and none before the second unless the index changes
	revision          uint64    // of the index, at its last step
	boom              peer.Boom // as of that step

	pressed bool // it does not wait for its list to be still

	freshFrom    peer.Time // calls that began before then must be made again
	lostAt       peer.Time // since when some partition has had no history at all, or zero
	fetching     wait      // for such a history
	callingUp    bool      // see callUpFor
	refusedEpoch uint32    // its next proposal must be newer: see listener.Refused

	restless    []ring.ID // the nodes for which its last proposals were made
	restlessFor int       // how many
}

// counts are how many of a leader's partitions refuse puts, cannot prove a key absent, and wait for a vouch.
type counts struct {
	refusing, doubting, unvouched int
	guessed                       bool // the first two come from the view, since it has not polled its followers after standing by
}

// any reports whether puts or 404s wait.
func (c counts) any() bool { return c.refusing+c.doubting > 0 }

// isFirstInList is false of a deputy.
func (l *leader) isFirstInList() bool { return neighbours.LeaderOf(l.list).ID == l.Self.ID }

// step compares what is with what should be. Events only note what they have shown, and set reviewAt,
// so no lost message or odd order of events can leave work undone.
func (l *leader) step(now peer.Time) {
	if now < l.startAt || now < l.reviewAt && l.revision == l.Index.Revision {
		return
	}
	l.boom = l.Overlay.Boom(now)
	l.enrol(now)
	l.pressed = l.AnyHistory(l.span, l.isPressed)
	switch l.pause = l.choosePause(now); {
	case l.pause == working:
		l.advance(now)
	case l.pause == standingBy, l.counts.guessed:
		l.standBy(now)
	}
	l.checkInvariants()
}

// choosePause also brings the guessed counts up to date, since puts that wait end a wait for the list.
func (l *leader) choosePause(now peer.Time) pause {
	standsBy := l.standsBy(now)
	if l.counts.guessed = l.counts.guessed || standsBy; l.counts.guessed {
		l.guessCounts()
	}
	switch {
	case standsBy:
		return standingBy
	case now >= l.change.busyUntil && l.waitsForList(now):
		return awaitingList
	}
	return working
}

// advance decides, if every follower has been heard, and then calls those that have something to learn.
func (l *leader) advance(now peer.Time) {
	l.reviewAt = now + budget.Call
	if l.heardEnough(now) {
		l.change.step(now, heardAll)
		l.decide(now)
		l.pressed = l.AnyHistory(l.span, l.isPressed)
	}
	l.revision = l.Index.Revision
	l.fetchHistory(now)
	l.chooseBackers()
	if l.change.canvassing {
		l.chooseCanvass()
	}
	l.holdRound(now)
	if l.change.canvassing && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.calling }) {
		l.reviewAt = now // the founder is a quorum by itself, so no answer will come
	}
}

// checkInvariants holds after each step, whatever other nodes have sent.
func (l *leader) checkInvariants() {
	env.Assert(len(l.list) > 0 && l.span.First <= l.span.Last, "a leader has a list and a span")
	env.Assert(l.pause != standingBy || l.counts.guessed, "a leader that stands by has polled nobody")
	env.Assert(l.counts.refusing <= partition.Everything.Len() && l.counts.doubting <= partition.Everything.Len(), "no partition is counted twice")
	for i, f := range l.followers {
		env.Assert(f.ID != l.Self.ID, "a leader does not follow itself")
		env.Assert((f.report != nil) == (f.link == reported), "only a follower that has answered has a vote")
		env.Assert(!f.listed || i == 0 || l.followers[i-1].listed, "the keepers of the list come first")
	}
}
