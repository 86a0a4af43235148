package node

import (
	"time"

	"driftwood/client"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
)

// putRest is how long an overloaded node takes no puts after one has failed: about as long as that took.
const putRest = 8 * time.Second

var errOverloaded = api.Errorf(client.ErrRetryLater, "the network or this machine is overloaded: retry in a moment")

// door turns work away while the node is overloaded, since more of it would only fail later and keep it so
// (journal/overload.md). One search at a time still enters, and shows when that is over. A put costs ten
// gets, and enters only when nothing else is under way.
type door struct {
	searches, puts int // under way
	putsFrom       peer.Time
}

func (d *door) admitSearch(overloaded bool) bool {
	if overloaded && d.searches > 0 {
		return false
	}
	d.searches++
	return true
}

func (d *door) endSearch() { d.searches-- }

func (d *door) admitPut(now peer.Time, overloaded bool) bool {
	if overloaded && (d.searches+d.puts > 0 || now < d.putsFrom) {
		return false
	}
	d.puts++
	return true
}

func (d *door) endPut(now peer.Time, failed bool) {
	if d.puts--; failed {
		d.putsFrom = now + putRest
	}
}
