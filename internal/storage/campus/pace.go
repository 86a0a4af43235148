package campus

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
)

// pace is how a visit's transfer is doing.
type pace struct {
	servedAt     peer.Time
	waitedAt     peer.Time // when a step last ended in which the node's other gets had bytes
	linkIsClear  bool      // see WaitsForUplink
	crawls       int       // steps in a row
	beforeCrawls int64     // the bytes that it had then
}

const (
	// A transfer crawls if it brings under leastStep bytes in a stepTime, unless it waits for its node's other gets.
	leastStep, stepTime = 256 << 10, 300 * time.Millisecond
	// Bytes count in whole blocks, of which the slowest link brings one in blockTime.
	blockTime = 4 * time.Second
	// A reader cannot tell a full uplink from a home that drips on purpose. After maxCrawls it leaves one that may only read,
	// and any other if under leastCrawl bytes have come.
	maxCrawls, leastCrawl = 10, 32 << 10
)

// watch keeps the reader's seat, and has the home reconsider its source. It also finds a dead home.
func (v *Visit) watch(now peer.Time) {
	had, others := v.fetch.Received(), v.fetch.OthersReceived()
	v.Alarms.SetUnless(now+stepTime, func() bool { return v.stage == ended }, func(now peer.Time) {
		if v.fetch.OthersReceived() > others {
			v.pace.waitedAt = now
		}
		waits := !v.wired() && (v.pace.waitedAt == now || len(v.visits) > 1 && now-v.pace.waitedAt < blockTime)
		crawling := v.fetch.Received()-had < leastStep && now-v.pace.servedAt >= stepTime && !waits && !v.fetch.IsStreaming(now)
		v.watch(now)
		v.noteStep(crawling)
		v.hedge(now)
		v.soundLink(now)
		switch {
		case v.stage == onCampus && !v.calling:
			v.askHome(now, crawling && !v.fetch.HasPromptOffer()) // or else it may be about to leave
		case v.stage == onRing && v.seated && v.home.ID != v.Self.ID && (v.fetch.Transferring() || !v.Peers.Lagging(now)):
			v.tell(now, v.home, have{reading: true})
		}
	})
}

// WaitsForUplink reports whether a late get is held up beyond this node's own link, which was fast before and has no queue now.
// One that reads from a neighbour which has the whole body is not, though a link with fair queueing passes its calls promptly.
// A lab that has a share of the uplink needs no such signs.
func (v *Visit) WaitsForUplink() bool {
	hasCrossed := v.stage == onCampus && v.home.ID != v.Self.ID && !v.fetch.Relayed()
	return v.pace.linkIsClear && !hasCrossed && v.fetch.MayWaitForUplink() || v.lab.HasShare() && v.fetch.FromAfar()
}

// soundLink times a few calls to a machine of the campus, shortly before a late get's client is due its answer.
func (v *Visit) soundLink(now peer.Time) {
	const from = 6 * time.Second
	if age := now - v.fetch.Since; age < from || age >= from+3*stepTime || !v.fetch.MayWaitForUplink() {
		return
	}
	homes := slices.DeleteFunc(slices.Clone(v.Overlay.Homes(v.key.Position())), func(h peer.Info) bool { return h.ID == v.Self.ID || v.shuns(now, h.ID) })
	if len(homes) == 0 {
		return
	}
	rpc.CallNear(v.Calls, now, homes[0].Contact, rpc.Hail, fullPatience, rpc.Raw{}, func(then peer.Time, _ rpc.Raw, reply rpc.Reply) {
		v.pace.linkIsClear = v.pace.linkIsClear || reply.OK && then-now < promptCall
	})
}

func (v *Visit) noteStep(crawling bool) {
	p := &v.pace
	p.crawls++
	if crawling && p.crawls < maxCrawls {
		return
	}
	excused := v.home.ID == v.Self.ID || v.trusted && v.fetch.Received()-p.beforeCrawls >= leastCrawl
	if crawling && !excused {
		v.noteBad(v.home.ID)
	}
	p.crawls, p.beforeCrawls = 0, v.fetch.Received()
}
