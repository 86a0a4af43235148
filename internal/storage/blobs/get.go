package blobs

import (
	"cmp"
	"errors"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partition"
)

// Got is how a get ended.
type Got struct {
	Err     error // nil: a Fetch ForClient has just succeeded
	Hops    int
	Located peer.Time // when the first keepers were asked
	Offered peer.Time // when the first source was found
}

const (
	// timeLimit leaves slack within the ten seconds in which every call must be answered.
	timeLimit = 7 * time.Second
	// A transfer may outstay it for as long as its bytes need on the wire, at between usualRate and slowestRate.
	usualRate = 100e6 / 8
	// From starvedLag on it is the processors that hold a body up, and not the wire. Less is usual on a busy machine.
	starvedLag = 50 * time.Millisecond
	// A quorum read that decides nothing may be repeated, for views mend within a second or two.
	maxReads = 3
	// readCalls is what one costs the budget for extra work.
	readCalls = peer.WindowSize
)

var (
	errNoKeeper = errors.New("none of the machines that keep this key can be reached")
	errStarved  = errors.New("the network or this machine is too overloaded to bring the blob in time")
	errStalled  = errors.New("the blob was offered, but none of it has come")
	errNoProof  = errors.New("the blob was not found, but the network is too busy to make sure that it does not exist")
)

// A get takes these steps, and ends at the first that brings a body:
//
//  1. It finds the key's keepers, and asks two of the four that are likeliest to hold the blob.
//  2. Any that does not hold it names those who do, and they are asked. So are the other two, if nobody does.
//  3. If those are silent, every keeper is asked for it, since one may have a copy or a record that is newer.
//  4. If they deny having it, or nobody has its record, all the keepers are polled. That finds it, or may prove it absent.
//
// If the keepers themselves cannot be found or are silent, other nodes are asked who they are. Step 4 is then
// extra work, and is done only if it can be afforded.
type get struct {
	*Service
	*fetch.Fetch
	key     blob.Key
	began   peer.Time
	result  Got
	keepers []peer.Info
	search  *search // the latest quorum read
	reads   int
	lookups int  // under way
	combed  bool // it has taken step 3
	doubted bool // the route to the keepers
	guessed bool // them, from a list that may be old or short

	lookAt  peer.Time
	starved time.Duration // so far
	isLarge bool          // it has begun a large body
}

// Get finds a blob and has the host fetch it ForClient. It calls done once.
func (s *Service) Get(now peer.Time, key blob.Key, done func(peer.Time, Got)) {
	if s.Inventory.Banned(key) {
		done(now, Got{Err: env.ErrGone})
		return
	}
	g := &get{Service: s, Fetch: s.Fetcher.New(key, env.ForClient), key: key, began: now, lookAt: now + budget.Call/2}
	g.Slow, g.Dry, g.Refusal = g.widen, g.giveUp, g.refusal
	s.gets++
	g.Done = func(now peer.Time, err error) {
		if s.gets--; g.isLarge {
			s.large--
		}
		if g.search != nil {
			g.search.close()
		}
		g.result.Err, g.result.Offered = err, g.FirstOffer
		g.result.Hops++ // from the lookup's end to the holder
		done(now, g.result)
	}
	s.Alarms.SetUnless(now+timeLimit, g.Over, g.expire)
	s.Alarms.SetUnless(g.lookAt, g.Over, g.watch)
	if keepers := s.Directory.Guess(now, partition.Of(key)); keepers != nil {
		g.guessed = true
		g.askLikely(now, directory.Located{Keepers: keepers})
		return
	}
	s.Alarms.SetUnless(now+budget.Answer, func() bool { return g.result.Located != 0 }, g.widen)
	g.locate(now)
}

func (g *get) locate(now peer.Time) {
	g.lookups++
	g.Directory.Locate(now, partition.Of(g.key), func(now peer.Time, found directory.Located) {
		g.lookups--
		g.askLikely(now, found)
	})
}

func (g *get) askLikely(now peer.Time, found directory.Located) {
	g.result.Hops, g.result.Located = max(g.result.Hops, found.Hops), cmp.Or(g.result.Located, now)
	if record, known := g.Index.Get(g.key); known {
		g.Follow(g.Fetcher.Holders(now, record))
	}
	if g.keepers = found.Keepers; g.FirstOffer == 0 {
		g.Guess(now, found.Keepers)
	}
	g.Advance(now)
}

// widen is for a get that has no offer, and expects none from those whom it has asked.
func (g *get) widen(now peer.Time) {
	switch {
	case g.search != nil || g.Over():
	case g.Denied():
		g.read(now)
	case g.mayComb() && !g.Peers.Congested(now): // or else they are likely to be only late
		g.comb(now)
	case !g.Recorded() && !g.doubted && !g.Peers.Congested(now):
		g.doubted = true
		opinions := g.Directory.SecondOpinions(now, partition.Of(g.key), func(now peer.Time, keepers []peer.Info) {
			g.lookups--
			g.askLikely(now, directory.Located{Keepers: keepers})
		})
		if g.lookups += opinions; opinions > 0 && g.guessed { // those are keepers, and may all be gone
			g.locate(now)
		}
	}
}

// giveUp is for a get with nobody left to ask.
func (g *get) giveUp(now peer.Time) {
	if now-g.began >= timeLimit { // a transfer that was let run on has failed
		g.expire(now)
		return
	}
	if g.mayComb() {
		g.comb(now)
		return
	}
	switch g.widen(now); {
	case g.Over() || g.search != nil && g.search.verdict == nil: // a read is going on
	case g.Recorded() && !g.Denied() && !g.Missing():
		g.Finish(now, errNoHolder)
	case g.search == nil && g.lookups > 0:
	case g.reads < maxReads && !g.Peers.Congested(now) && g.Peers.Afford(now, readCalls):
		g.search = new(search)
		g.Alarms.SetUnless(now+time.Duration(min(g.reads, 1))*budget.Answer, g.Over, g.read)
	case g.search != nil:
		g.Finish(now, g.search.verdict)
	case g.Recorded():
		g.Finish(now, errNoHolder)
	default:
		g.Finish(now, errNoKeeper)
	}
}

// mayComb reports whether step 3 is next, if those who were asked stay silent.
func (g *get) mayComb() bool { return g.Recorded() && !g.Denied() && !g.combed && g.search == nil }

// comb asks all the keepers that are not known to be silent. That costs about what a proof does, and is shed with those.
func (g *get) comb(now peer.Time) {
	g.combed = true
	admitted := g.Door.Admit(now, admission.Proof)
	for _, k := range g.keepers {
		if admitted && !g.Peers.Silent(now, k.ID) {
			g.Ask(now, fetch.Referral{Contact: k.Contact})
		}
	}
	g.Advance(now)
}

func (g *get) read(now peer.Time) {
	if g.reads++; !g.Recorded() && !g.Door.Admit(now, admission.Proof) {
		g.search, g.reads = &search{verdict: errNoProof}, maxReads
		g.Advance(now)
		return
	}
	g.search = &search{
		Service: g.Service, question: g.Question(), keepers: g.keepers,
		heard: func(now peer.Time, b ballot, reply rpc.Reply) {
			g.result.Hops = max(g.result.Hops, g.search.poll.hops)
			g.Consider(now, b.answer, reply)
			g.Advance(now)
		},
		done: func(now peer.Time, verdict error) {
			unknown := errors.Is(verdict, env.ErrNotFound) || env.InGap(verdict)
			if unknown && g.FirstOffer == 0 && !g.Recorded() {
				g.Finish(now, verdict)
			} else if unknown { // but somebody has offered it, or has its record
				g.search.verdict = errNoHolder
			}
			g.Advance(now)
		},
	}
	g.keepers = nil // a repeat finds them afresh
	g.search.start(now)
}

// refusal spares a node that is far behind a large body, whose price the door could not know.
// In an overload it begins only one, for the lag shows their price when it is too late to stop them.
func (g *get) refusal(now peer.Time, size int64) error {
	const large, farBehind = 256 << 10, 500 * time.Millisecond
	if size <= large {
		return nil
	}
	lag := g.Peers.LagOrSurge(now)
	if lag > farBehind || !g.isLarge && g.large > 0 && lag >= starvedLag && g.Door.Overloaded(now) {
		return errStarved
	}
	if !g.isLarge {
		g.isLarge = true
		g.large++
	}
	return nil
}

// watch ends a get that is late through no need of its bytes. One overload in passing does not end a long transfer.
func (g *get) watch(now peer.Time) {
	lag, took := max(g.Peers.LagOrSurge(now), now-g.lookAt), now-g.began
	if lag >= budget.Call/2 || lag >= starvedLag && (g.gets > 1 || g.Door.Overloaded(now)) { // alone, it holds up nobody
		g.starved += now - g.lookAt + budget.Beat
	}
	limit := func(rate int64) time.Duration { return timeLimit + time.Duration(g.Size*int64(time.Second)/rate) }
	switch {
	case g.starved > took/4 && took+4*lag > limit(usualRate): // it waited before it began, and will wait ever longer
		g.Abandon(now, errStarved)
	case took > limit(slowestRate) && g.Received() == 0: // one that only crawls may yet serve a retry
		g.Abandon(now, errStalled)
	default:
		g.lookAt = now + budget.Beat
		g.Alarms.SetUnless(g.lookAt, g.Over, g.watch)
	}
}

// expire ends the search, but lets a transfer take the time that its bytes need.
func (g *get) expire(now peer.Time) {
	switch {
	case g.Transferring():
		g.LastAttempt()
	case g.FirstOffer != 0:
		g.Finish(now, errNoHolder)
	case g.search != nil && g.search.poll != nil:
		g.Finish(now, g.search.soFar())
	default:
		g.Finish(now, errors.New("the search for the blob took too long"))
	}
}
