package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// A tally is who has a blob, as far as this node knows.
type tally struct {
	key    blob.Key
	copies []sighting     // on keepers in view
	strays []peer.Contact // other sources: they may leave unseen, so they do not count
}

// A sighting is a copy that a keeper had at some time.
type sighting struct {
	peer.Contact
	at peer.Time
}

func tallyOf(key blob.Key, holders []peer.Contact, at peer.Time, inView []peer.Info) tally {
	t := tally{key: key}
	for _, holder := range holders {
		if placement.Includes(inView, holder.ID) && t.copyOn(holder.ID) == nil { // one copy, at however many addresses
			t.copies = append(t.copies, sighting{holder, at})
		} else {
			t.strays = append(t.strays, holder)
		}
	}
	return t
}

func (t *tally) short() bool { return len(t.copies) < placement.Copies }

func (t *tally) sourceCount() int { return len(t.copies) + len(t.strays) }

func (t *tally) sources() (list []peer.Contact) {
	for _, c := range t.copies {
		list = append(list, c.Contact)
	}
	return append(list, t.strays...)
}

func (t *tally) copyOn(id ring.ID) *sighting {
	if i := slices.IndexFunc(t.copies, func(c sighting) bool { return c.ID == id }); i >= 0 {
		return &t.copies[i]
	}
	return nil
}

// forget drops the copies that are gone, and reports whether there were any. If they were the only sources they
// are kept as strays, for a keeper that has left the view may only have resigned.
func (t *tally) forget(gone func(sighting) bool) bool {
	if !slices.ContainsFunc(t.copies, gone) {
		return false
	}
	had := slices.Clone(t.copies)
	t.copies = slices.DeleteFunc(t.copies, gone)
	if t.sourceCount() == 0 {
		for _, c := range had {
			t.strays = append(t.strays, c.Contact)
		}
	}
	return true
}

func absentFrom(inView []peer.Info) func(sighting) bool {
	return func(c sighting) bool { return !placement.Includes(inView, c.ID) }
}
