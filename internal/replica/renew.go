package replica

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// renewal is a clerk's memory of its decisions.
type renewal struct {
	renewedAt    peer.Time
	movedAt      peer.Time // when the window last changed
	outgrownAt   peer.Time // since when a roster has been due for renewal, or zero
	canvassUntil peer.Time // a proposal is being put to a few seats
	freshFrom    peer.Time // accounts from before then must be given again
	recount      bool      // and the silent must be asked again, before they are written off
	waitedAt     peer.Time // when time was last added to the rosters' waits
	// leftFewSeats says that the last roster to be opened replaced a tiny one. Everybody must hear when that is
	// settled, for two crashes could take a sign-off that it cannot do without.
	leftFewSeats bool
	ledgerless   time.Duration // how long some slice has had no ledger at all
}

const (
	// A large roster is renewed when this many of its seats are dead, or of the window are not on it,
	// and for any difference after driftLimit. A small one has no slack, and follows every change.
	deadSeats, newSeats = 2, 3
	largeRoster         = 16
	driftLimit          = 5 * time.Minute
	// Within renewalGap of the last, it takes one more dead, or twice as many new. One death reaches 24 clerks
	// at once, and each such wave costs a keeper a tenth of a minute's maintenance.
	renewalGap = 45 * time.Second
	// stillFor is about how far apart a view notices deaths of the same instant.
	stillFor = 3 * time.Second
	// smallestRoster is filled up with old seats if the window is shorter, which may be a passing delusion.
	smallestRoster = 12
	// canvass is a call, a sync and a beat, twice over.
	canvass = time.Second
	// fresh is how recently every seat of a new roster must have answered, unless the renewal is routine.
	fresh = 5 * time.Second
	// Waits grow in steps, so that the journal is not written for nothing. A longer gap was a sleep.
	shortestWait, longestWait = 10 * time.Second, time.Minute
	// orderInForce gives the clerks time to ask everybody once more before they write anybody off.
	orderInForce = time.Minute
)

// A docket is slices on which the clerk and all its correspondents each have one standing.
type docket struct {
	span      placement.Span
	ledger    ledger.Ledger
	witnesses ledger.Witnesses
}

func (d docket) hasFewSeats() bool {
	return slices.ContainsFunc(d.ledger.Rosters, func(r ledger.Roster) bool { return len(r.Seats) < ledger.SeatsForTwoCrashes })
}

func (c *clerk) dockets() (dockets []docket) {
	var starts []placement.Slice
	for _, run := range c.n.standings.In(c.span) {
		starts = append(starts, run.First)
	}
	for _, p := range c.roll {
		if p.account != nil {
			for _, run := range p.account.runs {
				starts = append(starts, run.First, run.Last+1)
			}
		}
	}
	for _, span := range placement.Pieces(c.span, starts) {
		mine := c.n.standings.At(span.First)
		d := docket{span, mine.Ledger, ledger.Witnesses{c.n.seat(): mine}}
		for _, p := range c.roll {
			if p.account == nil {
				continue
			}
			if theirs, covered := p.account.at(span.First); covered {
				d.witnesses[p.seat()] = theirs
			}
		}
		dockets = append(dockets, d)
	}
	return dockets
}

func (p *correspondent) seat() ledger.Seat { return ledger.Seat{ID: p.ID, Tag: p.account.tag} }

// sitsIn reports whether a seat is the correspondent's, and it is alive.
func (p *correspondent) sitsIn(seat ledger.Seat) bool {
	return p.behind == seat || p.account != nil && p.seat() == seat
}

// decide takes the next step for each slice: warm it, open its proposal, propose, or write off.
func (c *clerk) decide(now peer.Time) {
	dockets, seats := c.dockets(), c.candidates()
	waited := c.takeWait(now, dockets)
	var renewable, hopeless []docket
	stale, generation := false, uint32(c.highestFence())
	c.refusing, c.doubting = 0, 0
	for _, d := range dockets {
		newest := d.ledger.Newest()
		generation = max(generation, newest.Generation)
		accepts := d.ledger.Accepts(d.witnesses)
		if !accepts {
			c.refusing += d.span.Len()
		}
		if !d.ledger.Covered(d.witnesses) {
			c.doubting += d.span.Len()
		}
		switch {
		case !d.witnesses[c.n.seat()].Warm && d.ledger.Recalled(d.witnesses) && c.n.mayWarm(d.span, d.ledger):
			c.n.amend(d.span, func(s ledger.Standing) ledger.Standing { return ledger.Standing{Ledger: s.Ledger, Warm: true} })
		case c.waitOut(now, d, waited):
			hopeless = append(hopeless, d)
		case !newest.Open && d.ledger.MayOpen(newest.RosterID, d.witnesses):
			newest.Open, c.canvassUntil = true, 0
			c.leftFewSeats = slices.ContainsFunc(dockets, docket.hasFewSeats)
			c.enter(d.span, newest)
			c.n.stats.Renewals++
		case newest.Open && accepts:
			renewable = append(renewable, d)
			stale = stale || c.outgrown(now, newest, seats)
		}
	}
	if !c.ripe(now, stale, renewable) && len(hopeless) == 0 {
		return
	}
	if routine := len(hopeless) == 0 && keepsMost(seats, renewable); routine {
		c.canvassUntil = now + canvass
	} else if !c.accountsFresh(now, len(hopeless) > 0) {
		return
	}
	next := ledger.Roster{RosterID: ledger.RosterID{Generation: generation + 1, Lot: c.n.Rand.Uint64()}, Seats: seats}
	c.renewedAt, c.outgrownAt = now, 0
	for _, d := range renewable { // all of them, so that they become one run
		c.enter(d.span, next)
	}
	for _, d := range hopeless {
		c.n.amend(d.span, func(ledger.Standing) ledger.Standing {
			return ledger.Standing{Ledger: ledger.Found(next.RosterID, seats), Warm: true}
		})
		c.n.stats.WriteOffs++
		c.budget.ForgiveBeyond(0) // the new roster takes no put until its seats have heard of it
	}
}

// highestFence is what a new roster must be above, or keepers that have forgotten these slices could never
// warm up on it. It matters once the ledgers that were past their fences have been lost.
func (c *clerk) highestFence() ledger.Fence {
	fence := c.n.fenceAgainst(c.n.standings.In(c.span))
	for _, p := range c.roll {
		if p.account != nil {
			fence = max(fence, p.account.fence)
		}
	}
	return fence
}

func (c *clerk) enter(span placement.Span, r ledger.Roster) {
	c.n.amend(span, func(s ledger.Standing) ledger.Standing {
		return ledger.Standing{Ledger: s.Ledger.With(r), Warm: s.Warm}
	})
}

// candidates are the seats that a new roster would have.
func (c *clerk) candidates() []ledger.Seat {
	seats := []ledger.Seat{c.n.seat()}
	for _, p := range c.roll {
		if p.account != nil && (p.inWindow || len(seats) < smallestRoster) {
			seats = append(seats, p.seat())
		}
	}
	return seats
}

// outgrown reports whether a roster should make way for one of the given seats.
func (c *clerk) outgrown(now peer.Time, r ledger.Roster, seats []ledger.Seat) bool {
	dead, added := 0, 0
	for _, seat := range r.Seats {
		if p := findCorrespondent(c.roll, seat.ID); seat != c.n.seat() && (p == nil || !p.sitsIn(seat)) {
			dead++
		}
	}
	for _, seat := range seats {
		if !slices.Contains(r.Seats, seat) {
			added++
		}
	}
	if now-c.renewedAt < renewalGap && slices.ContainsFunc(c.roll, func(p *correspondent) bool { return p.behind.ID != 0 }) {
		added = 0 // more are coming
	}
	if r.Waited > 0 && dead < r.Quorum() {
		return true // or separate outages would add up to a write-off
	}
	if len(r.Seats) < largeRoster || now-c.renewedAt > driftLimit {
		return dead+added > 0
	}
	if now-c.renewedAt < renewalGap {
		return dead > deadSeats || added >= 2*newSeats
	}
	return dead >= deadSeats || added >= newSeats
}

// ripe lets the renewal of large rosters wait while the window is still moving, as it is for some seconds
// after many have died. Each wave of renewals costs a keeper as much, whatever it changes.
func (c *clerk) ripe(now peer.Time, stale bool, dockets []docket) bool {
	if !stale {
		c.outgrownAt = 0
		return false
	}
	c.outgrownAt = cmp.Or(c.outgrownAt, now)
	small := func(d docket) bool { return len(d.ledger.Newest().Seats) < largeRoster }
	return slices.ContainsFunc(dockets, small) || now-c.movedAt >= stillFor || now-c.outgrownAt >= 2*stillFor
}

// keepsMost reports whether new seats differ so little from large rosters that a proposal made on old
// accounts is harmless: whatever leaves it in doubt would nearly have left them so.
func keepsMost(seats []ledger.Seat, dockets []docket) bool {
	const least = 19 // of 24
	return !slices.ContainsFunc(dockets, func(d docket) bool {
		gone := func(seat ledger.Seat) bool { return !slices.Contains(seats, seat) }
		return len(slices.DeleteFunc(slices.Clone(d.ledger.Newest().Seats), gone)) < least
	})
}

// accountsFresh asks again those who answered too long ago. A node that has just been cut off would
// otherwise propose a roster on the word of nodes that it can no longer reach.
func (c *clerk) accountsFresh(now peer.Time, silentToo bool) bool {
	if slices.ContainsFunc(c.roll, func(p *correspondent) bool { return (!p.silent || silentToo) && now-p.heardAt > fresh }) {
		c.freshFrom, c.recount = now, silentToo
		return false
	}
	return true
}

// takeWait returns the running time to add to the waits now.
func (c *clerk) takeWait(now peer.Time, dockets []docket) (waited time.Duration) {
	if now-c.waitedAt >= shortestWait {
		waited, c.waitedAt = min(now-c.waitedAt, longestWait), now
	}
	if c.ledgerless += waited; !slices.ContainsFunc(dockets, func(d docket) bool { return d.ledger.Empty() }) {
		c.ledgerless = 0
	}
	return waited
}

// waitOut counts the time for which a slice's rosters have lacked seats, and reports whether to give them up.
func (c *clerk) waitOut(now peer.Time, d docket, waited time.Duration) bool {
	if len(d.witnesses) < placement.AckCopies {
		return false // it is more likely this node that is lost
	}
	if slices.ContainsFunc(c.roll, func(p *correspondent) bool { return p.behind.ID != 0 && d.ledger.Seats(p.behind) }) {
		return false // a seat that is alive must be heard first
	}
	ordered := now < c.n.writeOffUntil
	if d.ledger.Empty() {
		return ordered || c.ledgerless >= c.n.WriteOffAfter
	}
	missing := d.ledger.Unaccounted(d.witnesses)
	overdue := len(missing) > 0
	for _, r := range missing {
		r.Waited += uint32(waited / time.Second)
		c.enter(d.span, r)
		overdue = overdue && (ordered || time.Duration(r.Waited)*time.Second >= c.n.WriteOffAfter)
	}
	return overdue
}
