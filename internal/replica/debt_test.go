package replica

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// After a long cut every allowance is in debt. That must not keep up the doubt for long.

// lookupLog is an overlay that finds nobody, and counts who was sought.
type lookupLog struct {
	*bench
	sought map[ring.ID]int
}

func (l lookupLog) Lookup(now peer.Time, id ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	l.sought[id]++
	done(now, peer.Found{})
}

func newLoggedBench() lookupLog {
	l := lookupLog{newBench(nil), map[ring.ID]int{}}
	l.node.seeker.overlay = l
	l.node.Start(0, Boot{Stable: true})
	return l
}

// learnRoster gives the node a roster of seats beyond the cut, whose ids begin at first.
func (l lookupLog) learnRoster(first ring.ID) {
	r := ledger.Roster{RosterID: ledger.RosterID{Generation: 1, Lot: uint64(first)}, Open: true}
	for i := range ring.ID(peer.WindowSize) {
		r.Seats = append(r.Seats, ledger.Seat{ID: first + i, Tag: 7})
	}
	l.node.amend(placement.Everything, func(s ledger.Standing) ledger.Standing {
		return ledger.Standing{Ledger: s.Ledger.With(r), Warm: true}
	})
}

func TestAClerkInDebtStillCallsSeatsThatItHasJustHeardOf(t *testing.T) {
	l := newLoggedBench()
	l.learnRoster(100)
	l.run(10 * time.Second)
	for _, c := range l.node.clerks {
		c.budget.Spend(l.now, 2*upkeepBurst)
	}
	l.learnRoster(200)
	if l.run(10 * time.Second); l.sought[200] == 0 {
		t.Error("the new seat was not sought")
	}
}

func TestPollsSeekSeatsAgainSoonAfterManyWereSoughtInVain(t *testing.T) {
	l := newLoggedBench()
	for i := range ring.ID(4) {
		l.learnRoster(100 * (i + 1))
	}
	for poll := range 2 {
		l.node.clerks = nil // they seek too
		before := l.sought[100]
		l.node.Where(l.now, blob.KeyOf(nil), func(peer.Time, []Holder, error) {})
		if l.run(time.Minute); l.sought[100] == before {
			t.Errorf("poll %d sought nobody", poll)
		}
	}
}

func TestTheLastMissingSeatsAreSoughtWithinAMinute(t *testing.T) {
	l := newLoggedBench()
	for i := range ring.ID(4) {
		l.learnRoster(100 * (i + 1))
	}
	l.run(100 * time.Second) // each has been sought three times, and is not due for minutes
	for _, c := range l.node.clerks {
		for _, p := range c.roll {
			if !p.inWindow && p.ID != 100 {
				p.silent, p.calling = false, true // it has been found
			}
		}
	}
	before := l.sought[100]
	if l.run(refresh); l.sought[100] == before {
		t.Error("it waits as long as when a hundred were missing")
	}
}
