package inventory

import (
	"driftwood/internal/blob"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// extras are the copies that were taken for stranded blobs. Their room is bounded, also across restarts, and they are the first to go.
type extras struct {
	keys keyset.Table[footprint]
	room int64
}

type footprint int64

// Hash implements keyset.Value. No digest is taken of this table.
func (footprint) Hash() uint64 { return 0 }

func (e *extras) set(key blob.Key, room int64) {
	old, was := e.keys.Get(key)
	if e.room += room - int64(old); room > 0 {
		e.keys.Put(key, footprint(room))
	} else if was {
		e.keys.Remove(key)
	}
}

// SetExtra marks a copy as taken for a stranded blob, or as an ordinary one after all.
func (v *Inventory) SetExtra(key blob.Key, is bool) {
	if !v.Has(key) || v.IsExtra(key) == is {
		return
	}
	var room int64
	if is {
		room = placement.Footprint(v.bodies.Size(key))
	}
	v.extras.set(key, room)
	v.log.Append(extraEntry(key, room))
}

// IsExtra reports whether a copy is marked.
func (v *Inventory) IsExtra(key blob.Key) bool {
	_, is := v.extras.keys.Get(key)
	return is
}

// ExtraRoom is what all such copies take.
func (v *Inventory) ExtraRoom() int64 { return v.extras.room }

// extraEntry is one that adds no holder, with a last field that older programs pass over.
func extraEntry(key blob.Key, room int64) wire.Writer {
	w := append(Entry(key, nil), added)
	w.Uvarint(uint64(room))
	return w
}

func (v *Inventory) restoreExtra(key blob.Key, r *wire.Reader) {
	if r.More() {
		v.extras.set(key, int64(min(r.Uvarint(), blob.MaxSize)))
	}
}
