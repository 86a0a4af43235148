package witness

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// No rumour reaches a witness on another ring, and a small ring may take longer to find the keepers again than they wait.
// So where the lab machines have gone, it goes on calling them at their last addresses.

// smallRing is the size from which a ring's knocks find them soon enough, and its calls would be a burden.
const smallRing = 64

// lost is the lab machines that this node has witnessed and that have left its view, the next to call first.
type lost struct {
	keepers []peer.Contact
	many    bool // they outnumber those that are left, who are too few for a list
	calls   int  // under way
}

func (s *Service) noteLost(view []peer.Info) {
	l := &s.lost
	for _, k := range s.view {
		if _, witnessed := s.Calls.LastRun(k.ID); witnessed && k.Stable && k.ID != s.Self.ID && !placement.Includes(view, k.ID) {
			l.keepers = append(l.keepers[max(0, len(l.keepers)+1-2*peer.WindowSize):], k.Contact)
		}
	}
	l.keepers = slices.DeleteFunc(l.keepers, func(k peer.Contact) bool { return placement.Includes(view, k.ID) })
	left := len(slices.DeleteFunc(slices.Clone(view), func(k peer.Info) bool { return !k.Stable }))
	l.many = left < quorum.MinMembers && len(l.keepers) > left
}

// seekLost calls two at a time, and all once one has answered.
func (s *Service) seekLost(now peer.Time) {
	l := &s.lost
	if !l.many || l.calls > 1 || len(l.keepers) == 0 || s.Overlay.Population() >= smallRing || !s.rumours.affordable(now) {
		return
	}
	next := l.keepers[0]
	l.keepers = append(l.keepers[1:], next)
	s.callLost(now, next, func(now peer.Time) {
		for _, k := range l.keepers {
			s.callLost(now, k, func(peer.Time) {})
		}
	})
}

func (s *Service) callLost(now peer.Time, to peer.Contact, answered func(peer.Time)) {
	s.lost.calls++
	rpc.Call(s.Calls, now, to, rpc.Greet, Hello, func(now peer.Time, _ answer, reply rpc.Reply) {
		if s.lost.calls--; reply.OK {
			s.lost.keepers = slices.DeleteFunc(s.lost.keepers, func(k peer.Contact) bool { return k == to })
			answered(now)
		} else {
			s.Alarms.Set(now+budget.Beat/4, s.seekLost) // an idle node's beats are too far apart
		}
	})
}
