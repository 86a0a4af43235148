package directory

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A lab machine that has left the view may only be beyond a cut, and have gone on there after a write-off.
// From the instant of a heal it can be asked, long before the rings have merged.

// lostPerList are named. One that answers names all the others of its side.
const lostPerList = 6

// Lost lists the first lab machines that would be on a partition's preference list, had they not left the view.
func (d *Directory) Lost(now peer.Time, p partition.ID, list rpc.Contacts) (found rpc.Contacts) {
	distance := func(k peer.Contact) uint64 { return p.Start().DistanceTo(k.ID) }
	for k, at := range d.Labs.Lost() {
		listed := len(list) > 0 && (len(list) < peer.WindowSize || distance(k) < distance(list[len(list)-1]))
		if listed && now-at < placement.OutAfter {
			found = append(found, k)
		}
	}
	slices.SortFunc(found, func(a, b peer.Contact) int { return cmp.Compare(distance(a), distance(b)) })
	return found[:min(len(found), lostPerList)]
}
