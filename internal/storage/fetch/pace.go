package fetch

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// pace is how a client's transfer has done in its latest step.
type pace struct {
	slow             bool    // at this rate it will be late
	behind           bool    // and yet this node's link has room for more
	wasBehind        bool    // in the step before, and it has not doubled its rate since
	crawling         bool    // it has hardly moved
	intake           int64   // bytes a second, of all the node's gets together
	intakeBefore     int64   // in the step before
	rate, rateBefore float64 // the same, of this transfer alone
	measuredAt       peer.Time
}

const (
	stepTime = 200 * time.Millisecond
	// A get aims to end within aimTime, which leaves the rest of its two seconds for a change of source.
	aimTime = 1200 * time.Millisecond
	// For narrowFor after a get from another campus has been slow, the next ones draw on two holders from the start, and a home's on all.
	narrowFor = 5 * time.Second
	// At goodRate even 8 MB come in time. It is in bytes a second, as is crawlRate.
	goodRate, crawlRate = 40e6 / 8, 200 << 10
	// GoodRate is the least that a link carries of which MayWaitForUplink holds.
	GoodRate = goodRate
)

// OthersReceived counts the bytes that this node's other gets have brought, up to each one's latest step.
func (f *Fetch) OthersReceived() int64 { return f.n.intake - f.counted }

// fills reports whether so many bytes in a time are about all that other sources could bring this node. They count in whole pieces.
func (n *Fetcher) fills(bytes int64, in time.Duration) bool {
	return float64(bytes+blob.PieceSize) >= min(goodRate, float64(n.reach)*2/3)*in.Seconds()
}

// carriedForClients counts what the link has brought since it had carried so much. That is steadier than the proven bytes, which come in runs.
// A lab's would include repair.
func (n *Fetcher) carriedForClients(since int64) int64 {
	if n.Carried == nil || n.Overlay.Self().Stable {
		return 0
	}
	return n.Carried() - since
}

// MayWaitForUplink reports whether the body comes from another campus, or through a relay, to a node whose own link had goodRate shortly before the get.
func (f *Fetch) MayWaitForUplink() bool {
	return f.Since < f.n.fastUntil && (f.FromAfar() || f.Relayed())
}

// noteWhole takes a client's body that has come.
func (f *Fetch) noteWhole(now peer.Time) {
	if f.received > smallBody && float64(f.received) >= goodRate*(now-f.Since).Seconds() {
		f.n.fastUntil = now + peakLife
	}
}

// IsSlow reports whether the transfer will be late, and the node's gets together bring little.
func (f *Fetch) IsSlow() bool { return f.transfer != nil && f.slow && f.intake < goodRate }

// Intake is what the node's gets together have brought in the transfer's latest steps, in bytes a second.
func (f *Fetch) Intake() int64 { return max(f.intake, f.intakeBefore) }

// IsBehind reports whether the transfer is too slow to be in time, and another source might do better.
func (f *Fetch) IsBehind() bool { return f.transfer != nil && f.behind }

// staysBehind reports whether a step that has just ended shows that to be more than a pause.
func (f *Fetch) staysBehind(now peer.Time) bool {
	return f.IsBehind() && len(f.successors) == 0 && !f.racing && f.wasBehind && f.measuredAt == now
}

// StuckFor is how long a transfer that stays behind has brought nothing.
func (f *Fetch) StuckFor(now peer.Time) time.Duration {
	if !f.staysBehind(now) {
		return 0
	}
	return now - f.movedAt
}

// watch measures a client's transfer. Its source may be on a bad link, or drip on purpose.
func (f *Fetch) watch(since peer.Time) {
	n, t, had, before := f.n, f.transfer, f.Received(), f.n.intake
	carried := n.carried()
	n.Alarms.SetUnless(since+stepTime, func() bool { return f.Over() || f.transfer != t }, func(now peer.Time) {
		f.count(now)
		step := (now - since).Seconds()
		rate := float64(f.Received()-had) / step
		isLate := float64(f.Size-f.Received()) > rate*max(f.Since+aimTime-now, raceTime).Seconds()
		intake := int64(float64(n.intake-before) / step)
		gains := float64(n.intake-before-2*blob.PieceSize) > 2*float64(f.intake)*step
		f.pace = pace{
			slow: isLate, behind: isLate && !n.fills(max(n.intake-before, n.carriedForClients(carried)), now-since), wasBehind: f.behind && !gains,
			crawling: rate < crawlRate, intake: intake, intakeBefore: f.intake, rate: rate, rateBefore: f.rate, measuredAt: now,
		}
		if f.noteCarried(now, n.carried()-carried, now-since); f.IsStreaming(now) {
			f.behind, f.crawling, f.movedAt = false, false, now
		}
		n.reach = max(n.reach, min(f.intake, f.intakeBefore)) // pieces that have waited for a lost one count in one step
		if isLate && f.FromAfar() && len(f.borrowed) == 0 {
			n.narrowUntil = now + narrowFor
		}
		f.watch(now)
		if f.behind || f.crawling {
			f.Advance(now)
		}
	})
}

// count adds a client's new bytes to the node's intake.
func (f *Fetch) count(now peer.Time) {
	received := f.Received()
	if received > f.counted {
		f.movedAt = now
	}
	f.n.intake, f.counted = f.n.intake+received-f.counted, received
}
