package whole

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// naming is what the journals show of a blob's name and of its alias.
type naming struct {
	named        bool            // some journal has synced the key itself
	aliasedBy    []*Machine      // all that have synced the alias
	annexRosters []ledger.Roster // that they knew of when they did
	byOwnSlice   bool            // some acknowledgement cannot have come from the annex
}

// noteNames is told of each record that a journal syncs. One of names ends with its keys.
func (m *Machine) noteNames(record []byte) {
	const size = len(blob.Key{})
	for ; len(record) >= size; record = record[:len(record)-size] {
		name := blob.Key(record[len(record)-size:])
		if b := m.w.byKey[name]; b != nil {
			b.named = true
		} else if b := m.w.byAlias[name]; b != nil && !slices.Contains(b.aliasedBy, m) {
			b.aliasedBy = append(b.aliasedBy, m)
			b.annexRosters = append(b.annexRosters, ledgerFor(name, m.ledgers).Rosters...)
		}
	}
}

// annexCouldAccept reports whether a quorum of some roster of b's annex has synced the alias.
func (b *Blob) annexCouldAccept() bool {
	rosters := slices.Clone(b.annexRosters)
	for _, m := range b.aliasedBy { // a put that is refused tries again, and a roster may have opened since
		rosters = append(rosters, ledgerFor(placement.Alias(b.Key), m.ledgers).Rosters...)
	}
	return slices.ContainsFunc(rosters, func(r ledger.Roster) bool {
		synced := 0
		for _, seat := range r.Seats {
			if slices.ContainsFunc(b.aliasedBy, func(m *Machine) bool { return m.ID == seat.ID }) {
				synced++
			}
		}
		return synced >= r.Quorum()
	})
}

// names are those on which b's acknowledgements may rest. Once its own slice has accepted it, that slice
// must go on knowing it, whatever befalls the annex.
func (b *Blob) names() []blob.Key {
	if b.byOwnSlice {
		return []blob.Key{b.Key}
	}
	return []blob.Key{b.Key, placement.Alias(b.Key)}
}

func ledgerFor(name blob.Key, ledgers []placement.Run[ledger.Standing]) ledger.Ledger {
	for _, run := range ledgers {
		if run.Contains(placement.SliceOf(name)) {
			return run.Value.Ledger
		}
	}
	return ledger.Ledger{}
}
