package keyindex

import (
	"maps"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// survivors are the machines that have run on after a write-off, as after a restore, each with the date of that order.
// They may have taken copies since, so the log keeps them.
type survivors map[ring.ID]int64

// IsGivenUp reports whether a silent machine is not waited for: it was revoked, or written off and not known to have run since.
func (x *Index) IsGivenUp(id ring.ID) bool {
	return x.Orders.Revoked[id] || x.Orders.Gone[id] > x.survivors[id]
}

// NoteAlive takes note that a machine has run since its latest write-off, if it has one.
func (x *Index) NoteAlive(id ring.ID) {
	if date := x.Orders.Gone[id]; date > x.survivors[id] {
		x.survivors[id] = date
		x.log.Append(x.survivors.entry(id))
	}
}

// Survivors gives some of those on an arc, each with the date of the latest write-off that it is known to have outlived.
func (x *Index) Survivors(arc ring.Arc, most int) map[ring.ID]int64 {
	found := map[ring.ID]int64{}
	for _, id := range slices.Sorted(maps.Keys(x.survivors)) {
		if arc.Contains(id) && !x.IsGivenUp(id) && len(found) < most {
			found[id] = x.survivors[id]
		}
	}
	return found
}

func (s survivors) entry(id ring.ID) wire.Writer {
	w := wire.Writer{wal.Survivor}
	w.U64(uint64(id))
	w.U64(uint64(s[id]))
	return w
}

// Restore implements wal.Keeper.
func (s survivors) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Survivor {
		id := ring.ID(r.U64())
		s[id] = int64(r.U64())
	}
}

// Snapshot implements wal.Keeper.
func (s survivors) Snapshot(emit func(wire.Writer)) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		emit(s.entry(id))
	}
}
