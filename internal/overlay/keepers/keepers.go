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
	"driftwood/internal/overlay/tman"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// side has two spares, so that a keeper still knows all of its windows while it replaces a neighbour.
const side = peer.WindowSize + 2

// Storage waits for this view, and drafts laptops if it has holes.
// Hearsay gets a third try, since a live keeper that is wrongly dropped leaves a hole until its pardon.
var shape = tman.Shape{
	Kind: gossip.Keeper, Admits: func(p peer.Info) bool { return p.Keeper },
	Calm: 2, Sweep: gossip.Trickle{Brisk: 20 * time.Second, Longest: 15 * time.Second},
	Burst: 2 * side, Meets: 4, Backlog: 4, Priority: upkeep.Ring, Tries: 8, HearsayTries: 3,
}

// changeTime is the longest that a new keeper waits for its view to fill before it relies on it,
// and that one that has resigned takes to tell its view.
const changeTime = 5 * time.Second

// listAge is the age given to a keeper that is named from a list. A dead one may stay listed about that long.
const listAge = 10 * time.Second

// Host is the rest of the node.
type Host interface {
	tman.Host
	// Relays reports whether keepers are too few to give their lists to all. Relay then names a member to copy from, unless a keeper is to be.
	Relays(now peer.Time) bool
	Relay(now peer.Time) (peer.Info, bool)
}

// Keepers is one node's picture.
type Keepers struct {
	port *gossip.Port
	host Host

	view    *tman.Nearest // nil unless the node is a keeper, or is still telling the others that it was
	keeping bool
	// changing is set while the view is new or on its way out. The copy is then the better guide.
	changing  bool
	changedBy peer.Time

	othersRanOn bool        // some keeper has not restarted with this one
	remembered  []peer.Info // the keepers of an earlier run, until the node has a view

	cards       map[ring.ID]peer.Card // see cards.go
	cardChanges uint64

	copier    copier
	followers line
	resting   resting

	current peer.Keepers
	version uint64
	madeOf  ingredients
}

// ingredients is all that current depends on.
type ingredients struct {
	self              peer.Info
	view              *tman.Nearest
	keeping, changing bool
	viewChanges       uint64
	copies            uint64
	cardChanges       uint64
}

// New makes the picture of a node that knows no keeper, and does not act as one until Keep.
// It finds its first keeper through a neighbour on the ring.
func New(port *gossip.Port, host Host, neighbour func(keeper bool) (peer.Info, bool), remembered []peer.Info) *Keepers {
	c := copier{port: port, neighbour: neighbour, relay: relay{pick: host.Relay}, pollAt: port.Started, pause: minPause, search: firstSearch}
	k := &Keepers{port: port, host: host, copier: c, remembered: remembered, cards: map[ring.ID]peer.Card{}}
	port.TakesCard = k.takesCard
	return k
}

// Keep starts or stops the node's own view, to follow its role. A new view starts from the keepers that the node knows.
func (k *Keepers) Keep(now peer.Time, keeper bool) {
	if keeper != k.keeping {
		k.change(now, keeper)
	}
	if k.changing {
		inCompany := slices.ContainsFunc(k.host.Known(), func(t tman.Table) bool { return len(t) > 0 })
		k.changing = now < k.changedBy && (!k.keeping || k.view.Busy() || inCompany && !k.view.Settled())
	}
	if !k.changing && !k.keeping {
		k.view = nil
	}
	k.wakeFollowers(now)
}

func (k *Keepers) change(now peer.Time, keeper bool) {
	if !keeper {
		known := k.Current()
		list := known.From(k.port.Self.ID+1, len(known.List))
		k.copier.set(list[:min(len(list), copySize)], known.Arc.IsWhole() && len(list) <= copySize)
		k.copier.source, k.copier.asked, k.copier.pollAt = peer.Contact{}, 0, now+minPause
	}
	if k.view == nil {
		k.view = tman.NewNearest(now, shape, side, k.port, k.host)
		known := slices.Concat(k.copier.list, k.remembered)
		k.remembered = nil
		for _, t := range k.host.Known() {
			known = append(known, t.Infos()...)
		}
		for _, info := range known {
			k.view.Offer(now, gossip.Descriptor{Info: info, Heard: now}, info.ID)
		}
	}
	k.view.Refresh(now)
	k.keeping, k.changing, k.changedBy = keeper, true, now+changeTime
	k.port.WakeAt(now)
}

// Members is the node's own view, if it has one.
func (k *Keepers) Members() tman.Table {
	if k.view == nil {
		return nil
	}
	return k.view.Members()
}

// Busy reports whether the node is still forming its first picture.
func (k *Keepers) Busy() bool {
	return len(k.Current().List) < peer.WindowSize && (k.changing || !k.keeping && len(k.copier.list) == 0)
}

// Current is the picture. Each change makes a new list, so the caller may keep this one.
func (k *Keepers) Current() peer.Keepers {
	now := ingredients{self: k.port.Self, view: k.view, keeping: k.keeping, changing: k.changing, copies: k.copier.copies, cardChanges: k.cardChanges}
	if k.view != nil {
		now.viewChanges = k.view.Changes()
	}
	if now != k.madeOf {
		hasOtherCards := now.cardChanges != k.madeOf.cardChanges
		k.madeOf = now
		if fresh := k.compose(); hasOtherCards || fresh.Arc != k.current.Arc || fresh.Copied != k.current.Copied || !slices.Equal(fresh.List, k.current.List) {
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
	picture := k.copier.picture()
	if k.keeping && !k.changing {
		picture = peer.Keepers{Arc: k.view.Arc(), List: k.view.Members().Infos()}
	}
	if k.keeping {
		picture.List = append(picture.List, self)
	}
	picture.Drained, picture.Cards = k.copier.drained.ids(), k.cards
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

// Lost reports whether the node has no keeper to copy from. A guest, which has no ring neighbours to name one,
// must then be given one by Suggest. That waits for its turn, or the longer the keepers' lines were, the more often it would call.
func (k *Keepers) Lost(now peer.Time) bool {
	return k.copier.source.ID == 0 && (k.copier.isAtALoss() || k.copier.pollAt <= now+minPause)
}

// Suggest names keepers of which any should know the node's list. If it names none, only a poll of that list can show that all have gone.
func (k *Keepers) Suggest(now peer.Time, keepers []peer.Info) {
	if len(keepers) == 0 {
		keepers = k.copier.list
	}
	if len(keepers) > 0 && k.Lost(now) {
		if keeper := keepers[k.port.Rand.IntN(len(keepers))]; gossip.Dialable(keeper.Addr) {
			k.copier.source, k.copier.lot = keeper.Contact, uint8(k.port.Rand.Uint32()) // a lab of clones has one id
			k.copier.pollBy(now)
		}
	}
}

// Heard takes the word of any peer that has sent a message.
func (k *Keepers) Heard(now peer.Time, m *gossip.Message) {
	if m.From.Keeper && k.keeping && k.port.Restarting(now) {
		k.spreadFirstContacts(m)
	}
	if k.noteDrain(m); k.view != nil {
		k.view.Heard(now, m)
		k.noteCard(now, m)
	}
	if !k.keeping && m.Standing == gossip.Member && m.From.Keeper {
		k.copier.met(now, m.From.ID)
	}
}

// spreadFirstContacts holds a keeper back while it seems that all the others have restarted with it. Calls in the first seconds
// would cost double: some callees are not up yet, and the rest must challenge each hello. But keepers that have run on
// would call first, on sessions that are gone, and that costs as much.
func (k *Keepers) spreadFirstContacts(m *gossip.Message) {
	switch {
	case !m.Young:
		k.othersRanOn, k.view.MeetFrom = true, 0
	case m.Restarting && !k.othersRanOn:
		k.view.MeetFrom = k.port.Started + gossip.StartUp
		k.changedBy = k.view.MeetFrom + changeTime
	}
}

// Offer considers a peer that somebody has spoken of. Without room the view has few turns, and keeps them for the word
// of its own members. What others say of a role may be minutes old.
func (k *Keepers) Offer(now peer.Time, d gossip.Descriptor, from ring.ID) {
	if k.keeping && (k.port.Affords(now, upkeep.Ring) || !k.view.Placed() || k.view.Members().Find(k.port.Self.ID, from) != nil) {
		k.view.Offer(now, d, from)
	}
}

// Doubt checks on a keeper.
func (k *Keepers) Doubt(now peer.Time, id ring.ID) {
	if k.keeping {
		k.view.Doubt(now, id)
	} else if k.copier.index(id) >= 0 {
		k.Stir(now)
	}
}

// TakeNotice checks on the keepers that another has missed.
func (k *Keepers) TakeNotice(now peer.Time, m *gossip.Message) {
	if k.keeping {
		k.view.TakeNotice(now, m)
	}
}

// Stir says that some peer has died. The source may have too, and would then tell of no change.
func (k *Keepers) Stir(now peer.Time) {
	if !k.keeping && !k.port.Peers.Congested(now) {
		k.copier.pollBy(max(now, k.copier.polledAt+max(minPause, k.copier.pause/2)))
	}
}

// Drop takes out a peer that is no keeper.
func (k *Keepers) Drop(now peer.Time, id ring.ID) {
	if k.view != nil {
		k.view.Drop(now, id)
	}
	k.copier.set(k.copier.without(id), k.copier.whole)
	k.copier.asked = 0 // the reply would bring it back
}

// Refresh is for a node that has slept or moved, or has another role.
func (k *Keepers) Refresh(now peer.Time) {
	if k.view != nil {
		k.view.Refresh(now)
	}
	k.copier.asked = 0
	k.copier.pollBy(now)
}

// Tick does what has fallen due.
func (k *Keepers) Tick(now peer.Time) {
	if k.view != nil {
		k.view.Tick(now)
	}
	// A keeper with room in its view asks its neighbours too. That is how a few keepers find each other after a split.
	if k.keeping && !k.changing {
		k.copier.source, k.copier.search = peer.Contact{}, minPause
		k.copier.pollAt = max(k.copier.pollAt, k.copier.polledAt+2*k.port.Round)
	}
	if !k.keeping || k.changing && len(k.copier.list) == 0 || !k.changing && !k.view.Full() {
		k.copier.tick(now)
	}
}

// Receive handles the keepers' exchanges and the copying of lists.
func (k *Keepers) Receive(now peer.Time, m *gossip.Message) {
	switch {
	case m.Kind == gossip.Copy:
		k.serveCopy(now, m)
	case m.Kind == gossip.CopyNews:
		k.copier.receiveNews(now, m)
	case m.Kind == gossip.CopyReply:
		for _, keeper := range k.copier.receive(now, m) {
			if k.keeping && k.port.Credit.Believes(now, gossip.SourceOf(m.From.ID)) {
				k.view.Offer(now, gossip.Descriptor{Info: keeper, Heard: now - listAge}, m.From.ID)
			}
		}
		k.port.WakeAt(k.copier.pollAt)
	case m.Kind == gossip.Keeper && k.keeping:
		k.view.Answer(now, m, 0)
	case m.Kind == gossip.Keeper:
		k.port.Reply(now, m, nil) // the header says why it has nothing to offer
	case k.keeping && m.MayStore:
		k.view.Absorb(now, m)
	}
}
