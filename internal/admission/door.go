// Package admission decides what an overloaded node leaves undone: which of its clients' calls it turns away,
// and which datagrams it drops unread.
package admission

import (
	"errors"
	"time"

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

// Pressure is what the door goes by.
type Pressure struct {
	Lag        time.Duration // how long messages wait in this machine
	Overloaded bool          // by what calls to others show
}

// Door turns work away under pressure once that makes work fail, since more of it would only fail later and keep
// the pressure up (journal/overload.md). One search at a time still enters, and shows when that is over. A put costs
// several gets: it enters only when nothing else is under way, and after a rest that grows with the last one's time.
type Door struct {
	searches, puts int // under way
	failingUntil   peer.Time
	putsFrom       peer.Time
}

func (d *Door) narrowed(now peer.Time, p Pressure, bearable time.Duration) bool {
	return now < d.failingUntil && (p.Overloaded || p.Lag > bearable)
}

// AdmitSearch reports whether a search may begin. If so, EndSearch must follow.
func (d *Door) AdmitSearch(now peer.Time, p Pressure) bool {
	if d.narrowed(now, p, lagForSearches) && d.searches > 0 {
		return false
	}
	d.searches++
	return true
}

// EndSearch notes how a search went.
func (d *Door) EndSearch(began, now peer.Time, got blobs.Got) {
	d.searches--
	if got.Offered-began > lateSearch || got.Err != nil && !errors.Is(got.Err, env.ErrNotFound) {
		d.failingUntil = now + failureMemory
	}
}

// AdmitPut reports whether a put may begin. If so, EndPut must follow.
func (d *Door) AdmitPut(now peer.Time, p Pressure) bool {
	if d.narrowed(now, p, lagForPuts) && (d.searches+d.puts > 0 || now < d.putsFrom) {
		return false
	}
	d.puts++
	return true
}

// EndPut notes how a put went.
func (d *Door) EndPut(began, now peer.Time, err error) {
	const restPerWork = 4
	d.puts--
	d.putsFrom = now + restPerWork*(now-began)
	if err != nil {
		d.failingUntil = now + failureMemory
	}
}
