package fetch

import (
	"cmp"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// readers is a holder's memory of who asked for a key lately, oldest first. They have it in their
// caches by now, so a crowd serves itself, as in Coral. A cold key costs no message and no byte.
type readers map[blob.Key][]reader

type reader struct {
	Referral
	campus peer.Campus
	at     peer.Time
}

const (
	// A reader is suggested from when it has likely finished until its cache has likely moved on.
	readerRipe = budget.Answer
	// Readers of a campus are noted a while apart, or a flood of unfinished ones would push out the ripe.
	readersPerCampus = 8
	// maxHot bounds the keys, and the readers of each.
	maxHot = 256
	// hotReaders within a minute make a key hot. Each holder then suggests a few.
	hotReaders       = 3
	readersSuggested = 2
)

func (rs readers) note(now peer.Time, key blob.Key, from peer.Identity, pass Pass) {
	list, tracked := rs[key]
	if !tracked && len(rs) >= maxHot {
		maps.DeleteFunc(rs, func(_ blob.Key, list []reader) bool {
			return len(list) < hotReaders || now-list[len(list)-1].at > budget.Refresh
		})
		if len(rs) >= maxHot {
			return
		}
	}
	list = slices.DeleteFunc(list, func(r reader) bool { return r.ID == from.ID || now-r.at > budget.Refresh })
	oldest, count, crowded := 0, 0, false
	for i, r := range slices.Backward(list) {
		if r.campus == from.Campus {
			oldest, count, crowded = i, count+1, crowded || now-r.at < readerRipe/2
		}
	}
	if !crowded {
		if count == readersPerCampus || len(list) == maxHot {
			list = slices.Delete(list, oldest, oldest+1)
		}
		list = append(list, reader{Referral{Contact: from.Contact, Pass: pass}, from.Campus, now})
	}
	rs[key] = list
}

// suggest picks on the asker's campus first, and then by lot. Asking again draws the same lots, and so names no more.
func (rs readers) suggest(now peer.Time, key blob.Key, to peer.Identity, salt Pass) []Referral {
	if len(rs[key]) < hotReaders {
		return nil
	}
	var near, far []Referral
	for _, r := range rs[key] {
		switch age := now - r.at; {
		case r.ID == to.ID || age < readerRipe || age > budget.Refresh:
		case r.campus == to.Campus:
			near = append(near, r.Referral)
		default:
			far = append(far, r.Referral)
		}
	}
	lot := func(r Referral) uint64 { return placement.Hash(key, to.ID^r.ID^ring.ID(salt)) }
	for _, list := range [][]Referral{near, far} {
		slices.SortFunc(list, func(a, b Referral) int { return cmp.Compare(lot(a), lot(b)) })
	}
	near = append(near, far...)
	return near[:min(len(near), readersSuggested)]
}
