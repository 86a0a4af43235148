package blobs

import (
	"cmp"
	"errors"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/campus"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
)

// Got is how a get ended.
type Got struct {
	Err  error
	Body env.Body // unless there is an error. It is valid only while done runs
	From Source   // the furthest down the list that the get had turned to when its last transfer began
	Afar int64    // the bytes that crossed into this campus for it
	Hops int

	Began   peer.Time
	Located peer.Time // when the first keepers were asked
	Offered peer.Time // when the first transfer began
}

// A phase is how far a get has come.
//
//	visiting → locating → asking → [pausing →] provingAbsent → undecided → pausing → …
//
// An offer leads from any of these to transferring, and a transfer that fails leads back. Any may lead to finished.
type phase uint8

const (
	visiting      phase = iota // it is asking on its own campus
	locating                   // it is looking for the key's keepers
	asking                     // for offers, from one source after another
	pausing                    // before a quorum read
	provingAbsent              // a quorum read is under way
	undecided                  // that has proved nothing, but those whom it named may still make an offer
	transferring               // the search stands still meanwhile, but for what is already under way
	finished
)

// A get turns to each of the sources (sources.go) until one brings a body, or its deadline comes (deadline.go).
type get struct {
	*Service
	key      blob.Key
	fetch    *fetch.Fetch // asks those whom the sources name, and runs the transfer
	visit    *campus.Visit
	deadline deadline
	result   Got
	done     func(peer.Time, Got)

	searching phase       // the phase, but for a transfer
	reached   Source      // the furthest that it has turned to
	keepers   []peer.Info // as last found
	guessed   bool        // they came from a list that may be old or short
	lookups   int         // under way
	proof     *search     // the latest quorum read
	reads     int
	doubt     error // why it is undecided
	isLarge   bool  // it has begun a large body
}

// Pending is a get that is under way.
type Pending struct {
	// WireTime tells what the body which is on its way may need on this node's link, or zero if none is.
	WireTime func() time.Duration
	// Cancel stops its transfer, and ends it with an error at once.
	Cancel func(peer.Time, error)
	// Unanswered reports whether it has yet to hear anything of the blob: an offer, its holders, or that it is unknown.
	Unanswered func() bool
}

// Get finds a blob and has the host fetch it ForClient. It calls done once.
func (s *Service) Get(now peer.Time, key blob.Key, done func(peer.Time, Got)) Pending {
	g := &get{Service: s, key: key, fetch: s.Fetcher.New(key, env.ForClient), result: Got{Began: now}, done: done}
	g.fetch.Slow = func(now peer.Time) { g.turn(now, overdue) }
	g.fetch.Dry = func(now peer.Time) { g.turn(now, exhausted) }
	g.fetch.HasRoom = s.gets < 2
	g.fetch.Refusal, g.fetch.Done = g.admitTransfer, g.finish
	g.visit = s.Campus.Begin(now, key, g.fetch, func(now peer.Time) { g.tryLikelyHolders(now) }, g.leaveCampus)
	s.gets++
	if s.Inventory.Banned(key) {
		g.fetch.Finish(now, env.ErrGone)
	} else {
		g.setDeadline(now)
		g.turn(now, exhausted)
	}
	return Pending{g.linkTime, g.fetch.Abandon, g.isUnanswered}
}

func (g *get) isUnanswered() bool {
	return g.phase() <= asking && g.fetch.FirstOffer == 0 && !g.fetch.Recorded() && !g.fetch.Denied()
}

func (g *get) phase() phase {
	if g.searching != finished && g.fetch.Transferring() {
		return transferring
	}
	return g.searching
}

// turn is for a get that has no offer. The first source that has anything left to try takes it.
func (g *get) turn(now peer.Time, why need) {
	if why == exhausted && now >= g.due() { // a transfer that was let run on has failed
		g.expire(now)
		return
	}
	for source := NoSource + 1; source <= QuorumRead; source++ {
		if g.phase() == finished || g.try(now, source, why) {
			return
		}
	}
}

// admitTransfer spares a node that is far behind a large body, whose price the door could not know.
// In an overload it begins only one, for the lag shows their price when it is too late to stop them.
func (g *get) admitTransfer(now peer.Time, size int64) error {
	const large, farBehind = 256 << 10, 500 * time.Millisecond
	g.result.From, g.result.Offered = g.reached, cmp.Or(g.result.Offered, now)
	if size <= large {
		return nil
	}
	lag := g.Peers.Lag(now)
	second := !g.isLarge && g.large > 0
	if lag > farBehind || second && lag >= starvedLag && g.Door.Overloaded(now) {
		return errStarved
	}
	if !g.isLarge {
		g.isLarge = true
		g.large++
	}
	return nil
}

// finish is called by the fetch, once.
func (g *get) finish(now peer.Time, err error) {
	if errors.Is(err, env.ErrNotFound) {
		env.Assert(g.proof != nil && g.proof.verdict == err, "only a quorum read leads to a 404")
	}
	if err == errNoHolder && g.fetch.Disowned() && g.proof != nil && g.proof.isLost {
		err = env.ErrLost
	}
	g.searching = finished
	g.noteWait(now)
	g.gets--
	if g.isLarge {
		g.large--
	}
	if g.proof != nil {
		g.proof.close()
	}
	g.result.Err, g.result.Body, g.result.Afar = err, g.fetch.Body, g.fetch.Afar
	g.result.Hops++ // from the lookup's end to the holder
	g.visit.End(now, err == nil, func() { g.done(now, g.result) })
}
