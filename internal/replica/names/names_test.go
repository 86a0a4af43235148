package names

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
)

func keyNumber(i int) blob.Key { return blob.KeyOf([]byte{byte(i), byte(i >> 8), byte(i >> 16)}) }

func TestSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Set
	twin := map[blob.Key]bool{}
	for step := range 20_000 {
		key := keyNumber(random.IntN(3000))
		if shrinking := step > 12_000; shrinking || random.IntN(4) == 0 {
			if set.Remove(key) != twin[key] {
				t.Fatalf("step %d: Remove disagrees", step)
			}
			delete(twin, key)
		} else {
			if set.Add(key) == twin[key] {
				t.Fatalf("step %d: Add disagrees", step)
			}
			twin[key] = true
		}
		if step%100 != 0 {
			continue
		}
		a, b := ring.ID(random.Uint64()), key.Position()
		arc := ring.Arc{First: min(a, b), Last: max(a, b)}
		want := slices.DeleteFunc(slices.SortedFunc(maps.Keys(twin), blob.Key.Compare), func(k blob.Key) bool { return !arc.Contains(k.Position()) })
		if got := slices.Collect(set.From(FirstAt(arc.First), arc.Last)); !slices.Equal(got, want) {
			t.Fatalf("step %d: From yields %d keys, want %d", step, len(got), len(want))
		}
		if got := set.Digest(arc); got != (Digest{uint32(len(want)), pageOf(want).sum}) || set.Len() != len(twin) {
			t.Fatalf("step %d: digest %v for %d keys", step, got, len(want))
		}
		if step%1000 == 0 {
			set.RemoveArc(arc)
			maps.DeleteFunc(twin, func(k blob.Key, _ bool) bool { return arc.Contains(k.Position()) })
		}
	}
}

func TestSplitCoversTheArcOnce(t *testing.T) {
	for _, arc := range []ring.Arc{ring.Whole, {First: 5, Last: 5}, {First: 5, Last: 6}, {First: 0, Last: 16}, {First: 7, Last: 1 << 50}} {
		parts, next := Split(arc), arc.First
		for _, part := range parts {
			if part.First != next || part.Last < part.First {
				t.Fatalf("%v: parts %v leave a gap", arc, parts)
			}
			next = part.Last + 1
		}
		if next != arc.Last+1 || len(parts) > Fanout || len(parts) == 1 && arc.First != arc.Last {
			t.Errorf("%v: parts %v", arc, parts)
		}
	}
}

func BenchmarkAddToAMillion(b *testing.B) {
	var set Set
	for i := range 1_000_000 {
		set.Add(keyNumber(i))
	}
	for i := 1_000_000; b.Loop(); i++ {
		set.Add(keyNumber(i))
	}
}
