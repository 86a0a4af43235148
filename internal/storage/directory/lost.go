package directory

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A lab machine that has left the view may only be beyond a cut, and have gone on there after a write-off.
// From the instant of a heal it can be asked, long before the rings have merged.

const (
	// maxLost is more than a view holds.
	maxLost = 64
	// lostPerList are named. One that answers names all the others of its side.
	lostPerList = 6
)

type lost struct {
	peer.Contact
	at peer.Time
}

func (d *Directory) noteLost(now peer.Time, view peer.Keepers) {
	for _, k := range d.view {
		if k.Stable && k.ID != d.Self.ID && view.Arc.Contains(k.ID) && !placement.Includes(view.List, k.ID) {
			d.lost = append(d.lost[max(0, len(d.lost)+1-maxLost):], lost{k.Contact, now})
		}
	}
	d.lost = slices.DeleteFunc(d.lost, func(k lost) bool {
		return placement.Includes(view.List, k.ID) || slices.Contains(view.Drained, k.ID)
	})
}

// IsLost reports whether a member is a lab machine that has left the view, and is not known to have drained.
func (d *Directory) IsLost(id ring.ID) bool {
	return slices.ContainsFunc(d.lost, func(k lost) bool { return k.ID == id })
}

// Lost lists the first lab machines that would be on a partition's preference list, had they not left the view.
func (d *Directory) Lost(now peer.Time, p partition.ID, list rpc.Contacts) (found rpc.Contacts) {
	distance := func(k peer.Contact) uint64 { return p.Start().DistanceTo(k.ID) }
	for _, k := range d.lost {
		listed := len(list) > 0 && (len(list) < peer.WindowSize || distance(k.Contact) < distance(list[len(list)-1]))
		if listed && now-k.at < placement.OutAfter {
			found = append(found, k.Contact)
		}
	}
	slices.SortFunc(found, func(a, b peer.Contact) int { return cmp.Compare(distance(a), distance(b)) })
	return found[:min(len(found), lostPerList)]
}
