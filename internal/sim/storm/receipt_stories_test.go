package storm

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
)

// A bystander is a lab that has some of the records of a span which it does not keep, as the holder of fourth copies has.
type bystander struct {
	*whole.Machine
	span    partition.Span
	keepers []*whole.Machine
	keys    []blob.Key
	spent   float64 // its worst minute of offers and pulls, in bytes
}

func (s *storm) pickBystander(t *testing.T) *bystander {
	b := &bystander{span: partition.Block(partition.At(s.Machines[0].ID)-64, 64)}
	keeps := func(m *whole.Machine) bool { return m.Process.Storage.Role.Ranges().At(b.span.First) != nil }
	for _, m := range s.Machines {
		if keeps(m) {
			b.keepers = append(b.keepers, m)
		} else if m.Process.Storage.Index.Vote(b.span.First).History.Empty() || b.Machine == nil {
			b.Machine = m
		}
	}
	if b.Machine == nil {
		t.Fatal("every lab keeps the span")
	}
	s.WatchUpkeep(func(m *whole.Minute) {
		if m.Machine != b.Machine {
			return
		}
		spent := 0.0
		for _, share := range m.Shares() {
			if share.Kind == fmt.Sprint("holders#", int(rpc.Bring)) || strings.HasPrefix(share.Kind, "records#") {
				spent += 60 * share.Rate
			}
		}
		b.spent = max(b.spent, spent)
	})
	return b
}

// record gives the keepers so many new records, and the bystander every fourth.
func (s *storm) record(b *bystander, count int) {
	var all, some keyindex.Records
	for i := range count {
		var key blob.Key
		binary.BigEndian.PutUint64(key[:], uint64(b.span.First.Start())+s.Rand.Uint64N(uint64(b.span.Len())<<48))
		binary.BigEndian.PutUint64(key[16:], s.Rand.Uint64())
		if all = append(all, keyindex.Record{Key: key}); i%4 == 0 {
			some, b.keys = append(some, all[i]), append(b.keys, key)
		}
	}
	teach := func(m *whole.Machine, records keyindex.Records) {
		m.Process.Do(func(now peer.Time) {
			for page := range slices.Chunk(records, keyset.MaxKeys) {
				m.Process.Storage.Index.Learn(now, m.ID, budget.Writes, page...)
			}
		})
	}
	teach(b.Machine, some)
	each(b.keepers, func(m *whole.Machine) { teach(m, all) })
}

func (s *storm) vouchAndWatch(b *bystander) {
	s.Run(20 * time.Second)
	b.spent = 0
	s.vouch()
	s.Run(90 * time.Second)
}

const untilReceiptsAreRenewed = 11 * time.Minute

// Its 2,000 keys would take 10 KB to print, and 40 to search for.
func TestAVouchCostsAHolderWithReceiptsNextToNothing(t *testing.T) {
	university(t, 30, 3, func(t *testing.T, s *storm) {
		b := s.pickBystander(t)
		s.record(b, 8000)
		s.Run(untilReceiptsAreRenewed)
		s.record(b, 4)
		s.Run(10 * time.Second)
		s.reboot(s.Machines)
		s.vouchAndWatch(b)
		if t.Logf("the holder spent %.0f bytes in a minute", b.spent); b.spent == 0 || b.spent > 4000 {
			t.Fail()
		}
	})
}

func TestRestoredKeepersAreBroughtWhatTheyOnceHadReceiptsFor(t *testing.T) {
	university(t, 30, 3, func(t *testing.T, s *storm) {
		b := s.pickBystander(t)
		s.record(b, 2000)
		s.Run(10 * time.Second)
		rollBack := snapshot(b.keepers)
		s.record(b, 40)
		s.Run(untilReceiptsAreRenewed)
		each(b.keepers, kill, rollBack, start)
		s.vouchAndWatch(b)
		hasAll := func(m *whole.Machine) bool {
			return !slices.ContainsFunc(b.keys, func(key blob.Key) bool { _, has := m.Process.Storage.Index.Get(key); return !has })
		}
		if !slices.ContainsFunc(b.keepers, hasAll) {
			t.Error("no keeper has got the holder's records back")
		}
	})
}
