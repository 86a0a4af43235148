package course_test

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

func TestListsLongerThanAReaderHoldsYieldEachPartOnce(t *testing.T) {
	store, made := coursetest.NewStore(), int64(0)
	keyOf := func(i int64) blob.Key { return blob.Key{1, byte(i), byte(i >> 8)} }
	parts := func(count int) (list manifest.List) {
		for range count {
			list, made = append(list, manifest.Part{Key: keyOf(made), Size: 2}), made+1
		}
		return list
	}
	var outer manifest.List
	for _, count := range []int{255, 256, 257, 600} {
		outer = append(outer, parts(count)...)
		inner := parts(count)
		outer = append(outer, manifest.Part{Key: store.Add(inner.Encode()), Size: inner.Size(), IsList: true})
	}
	file := manifest.Entry{Kind: manifest.KindFile, Key: store.Add(manifest.File{Sum: blob.Key{2}, Parts: outer}.Encode()), Sum: blob.Key{2}, Size: outer.Size()}
	for offset := int64(0); offset < file.Size; offset += 73 {
		i := offset / 2
		for span, err := range course.NewLibrary(store).Spans(t.Context(), file, offset) {
			if err != nil || span != (course.Span{Key: keyOf(i), Offset: 2 * i, Size: 2}) {
				t.Fatalf("from %d, part %d is %+v: %v", offset, i, span, err)
			}
			i++
		}
		if i != made {
			t.Fatalf("from %d it ends at part %d of %d", offset, i, made)
		}
	}
}
