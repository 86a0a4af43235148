package keyindex

import (
	"maps"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// A receipt says that this index has all of some keys, of which it names only the digest. They are those that a member has on a span,
// and that member can later learn with one digest that none is missing here.
//
// A disk that has a receipt has its records. The receipt follows them in the one log, so an old copy of the disk lacks it if it lacks
// any of them. It ends as soon as any record of its span is removed, and when the log is found damaged.
type receipt struct {
	partition.Span
	keys keyset.Digest
}

// receipts are kept by member, so that no member's can displace another's. To lose one costs only bytes.
type receipts map[ring.ID][]receipt

// A keeper hears from the holders of a few views, and each has a receipt for some hundred keys.
const maxBringers, maxReceipts = 512, 256

// HasReceipt reports whether this index has every key that a member's digest of a span stands for.
func (x *Index) HasReceipt(id ring.ID, span partition.Span, keys keyset.Digest) bool {
	return slices.Contains(x.receipts[id], receipt{span, keys})
}

// Prove reports whether this index has every key that a member's digest of a span stands for, given their prints.
func (x *Index) Prove(span partition.Span, keys keyset.Digest, prints keyset.Prints) bool {
	return x.records.DigestOf(span.Arc(), prints) == keys
}

// ProveForGood is Prove, and keeps a receipt.
func (x *Index) ProveForGood(id ring.ID, span partition.Span, keys keyset.Digest, prints keyset.Prints) bool {
	proved := x.Prove(span, keys, prints)
	if r := (receipt{span, keys}); proved && !x.HasReceipt(id, span, keys) {
		x.receipts.add(id, r)
		x.log.Append(r.entry(id))
	}
	return proved
}

// Prints names the keys of a span, for another node's Prove.
func (x *Index) Prints(span partition.Span) keyset.Prints { return x.records.Prints(span.Arc()) }

// add replaces the member's receipts for the same partitions.
func (s receipts) add(id ring.ID, r receipt) {
	if len(s) == maxBringers && s[id] == nil {
		clear(s)
	}
	others := slices.DeleteFunc(s[id], func(old receipt) bool { return old.Overlaps(r.Span) })
	s[id] = append(others[max(0, len(others)+1-maxReceipts):], r)
}

func (s receipts) void(span partition.Span) {
	for id, list := range s {
		if s[id] = slices.DeleteFunc(list, func(r receipt) bool { return r.Overlaps(span) }); len(s[id]) == 0 {
			delete(s, id)
		}
	}
}

func (r receipt) entry(id ring.ID) wire.Writer {
	w := wire.Writer{wal.Receipt}
	w.U64(uint64(id))
	r.Span.Write(&w)
	r.keys.Write(&w)
	return w
}

func (s receipts) restore(r *wire.Reader) {
	id, read := ring.ID(r.U64()), receipt{Span: partition.ReadSpan(r)}
	if read.keys.Read(r); r.OK() {
		s.add(id, read)
	}
}

func (s receipts) snapshot(emit func(wire.Writer)) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		for _, r := range s[id] {
			emit(r.entry(id))
		}
	}
}
