package partners

import (
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Digests cover the copies' tags, so a holder that has missed a tag is found like one that has lost a copy.
// Whenever two holders tell each other what they hold, the reply sums up those copies' tags in eight bytes.
// Only if the sums differ do they swap the tags themselves.

// An answer is the reply to holdings.
type answer struct {
	held keyset.Bits
	// tags is the sumOfTags of the copies that both hold. It is an optional last field, which is left out if all are permanent.
	tags uint64
}

func (m answer) Write(w *wire.Writer) {
	if m.held.Write(w); m.tags != 0 {
		w.U64(m.tags)
	}
}

func (m *answer) Read(r *wire.Reader) {
	if m.held.Read(r); r.More() {
		m.tags = r.U64()
	}
}

// alsoIn lists the keys that the sender holds, and that some other bits have too.
func (m holdings) alsoIn(other keyset.Bits) (keys keyset.Keys) {
	for i, key := range m.keys {
		if m.held.Has(i) && other.Has(i) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r reconciler) sumOfTags(keys keyset.Keys) (sum uint64) {
	for _, key := range keys {
		sum += r.Inventory.Tags(key).Hash() * (uint64(key.Position()) | 1)
	}
	return sum
}

// compareTags needs no swap if all of the partner's copies are permanent. So a program without tags is never asked for one.
func (r reconciler) compareTags(now peer.Time, p *partner, mine holdings, theirs answer) {
	switch both := mine.alsoIn(theirs.held); theirs.tags {
	case r.sumOfTags(both):
	case 0:
		r.takeTags(now, both, nil)
	default:
		for _, key := range both {
			p.unlike.Put(key, keyset.None{})
		}
	}
}

// takeTags passes on what is news, since the other holders may lack it too.
func (r reconciler) takeTags(now peer.Time, keys keyset.Keys, theirs tag.Sets) {
	r.TellOthers(r.Inventory.Keep(now, keys, theirs.At, func(peer.Time, keyset.Bits) {}))
}

// TellOthers has some copies' tags compared with those of all their other holders.
func (t *Table) TellOthers(keys keyset.Keys) {
	for _, key := range keys {
		for _, id := range t.Inventory.Others(key) {
			t.Tell(key, id)
		}
	}
}

// tagged is some copies with their tags.
type tagged struct {
	keys keyset.Keys
	tags tag.Sets
}

func (m tagged) Write(w *wire.Writer) { m.keys.Write(w); m.tags.Write(w) }
func (m *tagged) Read(r *wire.Reader) { m.keys.Read(r); m.tags.Read(r) }

// swapTags sends a page of the blobs whose tags may differ. If the call fails, the digests will find them again.
func (r reconciler) swapTags(now peer.Time, p *partner) {
	keys := first(&p.unlike, fewKeys)
	mine := tagged{keys, r.Inventory.TagsOf(keys)}
	p.waiting = rpc.Maintain(r.Calls, now, p.Contact, rpc.Tags, upkeep.Holders, mine, rpc.Size(mine.tags), func(now peer.Time, theirs tagged, reply rpc.Reply) {
		r.Inventory.Keep(now, theirs.keys, theirs.tags.At, func(peer.Time, keyset.Bits) {})
		r.ended(now, p, reply)
	})
	if p.waiting {
		for _, key := range keys {
			p.unlike.Remove(key)
		}
	}
}

// serveTags answers with only the copies of which it knows more.
func (r reconciler) serveTags(now peer.Time, _ peer.Identity, theirs tagged, respond rpc.Respond) {
	r.Inventory.Keep(now, theirs.keys, theirs.tags.At, func(now peer.Time, kept keyset.Bits) {
		var more tagged
		for i, key := range theirs.keys {
			if mine := r.Inventory.Tags(key); kept.Has(i) && !theirs.tags.At(i).Covers(mine) && len(more.keys) < tag.FullSets {
				more.keys, more.tags = append(more.keys, key), append(more.tags, mine)
			}
		}
		respond(now, more)
	})
}
