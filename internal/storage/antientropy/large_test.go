package antientropy

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
)

const large = 50_000

func all(int) bool { return true }

// stock gives a keeper those of a large index's records that pass a test.
func (k *keeper) stock(has func(i int) bool) {
	for i := range large {
		if has(i) {
			k.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
	}
}

func (k *keeper) upkeep() int { return int(k.Calls.Bytes(rpc.Maintenance)) }

func newLossyPair() *pair {
	p := newPair()
	p.taker.loss, p.giver.loss = rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4))
	return p
}

func TestAHandOverUnderLossIsRepairAndHasSeveralPagesUnderWay(t *testing.T) {
	for name, had := range map[string]func(int) bool{
		"to a blank disk":         func(int) bool { return false },
		"after some were relayed": func(i int) bool { return i < 6000 },
	} {
		t.Run(name, func(t *testing.T) {
			p := newLossyPair()
			p.giver.stock(all)
			p.taker.stock(had)
			p.mustPull(t)
			if bytes := p.taker.bytes + p.giver.bytes; bytes > recordBytes*large || p.taker.upkeep() > freeWaste {
				t.Errorf("it took %d bytes, and %d were upkeep", bytes, p.taker.upkeep())
			}
			if oneByOne := large / keyset.MaxKeys * 20 * time.Millisecond; p.endedAt > oneByOne {
				t.Errorf("it took %v of simulated time", p.endedAt)
			}
		})
	}
}

func TestRecordsThatHaveOftenMovedStillPayForTheirPages(t *testing.T) {
	p := newLossyPair()
	for i := range large {
		p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, uint32(i%100)))
	}
	p.mustPull(t)
	same := p.taker.index.Digest(ring.Whole, keyset.WithValues) == p.giver.index.Digest(ring.Whole, keyset.WithValues)
	if !same || p.taker.upkeep() > freeWaste {
		t.Errorf("the locations are the same: %t; %d bytes were upkeep", same, p.taker.upkeep())
	}
}

func TestScatteredKeysCostLittleToFind(t *testing.T) {
	const oneIn = 100
	but := func(rest int) func(int) bool { return func(i int) bool { return i%oneIn != rest } }
	for name, c := range map[string]struct {
		taker, giver func(int) bool
		bytesAKey    int
	}{
		"the taker lacks them": {but(0), all, 25},
		"the giver does":       {all, but(0), 35},
		"each lacks as many":   {but(0), but(1), 150},
	} {
		t.Run(name, func(t *testing.T) {
			p := newLossyPair()
			p.taker.stock(c.taker)
			p.giver.stock(c.giver)
			p.keysAlone = true
			p.mustPull(t)
			t.Logf("%d bytes of upkeep a key", p.taker.upkeep()*oneIn/large)
			if p.taker.upkeep() > c.bytesAKey*large/oneIn {
				t.Error("that is too many")
			}
		})
	}
}

func TestEveryByteThatDeliveriesDoNotPayForIsUpkeep(t *testing.T) {
	p := newPair()
	p.taker.stock(func(i int) bool { return i%100 != 0 })
	p.giver.stock(all)
	lacked := large - p.taker.index.Len()
	p.mustPull(t)
	if due := p.taker.bytes + p.giver.bytes - recordBytes*lacked; p.taker.upkeep() < due {
		t.Errorf("it counted %d bytes of %d", p.taker.upkeep(), due)
	}
}

func TestAMatchingTagHidesNoRecord(t *testing.T) {
	p, seen := newPair(), map[keyset.Tag]int{}
	p.taker.Rand = rand.New(rand.NewPCG(5, 6))
	first := keyset.NewSketch(1, rand.New(rand.NewPCG(5, 6)).Uint32())
	for i := large; p.giver.index.Len() == 0; i++ {
		tag := first.Tag(recordOf(i, 1).Key)
		if twin, clash := seen[tag]; clash {
			p.taker.index.Learn(0, 0, budget.Writes, recordOf(twin, 1))
			p.giver.index.Learn(0, 0, budget.Writes, recordOf(i, 1))
		}
		seen[tag] = i
	}
	p.taker.stock(all)
	p.giver.stock(all)
	p.keysAlone = true
	p.mustPull(t)
}
