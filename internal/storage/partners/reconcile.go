package partners

import (
	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/wire"
)

// shareBelow is the count of keys that cost as much as one more comparison.
const shareBelow = 16

// holdings is what two nodes tell each other first hand: some keys, and which of them the sender holds.
// A reply has only the bits.
type holdings struct {
	keys keyset.Keys
	held []byte
}

func (m holdings) Write(w *wire.Writer) { m.keys.Write(w); w.Bytes(m.held) }
func (m *holdings) Read(r *wire.Reader) { m.keys.Read(r); m.held = r.Bytes() }

func (m holdings) has(i int) bool { return i/8 < len(m.held) && m.held[i/8]&(1<<(i%8)) != 0 }

func (t *Table) heldOf(keys []blob.Key) []byte {
	held := make([]byte, (len(keys)+7)/8)
	for i, key := range keys {
		if t.Inventory.Has(key) {
			held[i/8] |= 1 << (i % 8)
		}
	}
	return held
}

// Tell has a node told, with the next batch, whether this one holds a blob, and asked whether it does.
func (t *Table) Tell(key blob.Key, id ring.ID) {
	if p := t.meet(id); p != nil && !p.silent {
		p.outbox.Put(key, keyset.None{})
	}
}

func (t *Table) share(now peer.Time, p *partner) {
	if p.sharing || p.outbox.Len() == 0 || !p.tried || p.silent {
		return
	}
	keys := p.outbox.Keys(blob.Key{}, ring.Whole.Last, keyset.MaxKeys)
	for _, key := range keys {
		p.outbox.Remove(key)
	}
	p.sharing = true
	t.exchange(now, p.Contact, keys, func(now peer.Time, ok bool) {
		if p.sharing = false; ok {
			t.share(now, p)
		} else {
			p.beatAt = 0
		}
	})
}

// Ask is Tell at once, for a node that need not be a partner. It calls done later.
func (t *Table) Ask(now peer.Time, key blob.Key, id ring.ID, done func(peer.Time)) {
	t.Directory.Search(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			done(now)
			return
		}
		t.exchange(now, at, keyset.Keys{key}, func(now peer.Time, _ bool) { done(now) })
	})
}

func (t *Table) exchange(now peer.Time, to peer.Contact, keys keyset.Keys, done func(now peer.Time, ok bool)) {
	rpc.Call(t.Calls, now, to, rpc.Share, holdings{keys, t.heldOf(keys)}, func(now peer.Time, theirs holdings, reply rpc.Reply) {
		if reply.OK {
			for i, key := range keys {
				t.Note(now, key, to.ID, theirs.has(i))
			}
		}
		done(now, reply.OK)
	})
}

func (t *Table) serveShare(now peer.Time, from peer.Identity, theirs holdings, respond rpc.Respond) {
	for i, key := range theirs.keys {
		t.Note(now, key, from.ID, theirs.has(i))
	}
	respond(now, holdings{held: t.heldOf(theirs.keys)})
}

// reconcile narrows a disagreement down to short arcs, and shares this side's blobs there. The partner does the
// same for those that only it lists. It is on no budget, for it is how a lost copy is noticed.
func (t *Table) reconcile(now peer.Time, p *partner) {
	todo := []ring.Arc{ring.Whole}
	if t.Inventory.Shared(p.ID).Count > 10_000 { // to sum them all up at once would hold up the node
		todo = keyset.Arc(ring.Whole).Split()
	}
	var step func(peer.Time)
	step = func(now peer.Time) {
		if p.reconciling = len(todo) > 0; !p.reconciling {
			return
		}
		arc := keyset.Arc(todo[len(todo)-1])
		todo = todo[:len(todo)-1]
		rpc.Call(t.Calls, now, p.Contact, rpc.Compare, arc, func(now peer.Time, theirs keyset.Digests, _ rpc.Reply) {
			parts, mine := arc.Split(), digests(t.Inventory, p.ID, arc)
			if len(theirs) != len(parts) {
				p.reconciling, p.reconcileAt = false, 0
				return
			}
			for i, part := range parts {
				switch {
				case mine[i] == theirs[i]:
				case mine[i].Count > shareBelow && 2*theirs[i].Count > mine[i].Count && part.First != part.Last:
					todo = append(todo, part)
				default:
					for key := range t.Inventory.SharedOn(p.ID, part) {
						p.outbox.Put(key, keyset.None{})
					}
				}
			}
			step(now)
		})
	}
	step(now)
}

func digests(copies *inventory.Inventory, id ring.ID, arc keyset.Arc) (digests keyset.Digests) {
	for _, part := range arc.Split() {
		var sum keyset.Sum
		if copies.Shared(id).Count > 0 {
			for key := range copies.SharedOn(id, part) {
				sum.Add(key, 0)
			}
		}
		digests = append(digests, sum.Digest())
	}
	return digests
}
