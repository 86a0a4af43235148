package node

import (
	"context"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// A node that has no datagram for so long is cut off. While a get is being tried, somebody answers every second.
// An idle node has only its exchanges of orders, and one of those may be lost.
const busySilence, idleSilence = 4 * time.Second, 12 * time.Second

// silence is when the node has had no datagram from anybody. It is only touched inside loop.enter.
type silence struct {
	heardAt  peer.Time
	from, to peer.Time // the last that outlasted busySilence, and has ended
}

func (s *silence) hear(now peer.Time) {
	if now-s.heardAt > busySilence {
		s.from, s.to = s.heardAt, now
	}
	s.heardAt = now
}

// longestSince is exact only above busySilence.
func (s *silence) longestSince(now, since peer.Time) time.Duration {
	return max(now-max(s.heardAt, since), s.to-max(s.from, since))
}

// hearsNobody runs inside loop.enter. A node that has just woken is not informed, so its sleep is no silence.
func (n *Node) hearsNobody(now peer.Time) bool {
	orders := n.core.Orders
	return orders.Unanswered(now) || orders.Informed(now) && !orders.IsAlone() && now-n.silence.heardAt > idleSilence
}

// WasCutOff implements names.Node.
func (n *Node) WasCutOff(since time.Time) (was bool) {
	span := time.Since(since)
	n.loop.enter(func(now peer.Time) {
		was = n.hearsNobody(now) || n.core.IsHopeless(now) || n.silence.longestSince(now, now-span) > busySilence
	})
	return was && !n.siteIsInReach()
}

// FollowedIsTakenDown implements follows.Host.
func (n *Node) FollowedIsTakenDown(ctx context.Context, key blob.Key) (bool, error) {
	if isDown, _ := n.siteRules(ctx, key, true); isDown {
		return true, nil
	}
	_, err := await(ctx, n, func(now peer.Time, done func(peer.Time, error)) { n.core.CatchUpOnFollowed(now, key, done) })
	return n.shelf.IsBanned(key), err
}
