package blobs

import (
	"errors"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
)

const (
	// timeLimit leaves slack within the ten seconds in which every call must be answered.
	timeLimit = 7 * time.Second
	// A transfer may outstay it for as long as its bytes need on the wire, at between usualRate and slowestRate.
	usualRate = 100e6 / 8
	// From starvedLag on it is the processors that hold a body up, and not the wire. Less is usual on a busy machine.
	starvedLag = 50 * time.Millisecond
)

var (
	errStarved = errors.New("the network or this machine is too overloaded to bring the blob in time")
	errStalled = errors.New("the blob was offered, but has not come in time")
	errExpired = errors.New("the search for the blob took too long")
)

// A deadline is the one limit on a get: the search ends then, and a transfer that is under way gets its bytes' time besides.
// Time in which bytes came does not count against the search, so a long transfer whose source dies can turn to another.
// The host sets no limit of its own.
type deadline struct {
	at      peer.Time
	lookAt  peer.Time     // when watch is next due
	starved time.Duration // for how long the processors have held the get up
	flowed  time.Duration // for how long bytes have come, but no more than they could need
	had     int64         // bytes, when that was last reckoned

	inLine           bool          // see downlink.admits
	waited           time.Duration // behind the node's other gets, if it is in line
	passedBy         int64         // the bytes that those have had meanwhile
	carried, counted int64         // by the downlink, and by this get, when that was last reckoned
}

func (g *get) setDeadline(now peer.Time) {
	g.deadline = deadline{at: now + timeLimit, lookAt: now + budget.Call/2, carried: g.downlink.carried, inLine: g.downlink.admits(now, g.gets)}
	g.Alarms.SetUnless(g.deadline.at, g.fetch.Over, g.expire)
	g.Alarms.SetUnless(g.deadline.lookAt, g.fetch.Over, g.watch)
}

func timeFor(bytes, rate int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / rate)
}

func (g *get) wireTime() time.Duration {
	if g.phase() != transferring {
		return g.deadline.flowed
	}
	return timeFor(g.fetch.Size, slowestRate)
}

// earnedTime is the wire time of the bytes that have come, and a second for the next. A mere claim of a size earns none.
func (g *get) earnedTime() time.Duration {
	return time.Second + timeFor(g.fetch.Received(), slowestRate)
}

// due is when the search ends. A get that waits its turn may still change its source.
func (g *get) due() peer.Time { return g.deadline.at + g.deadline.waited + g.deadline.flowed }

// noteFlow is called at each beat of the watch.
func (g *get) noteFlow() {
	d, received := &g.deadline, g.fetch.Received()
	if g.fetch.HasOthers() { // or else there is nobody to keep the time for
		d.flowed += min(budget.Beat, timeFor(received-d.had, slowestRate))
	}
	d.had = received
}

// expire ends the search, but lets a transfer run on.
func (g *get) expire(now peer.Time) {
	switch {
	case now < g.due():
		g.Alarms.SetUnless(g.due(), g.fetch.Over, g.expire)
	case g.phase() == transferring:
		g.fetch.LastAttempt()
	case g.fetch.FirstOffer != 0:
		g.fetch.Finish(now, errNoHolder)
	case g.proof != nil:
		g.fetch.Finish(now, g.proof.soFar())
	default:
		g.fetch.Finish(now, errExpired)
	}
}

// watch ends a get that is late through no need of its bytes. One overload in passing does not end a long transfer.
func (g *get) watch(now peer.Time) {
	d := &g.deadline
	lag, took := max(g.Peers.Lag(now), now-d.lookAt), now-g.result.Began
	if lag >= budget.Call/2 || lag >= starvedLag && (g.gets > 1 || g.Door.Overloaded(now)) { // alone, it holds up nobody
		d.starved += now - d.lookAt + budget.Beat
	}
	g.noteWait(now)
	g.noteFlow()
	switch {
	case d.starved > took/4 && now+4*lag > d.at+timeFor(g.fetch.Size, usualRate): // it waited before it began, and will wait ever longer
		g.fetch.Abandon(now, errStarved)
	case now > d.at+d.waited+min(g.wireTime(), g.earnedTime()):
		g.fetch.Abandon(now, errStalled)
	default:
		d.lookAt = now + budget.Beat
		g.Alarms.SetUnless(d.lookAt, g.fetch.Over, g.watch)
	}
}
