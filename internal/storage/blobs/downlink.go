package blobs

import (
	"time"

	"driftwood/internal/peer"
)

// A downlink is what this node's gets have shown of its own link. A body that is slow for any other reason, such as
// a full uplink of the campus, keeps no client waiting past its deadline. It goes on arriving, and serves the retry.
type downlink struct {
	best    int64 // bytes a second, or zero
	bestAt  peer.Time
	carried int64 // by the gets that have ended
}

func (l *downlink) note(now peer.Time, bytes int64, took time.Duration) {
	const telling = 256 << 10
	l.carried += bytes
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

// linkTime is the most that this node's own link may need for the body, and for those that it has carried meanwhile.
func (g *get) linkTime() time.Duration {
	const ownSlack, othersSlack = 4, 2
	rate, unlimited := min(g.downlink.best, usualRate), g.Campus.Limit == 0
	isLab := unlimited && g.Overlay.Self().Stable
	if isLab || unlimited && g.fetch.Relayed() { // then the link is a campus's
		rate = usualRate
	}
	if rate == 0 {
		return g.wireTime()
	}
	bytes := ownSlack * g.fetch.Size
	if !isLab { // whose link has room for many
		bytes += othersSlack * (g.downlink.carried - g.deadline.carried)
	}
	return min(g.wireTime(), time.Second+time.Duration(float64(bytes)/float64(rate)*float64(time.Second)))
}
