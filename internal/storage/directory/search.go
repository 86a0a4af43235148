package directory

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A search looks one id up, for all who want it. A few run at a time, since a cut can make hundreds due at once.
type search struct {
	id      ring.ID
	started bool
	waiters []func(peer.Time, peer.Contact, bool)
}

const maxRunning, maxSearches = 8, 256

// InView returns a keeper as this node's own view has it.
func (d *Directory) InView(id ring.ID) (peer.Info, bool) {
	known := d.Overlay.Keepers()
	if i := known.Index(id); i < len(known.List) && known.List[i].ID == id {
		return known.List[i], true
	}
	return peer.Info{}, false
}

// Search finds a member's address. It calls done once, and later.
func (d *Directory) Search(now peer.Time, id ring.ID, done func(now peer.Time, at peer.Contact, found bool)) {
	keeper, inView := d.InView(id)
	switch i := slices.IndexFunc(d.searches, func(s *search) bool { return s.id == id }); {
	case inView || i < 0 && len(d.searches) == maxSearches:
		d.Alarms.Set(now, func(now peer.Time) { done(now, keeper.Contact, inView) })
	case i >= 0:
		d.searches[i].waiters = append(d.searches[i].waiters, done)
	default:
		d.searches = append(d.searches, &search{id: id, waiters: []func(peer.Time, peer.Contact, bool){done}})
		d.Alarms.Set(now, d.startSearch)
	}
}

func (d *Directory) startSearch(now peer.Time) {
	i := slices.IndexFunc(d.searches, func(s *search) bool { return !s.started })
	if i < 0 || d.running == maxRunning {
		return
	}
	s := d.searches[i]
	s.started = true
	d.running++
	d.Overlay.Lookup(now, s.id, false, func(now peer.Time, found peer.Found) {
		d.running--
		d.searches = slices.DeleteFunc(d.searches, func(other *search) bool { return other == s })
		d.Alarms.Set(now, d.startSearch)
		for _, done := range s.waiters {
			done(now, found.Owner.Contact, found.OK && found.Owner.ID == s.id)
		}
	})
}
