package keyindex

import (
	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

// An entry is a record as the index has it, in 40 bytes. A lab machine has millions, whose holders are a few hundred machines in all.
type entry struct {
	hash    uint64 // of its location, since a digest cannot look the holders up
	version uint32
	wants   tag.Wants
	holders [placement.Copies]place
}

// Hash implements keyset.Value. It leaves out the wants, so that it is the same as in programs that know none.
func (e entry) Hash() uint64 { return e.hash }

func (e entry) isFreed() bool { return e.version > 1 && e.holders[0] == 0 }

// A place stands for a holder, and zero for none.
type place uint32

// holders has the machines that entries name. One keeps its place for as long as any does.
type holders struct {
	byPlace []holder
	places  map[ring.ID]place
	vacant  []place
}

type holder struct {
	id    ring.ID
	named int
}

func newHolders() holders { return holders{byPlace: make([]holder, 1), places: map[ring.ID]place{}} }

// enter makes an entry, which is to be given to leave once it is replaced or removed.
func (h *holders) enter(r Record) entry {
	e := entry{hash: r.Hash(), version: r.Version, wants: r.Wants}
	for i, id := range r.Holders() {
		if e.holders[i] = h.places[id]; e.holders[i] == 0 {
			e.holders[i] = h.add(id)
		}
		h.byPlace[e.holders[i]].named++
	}
	return e
}

func (h *holders) add(id ring.ID) place {
	if len(h.vacant) == 0 {
		h.vacant, h.byPlace = append(h.vacant, place(len(h.byPlace))), append(h.byPlace, holder{})
	}
	last := len(h.vacant) - 1
	at := h.vacant[last]
	h.vacant, h.byPlace[at], h.places[id] = h.vacant[:last], holder{id: id}, at
	return at
}

func (h *holders) leave(e entry) {
	for _, at := range e.holders {
		if at == 0 {
			return
		}
		if h.byPlace[at].named--; h.byPlace[at].named == 0 {
			delete(h.places, h.byPlace[at].id)
			h.vacant = append(h.vacant, at)
		}
	}
}

func (h *holders) location(e entry) Location {
	l := Location{Version: e.version}
	for i, at := range e.holders {
		l.holders[i] = h.byPlace[at].id
	}
	return l
}

func (x *Index) record(key blob.Key, e entry) Record {
	return Record{key, x.holders.location(e), e.wants, x.proofs[key]}
}
