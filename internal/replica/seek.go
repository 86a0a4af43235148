package replica

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// seeksAtOnce makes seeking slow down with the network. To a poll, seats that are late look like seats
	// that have moved, and a lookup for each of them, in every poll, kept them late (journal/overload.md).
	seeksAtOnce = 4
	// maxSeeks lets one poll look for all that it may.
	maxSeeks = maxPolled
)

// seeker finds the addresses of nodes that are known only by their ids: a few at a time, in the order
// asked, and with one lookup for all who want the same node.
type seeker struct {
	overlay Overlay
	queue   []*seek
	running int
}

type seek struct {
	id      ring.ID
	started bool
	waiters []func(now peer.Time, at peer.Contact, found bool)
}

// seek calls done once, and perhaps before it returns.
func (s *seeker) seek(now peer.Time, id ring.ID, done func(now peer.Time, at peer.Contact, found bool)) {
	i := slices.IndexFunc(s.queue, func(k *seek) bool { return k.id == id })
	if i < 0 {
		if i = len(s.queue); i == maxSeeks {
			done(now, peer.Contact{}, false)
			return
		}
		s.queue = append(s.queue, &seek{id: id})
	}
	s.queue[i].waiters = append(s.queue[i].waiters, done)
	s.startNext(now)
}

func (s *seeker) startNext(now peer.Time) {
	i := slices.IndexFunc(s.queue, func(k *seek) bool { return !k.started })
	if i < 0 || s.running == seeksAtOnce {
		return
	}
	next := s.queue[i]
	next.started = true
	s.running++
	s.overlay.Lookup(now, next.id, false, func(now peer.Time, found peer.Found) {
		s.running--
		s.queue = slices.DeleteFunc(s.queue, func(k *seek) bool { return k == next })
		s.startNext(now)
		for _, done := range next.waiters {
			done(now, found.Owner.Contact, found.OK && found.Owner.ID == next.id)
		}
	})
}
