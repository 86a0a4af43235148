package keyset

import (
	"fmt"
	"testing"

	"driftwood/internal/blob"
)

func BenchmarkGet(b *testing.B) {
	for _, size := range []int{5_000, 800_000} {
		var table Table[None]
		keys := make([]blob.Key, size)
		for i := range keys {
			keys[i] = blob.KeyOf(fmt.Append(nil, i))
			table.Put(keys[i], None{})
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, found := table.Get(keys[i%size]); !found {
					b.Fatal("a key is missing")
				}
			}
		})
	}
}
