package orders

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A slow partner is in reach. So an answer counts however late it is, every wait stretches with the round trips
// that the node has seen, and no timer ends a comparison while a member that has spoken has yet to answer (panel.go).

const (
	// reachTime is the longest round trip: a member that is silent for longer is out of reach. The link gives a handshake no longer.
	reachTime = 6 * time.Second
	// firstHello is how late a node's reachTime may begin. It runs from the first hello, and those that start together spread theirs out.
	firstHello = 2 * time.Second
	// promptTrip is the longest round trip of a link that works well.
	promptTrip = time.Second
	// longestFreeze is the longest sleep of a node that keeps freezing, and its longest time awake.
	longestFreeze = 10 * time.Second
)

// reach is what a node knows of its link and of its sleep.
type reach struct {
	nextPulse     peer.Time
	awakeSince    peer.Time
	freezingSince peer.Time // when the latest row of short sleeps began
	calledAt      peer.Time // when it was first seen to have called anybody since it woke, or awakeSince
	hasCalled     bool
	oldSigns      int64 // those from before awakeSince
	hadAll        bool  // it has been informed, with every list, at some time since then

	heardAt    peer.Time     // when it last had a sign that it is not cut off
	spokenAt   peer.Time     // when any member last spoke, while it was not briefed
	comparedAt peer.Time     // when it last asked a partner that had nothing more
	trip       time.Duration // the longest that an answer has lately taken, at tripAt
	tripAt     peer.Time
}

// A memberDebt is what one member owes to a node that is catching up.
type memberDebt struct {
	debt
	spokeAt peer.Time
}

// noteTrip takes the time that an answer took. The longest of late counts.
func (g *Gossip) noteTrip(now peer.Time, took time.Duration) {
	if took = min(took, reachTime); took >= g.reach.trip || now-g.reach.tripAt > staleAfter {
		g.reach.trip, g.reach.tripAt = took, now
	}
}

// stretch makes a wait long enough for a handshake and an answer.
func (g *Gossip) stretch(wait time.Duration) time.Duration { return max(wait, 2*g.reach.trip) }

// isPatient reports whether a promise that has brought no order still holds. It outlasts the longest search.
func (g *Gossip) isPatient(now peer.Time) bool {
	return now-g.fetch.learntAt <= max(promiseLife, 7*g.reach.trip)
}

// Overhear is told of a member that speaks to another layer. A node that is not briefed asks it for the news, and awaits the answer.
func (g *Gossip) Overhear(now peer.Time, speaker peer.Contact) {
	if g.Briefed(now) {
		return
	}
	if now-g.reach.spokenAt > promiseLife { // a cut has healed
		g.fetch.learntAt = now
	}
	g.reach.spokenAt = now
	if d, isKnown := g.catchUp.debts[speaker.ID]; isKnown && d.debt == settled {
		return
	}
	if !g.downloading() {
		g.askInTurn(now, speaker)
	}
	if g.awaits(speaker.ID) {
		g.catchUp.debts[speaker.ID] = memberDebt{speaking, now}
	}
}

// expect has a node that is catching up count on an answer from a member, unless it has had one.
func (g *Gossip) expect(id ring.ID) {
	if _, isKnown := g.catchUp.debts[id]; !isKnown && !g.isAt(informed) && id != g.config.Self {
		g.catchUp.debts[id] = memberDebt{debt: silent}
	}
}

// noteAcquaintances counts on the members that are no partners yet, since those that are far away are the last to become so.
func (g *Gossip) noteAcquaintances() {
	if !g.isAt(vetting) && g.config.Acquaintances != nil {
		for _, id := range g.config.Acquaintances() {
			g.expect(id)
		}
	}
}

// owed is the best reason that a comparison has to expect another answer. A hello may be to an address where no member is,
// so once there is a witness that counts only for as long as a good link takes.
func (g *Gossip) owed(now peer.Time, p *panel) (owed debt) {
	waiting, challenged := g.calling(now)
	switch hasWitness := len(p.witnesses) > 0; {
	case !hasWitness && (challenged || waiting && now-g.reach.calledAt <= reachTime):
		return speaking
	case challenged || waiting && now-g.reach.calledAt <= promptTrip:
		owed = silent
	}
	for id, d := range g.catchUp.debts {
		switch {
		case d.debt == settled || g.isRevoked(id):
		case d.debt == speaking && now-d.spokeAt <= reachTime && g.isPatient(now):
			return speaking
		default:
			owed = silent
		}
	}
	return owed
}

// calling is Config.Calling, and notes the node's first call.
// Anybody on the path can forge a challenge, so those count only for a while.
func (g *Gossip) calling(now peer.Time) (waiting, challenged bool) {
	waiting, challenged = g.config.Calling(now)
	if !g.reach.hasCalled && now-g.reach.awakeSince <= offlineAfter && (waiting || len(g.asks) > 0) {
		g.reach.calledAt, g.reach.hasCalled = min(now, g.reach.awakeSince+firstHello), true
	}
	return waiting, challenged && now-g.reach.awakeSince <= staleAfter
}

// wake begins the comparison anew. Answers to earlier asks still bring orders, but say nothing of the time since.
func (g *Gossip) wake(now peer.Time) {
	if now-g.reach.nextPulse > longestFreeze || g.reach.nextPulse-g.reach.awakeSince > longestFreeze || g.reach.freezingSince == peer.Never {
		g.reach.freezingSince = now
	}
	for len(g.asks) > 0 {
		g.giveUpOn(0)
	}
	g.reach.nextPulse, g.reach.awakeSince, g.reach.calledAt, g.reach.hasCalled = now, now, now, false
	g.reach.oldSigns, g.reach.hadAll = g.signs(), false
	g.fallBehind(now)
}

// keepsUp reports whether the node has kept freezing for a while, and still compares orders. It may never be awake for a
// whole comparison, but it lags no more than a node on a slow link. So it works for other nodes, or it would repair nothing.
func (g *Gossip) keepsUp(now peer.Time) bool {
	return g.reach.comparedAt >= g.reach.freezingSince && g.reach.awakeSince-g.reach.freezingSince > longestFreeze && now-g.reach.comparedAt <= staleAfter &&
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
	return g.InformedOf(now, key) || g.reach.hadAll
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

// AwaitsTheSilent reports that only members who have given no sign of life hold the node up, which ends by itself within reachTime.
func (g *Gossip) AwaitsTheSilent(now peer.Time) bool {
	if all := &g.catchUp.all; all.isOpen {
		return !g.Informed(now) && g.hasHeardAllBut(now, 0) && now-all.openedAt <= reachTime
	}
	return now-max(g.reach.awakeSince, g.reach.spokenAt, g.reach.heardAt) > offlineAfter && now-g.reach.calledAt <= reachTime
}

// hasHeardAllBut reports whether a node would be informed if it had only some patience with the silent.
func (g *Gossip) hasHeardAllBut(now peer.Time, patience time.Duration) bool {
	all := &g.catchUp.all
	return !g.lacks() && !g.expects(bottom) && !g.lists.isBehind(now) && g.judge(now, all, g.owed(now, all), patience) == answered
}

// Offline reports that the node has tried for some seconds to catch up, and nobody is in reach. Its own user may
// then read its followed courses and its durable copies. One that has had a sign is still finding its way, for as long as one that is challenged.
func (g *Gossip) Offline(now peer.Time) bool {
	return g.hearsNobody(now) && (g.signs() == g.reach.oldSigns || now-g.reach.awakeSince > staleAfter)
}

// Unanswered reports that the node is Offline, or may well be: it has called since it started or woke, and has had no sign of anybody
// for longer than a good link takes. Its user's followed courses wait no longer, though a very slow answer may yet bring a takedown.
func (g *Gossip) Unanswered(now peer.Time) bool {
	if isOffline := g.Offline(now); isOffline || g.Informed(now) {
		return isOffline
	}
	_, challenged := g.config.Calling(now)
	hasSign := challenged || max(g.reach.spokenAt, g.reach.heardAt) > g.reach.awakeSince || g.signs() != g.reach.oldSigns
	return !hasSign && now-g.reach.calledAt > promptTrip
}

func (g *Gossip) signs() int64 {
	if g.config.Signs == nil {
		return 0
	}
	return g.config.Signs()
}

func (g *Gossip) hearsNobody(now peer.Time) bool {
	patience := g.stretch(offlineAfter)
	if g.lacks() {
		patience = staleAfter
	}
	if g.Informed(now) {
		return false
	}
	owed := g.owed(now, new(panel))
	isEarly := (g.reach.hasCalled || owed == silent) && now-g.reach.calledAt <= reachTime // one that has its sessions asks without a hello
	return now-max(g.reach.awakeSince, g.reach.heardAt) > patience && owed != speaking && !isEarly
}
