package pull

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// Each fetch begins with a few asks, and probes for those that are lost. On a very slow link a burst of gets can fill the buffer
// with that alone. Their sources are then probed no faster than the link carries, and their silence counts for that much less.

const (
	// A burst is more than fewGets at once.
	fewGets = 4
	// A crowding up to bearable changes nothing. That is all on a usual link.
	bearable = 50 * time.Millisecond
	// A link that has brought nothing for idleLink is not full.
	idleLink = 250 * time.Millisecond
	// slowestLink is in datagrams a second.
	slowestLink = 50
	// A get of a burst is starved only once the others have had starvedBy chunks, or all would end together, and late.
	starvedBy = 8 * pieceChunks
)

// noteCrowding reckons how long a full link may keep a live source from being heard: the time to carry
// a probe for each awaited stream, twice over. That fades slowly, for a buffer that overflows is often empty too.
func (r *Reader) noteCrowding(now peer.Time, elapsed time.Duration) {
	var gets, awaited int
	for _, f := range r.fetches {
		if f.class != traffic.Client {
			continue
		}
		gets++
		for _, s := range f.streams {
			if s.awaited() {
				awaited++
			}
		}
	}
	r.inBurst, r.crowding = gets > fewGets, max(r.crowding-elapsed/4, 0)
	switch {
	case now-r.heardAt > idleLink:
		r.crowding = 0
	case r.inBurst && r.arrivals > 0 && (r.near.Queues(now) || r.far.Queues(now)):
		gap := time.Duration(float64(time.Second) / max(r.near.Carried(now)+r.far.Carried(now), slowestLink))
		r.crowding = max(r.crowding, 2*probeSize*time.Duration(awaited)*gap)
	}
}

func (r *Reader) isStarved(now peer.Time, f *Fetch) bool {
	unopened := !f.begun && now-f.began < ticketLife/8 // so its source has nothing to keep open
	inLine := r.inBurst && f.class == traffic.Client && (unopened || r.asked-f.servedCount < starvedBy)
	return now-f.servedAt > starvedAfter && !inLine
}
