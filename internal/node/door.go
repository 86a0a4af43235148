package node

import (
	"errors"
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
)

const (
	// A get waits at about ten machines, so with these lags at each it is slow, and then about to be late.
	lagForPuts, lagForSearches = 40 * time.Millisecond, 100 * time.Millisecond
	// A search whose first offer takes lateSearch has missed its promise, and counts as failed.
	lateSearch = 2 * time.Second
	// failureMemory spans the gap between two failures of a node that does one thing at a time.
	failureMemory = 30 * time.Second
)

var errOverloaded = api.Errorf(client.ErrRetryLater, "the network or this machine is overloaded: retry in a moment")

// pressure is what the door goes by.
type pressure struct {
	lag        time.Duration // how long messages wait in this machine
	overloaded bool          // by what calls to others show
}

func (n *Node) pressure(now peer.Time) pressure {
	return pressure{n.sockets.lag.recent(), n.storage.Overloaded(now)}
}

// door turns work away under pressure once that makes work fail, since more of it would only fail later and keep
// the pressure up (journal/overload.md). One search at a time still enters, and shows when that is over. A put costs
// several gets: it enters only when nothing else is under way, and after a rest that grows with the last one's time.
type door struct {
	searches, puts int // under way
	failingUntil   peer.Time
	putsFrom       peer.Time
}

func (d *door) narrowed(now peer.Time, p pressure, bearable time.Duration) bool {
	return now < d.failingUntil && (p.overloaded || p.lag > bearable)
}

func (d *door) admitSearch(now peer.Time, p pressure) bool {
	if d.narrowed(now, p, lagForSearches) && d.searches > 0 {
		return false
	}
	d.searches++
	return true
}

func (d *door) endSearch(began, now peer.Time, got blobs.Got) {
	d.searches--
	if got.Offered-began > lateSearch || got.Err != nil && !errors.Is(got.Err, env.ErrNotFound) {
		d.failingUntil = now + failureMemory
	}
}

func (d *door) admitPut(now peer.Time, p pressure) bool {
	if d.narrowed(now, p, lagForPuts) && (d.searches+d.puts > 0 || now < d.putsFrom) {
		return false
	}
	d.puts++
	return true
}

func (d *door) endPut(began, now peer.Time, err error) {
	const restPerWork = 4
	d.puts--
	d.putsFrom = now + restPerWork*(now-began)
	if err != nil {
		d.failingUntil = now + failureMemory
	}
}
