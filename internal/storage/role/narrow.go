package role

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/upkeep"
)

// Heartbeats are small, and bodies travel in full datagrams. So a holder whose link drops those would seem live, and could send no copy.
// Now and then it greets a keeper with one. The link is narrow once several in a row have answered only a small greeting.
// That verdict only takes this node's copies out of the count, so a wrong one costs spare copies, and deletes none.

const (
	// soundEvery costs under ten bytes a second. While the answer matters more, the link is sounded every budget.Refresh.
	soundEvery = 5 * budget.Refresh
	// narrowAfter is more strikes in a row than chance loss, or a few narrow neighbours, will give.
	narrowAfter = 4
)

// sounding is what a node has found out about its link.
type sounding struct {
	at      peer.Time // of the last answer that settled it, or of the start
	turn    int       // among the keepers in view
	strikes int
	struck  peer.Campus // where the last came from
	again   bool        // the last greeting settled nothing
	calling bool
}

// Narrow reports whether this node's link drops large packets. It then rests, and its copies count for nothing.
func (r *Role) Narrow() bool { return r.sounding.strikes == narrowAfter }

// SoundLink is for each beat of a node that keeps, or has copies. It is wary while their other holders are being lost.
func (r *Role) SoundLink(now peer.Time, wary bool) {
	s, calls, gap := &r.sounding, r.env.Calls, soundEvery
	if wary || r.Narrow() {
		gap = budget.Refresh
	}
	if s.at == 0 {
		s.at = now
	}
	if s.calling || !s.again && now-s.at < gap {
		return
	}
	to, found := r.nextToSound()
	s.calling = found && rpc.Maintain(calls, now, to.Contact, rpc.Greet, upkeep.Holders, rpc.Padding(), 0, func(now peer.Time, _ rpc.Raw, large rpc.Reply) {
		if large.OK || large.Later {
			*s = sounding{at: now, turn: s.turn}
			return
		}
		rpc.Call(calls, now, to.Contact, rpc.Greet, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, small rpc.Reply) {
			isStrike := small.OK && small.RTT > 0 && !r.env.Peers.Congested(now) // a full queue also drops the larger first
			if isStrike {
				s.strikes, s.struck = min(s.strikes+1, narrowAfter), to.Campus
			}
			s.at, s.again, s.calling = now, isStrike && !r.Narrow(), false
		})
	})
}

// nextToSound takes the keepers in turn. The last strike must come from this campus if it has another, and else from a third:
// a narrow path between campuses is a split, whose sides go on.
func (r *Role) nextToSound() (to peer.Info, found bool) {
	s, self := &r.sounding, r.env.Self
	others := slices.DeleteFunc(slices.Clone(r.env.Overlay.Keepers().List), func(k peer.Info) bool { return k.ID == self.ID })
	if len(others) < 2 && !r.Narrow() { // either end may be to blame
		return to, false
	}
	if s.strikes == narrowAfter-1 {
		near := slices.DeleteFunc(slices.Clone(others), func(k peer.Info) bool { return k.Campus != self.Campus })
		third := slices.DeleteFunc(slices.Clone(others), func(k peer.Info) bool { return k.Campus == s.struck })
		if len(near) > 0 {
			others = near
		} else if len(third) > 0 {
			others = third
		}
	}
	if s.turn++; len(others) == 0 {
		return to, false
	}
	return others[(uint64(self.ID)+uint64(s.turn))%uint64(len(others))], true
}
