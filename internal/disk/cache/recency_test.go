package cache

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
)

func TestRecencyAgreesWithAPlainList(t *testing.T) {
	var r recency
	var plain []entry // the oldest first
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 20_000 {
		n := random.IntN(12)
		e := entry{blob.Key{byte(n)}, int64(n)}
		had := slices.Contains(plain, e)
		if got, has := r.get(e.key); has != had || has && got != e {
			t.Fatalf("step %d: it has %v (%v) for %d", step, got, has, n)
		}
		plain = slices.DeleteFunc(plain, func(other entry) bool { return other == e })
		switch {
		case !had:
			r.add(e)
			plain = append(plain, e)
		case random.IntN(4) == 0:
			r.touch(e.key)
			plain = append(plain, e)
		default:
			r.remove(e.key)
		}
		if oldest, ok := r.oldest(); r.len() != len(plain) || ok != (len(plain) > 0) || ok && oldest != plain[0] {
			t.Fatalf("step %d: the oldest of %d is %v, and not the first of %v", step, r.len(), oldest, plain)
		}
	}
}
