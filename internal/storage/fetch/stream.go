package fetch

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// A get aims to end within a second or so, and tries other sources if it will not. On a slow link none can do better, and each
// change of source loses the piece that was on its way. So a get whose reader plays the bytes as they come is judged by the link alone.

// The best rate of the node's link is believed for peakLife. A slow link takes longestPause to get over a loss.
const peakLife, longestPause = time.Minute, 3 * stepTime

// A peak is the best that the node's link has carried in a step, in bytes a second.
type peak struct {
	rate float64
	at   peer.Time
}

// IsForwards is false unless the host says so.
func (n *Fetcher) IsForwards(key blob.Key) bool { return n.Forwards != nil && n.Forwards(key) }

// carried is zero if the host does not tell.
func (n *Fetcher) carried() int64 {
	if n.Carried == nil {
		return 0
	}
	return n.Carried()
}

// IsStreaming reports whether another source would be of no use, however slow the transfer is.
func (f *Fetch) IsStreaming(now peer.Time) bool { return f.transfer != nil && now < f.streamsUntil }

// noteCarried takes a body that is being played to be streaming if the link has carried a fair part of its best in a step.
func (f *Fetch) noteCarried(now peer.Time, carried int64, step time.Duration) {
	n, rate := f.n, float64(carried)/step.Seconds()
	if rate >= n.peak.rate || now-n.peak.at > peakLife {
		n.peak = peak{rate, now}
	}
	if carried > 0 && rate >= n.peak.rate/4 && n.IsForwards(f.key) {
		f.streamsUntil = now + longestPause
	}
}
