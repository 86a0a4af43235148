package keepers

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// listAge is the age given to a keeper that is named from a list. A dead one may stay listed about that long.
	listAge = 10 * time.Second
	// hurry is the least time between polls, when something says that the list is stale.
	hurry = 500 * time.Millisecond
	// maxFanOut is how many keepers are polled at once when the source has fallen silent.
	// A whole list is then tried twice in about two seconds.
	maxFanOut = 9
	// sourceLife is the mean time before another source is picked, which evens out the
	// keepers' load and bounds how long a liar is believed. A new source costs two certificates.
	sourceLife = 2 * time.Minute
	// leadTries is as for any hearsay.
	leadTries = 2
)

// copier keeps the list of a node that is no keeper. Any of the 24 keepers after a node knows that list.
type copier struct {
	port   *gossip.Port
	graves *gossip.Tombstones

	list   []peer.Info // clockwise from the node
	whole  bool
	copies uint64 // grows with each change
	source peer.Info
	pause  time.Duration

	pollAt, polledAt peer.Time
	asked            []ring.ID // since the last good reply
	next             int       // who in list is asked next, while the source is silent

	// lead is the nearest keeper heard of that ought to be on the list and is not.
	lead      gossip.Descriptor
	leadAsked int
	leadAt    peer.Time
	leadFrom  gossip.Source
}

func (c *copier) arc() ring.Arc {
	self := c.port.Self.ID
	switch {
	case len(c.list) == 0:
		return ring.Arc{First: self, Last: self}
	case c.whole:
		return ring.Whole
	}
	return ring.Arc{First: self, Last: c.list[len(c.list)-1].ID}
}

// others is a copy of the list without the node, which its source may not yet know to have resigned.
func (c *copier) others() []peer.Info {
	return slices.DeleteFunc(slices.Clone(c.list), func(keeper peer.Info) bool { return keeper.ID == c.port.Self.ID })
}

func (c *copier) known() []gossip.Descriptor {
	var known []gossip.Descriptor
	for _, keeper := range c.list {
		known = append(known, gossip.Descriptor{Info: keeper, Heard: c.polledAt})
	}
	if c.lead.ID != 0 {
		known = append(known, c.lead)
	}
	return known
}

func (c *copier) busy() bool { return len(c.list) == 0 && c.lead.ID != 0 }

func (c *copier) lists(id ring.ID) bool {
	return slices.ContainsFunc(c.list, func(keeper peer.Info) bool { return keeper.ID == id })
}

func (c *copier) set(list []peer.Info, whole bool) {
	c.list, c.whole = list, whole
	c.copies++
}

// restart carries on from what the node knew as a keeper.
func (c *copier) restart(now peer.Time, known peer.Keepers) {
	list := known.From(c.port.Self.ID+1, len(known.List))
	c.set(list[:min(len(list), copySize)], known.Arc.IsWhole() && len(list) <= copySize)
	c.list = c.others()
	c.source, c.lead, c.leadAsked = peer.Info{}, gossip.Descriptor{}, 0
	c.refresh(now + hurry) // by when the others have heard
}

func (c *copier) refresh(now peer.Time) { c.asked, c.pollAt = nil, now }

func (c *copier) offer(d gossip.Descriptor, from ring.ID) {
	self := c.port.Self.ID
	wanted := len(c.list) < peer.WindowSize || c.arc().Contains(d.ID)
	nearest := c.lead.ID == 0 || c.leadAsked == 0 && self.DistanceTo(d.ID) < self.DistanceTo(c.lead.ID)
	if wanted && nearest && d.ID != self && !c.lists(d.ID) && !c.graves.Refuses(&d) {
		if c.lead.ID == 0 && len(c.list) >= peer.WindowSize {
			// All who hear of a new keeper would ask it at once, and the source has probably heard of it too.
			c.leadAt = max(c.leadAt, c.pollAt+hurry)
		}
		c.lead, c.leadFrom = d, gossip.SourceOf(from)
	}
}

func (c *copier) doubt(now peer.Time, id ring.ID) {
	if len(c.asked) == 0 && c.lists(id) {
		c.pollAt = min(c.pollAt, max(now, c.polledAt+minPause))
	}
}

// drop is for a peer that has said itself that it is no keeper.
func (c *copier) drop(now peer.Time, id ring.ID) {
	if c.lead.ID == id {
		c.port.Credit.Charge(now, c.leadFrom)
		c.dropLead(now)
	}
	if c.lists(id) {
		c.set(slices.DeleteFunc(slices.Clone(c.list), func(keeper peer.Info) bool { return keeper.ID == id }), c.whole)
		c.graves.Add(id, now)
	}
	if c.source.ID == id {
		c.source = peer.Info{}
		c.refresh(now)
	}
}

func (c *copier) dropLead(now peer.Time) {
	c.graves.Add(c.lead.ID, now)
	c.lead, c.leadAsked = gossip.Descriptor{}, 0
}

// advance sends the polls that are due.
func (c *copier) advance(now peer.Time) {
	if len(c.list) > 0 && now >= c.pollAt {
		c.pollList(now)
	}
	if len(c.list) > 0 {
		c.port.WakeAt(c.pollAt)
	}
	if c.lead.ID != 0 && now >= c.leadAt {
		c.pollLead(now)
	}
	if c.lead.ID != 0 {
		c.port.WakeAt(c.leadAt)
	}
}

// pollList asks the source twice, and then ever more of the list. If all are silent, the list is given up.
func (c *copier) pollList(now peer.Time) {
	const sourceTries = 2
	if len(c.asked) >= sourceTries+max(2*len(c.list), 6) {
		for _, keeper := range c.list {
			c.graves.Add(keeper.ID, now)
		}
		c.set(nil, false)
		c.source, c.asked = peer.Info{}, nil
		return
	}
	if len(c.asked) == 0 && (c.source.ID == 0 || c.port.Rand.Int64N(int64(sourceLife)) < int64(c.pause)) {
		c.next = c.port.Rand.IntN(min(len(c.list), peer.WindowSize))
		c.source = c.list[c.next]
	}
	since := now - c.polledAt
	c.pollAt, c.polledAt = now+c.port.Patience(c.source.Campus), now
	if len(c.asked) < sourceTries {
		c.asked = append(c.asked, c.source.ID)
		c.poll(now, c.source.Contact, min(since, c.pause*5/4))
		return
	}
	for range min(len(c.asked)-1, maxFanOut, len(c.list)) {
		c.next = (c.next + 1) % len(c.list)
		c.asked = append(c.asked, c.list[c.next].ID)
		c.poll(now, c.list[c.next].Contact, 0)
	}
}

func (c *copier) pollLead(now peer.Time) {
	if c.leadAsked == leadTries {
		c.port.Credit.Charge(now, c.leadFrom)
	}
	if c.leadAsked == leadTries || c.lists(c.lead.ID) {
		c.dropLead(now)
		return
	}
	c.leadAsked++
	c.leadAt = now + c.port.Patience(c.lead.Campus)
	c.poll(now, c.lead.Contact, 0)
}

func (c *copier) poll(now peer.Time, to peer.Contact, pause time.Duration) {
	p := poll{digest(c.list), pause}
	c.port.Send(now, to, gossip.Copy, p.write)
}

func (c *copier) receive(now peer.Time, m *gossip.Message) {
	l, ok := readListing(&m.Body)
	fromLead := c.leadAsked > 0 && m.From.ID == c.lead.ID
	if !ok || !fromLead && !slices.Contains(c.asked, m.From.ID) {
		return
	}
	if fromLead {
		c.dropLead(now)
		c.leadAt = now + c.pause
	}
	l.vet(m.From)
	if !l.covers || !m.Role.Keeper || len(l.list) == 0 && !l.unchanged {
		if len(c.list) == 0 {
			c.leadAt = now + hurry/10
		}
		c.followUp(now, m.From.ID, l.list)
		return
	}
	if !l.unchanged {
		sortFrom(c.port.Self.ID, l.list)
		c.set(slices.CompactFunc(l.list, func(a, b peer.Info) bool { return a.ID == b.ID }), l.whole)
	} else if l.whole != c.whole {
		c.set(c.list, l.whole)
	}
	// Nobody is made the source for having answered: many nodes have the same lead, or the same quickest keeper.
	at := slices.IndexFunc(c.list, func(keeper peer.Info) bool { return keeper.ID == c.source.ID })
	if at < 0 || at >= peer.WindowSize || !fromLead && m.From.ID != c.source.ID {
		c.source = peer.Info{}
	}
	c.asked, c.pause, c.polledAt = nil, l.pause, now
	c.pollAt = now + l.pause*3/4 + time.Duration(c.port.Rand.Int64N(int64(l.pause/2)))
}

// followUp takes what a keeper elsewhere has named as leads, if they are nearer than it.
func (c *copier) followUp(now peer.Time, from ring.ID, named []peer.Info) {
	self := c.port.Self.ID
	away := func(id ring.ID) uint64 { return min(self.DistanceTo(id), id.DistanceTo(self)) }
	for _, keeper := range named {
		if away(keeper.ID) < away(from) && c.port.Credit.Believes(now, gossip.SourceOf(from)) {
			c.offer(gossip.Descriptor{Info: keeper, Heard: now - listAge}, from)
		}
	}
}

// vet puts in what the sender has proved about itself, and leaves out what nobody could dial.
func (l *listing) vet(sender peer.Info) {
	for i := range l.list {
		if l.list[i].ID == sender.ID && !gossip.Dialable(l.list[i].Addr) {
			l.list[i].Addr = sender.Addr
		}
	}
	l.list = slices.DeleteFunc(l.list, func(keeper peer.Info) bool {
		return keeper.ID == 0 || !keeper.Keeper || !gossip.Dialable(keeper.Addr)
	})
}
