// Package keepers maintains a node's picture of the keepers around it: the members that store blobs.
//
// A keeper runs a second T-Man view, ranked like the ring's but of keepers alone. Other nodes may outnumber
// keepers fifty to one, so they verify nobody: they copy the list from a keeper nearby.
package keepers

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/topology"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// shape has two spares a side, so that a keeper still knows all of its windows while it replaces a neighbour.
// Storage rests on this view, so its repairs do not wait for the budget, and hearsay gets a third try:
// a live keeper that is wrongly dropped leaves a hole until somebody has newer word of it, or until its pardon.
// That comes at twice the time in which every keeper misses one that is really dead.
var shape = topology.Shape{Kind: gossip.Keeper, Side: peer.WindowSize + 2, Batch: 8, Parallel: 6, Tries: 3, Pardon: 20 * time.Second}

const (
	// newsPause spaces announcements, each of which goes to the whole view.
	newsPause = time.Second
	// fillTime is the longest that a new keeper waits for its view to fill before it relies on it.
	fillTime = 1500 * time.Millisecond
)

// Keepers is one node's picture.
type Keepers struct {
	port    *gossip.Port
	rumours gossip.Rumours
	graves  gossip.Tombstones // of peers that are silent, or that are keepers no longer

	view     *topology.View // nil unless the node is a keeper
	filling  bool           // the view is new, and the copy is still the better guide
	filledBy peer.Time
	roleNews bool
	newsAt   peer.Time // when it may next announce

	copier    copier
	followers followers

	current peer.Keepers
	version uint64
	madeOf  ingredients
}

// ingredients is all that current depends on.
type ingredients struct {
	self        peer.Info
	view        *topology.View
	filling     bool
	viewChanges uint64
	copies      uint64
}

// New makes the picture of a node that knows no keeper, and does not act as one until Keep.
func New(port *gossip.Port, rumours gossip.Rumours) *Keepers {
	k := &Keepers{port: port, rumours: rumours, newsAt: port.Started}
	k.copier = copier{port: port, graves: &k.graves, pollAt: port.Started, pause: minPause}
	return k
}

// Keep starts or stops the node's own view, to follow its role. A new view starts from the keepers among the ring neighbours.
func (k *Keepers) Keep(now peer.Time, keeper bool, neighbours func() []peer.Info) {
	switch {
	case keeper && k.view == nil:
		k.view = topology.NewView(shape, k.port, k.rumours, &k.graves)
		k.filling, k.filledBy = true, now+fillTime
		k.port.WakeAt(k.filledBy)
		for _, info := range neighbours() {
			k.Offer(gossip.Descriptor{Info: info, Heard: now}, info.ID)
		}
		for _, d := range k.copier.known() {
			k.view.Offer(d, d.ID)
		}
	case !keeper && k.view != nil:
		known := k.Current()
		for range 2 { // whoever misses this has no other reason to ask, and finds out a round later
			k.view.Announce(now, gossip.KeeperNews)
		}
		k.view, k.filling, k.roleNews = nil, false, false
		k.copier.restart(now, known)
	}
}

// RoleChanged has the view told that the node is more or less stable, or has another weight.
func (k *Keepers) RoleChanged() { k.roleNews = k.view != nil }

// Busy reports whether the node is still forming its first picture.
func (k *Keepers) Busy() bool {
	if k.view != nil {
		return k.filling
	}
	return k.copier.busy()
}

// Current is the picture. Each change makes a new list, so the caller may keep this one.
func (k *Keepers) Current() peer.Keepers {
	now := ingredients{self: k.port.Self, view: k.view, filling: k.filling, copies: k.copier.copies}
	if k.view != nil {
		now.viewChanges = k.view.Changes()
	}
	if now != k.madeOf {
		k.madeOf = now
		if fresh := k.compose(); fresh.Arc != k.current.Arc || fresh.Copied != k.current.Copied || !slices.Equal(fresh.List, k.current.List) {
			k.current = fresh
			k.version++
		}
	}
	return k.current
}

// Version changes whenever Current does.
func (k *Keepers) Version() uint64 {
	k.Current()
	return k.version
}

func (k *Keepers) compose() peer.Keepers {
	self := k.port.Self
	picture := peer.Keepers{Arc: k.copier.arc(), List: k.copier.others(), Copied: true}
	if k.view != nil && !k.filling {
		picture = peer.Keepers{Arc: k.view.Arc(), List: k.view.Peers()}
	}
	if k.view != nil {
		picture.List = append(picture.List, self)
	}
	sortFrom(picture.Arc.First, picture.List)
	return picture
}

func sortFrom(first ring.ID, list []peer.Info) {
	slices.SortFunc(list, func(a, b peer.Info) int { return cmp.Compare(first.DistanceTo(a.ID), first.DistanceTo(b.ID)) })
}

// Window lists the keepers from a target that the node owns. There is no member, and so no keeper,
// between the two, which is why the owner can answer without another hop.
func (k *Keepers) Window(target ring.ID) []peer.Info {
	picture := k.Current()
	if !picture.Arc.Contains(target) {
		target = k.port.Self.ID
	}
	return picture.From(target, peer.WindowSize)
}

// Hint names the first keeper after a ring neighbour. Hints lead newcomers to a keeper, however few those
// are, and bring the keepers of two rings together once the rings have merged.
func (k *Keepers) Hint(now peer.Time, neighbour ring.ID) (gossip.Descriptor, bool) {
	picture := k.Current()
	if !picture.Arc.Contains(neighbour + 1) {
		neighbour = k.port.Self.ID
	}
	i := picture.Index(neighbour + 1)
	if i == len(picture.List) && picture.Arc.IsWhole() {
		i = 0
	}
	if i == len(picture.List) || picture.List[i].ID == k.port.Self.ID {
		return gossip.Descriptor{}, false
	}
	return gossip.Descriptor{Info: picture.List[i], Heard: now - listAge}, true
}

// Heard takes the word of any peer that has sent a message.
func (k *Keepers) Heard(now peer.Time, m *gossip.Message) {
	switch keeper := m.Standing == gossip.Member && m.Role.Keeper; {
	case m.Standing == gossip.Untested, m.Standing == gossip.Clone:
	case !keeper:
		if k.view != nil || m.Kind == gossip.CopyReply {
			k.Drop(now, m.From.ID)
		}
	case k.view != nil:
		k.view.Heard(now, m)
	default:
		k.copier.offer(gossip.Descriptor{Info: m.From, Heard: now}, m.From.ID)
	}
}

// Offer considers a peer that somebody has spoken of.
func (k *Keepers) Offer(d gossip.Descriptor, from ring.ID) {
	switch {
	case k.view == nil:
		if d.Keeper {
			k.copier.offer(d, from)
		}
	case d.Keeper:
		k.view.Offer(d, from)
	default:
		k.view.Compare(d)
	}
}

// Doubt checks on a keeper.
func (k *Keepers) Doubt(now peer.Time, id ring.ID) {
	if k.view != nil {
		k.view.Doubt(now, id)
	} else {
		k.copier.doubt(now, id)
	}
}

// Drop takes out a peer that is no keeper.
func (k *Keepers) Drop(now peer.Time, id ring.ID) {
	if k.view != nil {
		k.view.Drop(now, id)
	} else {
		k.copier.drop(now, id)
	}
}

// Refresh is for a node that has slept or moved.
func (k *Keepers) Refresh(now peer.Time) {
	if k.view != nil {
		k.view.Refresh()
	} else {
		k.copier.refresh(now)
	}
}

// Round does a keeper's exchanges.
func (k *Keepers) Round(now peer.Time) {
	if k.view != nil {
		k.view.Round(now)
	}
}

// Tick handles timeouts.
func (k *Keepers) Tick(now peer.Time) {
	if k.view != nil {
		k.view.Tick(now)
	}
}

// Repair follows up what the latest messages and timeouts have shown.
func (k *Keepers) Repair(now peer.Time) {
	if k.view == nil {
		k.copier.advance(now)
		return
	}
	k.view.Repair(now)
	if k.filling {
		k.filling = now < k.filledBy && !k.view.Complete()
		k.port.WakeAt(max(k.filledBy, now+time.Millisecond))
	}
	// Gossip alone would take a timeout for each step across the view, so whoever first misses a keeper tells all.
	if k.roleNews || k.view.HasNews() {
		if now < k.newsAt {
			k.port.WakeAt(k.newsAt)
			return
		}
		k.roleNews, k.newsAt = false, now+newsPause
		k.view.Announce(now, gossip.KeeperNews)
	}
}

// Receive handles the keepers' exchanges and the copying of lists.
func (k *Keepers) Receive(now peer.Time, m *gossip.Message) {
	switch {
	case m.Kind == gossip.Copy:
		k.serveCopy(now, m)
	case k.view == nil && m.Kind == gossip.CopyReply:
		k.copier.receive(now, m)
	case k.view == nil && m.Kind == gossip.Keeper:
		topology.Decline(now, k.port, m)
	case k.view == nil || m.Kind == gossip.CopyReply || !m.MayStore:
	case m.Kind == gossip.KeeperNews:
		k.view.ReceiveNews(now, m)
	default:
		k.view.Receive(now, m)
	}
}
