package campus

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/lru"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/fetch"
)

// A hall is what a home knows of one key: who is reading it, and who has it.
type hall struct {
	// reading is in order of arrival. A reader is sent only to an earlier one, so no two wait for each other.
	reading []*seat
	// having is in order of finishing. The latest are the likeliest to have it still.
	having []*seat
	// outrun is whether the holders have won the latest race, which stands until racedUntil.
	outrun     bool
	racedUntil peer.Time
}

// A seat is one node in a hall.
type seat struct {
	fetch.Referral // a deputy has no pass
	lender
	named   bool // others may be sent to it
	spurned bool // it has failed one of them, and is named no more
	whole   bool
	depth   int     // how many nodes the bytes pass before they reach it
	source  ring.ID // whom it was sent to, or zero
	heard   peer.Time
}

const (
	// maxReading bounds one hall's readers, and maxReaders those of all halls.
	maxReading, maxReaders = 2048, 16384
	// A hall remembers maxHaving of those who have finished while it has readers, and restingHaving afterwards.
	maxHaving, restingHaving = 64, 6
	// maxHalls is 60 GB of usual blobs, in a few megabytes.
	maxHalls = 32768
	// seatLife is how long a reader may say nothing.
	seatLife = 3 * time.Second
)

// halls are all of one home's. The zero value is ready.
type halls struct {
	recent  lru.Cache[blob.Key, *hall]
	readers int
	load    map[ring.ID]int // how many readers each source has been sent, over all keys
}

// of returns a key's hall, which may be new.
func (hs *halls) of(key blob.Key) *hall {
	h, known := hs.recent.Get(key)
	if !known {
		h = new(hall)
		hs.recent.Put(key, h, maxHalls)
	}
	return h
}

// tidy forgets what a hall with no readers does not need.
func (hs *halls) tidy(key blob.Key, h *hall) {
	if len(h.reading) > 0 {
		return
	}
	if current, _ := hs.recent.Peek(key); len(h.having) == 0 && current == h {
		hs.recent.Remove(key)
	}
	h.keepHaving(restingHaving)
}

// send notes a reader's source, which may be nil.
func (hs *halls) send(s, source *seat) {
	if s.source != 0 {
		hs.load[s.source]--
		if hs.load[s.source] == 0 {
			delete(hs.load, s.source)
		}
	}
	s.source, s.depth = 0, 0
	if source == nil {
		return
	}
	if hs.load == nil {
		hs.load = map[ring.ID]int{}
	}
	s.source, s.depth = source.ID, source.depth+1
	hs.load[s.source]++
}

func (hs *halls) seat(h *hall, place int, s *seat) {
	h.reading = slices.Insert(h.reading, place, s)
	hs.readers++
}

// unseat forgets a node, and returns the seat that it had as a reader, or nil.
func (hs *halls) unseat(h *hall, id ring.ID) *seat {
	h.having = slices.DeleteFunc(h.having, func(s *seat) bool { return s.ID == id })
	place := h.place(id)
	if place < 0 {
		return nil
	}
	s := h.reading[place]
	hs.send(s, nil)
	h.reading = slices.Delete(h.reading, place, place+1)
	hs.readers--
	return s
}

// place is a node's among the readers, or -1.
func (h *hall) place(id ring.ID) int {
	return slices.IndexFunc(h.reading, func(s *seat) bool { return s.ID == id })
}

// placeFor is the last, unless readers have been sent to the newcomer for a copy that it turns out to have dropped.
func (h *hall) placeFor(id ring.ID) int {
	if waiting := slices.IndexFunc(h.reading, func(s *seat) bool { return s.source == id }); waiting >= 0 {
		return waiting
	}
	return len(h.reading)
}

// find returns a node's seat of either kind, or nil.
func (h *hall) find(id ring.ID) *seat {
	for _, seats := range [][]*seat{h.reading, h.having} {
		if i := slices.IndexFunc(seats, func(s *seat) bool { return s.ID == id }); i >= 0 {
			return seats[i]
		}
	}
	return nil
}

// spurn sends nobody else to a node. A reader keeps its place, or it could come back behind those that it serves.
func (h *hall) spurn(id ring.ID) {
	h.having = slices.DeleteFunc(h.having, func(s *seat) bool { return s.ID == id })
	if place := h.place(id); place >= 0 {
		h.reading[place].spurned = true
	}
}

// keepHaving forgets the oldest beyond a limit, laptops first.
func (h *hall) keepHaving(limit int) {
	for len(h.having) > limit {
		oldest := max(0, slices.IndexFunc(h.having, func(s *seat) bool { return !s.wired }))
		h.having = slices.Delete(h.having, oldest, oldest+1)
	}
}

// leave forgets a node in a key's hall.
func (hs *halls) leave(key blob.Key, id ring.ID) {
	if h, known := hs.recent.Peek(key); known {
		hs.unseat(h, id)
		hs.tidy(key, h)
	}
}
