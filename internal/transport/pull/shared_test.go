package pull

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/uplink"
)

// wake has a lab claim its share of the uplink for as long as bodies cross, as package campus does.
func (h *node) wake() {
	if h.site != nil && h.site.usher != nil && h.reader.wired && h.claims.Wake(h.now) {
		h.look()
	}
}

func (h *node) look() {
	claim, send, next := h.claims.Look(h.now, h.reader.Use(h.now), h.server.Use(h.now))
	if next != peer.Never {
		h.after(next-h.now, func() { h.schedule(h.look) })
	}
	if !send {
		return
	}
	h.tell(h.site.usher, func() {
		share := h.site.claims.Serve(h.now, h.contact().ID, claim)
		h.site.usher.tell(h, func() {
			share := h.claims.Hear(h.now, share)
			h.reader.Allow(h.now, share[uplink.In])
			h.server.Allow(h.now, share[uplink.Out])
			h.arm()
		})
	})
}

func (h *node) tell(to *node, heard func()) {
	const size = 100
	h.carry(to, size, func() { to.schedule(heard) })
}

func TestLabsThatShareTheirUplinksHaveFewerGetsLateInASplit(t *testing.T) {
	t.Parallel()
	split := busiestHour.with(func(c *consortium) { c.campuses, c.away, c.asked, c.load, c.buffer, c.labs = 4, 4, 4, 0.6, 200*ms, 4 })
	shared := split.runOn(2, 15*time.Second)
	apart := split.with(func(c *consortium) { c.apart = true }).runOn(2, 15*time.Second)
	if t.Logf("shared: %v\napart: %v", shared, apart); shared.percentile(90) > apart.percentile(90)*92/100 {
		t.Fail()
	}
}

func TestGetsGoOnWhenTheUsherDies(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	site, holders := n.campus(laptop), n.holders()
	site.usher = site.add(lab)
	old, young := site.add(lab), site.add(lab)
	old.gossips, young.gossips = true, true
	old.get(4*twoMB, holders[0], holders[1])
	young.get(4*twoMB, holders[2], holders[3]).wait()
	first := old.get(4*twoMB, holders[0], holders[1])
	n.runFor(50 * ms)
	second := young.get(twoMB, holders[2], holders[3])
	if n.runFor(300 * ms); second.got > twoMB/3 {
		t.Fatalf("the younger get has had %d bytes out of turn", second.got)
	}
	site.usher.gone = true
	endsWithin(t, second, 2*floor(5*twoMB, 0))
	endsWithin(t, first, 2*floor(5*twoMB, 0))
}
