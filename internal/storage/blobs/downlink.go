package blobs

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/fetch"
)

// The gets of a burst of over fewGets are likely to be in each other's way, whatever the link seems to be.
const fewGets = 8

// A downlink is the line of this node's gets that are slow.
type downlink struct {
	carried int64     // by those gets
	slowAt  peer.Time // when one was last under way
	room    int       // how many gets were under way before that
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
	if took < budget.Call/2 {
		return
	}
	if d.inLine && g.fetch.Size > 0 {
		d.passedBy += l.carried - d.carried
		d.waited = min(d.waited+timeFor(l.carried-d.carried, slowestRate), took)
	}
	received := g.fetch.Received()
	l.carried, l.slowAt = l.carried+received-d.counted, now
	d.carried, d.counted = l.carried, received
}

// waitsForCampus reports whether the body is held up in a queue that the campus shares: at its relay, or at a lab machine that
// fetches it for others.
func (g *get) waitsForCampus() bool {
	return g.Campus.Limit == 0 && (g.fetch.Relayed() || g.Overlay.Self().Stable && g.visit.Lends())
}

// linkTime is what the body may need on the wire, with the others that this node's link has carried meanwhile.
// A campus that is short of its uplink keeps no client waiting for bytes that only crawl. They go on arriving, and serve the retry.
func (g *get) linkTime() time.Duration {
	own, waited, beyond := g.wireTime(), g.deadline.waited, g.Campus.Limit == 0 && g.downlink.room <= fewGets && g.visit.WaitsForUplink()
	if beyond || g.waitsForCampus() {
		own = min(own, max(time.Second, timeFor(g.fetch.Received(), crawlRate)))
	}
	if beyond {
		waited = min(waited, timeFor(g.deadline.passedBy, fetch.GoodRate))
	}
	return own + waited
}
