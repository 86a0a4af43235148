package datagram

import (
	"maps"
	"net/netip"
	"sync/atomic"
	"time"
)

// Laptops behind one border that passes only TCP still hear each other by UDP, so none of them is ever silent.
// A node that hears no lab machine may be on such an island. It tries a tunnel to each peer that has
// not answered, and once it has given UDP up so, its neighbours' datagrams bring that back only when nobody beyond answers by TCP either.
//
// No other node does this, or one machine with a wrong firewall could make guests of a sound network.
type island struct {
	isOn       atomic.Bool  // by the node's word
	isCutOff   atomic.Bool  // it has given UDP up, though its neighbours answered
	beyondAt   atomic.Int64 // the last answer from beyond through a tunnel, after tunnels.began
	neighbours called       // who has answered by UDP since it is on

	firstCalls map[netip.AddrPort]time.Time // to peers beyond; under the lock
}

// SetStranded says whether this node may be on an island.
func (s *Socket) SetStranded(is bool) {
	i := &s.tunnels.island
	if was := i.isOn.Swap(is); is && !was && !i.isCutOff.Load() {
		for at := range i.neighbours {
			i.neighbours[at].Store(0)
		}
	}
}

// isNeighbourAlone reports whether a peer's UDP says nothing of the way to the rest of the network.
func (ts *tunnels) isNeighbourAlone(addr netip.AddrPort) bool {
	i := &ts.island
	return i.isCutOff.Load() && i.neighbours.has(addr) && time.Since(ts.began)-time.Duration(i.beyondAt.Load()) < retryAfter
}

func (ts *tunnels) noteAnswer(by netip.AddrPort) {
	if !ts.island.neighbours.has(by) {
		ts.island.beyondAt.Store(int64(time.Since(ts.began)))
	}
}

func (i *island) liesBeyond(addr netip.AddrPort) bool {
	return i.isOn.Load() && !i.neighbours.has(addr)
}

// hasWaited reports whether a peer beyond the island has had its time to answer. It runs under the lock.
func (i *island) hasWaited(now time.Time, to netip.AddrPort) bool {
	if !i.liesBeyond(to) {
		return false
	}
	first, isCalled := i.firstCalls[to]
	if !isCalled && len(i.firstCalls) == maxDialled {
		maps.DeleteFunc(i.firstCalls, func(_ netip.AddrPort, at time.Time) bool { return now.Sub(at) > retryAfter })
	}
	if !isCalled && len(i.firstCalls) < maxDialled {
		i.firstCalls[to] = now
	}
	return isCalled && now.Sub(first) > suspectAfter
}
