package role

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
)

// Heartbeats are small, and bodies travel in full datagrams. So a holder whose link drops those would seem live, and could send no copy.
// Now and then it greets a keeper on another campus with one. One that answers only a small greeting is a strike, and several in a row
// put the blame on this end: on the machine's link, or on its campus's uplink if another campus bears witness to that.
// That verdict only takes this node's copies out of the count, so a wrong one costs spare copies, and deletes none.

const (
	// soundEvery costs under ten bytes a second. While the answer matters more, the link is sounded every budget.Refresh.
	soundEvery = 5 * budget.Refresh
	// narrowAfter is more strikes in a row than chance loss, or a few narrow neighbours, will give. It takes staysNarrowAfter to confirm that.
	narrowAfter, staysNarrowAfter = 4, 2
)

// sounding is what a node has found out about its link.
type sounding struct {
	narrow  bool
	at      peer.Time   // of the last answer, or of the start
	turn    int         // among the keepers in view
	struck  []peer.Info // since the last verdict
	again   bool        // the last greeting settled nothing
	calling bool

	uplinkIsNarrow bool // by another campus's witness
}

func (s *sounding) settle(now peer.Time, narrow bool) {
	*s = sounding{narrow: narrow, at: now, turn: s.turn}
}

// isLast reports whether one more strike decides.
func (s *sounding) isLast() bool {
	return len(s.struck) == narrowAfter-1 || s.narrow && len(s.struck) == staysNarrowAfter-1
}

// Narrow reports whether this node's link, or its campus's uplink, drops large packets. It then rests, and its copies count for nothing.
func (r *Role) Narrow() bool { return r.sounding.narrow }

// UplinkIsNarrow reports whether its campus's uplink drops large packets, even if the campus is too large to retire.
func (r *Role) UplinkIsNarrow() bool { return r.sounding.uplinkIsNarrow }

// SoundLink is for each beat of a node that keeps, or has copies. It is wary while their other holders are being lost.
func (r *Role) SoundLink(now peer.Time, wary bool) {
	s, gap := &r.sounding, soundEvery
	if wary || s.narrow {
		gap = budget.Refresh
	}
	if s.at == 0 {
		s.at = now
	}
	if s.calling || !s.again && now-s.at < gap {
		return
	}
	to, found := r.nextToSound()
	s.calling = found && r.greetInFull(now, to, func(now peer.Time, passed bool) {
		switch {
		case !passed:
			r.greetBriefly(now, to)
		case s.isLast() && to.Campus == r.env.Self.Campus:
			r.judgeUplink(now)
		default:
			s.settle(now, false)
		}
	})
}

// greetInFull sends a full datagram, if the limit on upkeep allows.
func (r *Role) greetInFull(now peer.Time, to peer.Info, done func(now peer.Time, passed bool)) bool {
	return rpc.Maintain(r.env.Calls, now, to.Contact, rpc.Greet, upkeep.Holders, rpc.Padding(), 0, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
		done(now, reply.OK || reply.Later)
	})
}

// greetBriefly follows a full datagram that was not answered.
func (r *Role) greetBriefly(now peer.Time, to peer.Info) {
	s := &r.sounding
	rpc.Call(r.env.Calls, now, to.Contact, rpc.Greet, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
		isStrike := reply.OK && reply.RTT > 0 && !r.env.Peers.Congested(now) // a full queue also drops the larger first
		if isStrike && s.isLast() {
			s.settle(now, true)
			return
		}
		if s.at, s.again, s.calling = now, isStrike, false; isStrike {
			s.struck = append(s.struck, to)
		}
	})
}

// judgeUplink is for a sound link that other campuses have not heard. The path between two campuses looks alike from both ends,
// and a fault may narrow them all. So a campus retires only in favour of at least as many keepers, and three or more, that are known to hang together:
// one campus with most of the keepers, or one that has just reached a third. Any other narrow path is a split, whose sides go on.
func (r *Role) judgeUplink(now peer.Time) {
	s, keepers := &r.sounding, r.env.Overlay.Keepers().List
	witness := s.struck[len(s.struck)-1]
	here, there := len(keepersOn(keepers, r.env.Self.Campus)), len(keepersOn(keepers, witness.Campus))
	switch {
	case witness.Campus == r.env.Self.Campus:
		s.settle(now, false)
	case 2*there > len(keepers) && there >= placement.SafeCopies:
		s.settle(now, true)
	default:
		rpc.Call(r.env.Calls, now, witness.Contact, rpc.Witness, rpc.Raw{}, func(now peer.Time, reaches rpc.Yes, _ rpc.Reply) {
			s.settle(now, bool(reaches) && len(keepers)-here >= max(here, placement.SafeCopies))
			s.uplinkIsNarrow = bool(reaches)
		})
	}
}

// ServeWitness says whether a full datagram gets from here to a campus that is neither this node's nor the caller's.
func (r *Role) ServeWitness(now peer.Time, from peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	third := slices.DeleteFunc(slices.Clone(r.env.Overlay.Keepers().List), func(k peer.Info) bool {
		return k.Campus == r.env.Self.Campus || k.Campus == from.Campus
	})
	answer := func(now peer.Time, passed bool) { respond(now, rpc.Yes(passed)) }
	if len(third) == 0 || !r.greetInFull(now, r.takeTurn(third), answer) {
		answer(now, false)
	}
}

// nextToSound prefers another campus, since its answer clears both link and uplink, and one that has not struck, since the fault may be there.
// The last strike must come from this campus if it has another keeper.
func (r *Role) nextToSound() (to peer.Info, found bool) {
	s, self := &r.sounding, r.env.Self
	others := slices.DeleteFunc(slices.Clone(r.env.Overlay.Keepers().List), func(k peer.Info) bool { return k.ID == self.ID })
	if len(others) == 0 || len(others) == 1 && !s.narrow { // either end may be to blame
		return to, false
	}
	rank := func(k peer.Info) int {
		switch isNear := k.Campus == self.Campus; {
		case isNear && s.isLast():
			return 0
		case isNear:
			return 3
		case len(keepersOn(s.struck, k.Campus)) > 0:
			return 2
		}
		return 1
	}
	best := rank(slices.MinFunc(others, func(a, b peer.Info) int { return rank(a) - rank(b) }))
	return r.takeTurn(slices.DeleteFunc(others, func(k peer.Info) bool { return rank(k) > best })), true
}

func (r *Role) takeTurn(keepers []peer.Info) peer.Info {
	r.sounding.turn++
	return keepers[(uint64(r.env.Self.ID)+uint64(r.sounding.turn))%uint64(len(keepers))]
}

func keepersOn(keepers []peer.Info, campus peer.Campus) []peer.Info {
	return slices.DeleteFunc(slices.Clone(keepers), func(k peer.Info) bool { return k.Campus != campus })
}
