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

	transfer     env.Transfer
	sources      []candidate // of the transfer, that the fetch has asked
	borrowed     []candidate // and those that it was given
	successors   []candidate // wait for the transfer to end
	yielding     bool        // it was cancelled for a smaller offer, through no known fault of theirs
	racing       bool        // see Race
	lostRace     bool
	movedAt      peer.Time // when it began, or last ended a step with new bytes
	joinedAt     peer.Time // when it last gained a source
	readBy       peer.Time // when its sources' disks should have read the body; zero if they are prompt
	streamsUntil peer.Time // see IsStreaming
	inLine       bool      // see line
	attempts     int
	received     int64 // by the transfers that have ended
	fromHolders  int64 // what the sources of the last of those have sent
	counted      int64 // in the node's intake
	pace
}

type candidate struct {
	env.Source
	afar bool // its bytes cross into this campus for this fetch
	// Its offer was asked for because the transfer is slow, and has met a queue as well. So the campus's uplink or this node's own link
	// is full, and a second source would only send some blocks twice.
	queued bool
	spare  bool // it was asked for as a Hedge, like all the holders', and one of them will do
}

const (
	// choosiness is how long a busy or suspect source waits for a better one: about a round trip.
	choosiness = 80 * time.Millisecond
	// A body of up to smallBody comes soon enough from a source that is engaged.
	smallBody = 512 << 10
	// A disk's wait of over longWait is worth the round trips of asking the other holders.
	longWait = 150 * time.Millisecond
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
	isAfar := func(c candidate) bool { return c.afar }
	return f.Afar > 0 || slices.ContainsFunc(f.borrowed, isAfar) || slices.ContainsFunc(f.sources, isAfar)
}

// LastAttempt has the fetch end with the transfer that is under way.
func (f *Fetch) LastAttempt() { f.attempts = maxAttempts }

// Borrow uses a source that the fetch's owner has found, in place of any other. The bytes so far stay.
// Its offer is no sign that the blob exists.
func (f *Fetch) Borrow(now peer.Time, source env.Source, afar bool) {
	if f.transfer != nil && f.attempts >= maxAttempts { // no transfer would follow this one
		f.BorrowToo(source, afar)
		return
	}
	if f.transfer != nil {
		f.successors = []candidate{{Source: source, afar: afar}}
		f.transfer.Cancel()
		return
	}
	f.borrowed = []candidate{{Source: source, afar: afar}}
	f.begin(now, source)
}

// BorrowToo adds such a source to the transfer that is under way, if there is one and they agree on the size.
func (f *Fetch) BorrowToo(source env.Source, afar bool) {
	switch {
	case len(f.successors) > 0:
		f.successors = append(f.successors, candidate{Source: source, afar: afar})
	case f.transfer != nil && source.Size == f.Size:
		f.borrowed = append(f.borrowed, candidate{Source: source, afar: afar})
		f.transfer.Add(source)
	}
}

// Relayed reports whether such a source was still fetching the body when it made its offer, and sets the pace:
// the transfer has had all that it could send.
func (f *Fetch) Relayed() bool {
	return f.transfer != nil && !f.transfer.Trails() && slices.ContainsFunc(f.borrowed, func(c candidate) bool { return c.Arriving })
}

// Borrows reports whether a node is such a source.
func (f *Fetch) Borrows(id ring.ID) bool {
	return len(f.successors) == 0 && slices.ContainsFunc(f.borrowed, func(c candidate) bool { return c.ID == id })
}

// Lenders lists those of them that had the whole body.
func (f *Fetch) Lenders() (ids []ring.ID) {
	for _, c := range f.borrowed {
		if !c.Arriving {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// HasPromptOffer reports whether others have offered the body, and at least half of those offers have met no queue.
func (f *Fetch) HasPromptOffer() bool {
	var prompt, queued int
	for _, c := range f.offers {
		switch {
		case f.Borrows(c.ID), c.RTT == 0:
		case c.queued:
			queued++
		default:
			prompt++
		}
	}
	return prompt >= max(queued, 1)
}

// HasEnclosed reports whether an offer that is held back has brought the body with it.
func (f *Fetch) HasEnclosed() bool {
	return slices.ContainsFunc(f.offers, func(c candidate) bool { return len(c.Body) > 0 })
}

func (f *Fetch) take(now peer.Time, source env.Source) {
	same := func(c candidate) bool { return c.ID == source.ID }
	if slices.Contains(f.liars, source.ID) || slices.ContainsFunc(f.offers, same) || slices.ContainsFunc(f.sources, same) {
		return
	}
	f.FirstOffer = cmp.Or(f.FirstOffer, now)
	f.n.noteOffer(now, source.Campus, source.Offer, f.purpose.IsRepair())
	f.offers = append(f.offers, candidate{Source: source, afar: !source.Near, queued: f.late && f.metQueue(source), spare: f.Hedge != nil})
}

// metQueue goes by an offer's round trip, which is unknown if its question had to be repeated.
func (f *Fetch) metQueue(source env.Source) bool {
	const telling = 10 * time.Millisecond
	return f.purpose == env.ForClient && (source.RTT == 0 || source.RTT > 2*f.n.Peers.OneWay(source.Campus)+telling)
}

// The ranks of sources.
const idle, engaged, busy, suspect = 0, 1, 2, 3

// rank is lower for a better source.
func (f *Fetch) rank(now peer.Time, c candidate) int {
	if strikes := f.n.strikesOf(now, c.ID); strikes > 0 {
		return suspect + strikes
	}
	if c.Busy {
		return busy
	}
	if f.purpose == env.ForClient && (c.Engaged && c.Size > smallBody || c.Wait > longWait) {
		return engaged
	}
	return idle
}

// choose begins a transfer with the best offer, unless a better one may be about to come.
func (f *Fetch) choose(now peer.Time) {
	slices.SortStableFunc(f.offers, func(a, b candidate) int {
		return cmp.Or(f.rank(now, a)-f.rank(now, b), cmp.Compare(a.Size, b.Size), cmp.Compare(a.Wait, b.Wait))
	})
	first, wait := f.offers[0], f.FirstOffer+choosiness
	if f.rank(now, first) > idle && len(f.asks.Expected()) > 0 && now < wait {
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
	if !f.joinLine(now, first) {
		f.Finish(now, ErrBehind)
		return
	}
	f.attempts++
	f.Size, f.pace, f.yielding, f.movedAt = first.Size, pace{}, false, now
	first.ForOthers, first.Away = f.ForOthers || f.purpose == env.ForPut, f.n.AwayFromCampus()
	f.transfer = f.n.Bodies.Fetch(f.key, f.Size, f.purpose, first, f.transferred)
	f.readBy = 0
	f.expectRead(now, first)
	switch t := f.transfer; {
	case f.purpose != env.ForClient:
	case f.readBy == 0:
		f.watch(now)
	default:
		f.n.Alarms.SetUnless(f.readBy, func() bool { return f.Over() || f.transfer != t }, f.watch)
	}
	f.reinforce(now)
	if f.Began != nil {
		f.Began(now)
	}
}

// expectRead allows a new source the time that it has said its disk needs, and half as much again.
func (f *Fetch) expectRead(now peer.Time, source env.Source) {
	if source.Wait == 0 {
		return
	}
	f.readBy = max(f.readBy, now+source.Wait*3/2)
	if f.purpose == env.ForClient {
		f.n.Alarms.SetUnless(f.readBy+usualTime, f.Over, f.Advance)
	}
}

// awaitsDisk reports whether a transfer is doing as well as a source that had to read the body could.
func (f *Fetch) awaitsDisk(now peer.Time) bool {
	return now < f.readBy || f.readBy != 0 && now < f.readBy+usualTime && !f.behind && !f.crawling
}

// needsRead reports whether it is worth having one more disk read all of the body. Repair can wait.
func (f *Fetch) needsRead(now peer.Time) bool {
	isSlow := f.late || f.behind || f.crawling
	return len(f.sources) == 0 || f.racing || f.purpose == env.ForClient && isSlow && !f.awaitsDisk(now)
}

// keepsToCampus reports whether a client's body comes from a holder on this campus, and so need not cross at all.
func (f *Fetch) keepsToCampus() bool {
	return f.purpose == env.ForClient && len(f.sources) > 0 && f.sources[0].Near && !f.behind && !f.crawling
}

// reinforce adds the offers that are as good as the first, or all if the transfer is behind.
func (f *Fetch) reinforce(now peer.Time) {
	if f.Hedge != nil && !f.racing {
		return
	}
	asGood := func(c candidate) bool { return len(f.sources) == 0 || f.rank(now, c) <= f.rank(now, f.sources[0]) }
	needsMore := (f.behind || f.crawling) && len(f.sources) > 0 && now-f.joinedAt >= stepTime/2
	var left []candidate
	dissenters, smaller := 0, false
	for _, c := range f.offers {
		switch {
		case c.Size != f.Size:
			dissenters++
			smaller = smaller || c.Size < f.Size && asGood(c)
		case c.afar && f.keepsToCampus(), f.Borrows(c.ID):
		case c.Wait > 0 && !f.needsRead(now):
		case c.afar && c.queued && !f.crawling && f.transfer.Received() > 0:
		case c.spare && len(f.sources) > 0 && !needsMore, f.racing && len(f.sources) == maxRacers:
		case asGood(c), f.behind, f.crawling, f.late && f.rank(now, c) == engaged:
			f.sources, f.joinedAt = append(f.sources, c), now
			f.transfer.Add(c.Source)
			f.expectRead(now, c.Source)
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
	sources, borrowed, successors := f.sources, f.borrowed, f.successors
	f.received = f.Received()
	f.transfer, f.sources, f.borrowed, f.successors, f.Body = nil, nil, nil, nil, result.Body
	f.fromHolders = 0
	f.leaveLine(now)
	if f.purpose == env.ForClient {
		f.count(now)
		f.noteWhole(now)
		f.n.reach = max(f.n.reach, int64(float64(f.received)/max(now-f.Since, stepTime/4).Seconds()))
	}
	last := f.attempts >= maxAttempts && len(successors) == 0
	over := result.Err == nil || errors.Is(result.Err, env.ErrNoRoom) || last
	for _, lender := range borrowed {
		_, fault := f.account(now, lender, result)
		if fault == env.Lied || !over && len(successors) == 0 {
			f.Failed(now, lender.ID, fault)
		}
	}
	for _, dropped := range f.offers {
		f.account(now, dropped, result)
	}
	for _, source := range sources {
		sent, fault := f.account(now, source, result)
		f.fromHolders += sent
		switch {
		case over || fault == env.Lied:
		case f.yielding || len(successors) > 0:
			f.offers = append(f.offers, source)
		default:
			f.n.strike(now, source.ID, 1)
		}
	}
	switch {
	case over:
		f.Finish(now, result.Err)
	case len(successors) > 0 && !f.Over():
		f.Borrow(now, successors[0].Source, successors[0].afar)
		for _, next := range successors[1:] {
			f.BorrowToo(next.Source, next.afar)
		}
	default:
		f.Advance(now)
	}
}

// account settles one source's part in a transfer that has ended.
func (f *Fetch) account(now peer.Time, source candidate, result env.Fetched) (sent int64, fault env.Fault) {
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
	return sent, fault
}
