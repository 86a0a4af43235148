package orders

import (
	"maps"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A slow partner is in reach. So an answer counts however late it is, every wait stretches with the round trips
// that the node has seen, and no timer ends a comparison while a member that has spoken has yet to answer.

const (
	// reachTime is the longest round trip: a member that is silent for longer is out of reach. The link gives a handshake no longer.
	reachTime = 6 * time.Second
	// firstHello is how late a node's first hello may leave, since those that start together spread theirs out. Its reachTime runs from then.
	firstHello = 2 * time.Second
	// promptTrip is the longest round trip of a link that works well.
	promptTrip = time.Second
	// longestFreeze is the longest sleep of a node that keeps freezing, and its longest time awake.
	longestFreeze = 10 * time.Second
)

// noteTrip takes the time that an answer took. The longest of late counts.
func (g *Gossip) noteTrip(now peer.Time, took time.Duration) {
	if took = min(took, reachTime); took >= g.trip || now-g.tripAt > staleAfter {
		g.trip, g.tripAt = took, now
	}
}

// stretch makes a wait long enough for a handshake and an answer.
func (g *Gossip) stretch(wait time.Duration) time.Duration { return max(wait, 2*g.trip) }

// isPatient reports whether a promise that has brought no order still holds. It outlasts the longest search.
func (g *Gossip) isPatient(now peer.Time) bool { return now-g.learntAt <= max(promiseLife, 7*g.trip) }

// Overhear is told of a member that speaks to another layer. A node that is not briefed asks it for the news, and awaits the answer.
func (g *Gossip) Overhear(now peer.Time, speaker peer.Contact) {
	if g.Briefed(now) {
		return
	}
	if now-g.spokenAt > promiseLife { // a cut has healed
		g.learntAt = now
	}
	if g.spokenAt = now; !g.downloading() && !g.answered[speaker.ID] {
		g.askInTurn(now, speaker)
	}
	if g.awaits(speaker.ID) && !g.answered[speaker.ID] {
		g.owing[speaker.ID] = now
	}
}

// isOwed reports whether an answer may still be on its way from a member in reach.
func (g *Gossip) isOwed(now peer.Time) bool {
	maps.DeleteFunc(g.owing, func(_ ring.ID, spokeAt peer.Time) bool { return now-spokeAt > reachTime })
	waiting, challenged := g.config.Calling(now)
	awake := now - g.awakeSince // which bounds the wait, as anybody on the path can forge a challenge
	if !g.hasCalled && awake <= firstHello {
		g.calledAt, g.hasCalled = now, waiting || len(g.asks) > 0
	}
	return len(g.owing) > 0 && g.isPatient(now) || waiting && now-g.calledAt <= reachTime || challenged && awake <= staleAfter
}

// wake begins the comparison anew. Answers to earlier asks still bring orders, but say nothing of the time since.
func (g *Gossip) wake(now peer.Time) {
	if now-g.nextPulse > longestFreeze || g.nextPulse-g.awakeSince > longestFreeze || g.freezingSince == peer.Never {
		g.freezingSince = now
	}
	for len(g.asks) > 0 {
		g.giveUpOn(0)
	}
	g.nextPulse, g.awakeSince, g.calledAt, g.hasCalled = now, now, now, false
	g.oldPongs, g.hadAll = g.pongs(), false
	g.fallBehind(now)
}

// keepsUp reports whether the node has kept freezing for a while, and still compares orders. It may never be awake for a
// whole comparison, but it lags no more than a node on a slow link. So it works for other nodes, or it would repair nothing.
func (g *Gossip) keepsUp(now peer.Time) bool {
	return g.comparedAt >= g.freezingSince && g.awakeSince-g.freezingSince > longestFreeze && now-g.comparedAt <= staleAfter &&
		!g.lacks() && !g.lists.isBehind(now)
}

// MayOffer is InformedOf for a blob that goes to another node, which checks the key against its own orders too.
// Only a durable copy, which may be the last, leaves a node that has not compared orders since it woke.
func (g *Gossip) MayOffer(now peer.Time, key blob.Key, isDurable bool) bool {
	return g.InformedOf(now, key) || isDurable && g.keepsUp(now)
}

// MayServeCached reports whether the node's own user may have a copy that is only cached. Silence and delay look alike,
// so that takes a comparison since the node started or woke, however long it is Offline. A cut that comes later does not undo it.
func (g *Gossip) MayServeCached(now peer.Time, key blob.Key) bool {
	return g.InformedOf(now, key) || g.hadAll
}

// Guard returns a layer that hears nothing until the node is briefed, unless it keeps up. To others it is still asleep,
// which is always safe. It then hears each member once that is vetted. The layer must hand out no blob without MayOffer.
func (g *Gossip) Guard(layer peer.Layer) peer.Layer { return guarded{layer, g} }

type guarded struct {
	peer.Layer
	gossip *Gossip
}

func (l guarded) Receive(now peer.Time, from peer.Identity, message []byte) {
	g := l.gossip
	if g.Briefed(now) {
		if g.heard(now); !g.InformedAbout(now, from.ID) {
			g.hold(now, l.Layer, from, message)
			return
		}
	} else if g.Overhear(now, from.Contact); !g.keepsUp(now) {
		g.unread(from)
		return
	}
	l.Layer.Receive(now, from, message)
}

func (g *Gossip) unread(from peer.Identity) {
	if g.config.Unread != nil {
		g.config.Unread(from.Cost)
	}
}

// SeemsAlone reports that nobody has spoken for some seconds, and the node will be Offline unless a first answer is on its way.
func (g *Gossip) SeemsAlone(now peer.Time) bool {
	return now-max(g.awakeSince, g.spokenAt, g.heardAt) > offlineAfter && now-g.calledAt <= reachTime
}

// Offline reports that the node has tried for some seconds to catch up, and nobody is in reach. Its own user may
// then read its followed courses and its durable copies. One that gets answers by TCP is still finding its way, for as long as one that is challenged.
func (g *Gossip) Offline(now peer.Time) bool {
	return g.hearsNobody(now) && (g.pongs() == g.oldPongs || now-g.awakeSince > staleAfter)
}

// Unanswered reports that the node is Offline, or may well be: it has called since it started or woke, and has had no sign of anybody
// for longer than a good link takes. Its user's followed courses wait no longer, though a very slow answer may yet bring a takedown.
func (g *Gossip) Unanswered(now peer.Time) bool {
	if isOffline := g.Offline(now); isOffline || g.Informed(now) {
		return isOffline
	}
	_, challenged := g.config.Calling(now)
	hasSign := challenged || max(g.spokenAt, g.heardAt) > g.awakeSince || g.pongs() != g.oldPongs
	since := g.awakeSince // a node that remembers nobody first enquires at its join addresses, which takes no call
	if g.hasCalled {
		since = g.calledAt
	}
	return !hasSign && now-since > promptTrip
}

// IsAlone reports whether the node has founded a network, and has never had a partner.
func (g *Gossip) IsAlone() bool { return g.alone }

func (g *Gossip) pongs() int64 {
	if g.config.Pongs == nil {
		return 0
	}
	return g.config.Pongs()
}

func (g *Gossip) hearsNobody(now peer.Time) bool {
	patience := g.stretch(offlineAfter)
	if g.lacks() {
		patience = staleAfter
	}
	isEarly := g.hasCalled && now-g.calledAt <= reachTime // one that wakes with its sessions asks without a hello
	return !g.Informed(now) && now-max(g.awakeSince, g.heardAt) > patience && !g.isOwed(now) && !isEarly
}
