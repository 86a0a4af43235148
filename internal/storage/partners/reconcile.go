package partners

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// reconciler keeps two holders agreed on which blobs they share. It narrows a disagreement down to short arcs, and
// shares this side's blobs there. The partner does the same for those that only it lists.
type reconciler struct{ *Table }

// books is what is still to be settled with one partner.
type books struct {
	arcs      []ring.Arc                // to compare, the next one last
	wholesale bool                      // so much is missing that the arcs are shared unseen, which does not wait for the ceiling
	outbox    keyset.Table[keyset.None] // to share
	waiting   bool                      // for the reply to either
	compareAt peer.Time                 // no new comparison begins before
	shareAt   peer.Time                 // nor does a page go that is not full
}

const (
	// shareBelow is the count of keys that cost as much as one more comparison.
	shareBelow = 16
	// shareGap gathers the news of a repair into full datagrams.
	shareGap = time.Second
	// digestsSize is the reply to a comparison, and compareCost about all its IP bytes.
	digestsSize, compareCost = 300, 550
	// creditPerFind is the bytes of comparisons that count as repair for each copy that they find missing.
	creditPerFind = 1000
	// sumAtOnce is as many blobs as can be summed up without holding the node up.
	sumAtOnce = 10_000
)

func (b *books) busy() bool { return b.waiting || len(b.arcs) > 0 || b.outbox.Len() > 0 }

// mostlyMissing reports whether comparing would cost more than it saves.
func mostlyMissing(mine, theirs keyset.Digest) bool { return 2*theirs.Count <= mine.Count }

func (b *books) beginComparing(now peer.Time, mine, theirs keyset.Digest) {
	b.arcs, b.wholesale, b.compareAt = []ring.Arc{ring.Whole}, mostlyMissing(mine, theirs), now+leastGap
	if mine.Count > sumAtOnce {
		b.arcs = keyset.Arc(ring.Whole).Split()
	}
}

// Tell has a node told, with the next batch, whether this one holds a blob, and asked whether it does.
func (t *Table) Tell(key blob.Key, id ring.ID) {
	if p := t.meet(id); p != nil && !p.silent {
		p.outbox.Put(key, keyset.None{})
	}
}

// advance makes the next call to a partner, if one is due. They go one at a time.
func (r reconciler) advance(now peer.Time, p *partner) {
	if p.waiting || p.calling || !p.tried || p.silent {
		return
	}
	next := func(now peer.Time, ok bool) {
		if p.waiting = false; ok {
			r.advance(now, p)
		} else if !p.silent {
			p.arcs, p.compareAt, p.beatAt = nil, 0, 0
		}
	}
	if last := len(p.arcs) - 1; p.wholesale && last >= 0 && p.outbox.Len() < keyset.MaxKeys {
		r.shareAll(p, p.arcs[last])
		p.arcs = p.arcs[:last]
	}
	switch waiting := p.outbox.Len(); {
	case waiting >= keyset.MaxKeys || waiting > 0 && now >= p.shareAt:
		r.share(now, p, next)
	case len(p.arcs) > 0 && !p.wholesale:
		r.compare(now, p, next)
	}
}

func (r reconciler) shareAll(p *partner, arc ring.Arc) {
	for key := range r.Inventory.SharedOn(p.ID, arc) {
		p.outbox.Put(key, keyset.None{})
	}
}

func (r reconciler) compare(now peer.Time, p *partner, done func(now peer.Time, ok bool)) {
	last := len(p.arcs) - 1
	arc := keyset.Arc(p.arcs[last])
	p.waiting = rpc.Maintain(r.Calls, now, p.Contact, rpc.Compare, upkeep.Holders, arc, digestsSize, func(now peer.Time, theirs keyset.Digests, reply rpc.Reply) {
		parts := arc.Split()
		if len(theirs) != len(parts) || len(p.arcs) != last+1 {
			done(now, reply.Later)
			return
		}
		p.arcs, p.compareAt, r.compared = p.arcs[:last], now+leastGap, r.compared+reply.Cost
		for i, mine := range r.digests(p.ID, arc) {
			switch part := parts[i]; {
			case mine == theirs[i]:
			case mine.Count > shareBelow && !mostlyMissing(mine, theirs[i]) && part.First != part.Last:
				p.arcs = append(p.arcs, part)
			default:
				r.shareAll(p, part)
			}
		}
		done(now, true)
	})
}

func (r reconciler) digests(id ring.ID, arc keyset.Arc) keyset.Digests {
	parts := arc.Split()
	digests := make(keyset.Digests, len(parts))
	if r.Inventory.Shared(id).Count == 0 {
		return digests
	}
	for i, part := range parts {
		var sum keyset.Sum
		for key := range r.Inventory.SharedOn(id, part) {
			sum.Add(key, 0)
		}
		digests[i] = sum.Digest()
	}
	return digests
}

func (r reconciler) serveCompare(now peer.Time, from peer.Identity, arc keyset.Arc, respond rpc.Respond) {
	r.compared += compareCost
	respond(now, r.digests(from.ID, arc))
}

// holdings is what two nodes tell each other first hand: some keys, and which of them the sender holds.
// A reply has only the bits.
type holdings struct {
	keys keyset.Keys
	held keyset.Bits
}

func (m holdings) Write(w *wire.Writer) { m.keys.Write(w); m.held.Write(w) }
func (m *holdings) Read(r *wire.Reader) { m.keys.Read(r); m.held.Read(r) }

func (r reconciler) share(now peer.Time, p *partner, done func(now peer.Time, ok bool)) {
	keys := keyset.Keys(p.outbox.Keys(blob.Key{}, ring.Whole.Last, keyset.MaxKeys))
	for _, key := range keys {
		p.outbox.Remove(key)
	}
	p.waiting, p.shareAt = true, now+shareGap
	rpc.Call(r.Calls, now, p.Contact, rpc.Share, holdings{keys, keys.Where(r.Inventory.Has)}, func(now peer.Time, held keyset.Bits, reply rpc.Reply) {
		if reply.OK {
			r.take(now, p.ID, holdings{keys, held})
		}
		done(now, reply.OK)
	})
}

func (r reconciler) serveShare(now peer.Time, from peer.Identity, theirs holdings, respond rpc.Respond) {
	r.take(now, from.ID, theirs)
	respond(now, theirs.keys.Where(r.Inventory.Has))
}

// take notes what a node holds. Comparisons that lead to a missing copy were repair after all, and give their room back.
func (r reconciler) take(now peer.Time, id ring.ID, theirs holdings) {
	found := 0
	for i, key := range theirs.keys {
		if r.Note(key, id, theirs.held.Has(i)); theirs.held.Has(i) != r.Inventory.Has(key) {
			found++
		}
	}
	credit := min(r.compared, found*creditPerFind)
	r.compared -= credit
	r.Calls.Delivered(now, credit)
}
