package overlay

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/overlay/sampling"
	"driftwood/internal/peer"
)

const (
	// maxRemembered is a keeper's view, a ring view, and enough besides that some are still up after a weekend.
	maxRemembered = 96
	// rememberedAge makes remembered peers the first to be tried and dropped, before they can spread far.
	rememberedAge = time.Minute
)

// seeds are the addresses that a node was started with. Whichever member now has one will do, since
// a fleet that reboots may have its addresses dealt out afresh.
type seeds struct {
	join, sample, remembered []netip.AddrPort
	own                      []netip.AddrPort
	// caller is the latest node to call that is itself still starting. When a whole fleet restarts, it may be
	// the only one that is up. While this node is starting, a member will do too: its seeds may all be stale.
	caller peer.Contact
	turn   int

	// referrals stand in for the join addresses, until each has been tried. The first are the enrolment's sample.
	referrals []peer.Contact
	enquiring bool // a join address has been asked for some
	enquiries int
	crowded   netip.AddrPort // the join address that has told the node to wait, until turnAt
	turnAt    peer.Time
	// tried stay among the seeds until the node can route. A call by address alone crosses the network four times
	// where one by name does twice, so under heavy loss a join address may not answer again for minutes.
	tried []peer.Contact

	// joined is whether the node has met the ring of a join address. It may have found its place through others.
	joined bool
	named  []peer.Contact // who are on that ring, by the latest referrals
	namer  netip.AddrPort // the address that gave them
	// untried is the join addresses whose rings it has yet to meet, but for those that are left to others (sampling/doors.go).
	untried []netip.AddrPort
}

func newSeeds(config *Config) seeds {
	s := seeds{turn: 3 * config.Rand.IntN(1<<16)}
	s.own = []netip.AddrPort{config.Listen, config.Advertise}
	s.setJoin(config.Join)
	for _, info := range config.Remembered {
		if info.ID != config.ID && gossip.Dialable(info.Addr) && len(s.remembered) < maxRemembered {
			s.remembered = append(s.remembered, info.Addr)
		}
	}
	if len(s.remembered) == 0 {
		s.sample = config.Sample
		for _, addr := range s.sample {
			s.referrals = append(s.referrals, peer.Contact{Addr: addr})
		}
	}
	return s
}

// setJoin leaves this node out, since every lab machine may be given the same list.
func (s *seeds) setJoin(join []netip.AddrPort) {
	join = slices.DeleteFunc(slices.Clone(join), func(addr netip.AddrPort) bool { return slices.Contains(s.own, addr) })
	if !slices.Equal(join, s.join) {
		s.join, s.joined, s.untried = join, false, slices.Clone(join)
	}
}

// heard takes note of a member that goes into the node's views.
func (s *seeds) heard(from peer.Contact) {
	door := from.Addr
	if slices.Contains(s.named, from) {
		door, s.named = s.namer, nil
	}
	if slices.Contains(s.join, door) {
		s.joined = true
		s.untried = slices.DeleteFunc(s.untried, func(addr netip.AddrPort) bool { return addr == door || addr == from.Addr })
	}
}

// doors is what to name to a join address.
func (s *seeds) doors() []netip.AddrPort {
	if len(s.join) > 1 && len(s.untried) > 0 {
		return s.join
	}
	return nil
}

// takeAssignment is given the reply to a shuffle, once its samples have been read.
func (s *seeds) takeAssignment(m *gossip.Message) {
	if toTry, told := sampling.Assigned(m); told && slices.Contains(s.join, m.ReplyTo.Addr) {
		s.assign(toTry)
	}
}

func (s *seeds) assign(toTry sampling.Doors) {
	s.untried = slices.DeleteFunc(s.untried, func(addr netip.AddrPort) bool { return !toTry.Has(slices.Index(s.join, addr)) })
}

// SetJoin replaces Config.Join.
func (o *Overlay) SetJoin(join []netip.AddrPort) { o.seeds.setJoin(join) }

func (s *seeds) none() bool { return len(s.join)+len(s.remembered) == 0 }

// next takes turns among the three kinds of seed, and within each.
func (s *seeds) next() (peer.Contact, bool) {
	for range 3 {
		kind, i := s.turn%3, s.turn/3
		s.turn++
		switch {
		case kind == 0 && len(s.referrals) > 0:
			return s.nextReferral(), true
		case kind == 0 && len(s.join) > 0:
			if len(s.sample) > 0 { // in case this one is silent, the sample has every other turn
				i /= 2
				s.referrals = []peer.Contact{{Addr: s.sample[i%len(s.sample)]}}
			}
			return peer.Contact{Addr: s.join[i%len(s.join)]}, true
		case kind == 1 && len(s.remembered) > 0:
			return peer.Contact{Addr: s.remembered[i%len(s.remembered)]}, true
		case kind == 2 && s.caller.ID != 0:
			return s.caller, true
		case kind == 2 && len(s.referrals) == 0 && len(s.tried) > 0:
			return s.tried[i%len(s.tried)], true
		}
	}
	return peer.Contact{}, false
}

func (s *seeds) nextReferral() peer.Contact {
	referral := s.referrals[0]
	s.referrals = s.referrals[1:]
	return referral
}

// nextSeed picks a seed to ask for help. A whole crowd may have been given the same join address, so all that
// a newcomer asks of one is whom to ask instead: a few of its samples, which are ever new (journal/decisions/bursts.md).
func (o *Overlay) nextSeed() (peer.Contact, bool) {
	referred := len(o.seeds.referrals) > 0
	seed, ok := o.seeds.next()
	if ok && seed.ID == 0 && !o.routable && slices.Contains(o.seeds.join, seed.Addr) {
		if referred && len(o.seeds.referrals) > 0 { // new ones would replace them, and only the last, the door itself, may be alive
			return o.seeds.nextReferral(), true
		}
		o.enquire(o.now, seed.Addr)
		return peer.Contact{}, false
	}
	return seed, ok
}

// takeReferrals handles the reply. Its sender goes into no table, and is asked again only if the others fail.
func (o *Overlay) takeReferrals(now peer.Time, m *gossip.Message) {
	named, ok := sampling.Read(now, m)
	if !ok || !o.seeds.enquiring {
		return
	}
	var members []peer.Contact
	for _, d := range named {
		if d.ID != o.port.Self.ID {
			members = append(members, d.Contact)
		}
	}
	members = append(members, m.ReplyTo)
	if slices.Contains(o.seeds.join, m.ReplyTo.Addr) { // else it is the reply to an ordinary shuffle
		o.seeds.named, o.seeds.namer = members, m.ReplyTo.Addr
		o.seeds.takeAssignment(m)
	}
	o.tryReferrals(now, members)
}

func (o *Overlay) tryReferrals(now peer.Time, members []peer.Contact) {
	o.seeds.enquiring, o.seeds.referrals, o.seeds.tried = false, members, members
	o.seeds.turn += (3 - o.seeds.turn%3) % 3 // they are next
	o.seekAt = now
	o.reach.Hurry(now)
}

// recall treats the peers of an earlier run as rumours, and as silent until they answer: some may form another ring.
func (o *Overlay) recall(now peer.Time, remembered []peer.Info) {
	for _, info := range remembered {
		if info.ID != 0 && info.ID != o.port.Self.ID && gossip.Dialable(info.Addr) {
			d := gossip.Descriptor{Info: info, Heard: now - rememberedAge}
			o.samples.Add(d)
			o.reservoir.Add(info, o.port.Rand)
			o.table.Ring.Offer(now, d, d.ID)
			o.roster.Offer(now, info)
		}
	}
}

// Remember lists the peers worth trying after a restart, for Config.Remembered. Stable ones come first.
func (o *Overlay) Remember() []peer.Info {
	successors, predecessors := o.table.Neighbours()
	known := slices.Concat(o.Keepers().List, successors, predecessors, o.table.Fingers.Members().Infos(), o.reservoir.Peers())
	var list []peer.Info
	for _, stable := range []bool{true, false} {
		for _, info := range known {
			listed := slices.ContainsFunc(list, func(p peer.Info) bool { return p.ID == info.ID })
			if info.Stable == stable && info.ID != o.port.Self.ID && !listed && len(list) < maxRemembered {
				list = append(list, info)
			}
		}
	}
	return list
}
