package sampling

import (
	"math/rand/v2"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// reservoirSize leaves room for every one of 40 campuses.
const reservoirSize = 64

// Reservoir holds peers that once answered and then fell silent. Most are dead, but some may lie beyond
// a cut, and after a long one they are all that is left of the other side. They never expire.
type Reservoir struct {
	peers    []peer.Info // in the order of their turns
	stirring []ring.ID   // those at whose addresses something has answered, the earliest first
}

// Add takes a peer in. When full it drops a random one of the campus that has most, not the oldest:
// churn on our own side would soon push out the last peer from across a cut. Stable peers count apart, so they stay.
func (r *Reservoir) Add(info peer.Info, random *rand.Rand) {
	r.Drop(info.ID)
	if len(r.peers) < reservoirSize {
		// Its place is random, or nodes that lost their peers together would all try the long dead together.
		r.peers = slices.Insert(r.peers, random.IntN(len(r.peers)+1), info)
		return
	}
	type group struct {
		campus peer.Campus
		stable bool
	}
	counts := make(map[group]int, reservoirSize)
	for _, p := range r.peers {
		counts[group{p.Campus, p.Stable}]++
	}
	victim, most, ties := 0, 0, 0
	for i, p := range r.peers {
		count := counts[group{p.Campus, p.Stable}]
		if count > most {
			most, ties = count, 0
		}
		if count == most {
			if ties++; random.IntN(ties) == 0 {
				victim = i
			}
		}
	}
	r.peers[victim] = info
}

// Inherit takes in another member's silent peer. That is only hearsay, so it replaces nothing.
func (r *Reservoir) Inherit(info peer.Info) {
	if len(r.peers) < reservoirSize && !slices.ContainsFunc(r.peers, func(p peer.Info) bool { return p.ID == info.ID }) {
		r.peers = append(r.peers, info)
	}
}

// Drop takes a peer out.
func (r *Reservoir) Drop(id ring.ID) {
	r.peers = slices.DeleteFunc(r.peers, func(p peer.Info) bool { return p.ID == id })
}

// Answered takes out a peer, and any that used to have its address.
func (r *Reservoir) Answered(c peer.Contact) {
	r.peers = slices.DeleteFunc(r.peers, func(p peer.Info) bool { return p.ID == c.ID || p.Addr == c.Addr })
}

// Next takes turns among the peers, if there are any. None has a second turn before each has had its first.
func (r *Reservoir) Next() (peer.Info, bool) {
	if len(r.peers) == 0 {
		return peer.Info{}, false
	}
	next := r.peers[0]
	r.peers = append(slices.Delete(r.peers, 0, 1), next)
	return next, true
}

// Stirred notes a sign of life at a peer's address.
func (r *Reservoir) Stirred(id ring.ID) {
	if !r.IsStirring(id) {
		r.stirring = append(r.stirring[max(0, len(r.stirring)+1-reservoirSize):], id)
	}
}

// IsStirring reports whether a sign of life has yet to be taken.
func (r *Reservoir) IsStirring(id ring.ID) bool { return slices.Contains(r.stirring, id) }

// NextStirring takes the earliest sign of life. The peer itself stays until it has answered.
func (r *Reservoir) NextStirring() (peer.Contact, bool) {
	for len(r.stirring) > 0 {
		i := slices.IndexFunc(r.peers, func(p peer.Info) bool { return p.ID == r.stirring[0] })
		if r.stirring = r.stirring[1:]; i >= 0 {
			return r.peers[i].Contact, true
		}
	}
	return peer.Contact{}, false
}

// Peers is all of them. It is not to be changed.
func (r *Reservoir) Peers() []peer.Info { return r.peers }
