package blobs

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
)

// A downlink is what this node's gets have shown of its own link. A body that is slow for any other reason, such as
// a full uplink of the campus, keeps no client waiting past its deadline. It goes on arriving, and serves the retry.
type downlink struct {
	best   int64 // bytes a second, or zero
	bestAt peer.Time

	carried int64     // by gets that were slow
	slowAt  peer.Time // when one of those was last under way
	room    int       // how many gets were under way before that
}

func (l *downlink) note(now peer.Time, bytes int64, took time.Duration) {
	const telling = 256 << 10
	rate := bytes * int64(time.Second) / int64(max(took, 1))
	if bytes >= telling && rate >= min(l.best, usualRate/2) {
		l.best, l.bestAt = rate, now
	}
}

// age allows for a laptop that has moved to another network.
func (l *downlink) age(now peer.Time) {
	const memory = 10 * time.Minute
	if now-l.bestAt > memory {
		l.best = 0
	}
}

// admits reports whether a new get, which makes so many, may wait its turn for however long. A burst may, and so may
// each get that takes the place of one of those. Any more would make the line grow without end.
func (l *downlink) admits(now peer.Time, gets int) bool {
	if now-l.slowAt > 2*budget.Beat {
		l.room = gets
	}
	return gets <= l.room
}

// noteWait counts a slow get's new bytes, and gives it the time that the link has meanwhile spent on other slow ones.
func (g *get) noteWait(now peer.Time) {
	d, l, took := &g.deadline, &g.downlink, now-g.result.Began
	if took < budget.Call/2 || g.isLab() {
		return
	}
	d.waited = min(d.waited+time.Duration(l.carried-d.carried)*time.Second/slowestRate, took)
	received := g.fetch.Received()
	l.carried, l.slowAt = l.carried+received-d.counted, now
	d.carried, d.counted = l.carried, received
}

// isLab reports whether this node's link has room for many bodies at once.
func (g *get) isLab() bool { return g.Campus.Limit == 0 && g.Overlay.Self().Stable }

// linkTime is the most that this node's own link may need for the body, and for those that it has carried meanwhile.
func (g *get) linkTime() time.Duration {
	const slack = 4
	if g.phase() != transferring {
		return 0
	}
	rate, own := min(g.downlink.best, usualRate), g.wireTime()
	if g.isLab() || g.Campus.Limit == 0 && g.fetch.Relayed() { // then the link is a campus's
		rate = usualRate
	}
	if rate > 0 {
		own = min(own, time.Second+slack*g.timeAt(rate))
	}
	return own + g.deadline.waited
}
