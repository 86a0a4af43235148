// Package fetch gets one body from whichever nodes have it, for a client, a put or a repair, and answers
// those who ask this node for one (source.go). The host moves and hashes the bytes.
package fetch

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

// A Fetch collects offers, gives the host's transfer the good ones, and starts over without those that sent wrong bytes.
// To ask a stranger costs a handshake, so it asks two at first. Others are asked if those bring no offer
// from an idle source, or if the body is slow to come.
type Fetch struct {
	// Dry is called whenever nothing is under way and nobody is left to try. It may Ask others, or Finish.
	// Slow, which may be nil, is the same for when all who have yet to answer are overdue.
	Dry, Slow func(peer.Time)
	// Refusal may be nil. It is asked before each transfer, and an error from it ends the fetch.
	Refusal func(now peer.Time, size int64) error
	// Done is called once.
	Done func(peer.Time, error)
	// FirstOffer is when the first source was found, or zero. Size is that of the body being fetched.
	FirstOffer peer.Time
	Size       int64
	// Body is what a fetch ForClient has brought, for Done to take.
	Body env.Body

	n       *Fetcher
	key     blob.Key
	purpose env.Purpose

	asks      rpc.Canvass[Answer, *Answer]
	ranked    []peer.Info // are asked two at a time, until one answers
	guesses   []Referral  // may hold it by their rank, even if its record is too old to say so
	leads     []Referral  // hold it by another's word, and have yet to be asked
	answered  []ring.ID
	named     []ring.ID // as holders, by a key's record
	referrals int       // all the leads that there have been
	unplaced  []ring.ID // holders that were named without an address
	searching bool
	late      bool // it has had its usualTime
	deserted  bool // and has had no answer in as long again
	passes    map[ring.ID]Pass
	offers    []candidate
	liars     []ring.ID

	transfer env.Transfer
	sources  []candidate // of the transfer
	crawling bool        // a reader began it, and it is slow
	yielding bool        // it was cancelled for a smaller offer, through no known fault of theirs
	attempts int
	received int64 // by the transfers that have ended
}

type candidate struct {
	env.Source
	size   int64
	busy   bool
	keeper bool
}

const (
	// maxReferrals is how many are asked on others' word: the holders in the key's record, or recent readers of a hot blob.
	maxReferrals = 16
	// choosiness is how long a busy or suspect source waits for a better one: about a round trip.
	choosiness = 80 * time.Millisecond
	// usualTime is enough to meet a holder across the country, and to take 2 MB from it over a laptop's link.
	usualTime = 350 * time.Millisecond
	// A body over nearAbove is worth asking its readers for at once, since one may be on this campus.
	nearAbove = 256 << 10
	// A transfer from readers that brings under leastStep bytes in a stepTime is helped by holders, busy as they are.
	leastStep, stepTime = 512 << 10, 500 * time.Millisecond
	// maxAttempts allows for one mixed transfer and then each source alone.
	maxAttempts = 10
)

// New returns a fetch that has asked nobody.
func (n *Fetcher) New(key blob.Key, purpose env.Purpose) *Fetch {
	f := &Fetch{n: n, key: key, purpose: purpose, passes: map[ring.ID]Pass{}}
	f.asks = rpc.Canvass[Answer, *Answer]{
		Endpoint: n.Calls, Changed: f.advance,
		KindFor: func(to peer.Contact) rpc.Kind {
			if f.passes[to.ID] != 0 {
				return rpc.Borrow
			}
			return rpc.Ask
		},
		Request: func(to peer.Contact) rpc.Message {
			q := f.Question()
			q.pass = f.passes[to.ID]
			return q
		},
		Heard:  func(now peer.Time, _ peer.Info, a Answer, reply rpc.Reply) { f.Consider(now, a, reply) },
		Ranked: func(peer.Time) []peer.Info { return f.ranked },
		Width:  f.width,
	}
	return f
}

// width is two, until the likeliest keepers have all been silent. Most may be dead then, and any one that is not names the holders.
func (f *Fetch) width() int {
	if f.deserted {
		return 2 * placement.Copies
	}
	return 2
}

// Denied reports whether those who have answered contradict the key's record, or have none. The body may then be with
// any of the key's keepers, or not exist. If not, its holders are known, and are only out of reach.
func (f *Fetch) Denied() bool {
	return len(f.answered) > 0 && len(f.named) == 0 || slices.ContainsFunc(f.named, func(id ring.ID) bool { return slices.Contains(f.answered, id) })
}

// Missing reports whether nobody knows an address of any holder that the record names. It may be old, or forged.
func (f *Fetch) Missing() bool { return f.referrals == 0 }

// Recorded reports whether anybody has named the key's holders.
func (f *Fetch) Recorded() bool { return len(f.named) > 0 }

// Over reports whether Done has been called.
func (f *Fetch) Over() bool { return f.asks.Closed() }

// Transferring reports whether bytes may be flowing.
func (f *Fetch) Transferring() bool { return f.transfer != nil }

// Received counts the bytes that have arrived, in all its transfers.
func (f *Fetch) Received() int64 {
	if f.transfer == nil {
		return f.received
	}
	return f.received + f.transfer.Received()
}

// LastAttempt has the fetch end with the transfer that is under way.
func (f *Fetch) LastAttempt() { f.attempts = maxAttempts }

// Question is what to ask of a node that is thought to have a durable copy.
func (f *Fetch) Question() Question {
	q := Question{Key: f.key}
	if f.purpose == env.ForClient && !f.n.Private && !f.n.Overlay.Guest() {
		q.share = f.n.PassFor(f.key)
	}
	return q
}

// Guess takes the key's keepers, of which those that rank first are likeliest to hold the body. The nearest of
// those are asked first. The caller then calls Advance.
func (f *Fetch) Guess(now peer.Time, keepers []peer.Info) {
	f.n.Alarms.SetUnless(now+usualTime, f.Over, func(now peer.Time) { f.late = true; f.Advance(now) })
	f.n.Alarms.SetUnless(now+2*usualTime, f.Over, func(now peer.Time) {
		if len(f.answered) == 0 && !f.n.Peers.Congested(now) {
			f.deserted, f.ranked = true, slices.Concat(f.ranked, keepers)
			f.Advance(now)
		}
	})
	f.ranked = placement.Rank(f.key, keepers, nil, 2*placement.Copies)
	likely := f.ranked[:min(len(f.ranked), placement.Copies)]
	distance := func(k peer.Info) time.Duration {
		if k.Campus == f.n.Self.Campus {
			return 0
		}
		return f.n.Peers.Timeout(k.Campus)
	}
	slices.SortStableFunc(likely, func(a, b peer.Info) int { return cmp.Compare(distance(a), distance(b)) })
	for _, k := range likely {
		f.guesses = append(f.guesses, Referral{Contact: k.Contact})
	}
}

// Ask asks a node for an offer, unless it has been asked. The caller then calls Advance.
func (f *Fetch) Ask(now peer.Time, to Referral) {
	if !f.asks.Asked(to.Contact) {
		f.passes[to.ID] = to.Pass
		if f.asks.Ask(now, peer.Info{Contact: to.Contact}) && to.Gone {
			f.asks.Doubt(to.Contact)
		}
	}
}

// Consider notes a node's answer. The caller then calls Advance.
func (f *Fetch) Consider(now peer.Time, a Answer, reply rpc.Reply) {
	if !reply.OK {
		return
	}
	f.answered, f.ranked = append(f.answered, reply.From.ID), nil
	switch {
	case f.purpose != env.ForClient || !reply.From.MayStore:
	case !a.Durable:
		f.Follow(a.Others)
	case !f.n.Private: // a holder names other readers, and to ask them is to tell them what this node reads
		for _, reader := range a.Others {
			if f.refer(reader) && a.Offer.Size > nearAbove {
				f.Ask(now, reader)
			}
		}
	}
	same := func(c candidate) bool { return c.ID == reply.From.ID }
	if !a.Has || slices.Contains(f.liars, reply.From.ID) || slices.ContainsFunc(f.offers, same) || slices.ContainsFunc(f.sources, same) {
		return
	}
	f.FirstOffer = cmp.Or(f.FirstOffer, now)
	source := env.Source{Contact: reply.From.Contact, Offer: a.Offer, RTT: reply.RTT, Campus: reply.From.Campus, Near: reply.From.Campus == f.n.Self.Campus}
	f.offers = append(f.offers, candidate{source, a.Offer.Size, a.Offer.Busy, reply.From.MayStore})
}

// Follow notes the holders that a key's record names. The caller then calls Advance.
func (f *Fetch) Follow(holders []Referral) {
	for _, holder := range holders {
		known := slices.Contains(f.named, holder.ID)
		if !known && len(f.named) < maxReferrals {
			f.named = append(f.named, holder.ID)
		}
		if holder.Addr.IsValid() {
			f.unplaced = slices.DeleteFunc(f.unplaced, func(id ring.ID) bool { return id == holder.ID })
			f.refer(holder)
		} else if !known && len(f.unplaced) < maxReferrals {
			f.unplaced = append(f.unplaced, holder.ID)
		}
	}
}

// refer reports whether it takes a node as a new lead.
func (f *Fetch) refer(to Referral) bool {
	if f.referrals == maxReferrals || f.asks.Asked(to.Contact) || slices.ContainsFunc(f.leads, func(lead Referral) bool { return lead.Contact == to.Contact }) {
		return false
	}
	f.referrals, f.leads = f.referrals+1, append(f.leads, to)
	return true
}

// search looks up one of the holders whose address nobody has given. It is the last resort, for it is dear.
func (f *Fetch) search(now peer.Time) {
	for !f.searching && len(f.unplaced) > 0 {
		id := f.unplaced[0]
		f.unplaced = f.unplaced[1:]
		f.searching = !slices.Contains(f.answered, id) && f.n.Directory.SearchForClient(now, id, func(now peer.Time, at peer.Contact, found bool) {
			if f.searching = false; found {
				f.Ask(now, Referral{Contact: at})
			}
			f.Advance(now)
		})
	}
}

// rank is lower for a better source.
func (f *Fetch) rank(now peer.Time, c candidate) int {
	const idle, busy, suspect = 0, 1, 2
	if strikes := f.n.strikesOf(now, c.ID); strikes > 0 {
		return suspect + strikes
	}
	if c.busy {
		return busy
	}
	return idle
}

// Advance starts or strengthens the transfer, as far as the offers allow.
func (f *Fetch) Advance(now peer.Time) { f.asks.Advance(now) }

func (f *Fetch) advance(now peer.Time) {
	for _, k := range f.asks.Waiting() { // the budget for extra work is better spent on others than on repeats to the unlikely
		if slices.IndexFunc(f.ranked, func(r peer.Info) bool { return r.ID == k.ID }) >= placement.Copies {
			f.asks.Doubt(k.Contact)
		}
	}
	idle := func(c candidate) bool { return f.rank(now, c) == 0 }
	hopeful := len(f.asks.Expected()) > 0 && len(f.offers) == 0
	// Under congestion every body is slow, and more sources would only add to the work. A transfer that stalls still ends.
	slow := f.late && (f.transfer == nil || !f.n.Peers.Congested(now))
	if slow || !hopeful && !slices.ContainsFunc(f.offers, idle) && !slices.ContainsFunc(f.sources, idle) {
		for _, to := range slices.Concat(f.leads, f.guesses) {
			f.Ask(now, to)
		}
		f.leads, f.guesses = nil, nil
	}
	expected := len(f.asks.Expected()) > 0
	switch {
	case f.transfer != nil:
		f.reinforce(now)
	case len(f.offers) == 0 && expected:
	case len(f.offers) == 0:
		if f.search(now); !f.searching && len(f.asks.Waiting()) == 0 {
			f.Dry(now)
		} else if f.Slow != nil {
			f.Slow(now)
		}
	default:
		slices.SortStableFunc(f.offers, func(a, b candidate) int {
			return cmp.Or(f.rank(now, a)-f.rank(now, b), cmp.Compare(a.size, b.size))
		})
		if wait := f.FirstOffer + choosiness; f.rank(now, f.offers[0]) > 0 && expected && now < wait {
			f.n.Alarms.Set(wait, f.Advance)
			return
		}
		first := f.offers[0]
		if f.Refusal != nil {
			if err := f.Refusal(now, first.size); err != nil {
				f.Finish(now, err)
				return
			}
		}
		f.offers, f.sources, f.Size = f.offers[1:], []candidate{first}, first.size
		f.attempts++
		f.transfer = f.n.Bodies.Fetch(f.key, f.Size, f.purpose, first.Source, f.transferred)
		if f.crawling = false; !first.keeper && f.purpose == env.ForClient {
			f.watch(now, f.transfer, 0)
		}
		f.reinforce(now)
	}
}

// watch notices a transfer that crawls. An idle reader may be on a bad link, or drip on purpose.
func (f *Fetch) watch(now peer.Time, t env.Transfer, had int64) {
	moot := func() bool { return f.Over() || f.transfer != t }
	f.n.Alarms.SetUnless(now+stepTime, moot, func(now peer.Time) {
		if has := t.Received(); has-had >= leastStep {
			f.watch(now, t, has)
		} else {
			f.crawling = true
			f.Advance(now)
		}
	})
}

// reinforce adds the offers that are as good as the first, or merely busy if the transfer crawls. A suspect only ever sends alone, so that the
// hash clears or convicts it.
func (f *Fetch) reinforce(now peer.Time) {
	first, dissenters, smaller := f.sources[0], 0, false
	if f.n.strikesOf(now, first.ID) == 0 {
		f.offers = slices.DeleteFunc(f.offers, func(c candidate) bool {
			if c.size != f.Size || f.rank(now, c) > f.rank(now, first) && !(f.crawling && f.n.strikesOf(now, c.ID) == 0) {
				return false
			}
			f.sources = append(f.sources, c)
			f.transfer.Add(c.Source)
			return true
		})
	}
	for _, c := range f.offers {
		if c.size != f.Size {
			dissenters++
			smaller = smaller || c.size < f.Size && f.rank(now, c) <= f.rank(now, first)
		}
	}
	// One side lies about the size, and could keep us for ever. In a tie, the smaller is the sooner tested.
	f.yielding = dissenters == len(f.sources) && smaller
	if dissenters > len(f.sources) || f.yielding {
		f.transfer.Cancel()
	}
}

func (f *Fetch) transferred(now peer.Time, result env.Fetched) {
	sources := f.sources
	f.received = f.Received()
	f.transfer, f.sources = nil, nil
	f.Body = result.Body
	for _, share := range result.Shares {
		if share.Fault == env.Lied {
			f.convict(now, sources, share.ID)
		} else if result.Err == nil && share.Bytes > 0 {
			delete(f.n.strikes, share.ID)
		}
	}
	if result.Err == nil || errors.Is(result.Err, env.ErrNoRoom) || f.attempts >= maxAttempts {
		f.Finish(now, result.Err)
		return
	}
	for _, source := range sources {
		switch {
		case slices.Contains(f.liars, source.ID):
		case f.yielding:
			f.offers = append(f.offers, source)
		default:
			f.n.strike(now, source.ID, 1)
		}
	}
	f.Advance(now)
}

// convict shuns a source that sent a wrong block, and has it check its copy.
func (f *Fetch) convict(now peer.Time, sources []candidate, id ring.ID) {
	const convicted = 10
	f.n.strike(now, id, convicted)
	f.liars = append(f.liars, id)
	for _, source := range sources {
		if source.ID == id {
			rpc.Call(f.n.Calls, now, source.Contact, rpc.Suspect, rpc.Key(f.key), func(peer.Time, rpc.Raw, rpc.Reply) {})
		}
	}
}

// Finish ends the fetch, unless it is over.
func (f *Fetch) Finish(now peer.Time, err error) {
	if !f.Over() {
		f.asks.Close()
		f.Done(now, err)
	}
}

// Abandon is Finish, but also stops the transfer. It blames no source.
func (f *Fetch) Abandon(now peer.Time, err error) {
	if f.LastAttempt(); f.transfer != nil {
		f.transfer.Cancel()
	}
	f.Finish(now, err)
}

// Stop is Abandon, but waits for the transfer's end, so that a body which is stored all the same is reported.
func (f *Fetch) Stop(now peer.Time, err error) {
	if f.LastAttempt(); f.transfer != nil {
		f.transfer.Cancel()
	} else {
		f.Finish(now, err)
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

func (n *Fetcher) strikesOf(now peer.Time, id ring.ID) int {
	if s := n.strikes[id]; now-s.at < strikeMemory {
		return s.count
	}
	return 0
}

func (n *Fetcher) strike(now peer.Time, id ring.ID, count int) {
	if len(n.strikes) >= maxStruck {
		maps.DeleteFunc(n.strikes, func(_ ring.ID, s strike) bool { return now-s.at >= strikeMemory })
	}
	if len(n.strikes) < maxStruck {
		n.strikes[id] = strike{n.strikesOf(now, id) + count, now}
	}
}
