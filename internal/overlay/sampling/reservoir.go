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
type Reservoir struct{ peers []peer.Info }

// Add takes a peer in. When full it drops a random one of the campus that has most, not the oldest:
// churn on our own side would soon push out the last peer from across a cut.
func (r *Reservoir) Add(info peer.Info, random *rand.Rand) {
	r.Drop(info.ID)
	if len(r.peers) < reservoirSize {
		r.peers = append(r.peers, info)
		return
	}
	counts := make(map[peer.Campus]int, reservoirSize)
	for _, p := range r.peers {
		counts[p.Campus]++
	}
	victim, most, ties := 0, 0, 0
	for i, p := range r.peers {
		if counts[p.Campus] > most {
			most, ties = counts[p.Campus], 0
		}
		if counts[p.Campus] == most {
			if ties++; random.IntN(ties) == 0 {
				victim = i
			}
		}
	}
	r.peers[victim] = info
}

// Drop takes a peer out.
func (r *Reservoir) Drop(id ring.ID) {
	r.peers = slices.DeleteFunc(r.peers, func(p peer.Info) bool { return p.ID == id })
}

// Answered takes out a peer, and any that used to have its address. It reports whether there was one.
func (r *Reservoir) Answered(c peer.Contact) bool {
	before := len(r.peers)
	r.peers = slices.DeleteFunc(r.peers, func(p peer.Info) bool { return p.ID == c.ID || p.Addr == c.Addr })
	return len(r.peers) < before
}

// Random picks a peer, if there is one.
func (r *Reservoir) Random(random *rand.Rand) (peer.Info, bool) {
	if len(r.peers) == 0 {
		return peer.Info{}, false
	}
	return r.peers[random.IntN(len(r.peers))], true
}

// Peers is all of them. It is not to be changed.
func (r *Reservoir) Peers() []peer.Info { return r.peers }
