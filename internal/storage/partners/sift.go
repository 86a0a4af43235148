package partners

import (
	"encoding/binary"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// Where two holders share few blobs, one lists four bytes of each key, and the other checks only those that the list lacks.
// That takes an eighth of the keys' bytes. Two keys that look alike leave the digests apart, and the next list shows other bytes.

// siftable is as many blobs as cost about two comparisons to list.
const siftable = 256

// A sieve asks for the prints of the blobs that two nodes share on an arc.
type sieve struct {
	arc  keyset.Arc
	word uint8 // which four bytes of a key
}

func (s sieve) Write(w *wire.Writer) { s.arc.Write(w); w.U8(s.word) }
func (s *sieve) Read(r *wire.Reader) { s.arc.Read(r); s.word = r.U8() }

// printOf passes over a key's position, which those on a short arc nearly share. It covers the copy's tags.
func (s sieve) printOf(key blob.Key, tags tag.Set) uint32 {
	rest := key[8:]
	return binary.BigEndian.Uint32(rest[4*int(s.word)%len(rest):]) ^ uint32(tags.Hash()>>(s.word%32))
}

type prints []uint32

func (m prints) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, print := range m {
		w.U32(print)
	}
}

func (m *prints) Read(r *wire.Reader) {
	for range r.Count(siftable) {
		*m = append(*m, r.U32())
	}
}

// fewShared lists the blobs that are shared with a node on an arc, as far as they are siftable.
func (r reconciler) fewShared(id ring.ID, arc keyset.Arc) (keys []blob.Key, all bool) {
	for key := range r.Inventory.SharedOn(id, ring.Arc(arc)) {
		if len(keys) == siftable {
			return keys, false
		}
		keys = append(keys, key)
	}
	return keys, true
}

func (r reconciler) sift(now peer.Time, p *partner, arc keyset.Arc, mine []blob.Key) {
	s, last := sieve{arc, uint8(r.Rand.Uint32())}, len(p.arcs)-1
	p.waiting = rpc.Maintain(r.Calls, now, p.Contact, rpc.Sift, p.priority(now), s, 4*len(mine), func(now peer.Time, theirs prints, reply rpc.Reply) {
		defer r.ended(now, p, reply)
		if len(p.arcs) != last+1 || !reply.OK {
			return
		}
		p.arcs, p.compareAt, r.searched = p.arcs[:last], now+leastGap, r.searched+reply.Cost
		for _, key := range mine {
			if !slices.Contains(theirs, s.printOf(key, r.Inventory.Tags(key))) {
				p.enter(key)
			}
		}
	})
}

func (r reconciler) serveSift(now peer.Time, from peer.Identity, s sieve, respond rpc.Respond) {
	var mine prints
	if r.Inventory.Shared(from.ID).Count > 0 {
		keys, _ := r.fewShared(from.ID, s.arc)
		for _, key := range keys {
			mine = append(mine, s.printOf(key, r.Inventory.Tags(key)))
		}
	}
	r.searched += callSize + 4*len(mine)
	respond(now, mine)
}
