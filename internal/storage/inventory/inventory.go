// Package inventory is the copies in this node's store, and for each the other nodes that hold it.
// So a holder can act the moment that one of them is gone, and needs no index to do so.
package inventory

import (
	"iter"
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

const (
	// MaxOthers is far more than cuts and laptops leave. A holder that is left out of a list never agrees with its owner on their digests.
	MaxOthers = 255
	// maxChecking bounds the hashing that other nodes can have this one do at once.
	maxChecking = 16
	// givenUp follows the Entry of a copy that the node let go on purpose. Older programs pass over it.
	givenUp = 1
	// added follows one that only adds a holder to those that the log has. Lists of over shortList grow like that.
	added, shortList = 2, 4
)

// others are a copy's other holders, as far as this node knows.
type others []ring.ID

func (others) Hash() uint64 { return 0 }

type entry struct {
	others
	tags    tag.Set
	heeded  uint32 // see Heed
	blocks  uint16 // that each of its payers is charged
	excused uint8  // a bit for each of its tags that is not
}

// While the inventory loads, heeded marks the entries that only the log has told of. A table of their own would double its memory.
const logged, loggedAsGivenUp = 1, 2

// Inventory is one node's.
type Inventory struct {
	// Bad counts the copies that were found corrupt.
	Bad int64

	bodies   env.Bodies
	log      *wal.Log
	copies   keyset.Table[entry]
	shared   map[ring.ID]*keyset.Sum
	leaving  map[blob.Key]bool
	putting  map[blob.Key]bool
	banned   map[blob.Key]bool
	changed  keyset.Table[others]
	extras   extras
	charged  map[account]int64
	tagsDue  uint64               // so many records of the log must be synced before Keep answers
	loading  bool                 // until Open
	missing  map[blob.Key]tag.Set // see Unfound
	emptied  bool                 // see Away
	unlogged []blob.Key           // see LogStored
	checking int
	waiting  []func(peer.Time) // to be checked
}

// New returns an empty inventory, which the log and Stored then fill.
func New(bodies env.Bodies, log *wal.Log) *Inventory {
	v := &Inventory{
		bodies: bodies, log: log, shared: map[ring.ID]*keyset.Sum{}, missing: map[blob.Key]tag.Set{}, charged: map[account]int64{},
		leaving: map[blob.Key]bool{}, putting: map[blob.Key]bool{}, banned: map[blob.Key]bool{}, loading: true,
	}
	log.Attach(v)
	return v
}

// IsLogged reports whether the log tells of a copy that was not given up. It is for the time between Restore and Stored.
func (v *Inventory) IsLogged(key blob.Key) bool {
	c, _ := v.copies.Get(key)
	return c.heeded == logged
}

// Logged counts those copies.
func (v *Inventory) Logged() (count int) {
	for _, c := range v.copies.On(ring.Whole) {
		if c.heeded == logged {
			count++
		}
	}
	return count
}

// Stored notes a copy that the store had at the start. The log has been restored.
func (v *Inventory) Stored(key blob.Key) {
	told, _ := v.copies.Get(key)
	if told.heeded != logged {
		v.unlogged = append(v.unlogged, key)
	}
	if v.copies.Put(key, entry{}); told.tags != tag.Nothing {
		v.setTags(key, told.tags)
	}
	v.set(key, told.others)
}

// Open ends the loading.
func (v *Inventory) Open() {
	if !v.loading {
		return
	}
	v.loading = false
	var absent []blob.Key
	for key, c := range v.copies.On(ring.Whole) {
		if c.heeded == logged {
			v.missing[key] = c.tags
		}
		if c.tags != tag.Untagged { // the last process may have written them, and not synced them
			v.tagsDue = v.log.Appended()
		}
		if c.heeded != 0 {
			absent = append(absent, key)
		}
	}
	for _, key := range absent {
		v.copies.Remove(key)
		v.extras.set(key, 0)
	}
	v.noteIfEmptied()
}

func (v *Inventory) noteIfEmptied() {
	const missingPerCopy = 8
	v.emptied = len(v.missing) > 1 && (v.emptied || len(v.missing) > missingPerCopy*v.Len())
}

// Away lists the copies on an arc that are Unfound, if nearly all of the store went at once, as when its volume is not mounted.
func (v *Inventory) Away(arc ring.Arc) (keys []blob.Key) {
	for key := range v.missing {
		if v.emptied && arc.Contains(key.Position()) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, blob.Key.Compare)
	return keys
}

// LogStored adds the copies that the log had no word of, or took for given up: a deletion may fail, or be undone by a crash.
func (v *Inventory) LogStored() {
	for _, key := range v.unlogged {
		v.log.Append(Entry(key, v.Others(key)))
	}
	v.unlogged = nil
}

// Unfound lists the copies that the store lacks, and that were never given up. Their volume may only be away.
// It ends the loading.
func (v *Inventory) Unfound() iter.Seq[blob.Key] {
	v.Open()
	return maps.Keys(v.missing)
}

// Forget gives up one of those, once its blob is known to be safe without it.
func (v *Inventory) Forget(key blob.Key) {
	if _, isMissing := v.missing[key]; isMissing {
		v.logGivenUp(key)
		delete(v.missing, key)
	}
}

// logGivenUp also clears the copy's tags in the log.
func (v *Inventory) logGivenUp(key blob.Key) {
	if v.log.Append(append(Entry(key, v.Others(key)), givenUp)); v.Tags(key) != tag.Untagged {
		v.tagsDue = v.log.Appended()
	}
}

// Len counts the copies.
func (v *Inventory) Len() int { return v.copies.Len() }

// Has reports whether the store has a copy.
func (v *Inventory) Has(key blob.Key) bool {
	_, has := v.copies.Get(key)
	return has
}

// Others returns a copy's other holders. The caller must not change the list.
func (v *Inventory) Others(key blob.Key) []ring.ID {
	c, _ := v.copies.Get(key)
	return c.others
}

// Keys returns up to limit of the copies, from a key on.
func (v *Inventory) Keys(first blob.Key, limit int) []blob.Key {
	return v.copies.Keys(first, ring.Whole.Last, limit)
}

// Add notes a copy that was found in the store. Unless the log remembers its tags, it is kept for ever.
func (v *Inventory) Add(key blob.Key) { v.Arrive(key, tag.Nothing) }

// Note says whether another node holds a blob that this one does.
func (v *Inventory) Note(key blob.Key, id ring.ID, holds bool) {
	list, has := v.Others(key), v.Has(key)
	i := slices.Index(list, id)
	switch {
	case !has || holds == (i >= 0) || holds && len(list) == MaxOthers:
		return
	case holds:
		list = append(slices.Clip(list), id)
	default:
		list = slices.Delete(slices.Clone(list), i, i+1)
	}
	v.set(key, list)
	v.changed.Put(key, nil)
	if holds && len(list) > shortList {
		v.log.Append(append(Entry(key, []ring.ID{id}), added))
	} else {
		v.log.Append(Entry(key, list))
	}
}

// set keeps the digests in step with a copy's other holders.
func (v *Inventory) set(key blob.Key, list others) {
	old, _ := v.copies.Get(key)
	tags := old.tags.Hash()
	for _, id := range old.others {
		if !slices.Contains(list, id) {
			if v.shared[id].Remove(key, tags); v.shared[id].Count == 0 {
				delete(v.shared, id)
			}
		}
	}
	for _, id := range list {
		if v.shared[id] == nil {
			v.shared[id] = new(keyset.Sum)
		}
		if !slices.Contains(old.others, id) {
			v.shared[id].Add(key, tags)
		}
	}
	old.others = list
	v.copies.Put(key, old)
}

// TakeChanged visits up to limit of the copies that have come, gone or got other holders since it last did.
// Of one that has gone, it gives the other holders.
func (v *Inventory) TakeChanged(limit int, visit func(key blob.Key, left []ring.ID)) {
	for _, key := range v.changed.Keys(blob.Key{}, ring.Whole.Last, limit) {
		left, _ := v.changed.Get(key)
		v.changed.Remove(key)
		visit(key, left)
	}
}

// Heed reports whether a copy's key record, given by its hash, is another than the last time in this run.
func (v *Inventory) Heed(key blob.Key, record uint64) bool {
	c, has := v.copies.Get(key)
	isNews := has && c.heeded != uint32(record)
	if c.heeded = uint32(record); isNews {
		v.copies.Put(key, c)
	}
	return isNews
}

// SetPutting marks a copy whose put is under way, and so must not be helped along by repair, or ends that.
func (v *Inventory) SetPutting(key blob.Key, putting bool) {
	if v.putting[key] = true; !putting {
		delete(v.putting, key)
	}
	if v.Has(key) {
		v.changed.Put(key, nil)
	}
}

// Putting reports whether a copy is still marked.
func (v *Inventory) Putting(key blob.Key) bool { return v.putting[key] }

// Partners lists the nodes that hold any of the same blobs.
func (v *Inventory) Partners() []ring.ID { return slices.Sorted(maps.Keys(v.shared)) }

// Shared sums up the blobs that a partner is thought to hold too, with their tags. Its own digest for this node should be the same.
func (v *Inventory) Shared(id ring.ID) keyset.Digest { return v.shared[id].Digest() }

// SharedOn yields those blobs on an arc.
func (v *Inventory) SharedOn(id ring.ID, arc ring.Arc) iter.Seq2[blob.Key, tag.Set] {
	return func(yield func(blob.Key, tag.Set) bool) {
		for key, c := range v.copies.On(arc) {
			if slices.Contains(c.others, id) && !yield(key, c.tags) {
				return
			}
		}
	}
}

// Lost notes that the host has dropped a copy, because it was bad.
func (v *Inventory) Lost(key blob.Key) {
	if v.Has(key) {
		if v.Bad++; v.Tags(key) != tag.Untagged {
			v.logTags(key, tag.Nothing)
		}
		v.drop(key)
	}
}

// Mislaid is Lost for a copy whose volume may only be away. The log goes on telling of it.
func (v *Inventory) Mislaid(key blob.Key) {
	if v.Has(key) {
		tags := v.Tags(key)
		v.Bad++
		v.drop(key)
		v.miss(key, tags)
	}
}

// Miss makes a copy Unfound that the store lacks, such as one on the disk that the node had before this one.
func (v *Inventory) Miss(key blob.Key) {
	if _, isMissing := v.missing[key]; !v.Has(key) && !isMissing {
		v.miss(key, tag.Nothing)
	}
}

func (v *Inventory) miss(key blob.Key, tags tag.Set) {
	v.missing[key] = tags
	v.log.Append(Entry(key, nil)) // a rewrite under way would pass it over
	v.emitTags(keyset.Keys{key}, v.log.Append)
	v.noteIfEmptied()
}

func (v *Inventory) drop(key blob.Key) {
	v.changed.Put(key, v.Others(key))
	v.set(key, nil)
	v.setTags(key, tag.Untagged)
	v.copies.Remove(key)
	v.extras.set(key, 0)
	delete(v.leaving, key)
}

// Check hashes a copy again. If it is bad, the host drops it. One that is not found sound may still be there.
func (v *Inventory) Check(key blob.Key, done func(now peer.Time, sound bool)) {
	v.bodies.Check(key, func(now peer.Time, sound bool) { done(now, sound && v.Has(key)) })
}

// CheckForPeer is Check, but waits its turn, and says no if too many do.
func (v *Inventory) CheckForPeer(now peer.Time, key blob.Key, done func(now peer.Time, sound bool)) {
	switch {
	case len(v.waiting) == keyset.MaxKeys:
		done(now, false)
	case v.checking == maxChecking:
		v.waiting = append(v.waiting, func(now peer.Time) { v.CheckForPeer(now, key, done) })
	default:
		v.checking++
		v.Check(key, func(now peer.Time, sound bool) {
			if v.checking--; len(v.waiting) > 0 {
				next := v.waiting[0]
				v.waiting = v.waiting[1:]
				next(now)
			}
			done(now, sound)
		})
	}
}

// SetLeaving marks a copy as about to be deleted, or as staying after all. One that is leaving vouches for no other.
func (v *Inventory) SetLeaving(key blob.Key, leaving bool) {
	if delete(v.leaving, key); leaving && v.Has(key) {
		v.leaving[key] = true
	}
}

// Leaving reports whether a copy is still marked.
func (v *Inventory) Leaving(key blob.Key) bool { return v.leaving[key] }

// Delete removes a copy from the store.
func (v *Inventory) Delete(key blob.Key) {
	env.Assert(v.leaving[key] || v.banned[key], "a copy is marked before it is deleted")
	if v.bodies.Delete(key); v.Has(key) {
		v.logGivenUp(key)
		v.drop(key)
	}
}

// Ban erases a blob for good, on the authority's order.
func (v *Inventory) Ban(key blob.Key) {
	if v.banned[key] = true; v.Has(key) {
		v.Delete(key)
	}
}

// Bans yields the blobs that were taken down, in no order.
func (v *Inventory) Bans() iter.Seq[blob.Key] { return maps.Keys(v.banned) }

// Banned reports whether a blob was taken down.
func (v *Inventory) Banned(key blob.Key) bool { return v.banned[key] }

// Entry is the log's entry for a copy's other holders. Nobody waits for it to be synced: partners mend what is lost.
func Entry(key blob.Key, others []ring.ID) wire.Writer {
	w := append(append(make(wire.Writer, 0, 2+len(key)+8*len(others)), wal.Holders), key[:]...)
	w.Uvarint(uint64(len(others)))
	for _, id := range others {
		w.U64(uint64(id))
	}
	return w
}

// Restore implements wal.Keeper.
func (v *Inventory) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Tags {
		v.restoreTags(r)
	}
	for more := kind == wal.Holders; more; {
		var key blob.Key
		r.Fill(key[:])
		before, _ := v.copies.Get(key)
		told := entry{others: make(others, r.Count(MaxOthers)), tags: before.tags, heeded: logged}
		for i := range told.others {
			told.others[i] = ring.ID(r.U64())
		}
		var next uint8
		if r.More() {
			next = r.U8()
		}
		if next == givenUp {
			told.heeded, told.tags = loggedAsGivenUp, tag.Untagged
			v.extras.set(key, 0)
		}
		if next == added { // a page of a later state may have come first
			had := slices.DeleteFunc(before.others, func(id ring.ID) bool { return slices.Contains(told.others, id) })
			told.others = append(had[:min(len(had), MaxOthers-len(told.others))], told.others...)
			v.restoreExtra(key, r)
		}
		v.copies.Put(key, told)
		more = next == wal.Holders
	}
}

// Snapshot implements wal.Keeper.
func (v *Inventory) Snapshot(emit func(wire.Writer)) {
	unfound := slices.SortedFunc(v.Unfound(), blob.Key.Compare)
	for _, key := range unfound {
		emit(Entry(key, nil))
	}
	v.emitTags(unfound, emit)
	for key, room := range v.extras.keys.On(ring.Whole) {
		emit(extraEntry(key, int64(room)))
	}
}

// Page implements wal.Table. Its entries lie end to end in one record, which takes a third less memory than one for each.
func (v *Inventory) Page(first blob.Key, emit func(wire.Writer)) (last blob.Key, found bool) {
	var entries []wire.Writer
	keys := v.Keys(first, keyset.MaxKeys/2)
	for _, key := range keys {
		entries = append(entries, Entry(key, v.Others(key)))
		last, found = key, true
	}
	if found {
		emit(slices.Concat(entries...))
		v.emitTags(keys, emit)
	}
	return last, found
}
