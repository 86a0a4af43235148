package whole

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/big"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/upkeep"
)

// disk is what a machine has synced.
type disk struct {
	records    [][]byte
	damaged    bool
	store      map[blob.Key][]byte
	used       int64
	remembered []peer.Info
	roster     overlay.SavedRoster
	spent      upkeep.Statement
	orders     []member.Order

	// For the judge.
	tags       map[blob.Key]tag.Set      // as the journal has them
	stranded   map[blob.Key]bool         // the copies that came as those of stranded blobs
	signatures map[member.Signature]bool // of the orders
	recorded   blobSet                   // the blobs whose keys are in the journal
	writtenAt  time.Duration             // when the journal last gained a record
	old        bool                      // it was restored or cloned, and has obeyed no write-off since
	copiedAt   time.Duration             // when that was
}

func newDisk() disk {
	return disk{tags: map[blob.Key]tag.Set{}, stranded: map[blob.Key]bool{}, store: map[blob.Key][]byte{}, signatures: map[member.Signature]bool{}}
}

func (d *disk) clone() disk {
	c := *d
	c.records, c.store, c.orders = slices.Clone(d.records), maps.Clone(d.store), slices.Clone(d.orders)
	c.recorded, c.signatures, c.tags = slices.Clone(d.recorded), maps.Clone(d.signatures), maps.Clone(d.tags)
	c.stranded = maps.Clone(d.stranded)
	return c
}

func (d *disk) keys() []blob.Key { return slices.SortedFunc(maps.Keys(d.store), blob.Key.Compare) }

// An Image is a disk as it once was.
type Image struct {
	disk    disk
	heardOf *big.Int
}

// Backup takes an image of what is synced.
func (m *Machine) Backup() Image { return Image{m.disk.clone(), new(big.Int).Set(&m.heardOf)} }

// RollBack restores a machine that is down from an image, which reboots it.
func (m *Machine) RollBack(image Image) {
	m.PutBack(image)
	m.forgetRun()
}

// PutBack gives a machine whose process is down its data folder of an earlier time, and leaves its run folder alone.
func (m *Machine) PutBack(image Image) {
	m.w.Tell("%v goes back to an old disk", m)
	m.noteMishap()
	m.replaceDisk(image.disk.clone())
	m.heardOf.Set(image.heardOf)
	if image.disk.writtenAt < m.wroteAt { // else it is the latest disk after all
		m.disk.old, m.disk.copiedAt = true, m.w.now
		m.w.rollbacks = append(m.w.rollbacks, rollback{m, image.disk.writtenAt, m.w.now})
	}
}

// Wipe empties the disk of a machine that is down.
func (m *Machine) Wipe() {
	m.w.Tell("%v has its disk emptied", m)
	m.noteMishap()
	m.replaceDisk(newDisk())
	m.heardOf.SetInt64(0)
}

// Twin makes a second machine with the same credential, and with an empty disk or a copy of this one's.
func (m *Machine) Twin(copyDisk bool) *Machine {
	twin := m.w.Add(m.Spec, append(slices.Clone(m.Join), m)...)
	twin.ID = m.ID
	m.w.Tell("%v is the twin of %v, disk copied: %v", twin, m, copyDisk)
	if copyDisk {
		m.disk.old, m.disk.copiedAt = true, m.w.now // neither will know what the other goes on to do
		twin.replaceDisk(m.disk.clone())
		m.cloned, twin.cloned = true, true
		twin.inheritRecords(m)
	}
	return twin
}

func (m *Machine) noteMishap() {
	m.mishaps, m.next = append(m.mishaps, m.w.now), min(m.next, mayRestart)
}

// DamageJournal spoils a record of a machine that is down, so that it and all after it are lost.
func (m *Machine) DamageJournal() {
	m.w.Tell("%v has its journal damaged", m)
	m.replaceLog(m.disk.records[:m.w.Rand.IntN(max(1, len(m.disk.records)))])
	m.disk.damaged = true
	m.noteMishap()
}

// Rot flips a bit in one of the machine's copies, if it has any.
func (m *Machine) Rot() {
	if keys := m.disk.keys(); len(keys) > 0 {
		b := m.w.byKey[keys[m.w.Rand.IntN(len(keys))]]
		m.w.Tell("%v has its copy of %v rot", m, b)
		m.destroyCopy(b)
		m.write(b, garble(b.body))
	}
}

// Scrub has a running machine hash all its copies now, which left to itself it does once a fortnight.
func (m *Machine) Scrub() {
	for _, key := range m.disk.keys() {
		m.Process.bodies.Check(key, func(peer.Time, bool) {})
	}
}

func (m *Machine) replaceDisk(with disk) {
	var had []*Blob
	for _, key := range m.disk.keys() {
		b := m.w.byKey[key]
		if m.hasSound(b) {
			had = append(had, b)
		}
		m.strike(b)
	}
	m.disk = with
	m.disk.store, m.disk.used = map[blob.Key][]byte{}, 0
	for _, key := range with.keys() {
		m.write(m.w.byKey[key], with.store[key])
	}
	for _, b := range had {
		if !m.hasSound(b) {
			m.w.noteDestruction(b)
		}
	}
}

func (m *Machine) destroyCopy(b *Blob) {
	sound := m.hasSound(b)
	if m.strike(b); sound {
		m.w.noteDestruction(b)
	}
}

func (m *Machine) write(b *Blob, content []byte) {
	m.erase(b)
	m.disk.store[b.Key] = content
	m.disk.used += b.Size
	if b.holders, b.changedAt = append(b.holders, m), m.w.now; m.hasSound(b) {
		b.Sound++
	}
}

// A strike is the end of a copy other than on its holder's own decision.
type strike struct {
	at   time.Duration
	tags tag.Set
}

// strike erases a copy that its holder did not choose to give up.
func (m *Machine) strike(b *Blob) {
	if m.Stores(b) {
		b.struck = append(b.struck, strike{m.w.now, m.tagsOf(b)})
	}
	m.erase(b)
}

func (m *Machine) erase(b *Blob) {
	if !m.Stores(b) {
		return
	}
	if m.hasSound(b) {
		if b.Sound >= 3 {
			b.safeAt = m.w.now
		}
		b.Sound--
	}
	delete(m.disk.store, b.Key)
	m.disk.used, m.freedAt = m.disk.used-b.Size, m.w.now
	b.holders, b.changedAt = slices.DeleteFunc(b.holders, func(h *Machine) bool { return h == m }), m.w.now
}

func (m *Machine) hasSound(b *Blob) bool { return bytes.Equal(m.disk.store[b.Key], b.body) }

// Fill is the share of the machine's store that would be in use with so many more bytes.
func (m *Machine) Fill(more int64) float64 {
	return float64(m.disk.used+more) / float64(m.storeLimit())
}

// Used is the bytes in the machine's store.
func (m *Machine) Used() int64 { return m.disk.used }

// Crowd gives a size to a store that is otherwise ample, as other files on its disk do. Zero ends that.
func (m *Machine) Crowd(size int64) { m.crowdedTo = size }

// Stores reports whether the machine has a copy of b that it has not found to be bad.
func (m *Machine) Stores(b *Blob) bool { return m.disk.store[b.Key] != nil }

// HasRoomFor reports whether b fits the machine's store.
func (m *Machine) HasRoomFor(b *Blob) bool { return m.disk.used+b.Size <= m.storeLimit() }

func (m *Machine) storeLimit() int64 {
	if m.StoreSize == 0 {
		return cmp.Or(m.crowdedTo, 1<<40)
	}
	return m.StoreSize
}

// syncTime is mostly a fast disk's, and now and then a busy one's.
func (w *World) syncTime() time.Duration {
	if w.Chance(0.02) {
		return w.Between(50*time.Millisecond, 400*time.Millisecond)
	}
	return w.Between(time.Millisecond, 15*time.Millisecond)
}

var errDisk = errors.New("input/output error")

// journal is an env.Journal that writes nothing to the disk until it is made to.
type journal struct {
	p       *Process
	pending []journalWrite
	written int // writes so far that are no longer pending
	failed  bool

	syncing   int // calls of Sync that have not been answered
	gathering bool
}

type journalWrite struct {
	records [][]byte
	rewrite bool
}

func (j *journal) Append(record []byte) {
	if record[0] == wal.Records || record[0] == wal.Wanted {
		j.p.m.noteKeys(len(record))
	}
	j.pending = append(j.pending, journalWrite{records: [][]byte{record}})
}

func (j *journal) Rewrite(records [][]byte) {
	j.pending = append(j.pending, journalWrite{records, true})
}

func (j *journal) Sync(done func(peer.Time, error)) {
	upTo := j.written + len(j.pending)
	if !j.gathering { // as in the node, all who ask during one sync share the cost of the next
		j.p.m.chargeFor(label{Cause: Syncs}, syncCost)
	}
	j.syncing, j.gathering = j.syncing+1, j.syncing > 0
	j.p.later(j.p.m.w.syncTime(), func(now peer.Time) {
		j.syncing, j.gathering = j.syncing-1, false
		if j.p.m.JournalHangs {
			j.p.later(time.Second, func(peer.Time) { j.Sync(done) })
			return
		}
		j.flush(max(0, upTo-j.written))
		if strike := j.p.AfterSync; strike != nil {
			j.p.AfterSync = nil
			strike()
		}
		if j.p.dead {
			return
		}
		j.p.m.noteSync(j.failed)
		if j.failed {
			done(now, errDisk)
		} else {
			done(now, nil)
		}
	})
}

func (j *journal) crash(kept float64) {
	j.flush(min(len(j.pending), int(kept*float64(len(j.pending)+1))))
}

func (j *journal) flush(count int) {
	m := j.p.m
	for _, write := range j.pending[:count] {
		switch {
		case m.DiskFails:
			j.failed = true
		case write.rewrite:
			m.replaceLog(write.records)
			m.disk.damaged, j.failed = false, false
		case !j.failed:
			m.log(write.records...)
		}
		if !j.failed {
			m.disk.writtenAt, m.wroteAt = m.w.now, m.w.now
		}
	}
	j.pending, j.written = j.pending[count:], j.written+count
}
