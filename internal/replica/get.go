package replica

import (
	"errors"
	"fmt"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/placement"
)

// Got is how a get ended.
type Got struct {
	Err     error // nil: a Fetch ForClient has just succeeded
	Hops    int
	Located peer.Time // when the first holders were asked
	Offered peer.Time // when the first source was found
}

const (
	// widenAfter is how long the holders have to make an offer before everybody is asked: two round trips.
	widenAfter = 150 * time.Millisecond
	// lookupPatience is how long the first lookup has before others are tried beside it.
	lookupPatience = 350 * time.Millisecond
	// searchLimit leaves slack within the ten seconds in which every call must be answered.
	searchLimit = 7 * time.Second
	// A search that fails is repeated, for views mend within a second or two.
	maxPolls = 3
	pollGap  = 400 * time.Millisecond
	// A poll costs ten times what a get does. These bound those that are repeated, or made under strain.
	repollRate, repollBurst = 0.03, 4 // a second, and at once
	longestRepollDebt       = time.Minute
	// If every get that is a little slow polled, they would all be. So gets pay for the hedges, and time does too.
	getsPerHedge          = 20
	hedgeRate, hedgeBurst = 0.5, 3 * getsPerHedge
)

// A get asks the key's holders, and polls the slice only if they do not deliver.
type get struct {
	*fetch
	began   peer.Time
	result  Got
	poll    *poll
	polls   int
	named   bool // somebody knows the name, so the answer is never not-found
	hopeful bool // the last poll found a source, so the next is paid for only if it turns out to be needed
}

var errNoHolder = errors.New("no machine that holds the blob can be reached")

func undecided(why string) error { return fmt.Errorf("cannot tell whether the blob exists: %s", why) }

// Get finds a blob and has the host fetch it ForClient. It calls done once.
func (n *Node) Get(now peer.Time, key blob.Key, done func(peer.Time, Got)) {
	if n.banned[key] {
		done(now, Got{Err: ErrGone})
		return
	}
	g := &get{fetch: n.newFetch(key, ForClient), began: now, named: n.names.Has(key)}
	g.dry = g.widen
	g.done = func(now peer.Time, err error) {
		if g.poll != nil {
			g.poll.closed = true
		}
		g.result.Err, g.result.Offered = err, g.firstOffer
		g.result.Hops++ // from the lookup's end to the holder
		done(now, g.result)
	}
	n.alarms.SetUnless(now+searchLimit, g.isOver, g.expire)
	n.hedges.Spend(now, -1)
	if window := n.guess(now, placement.SliceOf(key)); window != nil {
		g.askHolders(now, located{window: window})
		return
	}
	n.alarms.SetUnless(now+lookupPatience, func() bool { return g.result.Located != 0 }, g.hedge)
	n.locate(now, placement.SliceOf(key), g.askHolders)
}

func (g *get) askHolders(now peer.Time, found located) {
	g.result.Hops, g.result.Located = found.hops, now
	for _, holder := range placement.LineOf(found.window).Holders(g.key) {
		g.ask(now, holder.Contact)
	}
	g.n.alarms.SetUnless(now+widenAfter, g.isOver, g.hedge)
	g.advance(now)
}

// hedge stops waiting for the usual way, unless that is slow for most gets.
func (g *get) hedge(now peer.Time) {
	if !g.over && g.transfer == nil && g.poll == nil && !g.n.calls.Troubled(now) && g.n.hedges.Allows(now) {
		g.n.hedges.Spend(now, getsPerHedge)
		g.widen(now)
	}
}

// widen starts a poll, unless bytes are flowing or a poll is running.
func (g *get) widen(now peer.Time) {
	if now-g.began >= searchLimit { // a transfer that was let run on has failed
		g.expire(now)
	}
	if g.over || g.transfer != nil || g.poll != nil {
		return
	}
	if g.polls == 0 && g.n.calls.Troubled(now) {
		if !g.n.repolls.Allows(now) {
			g.finish(now, errors.New("most machines are answering late or not at all"))
			return
		}
		if g.n.calls.Strained(now) { // else it pays only if it fails
			g.n.repolls.Spend(now, 1)
		}
	}
	if g.hopeful {
		g.n.repolls.Spend(now, 1)
		g.n.repolls.ForgiveBeyond(longestRepollDebt)
	}
	p := g.n.newPoll(kindInquire, g.question())
	p.heard = func(now peer.Time, t testimony, reply call.Reply) {
		g.named = g.named || len(t.names) > 0
		g.consider(now, t.answer, reply)
	}
	p.progress = g.judge
	g.poll = p
	g.polls++
	p.start(now)
}

func (g *get) judge(now peer.Time) {
	p := g.poll
	g.result.Hops = max(g.result.Hops, p.hops)
	g.advance(now)
	switch {
	case g.over:
	case !g.named && g.firstOffer == 0 && p.conclusive(now):
		p.closed = true
		g.n.consultAnnex(now, g.began+searchLimit, g.key, g.conclude)
	case p.exhausted():
		g.again(now, g.failure())
	}
}

// conclude takes the annex's verdict on a key that its own slice does not know.
func (g *get) conclude(now peer.Time, verdict error) {
	switch {
	case g.over:
	case !errors.Is(verdict, ErrNotFound):
		g.again(now, verdict)
	case g.firstOffer != 0: // a holder has answered meanwhile
		g.again(now, errNoHolder)
	default:
		g.finish(now, verdict)
	}
}

// again polls once more after a pause, or gives up with err.
func (g *get) again(now peer.Time, err error) {
	if g.hopeful = g.transfer != nil || len(g.offers) > 0; !g.hopeful {
		if g.polls >= maxPolls || !g.n.repolls.Allows(now) {
			g.finish(now, err)
			return
		}
		g.n.repolls.Spend(now, 1)
	}
	g.poll.closed = true
	g.n.alarms.Set(now+pollGap, func(now peer.Time) {
		g.poll = nil
		g.widen(now)
	})
}

// expire ends the search, but lets a transfer take the time that its bytes need.
func (g *get) expire(now peer.Time) {
	if g.transfer == nil {
		g.finish(now, g.failure())
	}
	g.attempts = max(g.attempts, maxAttempts-1)
}

func (g *get) failure() error {
	if g.named || g.firstOffer != 0 {
		return errNoHolder
	}
	if g.poll == nil {
		return errors.New("the search for the blob took too long")
	}
	return undecided(g.poll.doubt())
}
