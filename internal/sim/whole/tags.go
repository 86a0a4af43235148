package whole

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// The judge reads tags off the disks, as a node would after a power cut: a copy of which its journal says nothing is kept for ever.

// A want is a tag that was acknowledged.
type want struct {
	tags  tag.Set
	began time.Duration // the call that made it
}

func (m *Machine) noteTags(r *wire.Reader) {
	var keys keyset.Keys
	var sets tag.Sets
	keys.Read(r)
	if sets.Read(r); len(keys) == 0 {
		clear(m.disk.tags)
	}
	for i, key := range keys {
		if m.disk.tags[key] = sets.At(i); sets.At(i) == tag.Nothing {
			delete(m.disk.tags, key)
		}
	}
}

// noteHolders forgets the tags of a copy that was given up.
func (m *Machine) noteHolders(r *wire.Reader) {
	const idSize, givenUp = 8, 1
	key := blob.Key(r.Raw(len(blob.Key{})))
	if r.Raw(idSize * int(r.Uvarint())); r.U8() == givenUp {
		delete(m.disk.tags, key)
	}
}

func (m *Machine) keepsFor(b *Blob, tags tag.Set) bool {
	return m.disk.damaged || m.disk.tags[b.Key].Covers(tags)
}

// keptFor counts the copies that have some tags on their disks, and those that faults have taken since a time.
func (b *Blob) keptFor(tags tag.Set, since time.Duration) (copies int) {
	for _, m := range b.holders {
		if m.keepsFor(b, tags) {
			copies++
		}
	}
	first, _ := slices.BinarySearch(b.struck, since)
	if copies += len(b.struck) - first; tags != tag.Nothing && b.w.haveEnded(tags, since, anyEnding) {
		copies += b.freedSince(since)
	}
	return copies
}

func (w *World) judgeTagsOfAck(by *Machine, b *Blob, claim tag.Claim, began time.Duration) {
	const promised = 3
	tags := tag.Of(by.ID, claim)
	if b.wants = append(b.wants, want{tags, began}); b.keptFor(tags, began) < promised && w.allHonest() {
		w.Break(TagsHold, "%v acknowledged %v for %v, which under three of %v have synced", by, b, tags, b.holders)
	}
}

// judgeTagsOfDeletion demands that three other disks have all the tags of a copy that has just been given up.
func (w *World) judgeTagsOfDeletion(by *Process, b *Blob, since time.Duration) {
	const least = 3
	if tags := by.Storage.Inventory.Tags(b.Key); b.keptFor(tags, since) < least && !w.haveEnded(tags, 0, anyEnding) && w.allHonest() {
		w.Break(TagsHold, "%v deleted %v, whose tags %v under three of %v have synced", by.m, b, tags, b.holders)
	}
}

func (w *World) allHonest() bool {
	return !slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Conduct != Honest })
}

// CheckTags demands that every running holder of a blob has each tag that was acknowledged, unless faults have taken three copies since.
func (w *World) CheckTags() error {
	const promised = 3
	for _, b := range w.Blobs {
		for _, wanted := range b.liveWants() {
			lacks := func(m *Machine) bool { return m.Running() && !m.keepsFor(b, wanted.tags) }
			has := func(m *Machine) bool { return m.Running() && m.keepsFor(b, wanted.tags) }
			first, _ := slices.BinarySearch(b.struck, wanted.began)
			isExcused := len(b.struck)-first >= promised && !slices.ContainsFunc(b.holders, has)
			if i := slices.IndexFunc(b.holders, lacks); i >= 0 && b.Promised() && !isExcused {
				return fmt.Errorf("of the holders %v of %v, %v has %v, and lacks %v", b.holders, b, b.holders[i], b.holders[i].disk.tags[b.Key], wanted.tags)
			}
		}
	}
	return nil
}

// Tag has a running node give some blobs a tag without putting them, as a publisher does with those of an earlier edition.
func (m *Machine) Tag(some []*Blob, aim blobs.Aim, done func(tagged int)) {
	var keys []blob.Key
	for _, b := range some {
		keys = append(keys, b.Key)
	}
	p, began := m.Process, m.w.now
	m.w.clientsUntil = began + clientsLinger
	p.accept(func(now peer.Time) {
		p.Storage.Blobs.Verify(now, keys, aim, func(_ peer.Time, safe []blob.Key, _ error) {
			for _, key := range safe {
				m.w.judgeTagsOfAck(m, m.w.byKey[key], aim.Claim, began)
			}
			m.w.After(0, func() { done(len(safe)) })
		})
	})
}
