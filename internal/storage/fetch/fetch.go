// Package fetch gets one body from whichever nodes have it, for a client, a put or a repair. It asks for offers (ask.go),
// has the host transfer the body (transfer.go), and remembers who failed (strikes.go). It also answers those who ask
// this node for one (source.go). The host moves the bytes, and proves each block.
package fetch

import (
	"errors"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// ErrSwamped ends a client's fetch whose holders would all be late with the body.
var ErrSwamped = errors.New("the disks of the machines that hold the blob are too busy: retry in a moment")

// A Fetch collects offers, and gives the host's transfer the good ones.
type Fetch struct {
	// Dry is called whenever nothing is under way and nobody is left to try. It may Ask others, or Finish.
	// Slow, which may be nil, is the same for when all who have yet to answer are overdue.
	Dry, Slow func(peer.Time)
	// Refusal may be nil. It is asked before each transfer, and an error from it ends the fetch.
	Refusal func(now peer.Time, size int64) error
	// Began, which may be nil, is called after each transfer has begun.
	Began func(peer.Time)
	// Failed is told of each source from Borrow that a transfer has given up.
	Failed func(now peer.Time, id ring.ID, fault env.Fault)
	// Hedge is set while the owner has sources of its own to Borrow. Offers are then held back, and it is called at each Advance.
	Hedge func(peer.Time)
	// Crowded, which may be nil, is called before a transfer if every node that has offered the body is busy with others. It may set Hedge.
	Crowded func(peer.Time)
	// Since is when a client began to wait.
	Since peer.Time
	// Done is called once.
	Done func(peer.Time, error)
	// Hopeless has each silent node asked only twice, and nobody on a guess once holders are named.
	Hopeless bool
	// OffCampus has a likely holder on this campus asked last, and not first.
	OffCampus bool
	// HasRoom says that the node waits for little else. The first two nodes that are asked may then answer with a body of several datagrams,
	// which no window holds back. That saves a round trip at each step from a course's name down to a file.
	HasRoom bool
	// ForOthers says that none of this node's own clients waits for the body.
	ForOthers bool

	// FirstOffer is when the first node that the fetch asked made an offer, or zero. Size is that of the body being fetched.
	FirstOffer peer.Time
	Size       int64
	// Body is what a fetch ForClient has brought, for Done to take. Afar is how much of it came from other campuses.
	Body env.Body
	Afar int64

	n       *Fetcher
	key     blob.Key
	purpose env.Purpose
	asking
	moving
}

// New returns a fetch that has asked nobody.
func (n *Fetcher) New(key blob.Key, purpose env.Purpose) *Fetch {
	f := &Fetch{n: n, key: key, purpose: purpose}
	f.prepareAsks()
	return f
}

// Advance starts or strengthens the transfer, as far as the offers allow.
func (f *Fetch) Advance(now peer.Time) { f.asks.Advance(now) }

func (f *Fetch) advance(now peer.Time) {
	isIdle := func(c candidate) bool { return f.rank(now, c) == idle }
	if f.Crowded != nil && f.transfer == nil && f.FirstOffer != 0 && !slices.ContainsFunc(f.offers, isIdle) {
		f.Crowded(now)
	}
	f.widen(now)
	if f.Hedge != nil {
		f.Hedge(now)
	}
	switch {
	case f.Over():
	case f.transfer != nil:
		f.reinforce(now)
	case len(f.offers) > 0 && f.Hedge == nil:
		f.choose(now)
	case len(f.asks.Expected()) == 0 && f.swamped && f.Hedge == nil: // to search on would only add to the overload
		f.Finish(now, ErrSwamped)
	case len(f.asks.Expected()) == 0:
		f.search(now)
		if !f.searching && len(f.asks.Waiting()) == 0 {
			f.Dry(now)
		} else if f.Slow != nil {
			f.Slow(now)
		}
	}
}

// Over reports whether Done has been called.
func (f *Fetch) Over() bool { return f.asks.Closed() }

// Finish ends the fetch, unless it is over.
func (f *Fetch) Finish(now peer.Time, err error) {
	if !f.Over() {
		f.asks.Close()
		f.Done(now, err)
	}
}

// Abandon is Finish, but also stops the transfer. It blames no source.
func (f *Fetch) Abandon(now peer.Time, err error) {
	f.LastAttempt()
	if f.transfer != nil {
		f.transfer.Cancel()
	}
	f.Finish(now, err)
}

// Stop is Abandon, but waits for the transfer's end, so that a body which is stored all the same is reported.
func (f *Fetch) Stop(now peer.Time, err error) {
	f.LastAttempt()
	if f.transfer != nil {
		f.transfer.Cancel()
	} else {
		f.Finish(now, err)
	}
}
