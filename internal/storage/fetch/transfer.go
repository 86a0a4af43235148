package fetch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// moving is a fetch's transfer, and the offers that it may yet use.
type moving struct {
	offers []candidate
	liars  []ring.ID

	transfer  env.Transfer
	sources   []candidate // of the transfer, that the fetch has asked
	borrowed  *candidate  // and the one that it was given
	successor *candidate  // waits for the transfer to end
	crawling  bool        // the transfer is slow
	yielding  bool        // it was cancelled for a smaller offer, through no known fault of theirs
	attempts  int
	received  int64 // by the transfers that have ended
}

type candidate struct {
	env.Source
	afar bool // its bytes cross into this campus for this fetch
}

const (
	// choosiness is how long a busy or suspect source waits for a better one: about a round trip.
	choosiness = 80 * time.Millisecond
	// A holder on this campus is helped from afar only if it brings under leastStep bytes in a stepTime.
	leastStep, stepTime = 512 << 10, 500 * time.Millisecond
	// maxAttempts is more sources than fail any honest fetch, one after another.
	maxAttempts = 16
)

// Transferring reports whether bytes may be flowing.
func (f *Fetch) Transferring() bool { return f.transfer != nil }

// Received counts the bytes that have arrived, in all its transfers.
func (f *Fetch) Received() int64 {
	if f.transfer == nil {
		return f.received
	}
	return f.received + f.transfer.Received()
}

// FromAfar reports whether the body comes, or has come, from another campus.
func (f *Fetch) FromAfar() bool {
	return f.Afar > 0 || f.borrowed != nil && f.borrowed.afar || slices.ContainsFunc(f.sources, func(c candidate) bool { return c.afar })
}

// LastAttempt has the fetch end with the transfer that is under way.
func (f *Fetch) LastAttempt() { f.attempts = maxAttempts }

// Borrow uses a source that the fetch's owner has found, in place of any other. The bytes so far stay.
// Its offer is no sign that the blob exists.
func (f *Fetch) Borrow(now peer.Time, source env.Source, afar bool) {
	if f.transfer != nil {
		f.successor = &candidate{source, afar}
		f.transfer.Cancel()
		return
	}
	f.borrowed = &candidate{source, afar}
	f.begin(now, source)
}

func (f *Fetch) take(now peer.Time, source env.Source) {
	same := func(c candidate) bool { return c.ID == source.ID }
	if slices.Contains(f.liars, source.ID) || slices.ContainsFunc(f.offers, same) || slices.ContainsFunc(f.sources, same) {
		return
	}
	f.FirstOffer = cmp.Or(f.FirstOffer, now)
	f.offers = append(f.offers, candidate{source, !source.Near})
}

// rank is lower for a better source.
func (f *Fetch) rank(now peer.Time, c candidate) int {
	const idle, busy, suspect = 0, 1, 2
	if strikes := f.n.strikesOf(now, c.ID); strikes > 0 {
		return suspect + strikes
	}
	if c.Busy {
		return busy
	}
	return idle
}

// choose begins a transfer with the best offer, unless a better one may be about to come.
func (f *Fetch) choose(now peer.Time) {
	slices.SortStableFunc(f.offers, func(a, b candidate) int {
		return cmp.Or(f.rank(now, a)-f.rank(now, b), cmp.Compare(a.Size, b.Size))
	})
	first, wait := f.offers[0], f.FirstOffer+choosiness
	if f.rank(now, first) > 0 && len(f.asks.Expected()) > 0 && now < wait {
		f.n.Alarms.Set(wait, f.Advance)
		return
	}
	f.offers, f.sources = f.offers[1:], []candidate{first}
	f.begin(now, first.Source)
}

func (f *Fetch) begin(now peer.Time, first env.Source) {
	if f.Refusal != nil {
		if err := f.Refusal(now, first.Size); err != nil {
			f.Finish(now, err)
			return
		}
	}
	f.attempts++
	f.Size, f.crawling, f.yielding = first.Size, false, false
	f.transfer = f.n.Bodies.Fetch(f.key, f.Size, f.purpose, first, f.transferred)
	if f.keepsToCampus() {
		f.watch(now, f.transfer, 0)
	}
	f.reinforce(now)
	if f.Began != nil {
		f.Began(now)
	}
}

// keepsToCampus reports whether a client's body comes from a holder on this campus, and so need not cross at all.
func (f *Fetch) keepsToCampus() bool {
	return f.purpose == env.ForClient && len(f.sources) > 0 && f.sources[0].Near && !f.crawling
}

// watch notices a transfer that crawls. The holder may be on a bad link, or drip on purpose.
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

// reinforce adds the offers that are as good as the first, or all if the transfer crawls.
func (f *Fetch) reinforce(now peer.Time) {
	asGood := func(c candidate) bool { return len(f.sources) == 0 || f.rank(now, c) <= f.rank(now, f.sources[0]) }
	var left []candidate
	dissenters, smaller := 0, false
	for _, c := range f.offers {
		switch {
		case c.Size != f.Size:
			dissenters++
			smaller = smaller || c.Size < f.Size && asGood(c)
		case c.afar && f.keepsToCampus():
		case asGood(c) || f.crawling:
			f.sources = append(f.sources, c)
			f.transfer.Add(c.Source)
			continue
		}
		left = append(left, c)
	}
	f.offers = left
	if f.transfer.Received() > 0 { // which proves the size
		return
	}
	// One side lies about the size, and could keep us for long. In a tie, the smaller is the sooner tested.
	f.yielding = dissenters == len(f.sources) && smaller
	if dissenters > len(f.sources) || f.yielding {
		f.transfer.Cancel()
	}
}

func (f *Fetch) transferred(now peer.Time, result env.Fetched) {
	sources, borrowed, successor := f.sources, f.borrowed, f.successor
	f.received = f.Received()
	f.transfer, f.sources, f.borrowed, f.successor, f.Body = nil, nil, nil, nil, result.Body
	over := result.Err == nil || errors.Is(result.Err, env.ErrNoRoom) || f.attempts >= maxAttempts
	if borrowed != nil {
		fault := f.account(now, *borrowed, result)
		if fault == env.Lied || !over && successor == nil {
			f.Failed(now, borrowed.ID, fault)
		}
	}
	for _, source := range sources {
		fault := f.account(now, source, result)
		switch {
		case over || fault == env.Lied:
		case f.yielding:
			f.offers = append(f.offers, source)
		default:
			f.n.strike(now, source.ID, 1)
		}
	}
	switch {
	case over:
		f.Finish(now, result.Err)
	case successor != nil && !f.Over():
		f.Borrow(now, successor.Source, successor.afar)
	default:
		f.Advance(now)
	}
}

// account settles one source's part in a transfer that has ended.
func (f *Fetch) account(now peer.Time, source candidate, result env.Fetched) (fault env.Fault) {
	var sent int64
	for _, share := range result.Shares {
		if share.ID == source.ID {
			sent, fault = sent+share.Bytes, max(fault, share.Fault)
		}
	}
	if source.afar {
		f.Afar += sent
	}
	if fault == env.Lied {
		f.convict(now, source.Contact)
	} else if result.Err == nil && sent > 0 {
		delete(f.n.strikes, source.ID)
	}
	return fault
}
