package repair

import (
	"cmp"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

// guidance is how well a key's record leads a get to the blob's copies.
type guidance uint8

const (
	sound guidance = iota
	// A frail record would be blind after one more crash, or at night, or names a holder that is gone for good.
	frail
	// A blind record names no live copy.
	blind
)

func (r *Repairer) guidanceOf(key blob.Key, copies []placement.Copy) guidance {
	record, _ := r.Index.Get(key)
	named := record.Holders()
	var live, liveNamed, awayNamed, known int
	var stayOn, stayOnNamed bool
	for _, c := range copies {
		isLive := c.State >= placement.Asleep
		if isLive {
			live, stayOn = live+1, stayOn || placement.StaysOn(c.Role)
		}
		if !slices.Contains(named, c.ID) {
			continue
		}
		known++
		if c.IsAway() { // or a split would have nearly every record replaced, on both sides
			awayNamed, stayOnNamed = awayNamed+1, stayOnNamed || placement.StaysOn(c.Role)
		}
		if isLive {
			liveNamed, stayOnNamed = liveNamed+1, stayOnNamed || placement.StaysOn(c.Role)
		}
	}
	switch {
	case known == 0, liveNamed < min(live, 1):
		return blind
	case liveNamed+awayNamed < min(live, 2), stayOn && !stayOnNamed, known < len(named), record.IsTentative() && len(copies) >= placement.SafeCopies:
		return frail
	}
	return sound
}

// seemsRefused reports whether nothing shows that a blob has ever had the three copies that a put needs.
// A record that has been replaced does show it.
func (r *Repairer) seemsRefused(key blob.Key) bool {
	record, _ := r.Index.Get(key)
	return record.Version <= 1 && max(len(record.Holders()), 1+len(r.Inventory.Others(key))) < placement.SafeCopies
}

// reviewRecord replaces a blind record at once, and has a frail one wait in line.
func (r *Repairer) reviewRecord(key blob.Key, copies []placement.Copy) {
	switch r.guidanceOf(key, copies) {
	case blind:
		r.relocate(key)
	case frail:
		r.frail.Put(key, keyset.None{})
	}
}

// mendRecords replaces the frail records once no blob at risk waits. A record that is sent alone costs as much as a small copy,
// since it goes to every keeper, and many together cost little.
func (r *Repairer) mendRecords() {
	if r.queues[critical].Len()+r.queues[urgent].Len() > 0 {
		return
	}
	for _, key := range r.frail.Keys(blob.Key{}, ring.Whole.Last, sweepStep) {
		r.frail.Remove(key)
		r.relocate(key)
	}
}

// relocate sends the key's keepers a new record, unless the old one is sound.
func (r *Repairer) relocate(key blob.Key) {
	copies := r.assess(key).copies
	if g := r.guidanceOf(key, copies); !r.Inventory.Has(key) || g == sound || g == frail && r.seemsRefused(key) {
		return
	}
	// So few copies with no record may be all that a refused put has left. Those on the key's own keepers are found without one, and others by a tentative one.
	old, recorded := r.Index.Get(key)
	version := old.Version + 1
	if (!recorded || old.IsTentative()) && len(copies) < placement.SafeCopies {
		if version = 0; r.Role.Ranges().At(partition.Of(key)) != nil {
			return
		}
	}
	worth := func(c placement.Copy) int {
		if c.State == placement.Live && placement.StaysOn(c.Role) {
			return int(c.State) + 1
		}
		return int(c.State)
	}
	slices.SortFunc(copies, func(a, b placement.Copy) int {
		return cmp.Or(worth(b)-worth(a), cmp.Compare(placement.Hash(key, a.ID), placement.Hash(key, b.ID)))
	})
	var ids []ring.ID
	for _, c := range copies {
		ids = append(ids, c.ID)
	}
	record := keyindex.Record{Key: key, Location: keyindex.NewLocation(version, ids), Wants: tag.NoWants}
	if !recorded { // else the keepers have the wants, which would only make each new location dearer
		record.Wants = r.Inventory.Tags(key).Wants(key)
	}
	r.Relay.Send(record)
}
