package blobs

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// Page is one page (blob.NotesPage) of the keys of a label's notes, as those who answered know them.
type Page struct {
	Keys     []blob.Key
	Complete bool // a quorum proves that no acknowledged note is missing
	// Gap says why the page is not complete, if a quorum has answered and no more could make it so.
	Gap error
	// Time is the median of the keepers' clocks, or zero if fewer than three answered.
	Time time.Time
}

// Notes is List, with all the time that a call may take, for the keys alone.
func (s *Service) Notes(now peer.Time, from blob.Key, done func(now peer.Time, keys []blob.Key, complete bool, err error)) {
	s.List(now, from, timeLimit, func(now peer.Time, page Page, err error) { done(now, page.Keys, page.Complete, err) })
}

// List asks a label's keepers for a page, and makes do with what it has heard when its patience ends.
// It fails only if nobody answered, and calls done once.
func (s *Service) List(now peer.Time, from blob.Key, patience time.Duration, done func(peer.Time, Page, error)) {
	s.list(now, listing{first: from}, now+min(patience-budget.Answer, timeLimit), done)
}

// list believes a key on two keepers' word. If only one names it, all are asked again, for the proofs.
func (s *Service) list(now peer.Time, l listing, until peer.Time, done func(peer.Time, Page, error)) {
	var keys []blob.Key
	from, lone, clocks := l.first, map[blob.Key]ring.ID{}, clocks{}
	p := s.newPoll(from, rpc.Notes, l)
	end := func(now peer.Time) {
		switch p.calls.Close(); {
		case p.tally.Len() == 0:
			done(now, Page{}, errors.New(p.doubt()))
		case !l.proved && slices.ContainsFunc(keys, func(key blob.Key) bool { return lone[key] != 0 }):
			s.list(now, listing{from, true}, max(until, now+budget.Answer), done)
		default:
			page := Page{Keys: keys, Time: clocks.median(now)}
			if p.conclusive() || p.tally.Gap() == quorum.GapAfterReboots {
				page.Gap = gapError(p.tally.Gap())
				page.Complete = page.Gap == nil
			}
			done(now, page, nil)
		}
	}
	p.heard = func(now peer.Time, b ballot, reply rpc.Reply) {
		clocks.add(now, reply.From.ID, b.rider)
		for _, record := range b.records[:min(len(b.records), blob.NotesPerPage)] {
			switch teller, named := lone[record.Key]; {
			case named && teller != reply.From.ID:
				lone[record.Key] = 0
			case !named && (!l.proved || s.Index.Genuine(now, reply.From.ID, record)):
				lone[record.Key], keys = reply.From.ID, append(keys, record.Key)
			}
		}
		keys = blob.NotesPage(from, keys)
	}
	p.progress = func(now peer.Time) {
		if p.exhausted() || p.conclusive() {
			end(now)
		}
	}
	s.Alarms.SetUnless(max(until, now), p.calls.Closed, end)
	p.start(now, nil)
}

// clocks is what some keepers' clocks showed, in Unix milliseconds, when this node's peer.Time was zero.
type clocks []reading

type reading struct {
	keeper ring.ID
	atZero int64
}

// clockRider is this node's clock, for a ballot to carry.
func (s *Service) clockRider(now peer.Time) string {
	var w wire.Writer
	w.U64(uint64(s.Wall(now).UnixMilli()))
	return string(w)
}

func (c *clocks) add(now peer.Time, keeper ring.ID, rider string) {
	r := wire.NewReader([]byte(rider))
	if shown := int64(r.U64()); r.OK() && !slices.ContainsFunc(*c, func(old reading) bool { return old.keeper == keeper }) {
		*c = append(*c, reading{keeper, shown - now.Milliseconds()})
	}
}

// median takes three clocks at least, so that no one wrong clock decides it.
func (c clocks) median(now peer.Time) time.Time {
	if len(c) < quorum.MinMembers {
		return time.Time{}
	}
	slices.SortFunc(c, func(a, b reading) int { return cmp.Compare(a.atZero, b.atZero) })
	return time.UnixMilli(c[len(c)/2].atZero).Add(now)
}
