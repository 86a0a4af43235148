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

// tagsOf are those of a machine's copy.
func (m *Machine) tagsOf(b *Blob) tag.Set {
	if m.disk.damaged {
		return tag.Untagged
	}
	return m.disk.tags[b.Key]
}

func (m *Machine) keepsFor(b *Blob, tags tag.Set) bool { return m.tagsOf(b).Covers(tags) }

// struckWith counts the copies that had some tags, and that faults have taken since a time.
func (b *Blob) struckWith(tags tag.Set, since time.Duration) (copies int) {
	for _, s := range b.struck {
		if s.at >= since && s.tags.Covers(tags) {
			copies++
		}
	}
	return copies
}

// keptFor counts the copies that have some tags on their disks, and those that have gone with them since a node began to rely on them.
func (b *Blob) keptFor(tags tag.Set, since time.Duration) (copies int) {
	for _, m := range b.holders {
		if m.keepsFor(b, tags) {
			copies++
		}
	}
	if copies += b.struckWith(tags, since); tags != tag.Nothing && b.w.haveEnded(tags, since, b.w.anyEnding) {
		copies += countSince(b.expired, since)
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
func (w *World) judgeTagsOfDeletion(by *Machine, b *Blob, tags tag.Set, since time.Duration) {
	const least = 3
	if b.keptFor(tags, since) < least && !w.haveEnded(tags, 0, w.anyEnding) && w.allHonest() {
		w.Break(TagsHold, "%v deleted %v, whose tags %v under three of %v have synced", by, b, tags, b.holders)
	}
}

func (w *World) allHonest() bool {
	return !slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Conduct != Honest })
}

// CheckTags demands that every running holder of a blob has each tag that was acknowledged. It counts the tags that are lost,
// since faults have taken three copies or more that had them and left none. Such a blob is still wanted, and must not be freed.
func (w *World) CheckTags() error {
	const promised = 3
	lost := 0
	for _, b := range w.Blobs {
		for _, wanted := range b.liveWants() {
			i := slices.IndexFunc(b.holders, func(m *Machine) bool { return m.Running() && !m.keepsFor(b, wanted.tags) })
			has := func(m *Machine) bool { return m.Running() && m.keepsFor(b, wanted.tags) }
			switch {
			case i < 0 || !b.Promised():
			case b.struckWith(wanted.tags, wanted.began) >= promised && !slices.ContainsFunc(b.holders, has):
				lost++
			default:
				return fmt.Errorf("of the holders %v of %v, %v has %v, and lacks %v", b.holders, b, b.holders[i], b.holders[i].tagsOf(b), wanted.tags)
			}
		}
	}
	if lost > 0 {
		w.Excused[TagDestroyed] = lost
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
