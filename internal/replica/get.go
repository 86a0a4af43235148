package replica

import (
	"errors"
	"fmt"
	"slices"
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
	repollRate, repollBurst = 0.03, 6 // a second, and at once
)

// A get asks the key's holders, and polls the slice only if they do not deliver.
type get struct {
	*fetch
	began  peer.Time
	result Got
	poll   *poll
	polls  int
	named  bool // somebody knows the name, so the answer is never not-found
}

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
	n.alarms.Set(now+searchLimit, g.expire)
	if window := n.guess(now, placement.SliceOf(key)); window != nil {
		g.askHolders(now, located{window: window})
		return
	}
	n.alarms.Set(now+lookupPatience, func(now peer.Time) {
		if g.result.Located == 0 {
			g.hedge(now)
		}
	})
	n.locate(now, placement.SliceOf(key), g.askHolders)
}

func (g *get) askHolders(now peer.Time, found located) {
	g.result.Hops, g.result.Located = found.hops, now
	for _, holder := range placement.LineOf(found.window).Holders(g.key) {
		g.ask(now, holder.Contact)
	}
	g.n.alarms.Set(now+widenAfter, g.hedge)
	g.advance(now)
}

// hedge stops waiting for the usual way, unless everything is slow.
func (g *get) hedge(now peer.Time) {
	if !g.n.calls.Strained(now) {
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
	if g.polls == 0 && g.n.calls.Strained(now) {
		if !g.n.repolls.Allows(now) {
			g.finish(now, errors.New("most machines are answering late or not at all"))
			return
		}
		g.n.repolls.Spend(now, 1)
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
		g.finish(now, ErrNotFound)
	case !p.exhausted():
	case (g.polls >= maxPolls || !g.n.repolls.Allows(now)) && g.transfer == nil && len(g.offers) == 0:
		g.finish(now, g.failure())
	default:
		p.closed = true
		g.n.repolls.Spend(now, 1)
		g.n.alarms.Set(now+pollGap, func(now peer.Time) {
			g.poll = nil
			g.widen(now)
		})
	}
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
		return errors.New("no machine that holds the blob can be reached")
	}
	if g.poll == nil {
		return errors.New("the search for the blob took too long")
	}
	return fmt.Errorf("cannot tell whether the blob exists: %s", g.poll.doubt())
}

// Holder is a node that says it has a durable copy.
type Holder struct {
	peer.Identity
	Size int64
}

// Where finds the nodes that have a durable copy of a blob. It calls done once.
func (n *Node) Where(now peer.Time, key blob.Key, done func(peer.Time, []Holder, error)) {
	var holders []Holder
	named := false
	n.survey(now, kindInquire, key, func(_ peer.Time, t testimony, reply call.Reply) {
		named = named || len(t.names) > 0
		if t.answer.durable && !slices.ContainsFunc(holders, func(h Holder) bool { return h.ID == reply.From.ID }) {
			holders = append(holders, Holder{reply.From, t.answer.offer.Size})
		}
	}, func(now peer.Time, doubt error) {
		switch {
		case n.banned[key]:
			done(now, nil, ErrGone)
		case named || len(holders) > 0:
			done(now, holders, nil)
		case doubt == nil:
			done(now, nil, ErrNotFound)
		default:
			done(now, nil, doubt)
		}
	})
}

// Notes finds the key of every note that was acknowledged under a label, or fails. It calls done once.
func (n *Node) Notes(now peer.Time, label blob.Label, done func(peer.Time, []blob.Key, error)) {
	var keys []blob.Key
	n.survey(now, kindNotes, label.FirstKey(), func(_ peer.Time, t testimony, _ call.Reply) {
		keys = append(keys, t.names...)
	}, func(now peer.Time, doubt error) {
		slices.SortFunc(keys, blob.Key.Compare)
		keys = slices.DeleteFunc(slices.Compact(keys), func(key blob.Key) bool { return key.Label() != label })
		if doubt == nil && len(keys) > MaxNotes {
			doubt = fmt.Errorf("the label has more than %d notes", MaxNotes)
		}
		if doubt != nil {
			keys = nil
		}
		done(now, slices.DeleteFunc(keys, func(key blob.Key) bool { return n.banned[key] }), doubt)
	})
}

// survey runs one poll to its end. The error says why it may have missed something.
func (n *Node) survey(now peer.Time, kind call.Kind, key blob.Key, heard func(peer.Time, testimony, call.Reply), done func(peer.Time, error)) {
	p := n.newPoll(kind, question{key: key})
	end := func(now peer.Time) {
		if p.closed {
			return
		}
		if p.closed = true; p.conclusive(now) {
			done(now, nil)
		} else {
			done(now, errors.New(p.doubt()))
		}
	}
	p.heard = heard
	p.progress = func(now peer.Time) {
		if p.exhausted() || p.conclusive(now) {
			end(now)
		}
	}
	n.alarms.Set(now+searchLimit, end)
	p.start(now)
}
