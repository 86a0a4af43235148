package overlay

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
)

const (
	// maxRemembered is enough that some are still up after a weekend.
	maxRemembered = 64
	// rememberedAge makes remembered peers the first to be tried and dropped, before they can spread far.
	rememberedAge = time.Minute
)

// seeds are the peers that a node was started with.
type seeds struct {
	join       []netip.AddrPort
	remembered []peer.Contact
	// caller is the latest node to call that is itself still starting. When a whole fleet restarts, it may be
	// the only one that is up. While this node is starting, a member will do too: its seeds may all be stale.
	caller peer.Contact
	turn   int
}

func newSeeds(config *Config) seeds {
	s := seeds{turn: 3 * config.Rand.IntN(1<<16)}
	for _, addr := range config.Join {
		if addr != config.Listen && addr != config.Advertise { // every lab machine may be given the same list
			s.join = append(s.join, addr)
		}
	}
	for _, info := range config.Remembered {
		if info.ID != config.ID && gossip.Dialable(info.Addr) && len(s.remembered) < maxRemembered {
			s.remembered = append(s.remembered, info.Contact)
		}
	}
	return s
}

func (s *seeds) none() bool { return len(s.join)+len(s.remembered) == 0 }

// next takes turns among the three kinds of seed, and within each.
func (s *seeds) next() (peer.Contact, bool) {
	for range 3 {
		kind, i := s.turn%3, s.turn/3
		s.turn++
		switch {
		case kind == 0 && len(s.join) > 0:
			return peer.Contact{Addr: s.join[i%len(s.join)]}, true
		case kind == 1 && len(s.remembered) > 0:
			return s.remembered[i%len(s.remembered)], true
		case kind == 2 && s.caller.ID != 0:
			return s.caller, true
		}
	}
	return peer.Contact{}, false
}

// recall treats the peers of an earlier run as rumours.
func (o *Overlay) recall(now peer.Time, remembered []peer.Info) {
	for _, info := range remembered {
		if info.ID != 0 && info.ID != o.port.Self.ID && gossip.Dialable(info.Addr) {
			d := gossip.Descriptor{Info: info, Heard: now - rememberedAge}
			o.samples.Add(d)
			o.topology.Offer(d, d.ID)
		}
	}
}

// Remember lists the peers worth trying after a restart, for Config.Remembered. Stable ones come first.
func (o *Overlay) Remember() []peer.Info {
	successors, predecessors := o.topology.Neighbours()
	known := slices.Concat(successors, predecessors, o.Keepers().List, o.topology.Fingers(), o.reservoir.Peers())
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
