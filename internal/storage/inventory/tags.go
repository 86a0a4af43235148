package inventory

import (
	"iter"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// A copy gets its first tags in Arrive, and all later ones in Keep. Whoever tells another node that a copy is here,
// so that the other may count on it, does so from Keep's done.
//
// After that answer no crash leaves the copy with less. Tags that a copy gains are synced first. Those of a new copy need not be,
// since a copy of which the log says nothing is tag.Untagged, and so is kept for ever. That spares a put a sync on each holder.
// It holds only while the disk has no tags of an earlier copy, so to clear those is synced like a gain.

// Arrive notes a copy that has just been synced, with its sender's tags.
func (v *Inventory) Arrive(key blob.Key, tags tag.Set) {
	had := v.Tags(key)
	delete(v.missing, key)
	if delete(v.leaving, key); !v.Has(key) {
		v.copies.Put(key, entry{})
		v.changed.Put(key, nil)
	}
	if tags = had.Merge(tags); tags == tag.Nothing {
		tags = tag.Untagged
	}
	if v.setTags(key, tags); had != tag.Nothing && tags != had {
		v.logTags(key, tags)
	} else if had == tag.Nothing && tags != tag.Untagged {
		v.log.Append(tagsEntry(keyset.Keys{key}, tag.Sets{tags}))
	}
}

// Keep adds tags to the copies of some blobs. It calls done once those are safe on the disk, and says which copies have them: none, if the log has failed.
// A copy that gains any is no longer leaving, since those who vouched for it may lack them. Keep returns the keys of those.
func (v *Inventory) Keep(now peer.Time, keys keyset.Keys, tags func(place int) tag.Set, done func(now peer.Time, kept keyset.Bits)) (grown keyset.Keys) {
	for i, key := range keys {
		if c, has := v.copies.Get(key); has {
			if merged := c.tags.Merge(tags(i)); merged != c.tags {
				v.setTags(key, merged)
				v.logTags(key, merged)
				delete(v.leaving, key)
				grown = append(grown, key)
			}
		}
	}
	had := keys.Where(v.Has)
	answer := func(now peer.Time, synced bool) {
		place := -1
		done(now, had.And(keys.Where(func(key blob.Key) bool { // a copy may have gone meanwhile, and even have come again from another sender
			place++
			return synced && v.Has(key) && v.Tags(key).Covers(tags(place))
		})))
	}
	if v.log.Synced() >= v.tagsDue {
		answer(now, true)
	} else {
		v.log.Durably(now, answer)
	}
	return grown
}

// Claim is Keep for a publisher's own word, in a put or a verification.
func (v *Inventory) Claim(now peer.Time, keys keyset.Keys, tags tag.Set, done func(now peer.Time, kept keyset.Bits)) (grown keyset.Keys) {
	return v.Keep(now, keys, func(int) tag.Set { return tags }, done)
}

// Tags returns those of a copy, even if it is Unfound. Of any other blob it returns tag.Nothing.
func (v *Inventory) Tags(key blob.Key) tag.Set {
	if c, has := v.copies.Get(key); has {
		return c.tags
	} else if tags, isMissing := v.missing[key]; isMissing {
		return tags
	}
	return tag.Nothing
}

// TagsOf is Tags for each of some keys.
func (v *Inventory) TagsOf(keys keyset.Keys) (sets tag.Sets) {
	for _, key := range keys {
		sets = append(sets, v.Tags(key))
	}
	return sets
}

// DoubtTags makes every copy permanent. It is for a damaged log, which may have had later tags than those that were restored.
func (v *Inventory) DoubtTags() {
	if v.makeAllPermanent() {
		v.log.Append(tagsEntry(nil, nil))
		v.tagsDue = v.log.Appended()
	}
}

func (v *Inventory) makeAllPermanent() (changed bool) {
	for key, c := range v.copies.On(ring.Whole) {
		if c.tags.IsPermanent() || c.tags == tag.Nothing {
			continue
		}
		if c.tags, changed = c.tags.Merge(tag.Untagged), true; v.loading {
			v.copies.Put(key, c)
		} else {
			v.setTags(key, c.tags)
		}
	}
	for key, tags := range v.missing {
		if !tags.IsPermanent() && tags != tag.Nothing {
			v.missing[key], changed = tags.Merge(tag.Untagged), true
		}
	}
	return changed
}

// setTags keeps the digests and the charges in step with a copy's tags.
func (v *Inventory) setTags(key blob.Key, tags tag.Set) {
	c, _ := v.copies.Get(key)
	if c.tags == tags {
		return
	}
	if was, is := c.tags.Hash(), tags.Hash(); was != is {
		for _, id := range c.others {
			v.shared[id].Remove(key, was)
			v.shared[id].Add(key, is)
		}
	}
	if c.tags == tag.Untagged {
		c.blocks = uint16(placement.Footprint(v.bodies.Size(key)) / placement.Block)
	}
	v.charge(key, c, -1)
	c.tags, c.excused = tags, 0
	v.charge(key, c, 1)
	v.copies.Put(key, c)
}

// Excuse leaves the tags at some places out of a copy's charges, until its tags change.
func (v *Inventory) Excuse(key blob.Key, places uint8) {
	if c, has := v.copies.Get(key); has && c.excused != places {
		v.charge(key, c, -1)
		c.excused = places
		v.charge(key, c, 1)
		v.copies.Put(key, c)
	}
}

func (c entry) charge() Charge {
	return Charge{c.tags, c.excused, int64(c.blocks) * placement.Block, c.others}
}

// An account is what one member pays for in this store.
type account struct {
	payer ring.ID
	notes bool
}

// charge has each payer pay for a copy in full, and once.
func (v *Inventory) charge(key blob.Key, c entry, times int64) {
	tags := c.charge().AppendTags(make([]tag.Tag, 0, tag.MaxTags))
	for _, t := range slices.CompactFunc(tags, func(a, b tag.Tag) bool { return a.Payer == b.Payer }) {
		of := account{t.Payer, key.IsNote()}
		if v.charged[of] += times * c.charge().Room; v.charged[of] == 0 {
			delete(v.charged, of)
		}
	}
}

// Charged is the room of the copies that a member pays for: of its notes, or of all its other blobs.
func (v *Inventory) Charged(payer ring.ID, notes bool) int64 { return v.charged[account{payer, notes}] }

// A Charge is what Charges tells of one copy.
type Charge struct {
	tags    tag.Set
	excused uint8
	Room    int64 // zero if nobody pays
	Holders []ring.ID
}

// AppendTags appends those that pay.
func (c Charge) AppendTags(tags []tag.Tag) []tag.Tag {
	place := -len(tags) - 1
	return slices.DeleteFunc(c.tags.AppendTags(tags), func(tag.Tag) bool {
		place++
		return place >= 0 && c.excused&(1<<place) != 0
	})
}

// Charges yields the copies from the key first on, up to the position last.
func (v *Inventory) Charges(first blob.Key, last ring.ID) iter.Seq2[blob.Key, Charge] {
	return func(yield func(blob.Key, Charge) bool) {
		for key, c := range v.copies.From(first, last) {
			if !yield(key, c.charge()) {
				return
			}
		}
	}
}

// logTags appends a record that must be on the disk before the next answer.
func (v *Inventory) logTags(key blob.Key, tags tag.Set) {
	v.log.Append(tagsEntry(keyset.Keys{key}, tag.Sets{tags}))
	v.tagsDue = v.log.Appended()
}

// tagsEntry has the whole sets of some copies, and replaces what the log said of them. With no keys it stands for DoubtTags.
func tagsEntry(keys keyset.Keys, sets tag.Sets) wire.Writer {
	w := wire.Writer{wal.Tags}
	keys.Write(&w)
	sets.Write(&w)
	return w
}

// emitTags leaves out the copies that are untagged.
func (v *Inventory) emitTags(keys keyset.Keys, emit func(wire.Writer)) {
	for some := range slices.Chunk(slices.DeleteFunc(keys, func(key blob.Key) bool { return v.Tags(key) == tag.Untagged }), tag.FullSets) {
		emit(tagsEntry(some, v.TagsOf(some)))
	}
}

func (v *Inventory) restoreTags(r *wire.Reader) {
	var keys keyset.Keys
	var sets tag.Sets
	keys.Read(r)
	if sets.Read(r); len(keys) == 0 {
		v.makeAllPermanent()
	}
	for i, key := range keys {
		c, known := v.copies.Get(key)
		if c.tags = sets.At(i); c.tags != tag.Nothing {
			c.heeded = logged
		} else if !known {
			continue
		}
		v.copies.Put(key, c)
	}
}
