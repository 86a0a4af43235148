package fetch_test

import (
	"fmt"
	"testing"

	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/fetch"
	"driftwood/internal/course/publish"
)

func BenchmarkFetchingAgainWhatIsInPlace(b *testing.B) {
	tree := coursetest.Tree{}
	for i := range 20_000 {
		tree[fmt.Sprintf("%d/rows-%d.csv", i/200, i)] = fmt.Append(nil, i)
	}
	store, dest, options := coursetest.NewStore(), b.TempDir(), fetch.Options{Receipts: fetch.Receipts(b.TempDir())}
	published, err := publish.Path(b.Context(), store, tree.Write(b), publish.Options{})
	if err != nil {
		b.Fatal(err)
	}
	update := func() {
		if _, err := fetch.Key(b.Context(), course.NewLibrary(store), published.Root.Key, "", dest, new(remaining), options); err != nil {
			b.Fatal(err)
		}
	}
	update()
	for b.Loop() {
		update()
	}
}
