package whole

import (
	"cmp"
	"slices"

	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// noteRecords is told of each entry that a journal syncs.
func (m *Machine) noteRecords(entry []byte) {
	if entry[0] != wal.Records {
		return
	}
	var records keyindex.Records
	records.Read(wire.NewReader(entry[1:]))
	for _, record := range records {
		if b := cmp.Or(m.w.byKey[record.Key], m.w.byAlias[record.Key]); b != nil && !slices.Contains(b.recorders, m) {
			b.recorders = append(b.recorders, m)
		}
	}
}
