package campus

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
)

const (
	// A machine of this campus is late after usualPatience. One that may well have left, or that another has found late, gets half.
	usualPatience = 200 * time.Millisecond
	// fullPatience is for one that is known to be there, as when it is this node's own Wi-Fi that queues.
	fullPatience = time.Second
	// After maxSolitaryWait a reader hails all of a key's homes at once, for lastPatience. So a dead campus takes under half of a get's two seconds.
	maxSolitaryWait, lastPatience = 300 * time.Millisecond, 400 * time.Millisecond
	// A silent machine is passed over until the roster will have struck it off, and a liar for much longer.
	silentFor, liarFor = 3 * time.Second, 10 * time.Minute
	// maxShunned is more than fail within those times on any campus.
	maxShunned = 1024
)

// patience is how long a machine of this campus may say nothing: five round trips, if those are slow.
func (c *Campus) patience(now peer.Time) time.Duration {
	if c.Peers.Congested(now) {
		return fullPatience
	}
	return min(max(usualPatience, 10*c.Peers.OneWay(c.Self.Campus)), fullPatience)
}

type shunning struct {
	until peer.Time
	liar  bool
}

func (c *Campus) shuns(now peer.Time, id ring.ID) bool { return now < c.shunned[id].until }

func (c *Campus) knowsLiar(now peer.Time, id ring.ID) bool {
	return c.shuns(now, id) && c.shunned[id].liar
}

func (c *Campus) shun(now peer.Time, id ring.ID, s shunning) {
	if len(c.shunned) >= maxShunned {
		maps.DeleteFunc(c.shunned, func(_ ring.ID, s shunning) bool { return now >= s.until })
	}
	if len(c.shunned) < maxShunned && s.until > c.shunned[id].until {
		c.shunned[id] = s
	}
	c.followHomes(now)
}

func (c *Campus) noteSilent(now peer.Time, id ring.ID) {
	c.shun(now, id, shunning{until: now + silentFor})
}

func (c *Campus) noteHeard(id ring.ID) {
	c.deserted = false
	if !c.shunned[id].liar {
		delete(c.shunned, id)
	}
}

// probe finds out which of some machines are silent, and then calls done. It reports false, and does nothing, if that cannot be afforded.
func (c *Campus) probe(now peer.Time, machines []peer.Contact, done func(peer.Time)) bool {
	unasked := slices.DeleteFunc(slices.Clone(machines), func(m peer.Contact) bool { return c.probes[m.ID] != nil })
	if c.Peers.Lagging(now) || !c.Peers.AffordFor(now, true, len(unasked)) {
		return false
	}
	left := len(machines)
	settle := func(now peer.Time) {
		if left--; left == 0 {
			done(now)
		}
	}
	for _, to := range machines {
		c.hail(now, to, c.patience(now)/2, settle)
	}
	return true
}

// findAny passes on the first of some homes to answer, which will name a better one if there is any. If none answers, the get crosses.
func (v *Visit) findAny(now peer.Time, homes []peer.Contact, found func(peer.Time, peer.Contact)) {
	isCurrent, left, patience := v.beginCall(), len(homes), v.patience(now)
	if !v.deserted {
		patience = max(patience, lastPatience)
	}
	for _, home := range homes {
		v.hail(now, home, patience, func(now peer.Time) {
			switch left--; {
			case !isCurrent():
			case !v.shuns(now, home.ID):
				v.found = home.ID
				found(now, home)
			case left == 0:
				v.deserted, v.triedHolder = v.deserted || v.isHelped(), true
				v.cross(now)
			}
		})
	}
}

// hail calls settle once a machine has answered, or has been shunned for its silence.
func (c *Campus) hail(now peer.Time, to peer.Contact, patience time.Duration, settle func(peer.Time)) {
	if c.probes[to.ID] = append(c.probes[to.ID], settle); len(c.probes[to.ID]) > 1 {
		return
	}
	rpc.CallNear(c.Calls, now, to, rpc.Hail, patience, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
		if reply.OK {
			c.noteHeard(to.ID)
		} else {
			c.noteSilent(now, to.ID)
		}
		waiting := c.probes[to.ID]
		delete(c.probes, to.ID)
		for _, settle := range waiting {
			settle(now)
		}
	})
}
