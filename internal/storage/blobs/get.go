package blobs

import (
	"errors"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// Got is how a get ended.
type Got struct {
	Err     error // nil: a Fetch ForClient has just succeeded
	Hops    int
	Located peer.Time // when the first keepers were asked
	Offered peer.Time // when the first source was found
}

const (
	// hedgeAfter is how long the likely holders have to make an offer before everybody is asked: three round trips.
	hedgeAfter = 180 * time.Millisecond
	// timeLimit leaves slack within the ten seconds in which every call must be answered.
	timeLimit = 7 * time.Second
	// A search that fails is repeated, for views mend within a second or two.
	maxSearches = 3
)

// A get asks the keepers that are likeliest to hold the blob. Any that does not names those who do.
// Only if that brings no body does it ask them all, which may also prove that there is none.
type get struct {
	*Service
	*fetch.Fetch
	key      blob.Key
	began    peer.Time
	result   Got
	search   *search // the latest
	searches int
}

// Get finds a blob and has the host fetch it ForClient. It calls done once.
func (s *Service) Get(now peer.Time, key blob.Key, done func(peer.Time, Got)) {
	if s.Inventory.Banned(key) {
		done(now, Got{Err: env.ErrGone})
		return
	}
	s.Budget.Spend(now, budget.Extra, budget.Get)
	g := &get{Service: s, Fetch: s.Fetcher.New(key, env.ForClient), key: key, began: now}
	g.Dry = g.askAll
	g.Done = func(now peer.Time, err error) {
		if g.search != nil {
			g.search.close()
		}
		g.result.Err, g.result.Offered = err, g.FirstOffer
		g.result.Hops++ // from the lookup's end to the holder
		done(now, g.result)
	}
	s.Alarms.SetUnless(now+timeLimit, g.Over, g.expire)
	if keepers := s.Directory.Guess(now, partition.Of(key)); keepers != nil {
		g.askLikely(now, directory.Located{Keepers: keepers})
		return
	}
	s.Alarms.SetUnless(now+budget.Answer, func() bool { return g.result.Located != 0 }, g.hedge)
	s.Directory.Locate(now, partition.Of(key), g.askLikely)
}

func (g *get) askLikely(now peer.Time, found directory.Located) {
	g.result.Hops, g.result.Located = found.Hops, now
	if record, known := g.Index.Get(g.key); known {
		g.Follow(now, g.Fetcher.Holders(record))
	}
	for _, keeper := range placement.Rank(g.key, found.Keepers, nil, placement.Copies) {
		g.Ask(now, fetch.Referral{Contact: keeper.Contact})
	}
	g.Alarms.SetUnless(now+hedgeAfter, g.Over, g.hedge)
	g.Advance(now)
}

// hedge stops waiting for the usual way, unless that is slow for most gets.
func (g *get) hedge(now peer.Time) {
	if !g.Over() && !g.Transferring() && g.search == nil && !g.Peers.Congested(now) && g.Budget.Admit(now, budget.Extra, budget.QuorumRead) {
		g.startSearch(now)
	}
}

// askAll is for a get with nobody left to ask. Its first search is free, unless most calls are failing.
func (g *get) askAll(now peer.Time) {
	switch {
	case now-g.began >= timeLimit: // a transfer that was let run on has failed
		g.expire(now)
	case g.search == nil && g.Peers.Congested(now) && !g.Budget.Admit(now, budget.Extra, budget.QuorumRead):
		g.Finish(now, errors.New("most machines are answering late or not at all"))
	case g.search == nil:
		g.startSearch(now)
	case g.search.verdict == nil: // it is still going on
	case g.searches < maxSearches && g.Budget.Admit(now, budget.Extra, budget.QuorumRead):
		g.search = new(search)
		g.Alarms.SetUnless(now+budget.Answer, g.Over, g.startSearch)
	default:
		g.Finish(now, g.search.verdict)
	}
}

func (g *get) startSearch(now peer.Time) {
	g.searches++
	g.search = &search{
		Service: g.Service, question: g.Question(),
		heard: func(now peer.Time, b ballot, reply rpc.Reply) {
			g.result.Hops = max(g.result.Hops, g.search.poll.hops)
			g.Consider(now, b.answer, reply)
			g.Advance(now)
		},
		done: func(now peer.Time, verdict error) {
			if errors.Is(verdict, env.ErrNotFound) && g.FirstOffer == 0 {
				g.Finish(now, verdict)
			} else if errors.Is(verdict, env.ErrNotFound) { // but somebody has offered it
				g.search.verdict = errNoHolder
			}
			g.Advance(now)
		},
	}
	g.search.start(now)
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
