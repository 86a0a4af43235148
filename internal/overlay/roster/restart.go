package roster

import (
	"time"

	"driftwood/internal/peer"
)

// Labs that fall silent all at once have most likely restarted. To try one parent after another would cost each a handshake with much of the campus,
// and to strike them all would have every member told twice of each. So a node gives them startTime. Readers pass over silent homes meanwhile.

// patienceGap is long enough to strike all the labs, if they have not restarted after all.
const patienceGap = 5 * time.Minute

// awaitRestart reports whether it begins such a wait, given the labs that the node has just missed.
func (r *Roster) awaitRestart(now peer.Time, missed, enough int) bool {
	if missed < enough || !r.hasEnoughLabs() || r.patientUntil != 0 && now < r.patientUntil+patienceGap {
		return false
	}
	u := &r.upstream
	r.patientUntil, r.suspects = now+startTime, nil
	u.tries, u.restUntil = 0, r.patientUntil-time.Duration(r.port.Rand.Int64N(int64(startTime/2)))
	u.nextAt = u.restUntil
	return true
}

// suspectedLabs counts those that have missed so many hails.
func (r *Roster) suspectedLabs(hails int) (count int) {
	for _, s := range r.suspects {
		if s.tries >= hails && r.list.wordOn(s.ID).post == lab {
			count++
		}
	}
	return count
}
