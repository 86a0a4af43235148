package replica

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// A clerk looks after the slices whose first keeper this node is. It keeps their keepers' ledgers
// merged (here), and their roster close to their window (renew.go). Two clerks do no harm.
type clerk struct {
	n       *Node
	span    placement.Span
	window  []peer.Info
	sitting []ledger.Seat    // on any roster of the span
	roll    []*correspondent // the window in order, then the seats outside it

	reviewAt peer.Time
	startAt  peer.Time
	revision uint64         // of the standings that it last reviewed
	budget   peer.Allowance // its own, so that the debts of a passing view end with it
	renewal

	refusing, doubting int // slices, for Stats
}

// A correspondent is a node that the clerk exchanges reports with.
type correspondent struct {
	peer.Contact
	inWindow bool
	account  *report // its last, merged; nil if it has given none since it was last silent
	heardAt  peer.Time
	calling  bool
	silent   bool
	behind   ledger.Seat // its seat, if it is silent only because it is still copying names
	tries    int         // since it last agreed
	notUntil peer.Time
}

const (
	// settling lets a new clerk's view fill before it acts on it.
	settling = 400 * time.Millisecond
	// refresh is how often keepers that agree compare their names anyway.
	refresh = time.Minute
	// A review is due on any news, and otherwise this often.
	reviewGap = 2 * time.Second
	// firstSeekGap outlasts the renewal that makes most searches for a silent seat needless.
	firstSeekGap = 16 * time.Second
	// seekGap paces the search for seats that have gone, to a third of the allowance however many they are.
	seekGap = 3 * time.Second
	// Reports cost what the node starts with them. The rate is what the overlay leaves of the maintenance
	// budget when as much arrives from other clerks. The burst is for a boot or a mass failure: work that is
	// put off then only grows, and puts and 404s wait for it.
	upkeepRate  = 1000 // bytes a second
	upkeepBurst = 1_000_000
)

// appointClerks follows a change of the stretches.
func (n *Node) appointClerks(now peer.Time) {
	old := n.clerks
	n.clerks = nil
	for _, s := range n.duty.stretches {
		if !n.isSelf(s.Window[0].ID) {
			continue
		}
		c := &clerk{n: n, span: s.Span, startAt: now + settling, renewal: renewal{renewedAt: now, waitedAt: now}}
		c.budget = peer.Allowance{Rate: upkeepRate, Burst: upkeepBurst}
		if i := slices.IndexFunc(old, func(c *clerk) bool { return c.span.Last == s.Last && c.span.First <= s.First }); i >= 0 {
			c = old[i] // its accounts cover what is left of its slices
		}
		if !slices.Equal(c.window, s.Window) {
			c.movedAt = now
		}
		c.span, c.window, c.reviewAt = s.Span, s.Window, 0
		n.clerks = append(n.clerks, c)
	}
}

func (c *clerk) work(now peer.Time) {
	if now < c.startAt || now < c.reviewAt && c.revision == c.n.revision {
		return
	}
	c.reviewAt = now + reviewGap
	c.callRoll()
	if c.allAccountedFor() {
		c.decide(now)
	}
	c.revision = c.n.revision
	// A round is paid for whole, even into debt, for no decision can rest on answers that trickle in.
	// The operator's order does not wait, or it could lapse; nor does doubt, which may take many rounds to end.
	// Each correspondent's own back-off still paces those.
	c.budget.ForgiveBeyond(refresh)
	if c.budget.Allows(now) || now < c.n.writeOffUntil || c.doubting > 0 {
		c.holdRound(now)
	}
}

// holdRound calls every correspondent that has something to learn, or has not been heard for too long.
func (c *clerk) holdRound(now peer.Time) {
	mine := c.n.standings.In(c.span)
	longest := c.longestSeekGap()
	for _, p := range c.audience(now) {
		if !p.inWindow { // as seats come back, the rest are sought sooner
			p.notUntil = min(p.notUntil, p.heardAt+longest)
		}
		switch wanted := p.heardAt < c.freshFrom; {
		case p.calling, !wanted && now-p.heardAt < refresh && c.agreesWith(p, mine):
		case now < p.notUntil && !(wanted && (!p.silent || c.recount)):
			c.reviewAt = min(c.reviewAt, p.notUntil)
		default:
			c.contact(now, p)
		}
	}
	c.recount = false
}

// audience is those that a round is for. A new proposal goes at first only to enough to accept it, and
// the others hear of it once it is open.
func (c *clerk) audience(now peer.Time) []*correspondent {
	const enough = 10 // a quorum, and some to spare for newcomers and the dead
	if now >= c.canvassUntil {
		return c.roll
	}
	c.reviewAt = min(c.reviewAt, c.canvassUntil)
	return c.roll[:min(len(c.roll), enough)]
}

// callRoll brings the list of correspondents in line with the window and the ledgers.
func (c *clerk) callRoll() {
	old := c.roll
	c.roll, c.sitting = nil, nil
	enrol := func(contact peer.Contact, inWindow bool) {
		if c.n.isSelf(contact.ID) || findCorrespondent(c.roll, contact.ID) != nil {
			return
		}
		p := findCorrespondent(old, contact.ID)
		switch {
		case p == nil || inWindow && (!p.inWindow || p.Addr != contact.Addr):
			p = &correspondent{Contact: contact, inWindow: inWindow} // what was known of it is out of date
		case p.inWindow && !inWindow && !p.silent: // it has died, or has only been pushed out: a call is cheaper than a search
			p = &correspondent{Contact: p.Contact}
		}
		p.inWindow = inWindow
		c.roll = append(c.roll, p)
	}
	for _, k := range c.window {
		enrol(k.Contact, true)
	}
	for _, run := range c.n.standings.In(c.span) {
		c.sitting = append(c.sitting, run.Value.Ledger.Sitting()...)
	}
	for _, seat := range c.sitting {
		enrol(peer.Contact{ID: seat.ID}, false)
	}
}

func findCorrespondent(roll []*correspondent, id ring.ID) *correspondent {
	if i := slices.IndexFunc(roll, func(p *correspondent) bool { return p.ID == id }); i >= 0 {
		return roll[i]
	}
	return nil
}

// allAccountedFor reports whether everybody has either answered or been found silent.
func (c *clerk) allAccountedFor() bool {
	return !slices.ContainsFunc(c.roll, func(p *correspondent) bool { return !p.silent && (p.account == nil || p.calling) })
}

// agreesWith reports whether the clerk, with these standings, has nothing pressing to tell the correspondent.
func (c *clerk) agreesWith(p *correspondent, standings []placement.Run[ledger.Standing]) bool {
	if p.account == nil {
		return false
	}
	for _, theirs := range p.account.runs {
		for _, mine := range standings {
			if !mine.Overlaps(theirs.Span) {
				continue
			}
			l, other := mine.Value.Ledger, theirs.Value.Ledger
			if l.HasNewsFor(other) || c.leftFewSeats && l.HasSettledSomeOf(other) || mine.Value.Warm && !theirs.Value.Warm {
				return false
			}
		}
	}
	return true
}

// contact exchanges reports with a correspondent, and first looks for it if its address is in doubt.
func (c *clerk) contact(now peer.Time, p *correspondent) {
	p.calling = true
	if p.inWindow || p.Addr.IsValid() && !p.silent {
		c.call(now, p)
		return
	}
	const lookupCost = 1000 // bytes, with its first contacts
	c.budget.Spend(now, lookupCost)
	c.n.stats.UpkeepBytes += lookupCost
	c.n.seeker.seek(now, p.ID, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			c.heard(now, p, nil)
			return
		}
		p.Contact = at
		c.call(now, p)
	})
}

func (c *clerk) call(now peer.Time, p *correspondent) {
	mine := c.n.composeReport(c.span, c.knownTo(p))
	mine.asClerk, mine.youSit = true, slices.ContainsFunc(c.sitting, func(s ledger.Seat) bool { return s.ID == p.ID })
	mine.patch()
	c.n.exchange(now, p.Contact, mine, &c.budget, func(now peer.Time, theirs *report) {
		if theirs == nil || theirs.behind {
			c.heard(now, p, theirs)
			return
		}
		c.n.merge(now, &merge{from: p.Contact, report: *theirs}, func(now peer.Time, merged bool) {
			if !merged {
				theirs = nil
			}
			c.heard(now, p, theirs)
		})
	})
}

// heard ends a contact: with a report that has been merged, with one that says "behind", or with none.
func (c *clerk) heard(now peer.Time, p *correspondent, theirs *report) {
	p.calling, p.account, p.silent, p.behind, p.heardAt, c.reviewAt = false, nil, true, ledger.Seat{}, now, 0
	switch {
	case theirs == nil && p.inWindow:
		p.notUntil = now + p.backOff() + reviewGap
		c.n.Overlay.Doubt(now, p.ID)
	case theirs == nil: // looking for it is dear, and it reports by itself if it comes back
		p.notUntil = now + min(firstSeekGap<<min(2*p.tries, 8), c.longestSeekGap())
	case theirs.behind:
		p.behind, p.notUntil = ledger.Seat{ID: p.ID, Tag: theirs.tag}, now+refresh
	default:
		p.account, p.silent = theirs, false
		c.n.noteStray(now, p.Contact, *theirs)
		if c.agreesWith(p, c.n.standings.In(c.span)) {
			p.tries = 0
		}
		p.notUntil = now + p.backOff()
	}
	p.tries++
}

// longestSeekGap grows with the seats that are being sought in vain.
func (c *clerk) longestSeekGap() time.Duration {
	var gap time.Duration
	for _, p := range c.roll {
		if p.silent && !p.inWindow {
			gap += seekGap
		}
	}
	return max(refresh, gap)
}

func (p *correspondent) backOff() time.Duration {
	return min(beatPeriod<<min(p.tries, 8)-beatPeriod, refresh)
}

// knownTo is the rosters whose seats a correspondent need not be sent. If that is a wrong guess, its
// reply shows it, and they go with the next report.
func (c *clerk) knownTo(p *correspondent) ledger.Known {
	if p.account != nil {
		return p.account.rosters()
	}
	// A stranger that has many names to copy first is sent the rosters when it has them.
	known, slow := ledger.Known{}, c.n.names.Digest(c.span.Arc()).Count > fewNames
	for _, run := range c.n.standings.In(c.span) {
		for _, r := range run.Value.Ledger.Rosters {
			known[r.RosterID] = slow || slices.ContainsFunc(r.Seats, func(s ledger.Seat) bool { return s.ID == p.ID })
		}
	}
	return known
}

// heardFromOutside handles a report that a node sent to its clerk unasked.
func (n *Node) heardFromOutside(from peer.Contact, theirs report) {
	for _, c := range n.clerks {
		if p := findCorrespondent(c.roll, from.ID); p != nil && c.span.Overlaps(theirs.span) && !p.calling {
			if p.account == nil || p.account.life != theirs.life { // it is back
				*p = correspondent{Contact: from, inWindow: p.inWindow}
				c.reviewAt = 0
			}
		}
	}
}
