package node

import (
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
)

// A get waits at about ten machines, so with these lags at each it is slow, and then about to be late.
const lagForPuts, lagForSearches = 40 * time.Millisecond, 100 * time.Millisecond

var errOverloaded = api.Errorf(client.ErrRetryLater, "the network or this machine is overloaded: retry in a moment")

// pressure is what the door goes by.
type pressure struct {
	lag        time.Duration // how long messages wait in this machine
	overloaded bool          // by what calls to others show
}

func (n *Node) pressure(now peer.Time) pressure {
	return pressure{n.sockets.lag.recent(), n.replica.Overloaded(now)}
}

// door turns work away under pressure, since more of it would only fail later and keep the pressure up
// (journal/overload.md). One search at a time still enters, and shows when that is over. A put costs several
// gets: it enters only when nothing else is under way, and after a rest that grows with the last one's time.
type door struct {
	searches, puts int // under way
	putsFrom       peer.Time
}

func (d *door) admitSearch(p pressure) bool {
	if (p.overloaded || p.lag > lagForSearches) && d.searches > 0 {
		return false
	}
	d.searches++
	return true
}

func (d *door) endSearch() { d.searches-- }

func (d *door) admitPut(now peer.Time, p pressure) bool {
	if (p.overloaded || p.lag > lagForPuts) && (d.searches+d.puts > 0 || now < d.putsFrom) {
		return false
	}
	d.puts++
	return true
}

func (d *door) endPut(began, now peer.Time) {
	const restPerWork, longestRest = 4, 30 * time.Second // a large body's time says nothing of the load
	d.puts--
	d.putsFrom = now + min(restPerWork*(now-began), longestRest)
}
