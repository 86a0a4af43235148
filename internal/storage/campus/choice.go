package campus

import (
	"cmp"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/fetch"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A choice is a home's, of one reader's source.
type choice struct {
	*Campus
	now     peer.Time
	hall    *hall
	request request
	reader  *seat
}

const (
	// Costs are in the time that one node takes to pass a block on. A usual body takes bodyCost on a laptop's link.
	bodyCost = 16
	// wirelessCost is for the airtime that a laptop takes from its neighbours.
	wirelessCost = 4
	// A deputy is taken to have these slots until it says otherwise.
	labSlots, laptopSlots = 16, 1
	// A reader that is behindBy bytes behind the home has a bad source, and not only a distant one.
	behindBy = 512 << 10
	// So many readers at once are a crowd.
	crowd = 4
)

// source returns nil if the reader is to cross. One that is served stays where it is, unless that is slow or overloaded.
func (c choice) source() *seat {
	current := c.current()
	behind := current != nil && c.isBehind()
	if current != nil && !behind && !c.isFull(current) {
		return current
	}
	best := c.cheapest(behind)
	best = cmp.Or(c.recruit(best), best, current)
	if current == nil {
		return best
	}
	if behind && best == current && !current.wired && c.hall.place(c.reader.ID) == 0 { // the campus's only copy is on a bad link
		return nil
	}
	// All who are behind the same node ask together, and would swamp the first that is ahead.
	if behind && !c.isFull(best) || c.cost(best)+bodyCost/2 <= c.cost(current) {
		return best
	}
	return current
}

// current is the source that a served reader was sent to.
func (c choice) current() *seat {
	id := c.reader.source
	switch {
	case !c.request.served || id == 0 || !c.usable(id):
		return nil
	case id == c.Self.ID:
		return c.own(c.hasWhole(c.request.key))
	}
	forgotten := &seat{Referral: fetch.Referral{Contact: peer.Contact{ID: id}}, lender: lender{slots: maxSlots}}
	return cmp.Or(c.hall.find(id), forgotten)
}

func (c choice) isBehind() bool {
	own, _ := c.Bodies.Holds(c.request.key)
	return c.request.crawling && (len(c.hall.having) > 0 || own.Proven > c.request.proven+behindBy)
}

// cheapest picks among those who have the body, or came earlier. A reader that is behind gets none that may be so too.
func (c choice) cheapest(behind bool) (best *seat) {
	least := 0
	mayName := c.mayNameLaptops()
	consider := func(s *seat) {
		isSelf, isLaptopReader := s.ID == c.Self.ID, !s.wired && s.Pass != 0
		if !s.named || s.spurned || !c.usable(s.ID) {
			return
		}
		if behind && s.ID == c.reader.source {
			return
		}
		if !isSelf && (isLaptopReader && !mayName || behind && !s.whole) {
			return
		}
		if cost := c.cost(s); best == nil || cost <= least {
			best, least = s, cost
		}
	}
	for _, s := range c.hall.reading[:c.hall.place(c.reader.ID)] {
		consider(s)
	}
	for _, s := range c.hall.having {
		consider(s)
	}
	if c.hasWhole(c.request.key) {
		consider(c.own(true))
	}
	return best
}

// spares lists more laptops to ask beside one, the latest readers first. Any may have left or dropped its copy, and
// none can fill a lab machine's link. A crowd gets none: its lenders are fresh, and each one's load must be counted.
func (c choice) spares(source *seat) (list fetch.Referrals) {
	const reserve = 128 // of the reader's quota of names
	if source.wired || !source.whole || len(c.hall.reading) >= crowd || c.Budget.Left(c.now, c.reader.ID, budget.Referrals) < reserve {
		return nil
	}
	for _, s := range slices.Backward(c.hall.having) {
		if s != source && !s.wired && c.usable(s.ID) && !c.isFull(s) && len(list) < maxSpares {
			list = append(list, s.Referral)
		}
	}
	return list
}

func (c choice) own(whole bool) *seat {
	return &seat{Referral: fetch.Referral{Contact: c.Self.Contact}, lender: c.describe(), named: true, whole: whole}
}

func (c choice) usable(id ring.ID) bool {
	return id != c.reader.ID && !c.shuns(c.now, id) && !slices.Contains(c.request.bad, id)
}

// mayNameLaptops is false for a reader that asks none, and for one that may be listing who reads what.
func (c choice) mayNameLaptops() bool {
	return !c.request.private && c.Budget.Left(c.now, c.reader.ID, budget.Referrals) > 0
}

func (c choice) load(s *seat) int {
	if s.ID == c.reader.source {
		return c.halls.load[s.ID] - 1
	}
	return c.halls.load[s.ID]
}

func (c choice) isFull(s *seat) bool { return c.load(s) >= s.slots }

// cost is about how much later the reader will finish than with an idle lab machine, and what it will cost others.
func (c choice) cost(s *seat) int {
	cost := s.depth
	if !s.whole {
		cost++
	}
	if s.ID != c.Self.ID { // one more call
		cost++
	}
	if !s.wired {
		cost += wirelessCost
	}
	if c.isFull(s) {
		cost += bodyCost * (c.load(s) + 1) / s.slots
	}
	if slices.Contains(c.request.late, s.ID) { // it is there, but this reader may not reach it
		cost += 8 * bodyCost
	}
	return cost
}

// recruit seats a machine that has not asked for the body, if that is better than the best source so far, which may be nil.
// A lab machine with room always is. A laptop is troubled only for readers that cannot serve each other.
func (c choice) recruit(best *seat) *seat {
	switch {
	case best != nil && best.wired && c.cost(best) < bodyCost, c.now < c.slowUntil:
		return nil
	case best == nil && c.reader.named && c.request.proven > 0 && !c.request.served: // it has lost its source, and only the rest need cross
		return nil
	case c.reader.ID == c.Self.ID || c.request.helping: // or helpers would enlist each other for ever
		return nil
	case best == nil && !c.usable(c.Self.ID): // the home has tried, and another would do no better
		return nil
	}
	needy := !c.reader.named && (best == nil || c.load(best) >= 2*best.slots)
	for _, s := range c.helpers(best != nil || needy) {
		if (s.wired || needy) && !c.isFull(s) && c.usable(s.ID) && c.hall.find(s.ID) == nil {
			return c.enlist(s)
		}
	}
	if best == nil && needy && c.hall.find(c.Self.ID) == nil {
		return c.enlist(c.own(false))
	}
	return nil
}

// helpers lists the campus's own holders, this node, and perhaps the next homes.
func (c choice) helpers(deputies bool) (list []*seat) {
	add := func(machines []peer.Info) {
		for _, m := range machines {
			if m.ID == c.Self.ID || slices.Contains(c.request.late, m.ID) {
				continue
			}
			s := &seat{Referral: fetch.Referral{Contact: m.Contact}, lender: lender{slots: laptopSlots}, named: true}
			if m.Stable {
				s.lender = lender{wired: true, slots: labSlots}
			}
			list = append(list, s)
		}
	}
	key := c.request.key
	if c.wired() && (!c.request.triedHolder || c.Inventory.Has(key)) {
		add(c.holders(key, c.Directory.Guess(c.now, partition.Of(key))))
	}
	list = append(list, c.own(false))
	if deputies {
		add(c.Overlay.Homes(key.Position()))
	}
	return list
}

// holders lists the other lab machines of this campus that are likely to have a durable copy, given the key's keepers.
func (c *Campus) holders(key blob.Key, keepers []peer.Info) []peer.Info {
	likely := placement.Rank(key, keepers, nil, placement.Copies)
	return slices.DeleteFunc(likely, func(k peer.Info) bool { return k.Campus != c.Self.Campus || k.ID == c.Self.ID || !k.Stable })
}

// enlist seats a helper right behind the first reader that can serve it, so that all others may be sent to it.
func (c choice) enlist(helper *seat) *seat {
	earlier := c.hall.reading[:c.hall.place(c.reader.ID)]
	first := slices.IndexFunc(earlier, func(s *seat) bool { return s.named && !s.spurned && c.usable(s.ID) })
	c.seat(c.now, c.request.key, c.hall, first+1, helper)
	return helper
}
