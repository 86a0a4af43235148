package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

// pace keeps the copies under way to what the link has lately carried in paceTime. More would only share it,
// and all end late: a holder that died meanwhile would have saved none. On a fast link it doubles with each round of replies.
type pace struct {
	underWay map[trip]*sending
	fresh    []*sending // in the order in which they began; some have ended
	load     int64      // of those
	beganAt  peer.Time  // the latest
	carried  int64      // fades over paceTime
	at       peer.Time
}

// A trip is one blob's way to one keeper.
type trip struct {
	key   blob.Key
	to    ring.ID
	class traffic.Class
}

type sending struct {
	load  int64
	since peer.Time
	fresh bool
}

const (
	// paceTime is well above a copy's round trips and syncs.
	paceTime = 2 * time.Second
	// fewCopies may always be under way.
	fewCopies = 4
	// A copy that has taken overdue may be held up by its keeper, and not by this link, so it takes nothing of the pace.
	// To find out which, one more is begun after a wait that grows with their number, up to longestWait.
	overdue, longestWait = 20 * time.Second, time.Minute
)

// hasRoom reports whether another copy may begin. It rounds, since what one small copy has added begins to fade at once.
func (p *pace) hasRoom(now peer.Time) bool {
	p.pass(now)
	count := len(p.underWay)
	return count < fewCopies || p.load+leastLoad/2 <= p.carried || now-p.beganAt >= min(overdue*time.Duration(count)/fewCopies, longestWait)
}

func (p *pace) begin(now peer.Time, t trip, size int64) {
	if p.underWay == nil {
		p.underWay = map[trip]*sending{}
	}
	s := &sending{load: loadOf(size), since: now, fresh: true}
	p.underWay[t], p.fresh, p.load, p.beganAt = s, append(p.fresh, s), p.load+s.load, now
}

// end counts as much of a copy as was carried in paceTime.
func (p *pace) end(now peer.Time, t trip, stored bool) {
	s := p.underWay[t]
	delete(p.underWay, t)
	p.drop(s)
	if p.pass(now); stored {
		p.carried = min(p.carried+s.load*int64(paceTime)/int64(max(now-s.since, paceTime)), 2*window)
	}
}

func (p *pace) pass(now peer.Time) {
	p.carried, p.at = p.carried*int64(max(0, paceTime-(now-p.at)))/int64(paceTime), now
	for len(p.fresh) > 0 && (!p.fresh[0].fresh || now-p.fresh[0].since >= overdue) {
		p.drop(p.fresh[0])
		p.fresh = p.fresh[1:]
	}
}

func (p *pace) drop(s *sending) {
	if s.fresh {
		s.fresh, p.load = false, p.load-s.load
	}
}
