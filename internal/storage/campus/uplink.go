package campus

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/uplink"
)

// This file carries the claims and shares of package uplink. A campus's usher is the home of the ring's first position.

// Transport is the part of the host that moves bodies.
type Transport interface {
	// Use tells what has crossed the uplink since the last time.
	Use() (in, out uplink.Use)
	// Allow holds that to a share.
	Allow(uplink.Share)
	// Among says how many labs share the uplink.
	Among(labs int)
}

// labAt is the lab that is the home of a position. Each lab is that of its own id.
func (c *Campus) labAt(position ring.ID) (peer.Contact, bool) {
	homes := c.Overlay.Homes(position)
	if len(homes) == 0 {
		return peer.Contact{}, false
	}
	return homes[0].Contact, homes[0].Stable
}

// noteCrossing is for a body that is about to cross. Repair makes no claims, which would cost more than a trickle of copies does.
func (c *Campus) noteCrossing(now peer.Time, isRepair bool) {
	switch {
	case c.Transport == nil:
	case isRepair:
		c.Transport.Among(len(c.Overlay.Labs()))
	case c.wired() && c.lab.Wake(now):
		c.claim(now)
	}
}

func (c *Campus) claim(now peer.Time) {
	in, out := c.Transport.Use()
	claim, send, next := c.lab.Look(now, in, out)
	if next != peer.Never {
		c.Alarms.Set(next, c.claim)
	}
	if !send {
		return
	}
	switch usher, found := c.labAt(0); {
	case !found:
	case usher.ID == c.Self.ID:
		c.Transport.Allow(c.lab.Hear(now, c.usher.Serve(now, c.Self.ID, claim)))
	default:
		c.Calls.Tell(now, usher, rpc.Claim, claim)
	}
}

func (c *Campus) serveClaim(now peer.Time, from peer.Identity, claim uplink.Claim, _ rpc.Respond) {
	if lab, found := c.labAt(from.ID); found && lab.ID == from.ID {
		c.Calls.Tell(now, from.Contact, rpc.Allow, c.usher.Serve(now, from.ID, claim))
	}
}

func (c *Campus) serveShare(now peer.Time, from peer.Identity, share uplink.Share, _ rpc.Respond) {
	if usher, found := c.labAt(0); found && usher.ID == from.ID && c.Transport != nil {
		c.Transport.Allow(c.lab.Hear(now, share))
	}
}
