package whole

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// A recorder is a machine that has at some time synced a blob's key, or its alias.
type recorder struct {
	*Machine
	first, latest time.Duration // when its disk gained the record, which it may have lost in between
}

// blobSet has a bit for each of the world's blobs.
type blobSet []uint64

func (s blobSet) has(b *Blob) bool {
	return b.number/64 < len(s) && s[b.number/64]&(1<<(b.number%64)) != 0
}

func (s *blobSet) add(b *Blob) {
	for len(*s) <= b.number/64 {
		*s = append(*s, 0)
	}
	(*s)[b.number/64] |= 1 << (b.number % 64)
}

// log syncs entries of the journal.
func (m *Machine) log(entries ...[]byte) {
	m.disk.records = append(m.disk.records, entries...)
	for _, entry := range entries {
		m.noteEntry(entry, m.disk.recorded)
	}
}

// replaceLog puts other entries in place of the journal's.
func (m *Machine) replaceLog(entries [][]byte) {
	had := m.disk.recorded
	m.disk.records, m.disk.recorded = entries, nil
	clear(m.disk.tags)
	for _, entry := range entries {
		m.noteEntry(entry, had)
	}
}

// noteEntry reads the keys and the configurations out of an entry.
func (m *Machine) noteEntry(entry []byte, had blobSet) {
	switch r := wire.NewReader(entry[1:]); entry[0] {
	case wal.Records, wal.Wanted:
		var records keyindex.Records
		records.Read(r)
		m.noteRecords(records, had)
	case wal.Tags:
		m.noteTags(r)
	case wal.Holders:
		m.noteHolders(r)
	case wal.History:
		if m.w.keepsPast() {
			m.noteHistory(partition.ReadSpan(r), keyindex.ReadState(r, new(quorum.Known)).History)
		}
	}
}

func (m *Machine) noteRecords(records keyindex.Records, had blobSet) {
	for _, record := range records {
		b := cmp.Or(m.w.byKey[record.Key], m.w.byAlias[record.Key])
		if b == nil {
			continue
		}
		if !had.has(b) {
			if i := slices.IndexFunc(b.recorders, func(r recorder) bool { return r.Machine == m }); i >= 0 {
				b.recorders[i].latest = m.w.now
			} else {
				b.recorders = append(b.recorders, recorder{m, m.w.now, m.w.now})
			}
			m.noteLists(b, partition.Of(record.Key))
		}
		if m.disk.recorded.add(b); record.IsFreed() {
			b.markers = append(slices.DeleteFunc(b.markers, func(r recorder) bool { return r.Machine == m }), recorder{m, m.w.now, m.w.now})
		}
	}
}

// inheritRecords makes a clone a recorder of all that is on the disk that it was copied from.
func (m *Machine) inheritRecords(original *Machine) {
	for _, b := range m.w.Blobs {
		if i := slices.IndexFunc(b.recorders, func(r recorder) bool { return r.Machine == original }); i >= 0 && m.disk.recorded.has(b) {
			b.recorders = append(b.recorders, recorder{m, b.recorders[i].first, b.recorders[i].latest})
		}
	}
}

func (r recorder) String() string { return fmt.Sprintf("%v at %.1f s", r.Machine, r.first.Seconds()) }
