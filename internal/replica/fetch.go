package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/ring"
)

// A fetch gets one body, for a client, a put or a repair. It collects offers, gives the host's transfer
// as many good sources as it can, and starts over without those that sent wrong bytes.
type fetch struct {
	n       *Node
	key     blob.Key
	purpose Purpose
	// dry is called whenever nothing is under way and nobody is left to try. It may ask others.
	dry  func(peer.Time)
	done func(peer.Time, error)

	asked      map[peer.Contact]bool
	waiting    int // for answers
	referrals  int // asked on a holder's suggestion
	offers     []candidate
	firstOffer peer.Time
	size       int64
	liars      []ring.ID

	transfer Transfer
	sources  []candidate // of the transfer
	yielding bool        // it was cancelled for a smaller offer, through no known fault of theirs
	attempts int
	over     bool
}

type candidate struct {
	Source
	size int64
	busy bool
}

const (
	// maxReferrals is how many are asked besides the holders: recent readers of a hot blob, or stand-ins.
	maxReferrals = 6
	// choosiness is how long a busy or suspect source waits for a better one: about a round trip.
	choosiness = 80 * time.Millisecond
	// maxAttempts allows for one mixed transfer and then each source alone.
	maxAttempts = 10
)

var errNoSource = errors.New("no holder could send it")

func (n *Node) newFetch(key blob.Key, purpose Purpose) *fetch {
	return &fetch{n: n, key: key, purpose: purpose, asked: map[peer.Contact]bool{}}
}

// fetchCopy brings a body from the given nodes into the store. It tells the size, if anybody made an offer.
func (n *Node) fetchCopy(now peer.Time, key blob.Key, purpose Purpose, from contacts, done func(now peer.Time, size int64, err error)) {
	f := n.newFetch(key, purpose)
	f.dry = func(now peer.Time) { f.finish(now, errNoSource) }
	f.done = func(now peer.Time, err error) {
		switch {
		case err != nil:
		case n.banned[key]:
			n.Bodies.Delete(key)
			err = ErrGone
		default:
			n.repair.Keep(key)
			if n.held.Add(key) && purpose == ForRepair {
				n.stats.RepairedCopies++
				n.stats.RepairedBytes += f.size
			}
			n.learnNames(now, key)
		}
		done(now, f.size, err)
	}
	for _, source := range from {
		f.ask(now, source)
	}
	f.advance(now)
}

func (f *fetch) isOver() bool { return f.over }

func (f *fetch) question() question {
	return question{key: f.key, shares: f.purpose == ForClient && !f.n.Overlay.Guest()}
}

func (f *fetch) ask(now peer.Time, to peer.Contact) {
	if f.asked[to] || f.over {
		return
	}
	f.asked[to] = true
	f.waiting++
	request(f.n, now, to, kindAsk, f.question(), promptly, func(now peer.Time, a answer, reply call.Reply) {
		f.waiting--
		f.consider(now, a, reply)
		f.advance(now)
	})
}

// consider notes a node's answer. The caller then calls advance.
func (f *fetch) consider(now peer.Time, a answer, reply call.Reply) {
	same := func(c candidate) bool { return c.ID == reply.From.ID }
	if !a.has {
		f.follow(now, a.others)
		return
	}
	if slices.Contains(f.liars, reply.From.ID) || slices.ContainsFunc(f.offers, same) || slices.ContainsFunc(f.sources, same) {
		return
	}
	if f.firstOffer == 0 {
		f.firstOffer = now
	}
	source := Source{Contact: reply.From.Contact, Ticket: a.offer.Ticket, RTT: reply.RTT, Near: reply.From.Campus == f.n.Self.Campus}
	f.offers = append(f.offers, candidate{source, a.offer.Size, a.offer.Busy})
	f.follow(now, a.others)
}

func (f *fetch) follow(now peer.Time, others []peer.Contact) {
	for _, other := range others {
		if f.purpose == ForClient && f.referrals < maxReferrals && !f.asked[other] {
			f.referrals++
			f.ask(now, other)
		}
	}
}

// rank is lower for a better source.
func (f *fetch) rank(now peer.Time, c candidate) int {
	const idle, busy, suspect = 0, 1, 2
	if strikes := f.n.strikesOf(now, c.ID); strikes > 0 {
		return suspect + strikes
	}
	if c.busy {
		return busy
	}
	return idle
}

func (f *fetch) advance(now peer.Time) {
	switch {
	case f.over:
	case f.transfer != nil:
		f.reinforce(now)
	case len(f.offers) == 0:
		if f.waiting == 0 {
			f.dry(now)
		}
	default:
		slices.SortStableFunc(f.offers, func(a, b candidate) int {
			return cmp.Or(f.rank(now, a)-f.rank(now, b), cmp.Compare(a.size, b.size))
		})
		if wait := f.firstOffer + choosiness; f.rank(now, f.offers[0]) > 0 && f.waiting > 0 && now < wait {
			f.n.alarms.Set(wait, f.advance)
			return
		}
		first := f.offers[0]
		f.offers, f.sources, f.size = f.offers[1:], []candidate{first}, first.size
		f.attempts++
		f.transfer = f.n.Bodies.Fetch(f.key, f.size, f.purpose, first.Source, f.transferred)
		f.reinforce(now)
	}
}

// reinforce adds the offers that are as good as the first. A suspect only ever sends alone, so that the
// hash clears or convicts it.
func (f *fetch) reinforce(now peer.Time) {
	first, dissenters, smaller := f.sources[0], 0, false
	if f.n.strikesOf(now, first.ID) == 0 {
		f.offers = slices.DeleteFunc(f.offers, func(c candidate) bool {
			if c.size != f.size || f.rank(now, c) > f.rank(now, first) {
				return false
			}
			f.sources = append(f.sources, c)
			f.transfer.Add(c.Source)
			return true
		})
	}
	for _, c := range f.offers {
		if c.size != f.size {
			dissenters++
			smaller = smaller || c.size < f.size && f.rank(now, c) <= f.rank(now, first)
		}
	}
	// One side lies about the size, and could keep us for ever. In a tie, the smaller is the sooner tested.
	f.yielding = dissenters == len(f.sources) && smaller
	if dissenters > len(f.sources) || f.yielding {
		f.transfer.Cancel()
	}
}

func (f *fetch) transferred(now peer.Time, result Fetched) {
	sources := f.sources
	f.transfer, f.sources = nil, nil
	if result.Err == nil {
		for _, id := range result.Senders {
			delete(f.n.strikes, id)
		}
	}
	if result.Err == nil || errors.Is(result.Err, ErrNoRoom) || f.attempts >= maxAttempts {
		f.finish(now, result.Err)
		return
	}
	for _, source := range sources {
		switch {
		case errors.Is(result.Err, ErrWrongBytes):
			f.blame(now, source.Contact, result.Senders)
		case f.yielding:
			f.offers = append(f.offers, source)
		default:
			f.n.strike(now, source.ID, 1)
		}
	}
	f.advance(now)
}

// blame deals with one source of a body that came out wrong.
func (f *fetch) blame(now peer.Time, source peer.Contact, senders []ring.ID) {
	const convicted = 10
	sent := slices.Contains(senders, source.ID) || len(senders) == 0
	if sent {
		request(f.n, now, source, kindSuspect, f.question(), promptly, func(peer.Time, receipt, call.Reply) {})
		f.n.strike(now, source.ID, 1)
	}
	if sent && len(senders) <= 1 {
		f.n.strike(now, source.ID, convicted)
		f.liars = append(f.liars, source.ID)
		return
	}
	delete(f.asked, source) // for a new ticket
	f.ask(now, source)
}

func (f *fetch) finish(now peer.Time, err error) {
	if !f.over {
		f.over = true
		f.done(now, err)
	}
}

// strike counts a source's part in failed transfers.
type strike struct {
	count int
	at    peer.Time
}

const (
	strikeMemory = 10 * time.Minute
	maxStruck    = 1024
)

func (n *Node) strikesOf(now peer.Time, id ring.ID) int {
	if s := n.strikes[id]; now-s.at < strikeMemory {
		return s.count
	}
	return 0
}

func (n *Node) strike(now peer.Time, id ring.ID, count int) {
	if len(n.strikes) >= maxStruck {
		maps.DeleteFunc(n.strikes, func(_ ring.ID, s strike) bool { return now-s.at >= strikeMemory })
	}
	if len(n.strikes) < maxStruck {
		n.strikes[id] = strike{n.strikesOf(now, id) + count, now}
	}
}
