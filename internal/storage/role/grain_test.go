package role

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// A grainBench is a keeper at zero among evenly spaced others, all of whom it sees.
type grainBench struct {
	env.Overlay
	env.Journal
	*Role
	view    peer.Keepers
	records [][]byte
	told    int // how often its whole view was
}

func (b *grainBench) Keepers() peer.Keepers { return b.view }
func (b *grainBench) Append(record []byte)  { b.records = append(b.records, record) }

func (b *grainBench) SetCard(_ peer.Time, card peer.Card, urgent bool) {
	if b.view.Cards[0] = card; urgent {
		b.told++
	}
}

// start is a new process on the same disk.
func (b *grainBench) start() *grainBench {
	b.Role = New(&env.Env{Overlay: b, Wall: func(now peer.Time) time.Time { return time.Unix(0, 0).Add(now) }})
	b.Run = quorum.Member{Disk: 1, Incarnation: 1}
	log := wal.New(b)
	b.Open(log)
	for _, record := range b.records {
		log.Restore(record)
	}
	return b
}

func (b *grainBench) among(keepers int) *grainBench {
	b.view = peer.Keepers{Arc: ring.Whole, Cards: map[ring.ID]peer.Card{}}
	for i := range ring.ID(keepers) {
		b.view.List = append(b.view.List, peer.Info{Contact: peer.Contact{ID: i * (^ring.ID(0)/ring.ID(keepers) + 1)}})
	}
	return b
}

func (b *grainBench) mustShow(t *testing.T, now peer.Time, want uint8) {
	t.Helper()
	if b.reviewCard(now, true); b.view.Cards[0].Grain != want {
		t.Fatalf("at %v its grain is %d, not %d", now, b.view.Cards[0].Grain, want)
	}
}

func TestAGrainRisesAtOnceAndFallsOnlyAfterAnHour(t *testing.T) {
	b := new(grainBench).start()
	b.among(16).mustShow(t, time.Second, 0)
	b.among(256).mustShow(t, 2*time.Second, 5)
	b.among(32).mustShow(t, 3*time.Second, 5)
	b.mustShow(t, fallAfter, 5)
	b.mustShow(t, fallAfter+time.Minute, 3)
}

func TestAGrainOutlastsARestartAndARewriteOfTheLog(t *testing.T) {
	b := new(grainBench).start()
	b.among(256).mustShow(t, time.Second, 5)
	b.start().among(2).mustShow(t, time.Second, 5)
	b.records = nil
	b.grain.Snapshot(func(record wire.Writer) { b.Append(record) })
	b.start().among(2).mustShow(t, time.Second, 5)
}

func TestANewcomerTakesItsNeighboursGrainWithinReason(t *testing.T) {
	for theirs, want := range map[uint8]uint8{5: 5, 6: 6, 12: 6} {
		b := new(grainBench).start().among(256)
		b.view.Cards[b.view.List[1].ID] = peer.Card{Incarnation: 1, Grain: theirs}
		b.mustShow(t, time.Second, want)
	}
}

func TestListsAreSharedOnlyAMinuteAfterTheLastKeeperWithoutACard(t *testing.T) {
	b := new(grainBench).start().among(32)
	b.mustShow(t, time.Second, 2)
	old := b.view.List[9].ID
	b.view.Cards[old] = peer.Card{Grain: peer.FinestGrain}
	b.mustShow(t, 2*time.Second, peer.FinestGrain)
	b.mustShow(t, 24*time.Hour, peer.FinestGrain)
	b.view.List = slices.DeleteFunc(b.view.List, func(k peer.Info) bool { return k.ID == old })
	b.mustShow(t, 24*time.Hour+time.Second, peer.FinestGrain)
	b.mustShow(t, 24*time.Hour+joinGap+time.Second, peer.FinestGrain)
	if b.mustShow(t, 24*time.Hour+2*joinGap, 2); b.told != 3 {
		t.Errorf("its view was told %d times", b.told)
	}
}

func TestADiskFromBeforeBlocksBeginsWithItsOwnLists(t *testing.T) {
	b := new(grainBench).start().among(32)
	b.Resume()
	b.mustShow(t, time.Second, peer.FinestGrain)
	b.start().mustShow(t, time.Second, peer.FinestGrain)
	b.mustShow(t, 2*joinGap, 2)
	b.start().Resume()
	b.mustShow(t, time.Second, 2)
}
