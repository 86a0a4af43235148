package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
)

// returns notices that deletions make no room, since the copies are sent back. Behind a cut, one holder's surplus can be
// another's third copy, and both are right. The store then keeps its copies for a while, and twice as long each time.
type returns struct {
	gone              map[blob.Key]bool // a sample of the latest deletions
	sampledFrom       peer.Time
	sampled, cameBack int

	keeping bool
	until   peer.Time
	stay    time.Duration
}

const (
	// A stay ends early if a partner comes or goes.
	firstStay, longestStay = 5 * budget.Refresh, time.Hour
	// maxSample is two windows of deletions.
	maxSample = 1024
	// A copy may come back because another holder has died. It takes leastReturns, and one deletion in returnsAmong, to show more.
	leastReturns, returnsAmong = 4, 4
)

func (r *returns) deleted(now peer.Time, key blob.Key) {
	if r.gone == nil || now-r.sampledFrom > firstStay {
		r.gone, r.sampledFrom, r.sampled, r.cameBack = map[blob.Key]bool{}, now, 0, 0
	}
	if r.sampled < maxSample {
		r.gone[key], r.sampled = true, r.sampled+1
	}
}

// stored is told of copies that are in the store.
func (r *returns) stored(now peer.Time, key blob.Key) {
	if !r.gone[key] || r.keeping {
		return
	}
	delete(r.gone, key)
	if r.cameBack++; r.cameBack < max(leastReturns, r.sampled/returnsAmong) {
		return
	}
	if now-r.until > longestStay {
		r.stay = 0
	}
	r.stay = min(max(2*r.stay, firstStay), longestStay)
	r.keeping, r.until, r.gone = true, now+r.stay, nil
}

func (r *returns) beat(now peer.Time) { r.keeping = now < r.until }
