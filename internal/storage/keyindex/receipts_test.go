package keyindex

import (
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
)

const bringer ring.ID = 7

// offerOf is what a member that has some keys would send.
func offerOf(keys ...blob.Key) (keyset.Digest, keyset.Prints) {
	var table keyset.Table[keyset.None]
	for _, key := range keys {
		table.Put(key, keyset.None{})
	}
	return table.Digest(ring.Whole, keyset.KeysAlone), table.Prints(ring.Whole)
}

func TestADiskThatHasAReceiptHasItsRecords(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(m *machine, backup [][]byte, key blob.Key)
		stays  bool
	}{
		"a restart":             {func(*machine, [][]byte, blob.Key) {}, true},
		"a reboot":              {func(m *machine, _ [][]byte, _ blob.Key) { m.note = nil }, true},
		"a rewrite of the log":  {func(m *machine, _ [][]byte, _ blob.Key) { m.log.Rewrite(); m.mayVote() }, true},
		"a restore, or a clone": {func(m *machine, backup [][]byte, _ blob.Key) { m.disk = backup }, false},
		"an emptied disk":       {func(m *machine, _ [][]byte, _ blob.Key) { m.disk = nil }, false},
		"a damaged record":      {func(m *machine, backup [][]byte, _ blob.Key) { m.disk[len(backup)] = m.disk[len(backup)][:9] }, false},
		"a forgotten partition": {func(m *machine, _ [][]byte, key blob.Key) {
			m.Forget(partition.Block(partition.Of(key), 1))
			m.mayVote()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(1)
			old, _ := m.record()
			backup := slices.Clone(m.disk)
			later, _ := m.record()
			m.record()
			digest, prints := offerOf(old, later)
			if !m.ProveForGood(bringer, partition.Everything, digest, prints) || !m.mayVote() {
				t.Fatal("no receipt for keys that it has")
			}
			c.befall(m, backup, later)
			for start := range 2 {
				m.start()
				_, has := m.Get(later)
				if kept := m.HasReceipt(bringer, partition.Everything, digest); kept != c.stays || has != c.stays {
					t.Errorf("start %d: it has the receipt: %v, and the record: %v", start, kept, has)
				}
				m.mayVote()
			}
		})
	}
}

func TestAKeyThatOnlyLooksAlikeEarnsNoReceipt(t *testing.T) {
	m := newMachine(1)
	key, _ := m.record()
	other := key
	other[31]++
	digest, _ := offerOf(other)
	_, prints := offerOf(key)
	if m.ProveForGood(bringer, partition.Everything, digest, prints) || m.HasReceipt(bringer, partition.Everything, digest) {
		t.Error("it claims a key that it lacks")
	}
}

func TestPrintsTellTheKeysOfOneLabelApart(t *testing.T) {
	m := newMachine(1)
	var named []blob.Key
	for i := range 200 {
		key := blob.Key{0: 9, 20: byte(i)}
		if m.put(Record{Key: key}); i%3 == 0 {
			named = append(named, key)
		}
	}
	if digest, prints := offerOf(named...); !m.Prove(partition.Everything, digest, prints) {
		t.Error("it does not find keys that it has")
	}
}

func TestReceiptsAreBounded(t *testing.T) {
	s := receipts{}
	for i := range 3 * maxReceipts {
		s.add(bringer, receipt{Span: partition.Block(partition.ID(i), 1)})
	}
	if len(s[bringer]) != maxReceipts {
		t.Errorf("a member has %d receipts", len(s[bringer]))
	}
	for id := range ring.ID(3 * maxBringers) {
		s.add(id, receipt{})
	}
	if len(s) > maxBringers {
		t.Errorf("%d members have receipts", len(s))
	}
}
