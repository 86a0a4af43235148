package keyset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

type number uint64

func (n number) Hash() uint64 { return uint64(n) }

func TestATableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Few positions, so that keys share them, and arcs begin and end on keys.
	position := func() ring.ID { return ring.ID(random.IntN(1024)) << 54 }
	var table Table[number]
	twin, mostPages := map[blob.Key]number{}, 0
	for step := range 30_000 {
		key, a, b := FirstAt(position()), position(), position()
		key[31] = byte(random.IntN(4))
		arc := ring.Arc{First: min(a, b), Last: max(a, b)}
		switch draw := random.IntN(3000); {
		case draw == 0:
			table.RemoveArc(arc)
			maps.DeleteFunc(twin, func(key blob.Key, _ number) bool { return arc.Contains(key.Position()) })
		case draw < 600:
			table.Remove(key)
			delete(twin, key)
		case draw < 2400:
			twin[key] = number(step)
			table.Put(key, twin[key])
		}
		mostPages = max(mostPages, len(table.pages))
		want, has := twin[key]
		if got, found := table.Get(key); got != want || found != has || table.Len() != len(twin) {
			t.Fatalf("step %d: got %v, %t among %d; want %v, %t among %d", step, got, found, table.Len(), want, has, len(twin))
		}
		if step%100 != 0 {
			continue
		}
		var keys []blob.Key
		var sum Sum
		for key, value := range twin {
			if arc.Contains(key.Position()) {
				keys = append(keys, key)
				sum.Add(key, value.Hash())
			}
		}
		digest := sum.Digest()
		slices.SortFunc(keys, blob.Key.Compare)
		if got := table.Keys(FirstAt(arc.First), arc.Last, len(twin)); !slices.Equal(got, keys) || table.Digest(arc, WithValues) != digest || table.Count(arc) != digest.Count {
			t.Fatalf("step %d: on %v it lists %d keys and sums up %v; want %v", step, arc, len(got), table.Digest(arc, WithValues), digest)
		}
	}
	if mostPages < 10 {
		t.Errorf("the table never had more than %d pages", mostPages)
	}
}

func TestEveryByteOfAnEntryCountsInItsHash(t *testing.T) {
	digest := func(key blob.Key, value uint64) Digest {
		var sum Sum
		sum.Add(key, value)
		return sum.Digest()
	}
	seen := map[Digest]bool{digest(blob.Key{}, 0): true, digest(blob.Key{}, 1): true}
	for i := range len(blob.Key{}) {
		var key blob.Key
		key[i] = 0x80
		seen[digest(key, 0)] = true
	}
	if len(seen) != 2+len(blob.Key{}) {
		t.Errorf("only %d hashes differ", len(seen))
	}
}

func FuzzSplit(f *testing.F) {
	for _, length := range []uint64{0, 1, fanout - 1, fanout, fanout + 1, 1<<64 - 1} {
		f.Add(uint64(0), length)
		f.Add(^length, uint64(1<<64-1))
	}
	f.Fuzz(func(t *testing.T, a, b uint64) {
		arc := Arc{First: ring.ID(min(a, b)), Last: ring.ID(max(a, b))}
		parts, next := arc.Split(), arc.First
		for _, part := range parts {
			if part.First != next || part.Last < part.First {
				t.Fatalf("%v is cut into %v", arc, parts)
			}
			next = part.Last + 1
		}
		if next-1 != arc.Last || len(parts) > fanout || len(parts) == 1 && a != b {
			t.Errorf("%v is cut into %v", arc, parts)
		}
	})
}

// BenchmarkFullIndex is the key index of a full lab machine.
func BenchmarkFullIndex(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var table Table[number]
	for range 1_600_000 {
		table.Put(FirstAt(ring.ID(random.Uint64())), 1)
	}
	b.Run("first digest", func(b *testing.B) {
		for b.Loop() {
			for _, p := range table.pages {
				*p = page[number]{keys: p.keys, values: p.values}
			}
			table.Digest(ring.Whole, KeysAlone)
		}
	})
	b.Run("digest of a leader's span", func(b *testing.B) {
		for b.Loop() {
			first := ring.ID(random.Uint64() / 2)
			table.Digest(ring.Arc{First: first, Last: first + ring.Whole.Last/24}, KeysAlone)
		}
	})
	b.Run("put", func(b *testing.B) {
		for b.Loop() {
			table.Put(FirstAt(ring.ID(random.Uint64())), 1)
		}
	})
}
