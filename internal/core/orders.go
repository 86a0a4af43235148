package core

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyindex"
)

// Host is what the authority's orders need of the disk and the transport. No method may block.
type Host interface {
	// KeepOrder and KeepSheet save what is to be given back to Node.Orders after a restart.
	KeepOrder(member.Order)
	KeepSheet(member.Sheet)
	// Ban makes bodies unreadable at once, and ends their uploads. Storage then deletes the durable copies.
	Ban([]blob.Key)
	// Expel ends the uploads to a member.
	Expel(ring.ID)
}

const (
	// A call waits this long for the node to catch up with the orders. That usually takes one round trip.
	catchUpPatience = 4 * time.Second
	catchUpPoll     = 10 * time.Millisecond
	longestPoll     = catchUpPatience / 2
	// putsPatience is a few round trips, which a put's deadline can spare.
	putsPatience = 200 * time.Millisecond
)

var (
	// ErrCatchingUp ends a call that has waited for the orders in vain.
	ErrCatchingUp = errors.New("this node is still fetching the authority's orders: retry in a moment")
	// ErrOffline is the answer for a cached copy at a node that has compared orders with nobody since it started or woke.
	ErrOffline = errors.New("this node has reached no other since it started or woke, so it cannot tell whether this was taken down: " +
		"connect it, and follow a course to read it with no network")
)

func (n *Node) obey(now peer.Time, order member.Order) {
	switch order.Kind {
	case member.Revoke:
		for _, id := range order.Nodes() {
			n.Revoked = n.Revoked || id == n.Link.Credential.ID
			n.Link.Revoke(id)
			n.config.Host.Expel(id)
			n.Overlay.Forget(now, id)
			n.Storage.Freeing.Review(id)
			if order.Ends() == member.NeverExpires { // else it is a reader, which has no copies and no votes
				n.Storage.Revoke(now, id, order.Time())
			}
		}
	case member.Lapse:
		n.Orders.Notify(now, n.Link.ShutOutBy(now, order), order)
		n.Link.Lapse(order.Ends())
	case member.Door, member.Rekey:
		n.Orders.Notify(now, n.Link.ShutOutBy(now, order), order)
		for _, id := range n.Link.TakeKeys(order) {
			n.config.Host.Expel(id)
		}
		if order.Kind == member.Rekey {
			n.Storage.Freeing.Review(order.Node())
		}
	case member.Takedown:
		banned := slices.DeleteFunc(order.Keys(), blob.Key.IsOfNothing) // every empty file of every course is that blob
		n.config.Host.Ban(banned)
		for _, key := range banned {
			n.Storage.Inventory.Ban(key) // its record stays, so keepers agree whether or not they have the order yet
		}
	case member.WriteOff, member.LegacyWriteOff:
		n.writeOffs.Add(order)
		n.Storage.Blobs.WriteOffs = n.writeOffs.Total()
		for _, id := range order.Nodes() {
			n.Storage.WriteOff(now, id, order.Time())
		}
	case member.Summons:
		n.Storage.Attend(now, peer.Contact{ID: order.Node(), Addr: order.Addr()})
	case member.Abandon:
		n.Storage.Abandon(now, order.Spans(), keyindex.Ruling{})
	case member.Replace:
		n.Storage.Abandon(now, order.Spans(), keyindex.Ruling{Replaced: order.Issued})
	case member.Afresh:
		n.Storage.Abandon(now, order.Spans(), keyindex.Ruling{Afresh: order.Issued})
	case member.RollCall:
		n.Storage.RollCalled(now, order.Runs(), order.Time())
	case member.Vouch:
		n.Storage.Vouch(order.Runs())
		n.Storage.BringRecords(now)
	case member.StandingVouch:
		n.Storage.VouchAlways(order.Issued)
	case member.Withdrawal:
		n.Storage.WithdrawVouch(order.Withdrawn())
	case member.DefaultQuota, member.MemberQuota:
		n.Storage.Quotas.Take(order.Quota())
	case member.SetWait:
		n.Storage.Freeing.SetWait(order.Wait())
	case member.Close:
		n.Storage.Freeing.Close(order.Closure(), order.Time())
	case member.Found:
		n.Founded, n.Storage.Index.Founder = true, order.Founder
	}
}

// overheard tells the orders who speaks to a layer. Gossip is the first sign that a member is in reach.
type overheard struct {
	peer.Layer
	node *Node
}

func (l overheard) Receive(now peer.Time, from peer.Identity, message []byte) {
	l.node.detours.overhear(now, from.Contact)
	l.Layer.Receive(now, from, message)
	if n := l.node; n.Orders != nil && from.ID != n.Link.Credential.ID {
		n.Orders.Overhear(now, from.Contact)
	}
}

// calling is link.Link.Calling. A node that starts taps at its join addresses before it sends them a hello.
func (n *Node) calling(now peer.Time) (waiting, challenged bool) {
	waiting, challenged = n.Link.Calling(now)
	return waiting || n.Overlay.IsAtTheDoor(now), challenged
}

// signs counts what shows, before any session, that somebody is there.
func (n *Node) signs() int64 {
	if n.config.Pongs == nil {
		return n.taps
	}
	return n.taps + n.config.Pongs()
}

// CatchUp holds a client back while the node may be missing a general order. It calls done once.
func (n *Node) CatchUp(now peer.Time, done func(peer.Time, error)) {
	n.awaitOrders(now, catchUpPatience, n.Orders.Briefed, done)
}

// CatchUpOn also waits while the node may be missing the takedown of one key.
func (n *Node) CatchUpOn(now peer.Time, key blob.Key, done func(peer.Time, error)) {
	n.awaitOrders(now, catchUpPatience, func(now peer.Time) bool { return n.Orders.InformedOf(now, key) }, done)
}

// CatchUpOnFollowed is CatchUpOn for a key of a followed course, which is to open at once where nobody answers, or hardly anybody.
func (n *Node) CatchUpOnFollowed(now peer.Time, key blob.Key, done func(peer.Time, error)) {
	n.awaitOrders(now, catchUpPatience, func(now peer.Time) bool { return n.Orders.MayServeFollowed(now, key, n.heardAt) }, done)
}

// IsHopeless reports to a client that no other node can be asked, since the link has not even brought the general orders.
func (n *Node) IsHopeless(now peer.Time) bool {
	return !n.Orders.Briefed(now) && n.Orders.IsPoor(now, n.heardAt)
}

// CatchUpOnMembers is CatchUp, but also waits while the node may be missing an order about some members.
func (n *Node) CatchUpOnMembers(now peer.Time, ids []ring.ID, done func(peer.Time, error)) {
	n.awaitOrders(now, catchUpPatience, func(now peer.Time) bool {
		ids = slices.DeleteFunc(ids, func(id ring.ID) bool { return n.Orders.InformedAbout(now, id) })
		return len(ids) == 0
	}, done)
}

// CatchUpOnCached is CatchUpOn for a key of which the node has only a cached copy. That is not served for want of a network.
func (n *Node) CatchUpOnCached(now peer.Time, key blob.Key, done func(peer.Time, error)) {
	n.CatchUpOn(now, key, func(now peer.Time, err error) {
		if err == nil && !n.Orders.MayServeCached(now, key) {
			err = ErrOffline
		}
		done(now, err)
	})
}

// awaitOrders counts no gap between two polls as over longestPoll, so that a sleep does not use its patience up.
// Nor does the time in which the node finds out that nobody else will answer.
func (n *Node) awaitOrders(now peer.Time, patience time.Duration, knows func(peer.Time) bool, done func(peer.Time, error)) {
	switch {
	case knows(now) || n.Orders.Offline(now):
		done(now, nil)
	case patience <= 0 && !n.Orders.AwaitsTheSilent(now):
		done(now, ErrCatchingUp)
	default:
		n.Orders.Hasten(now)
		n.alarms.Set(now+catchUpPoll, func(later peer.Time) { n.awaitOrders(later, patience-min(later-now, longestPoll), knows, done) })
	}
}
