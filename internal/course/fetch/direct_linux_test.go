package fetch

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

func TestDirectWritesOfAnySizeAndOrderMakeTheFile(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w, isDirect := writerFor(file, leastDirect).(*directWriter)
	if !isDirect {
		t.Skip("this file system is not written directly")
	}
	cuts := []int{0}
	for _, size := range slices.Repeat([]int{4096, 1, 4095, 8191, 100, 4097, 70_000, 1<<20 + 1, manifest.MaxPartSize + 9000}, 4) {
		cuts = append(cuts, cuts[len(cuts)-1]+size)
	}
	data := coursetest.Random(4, cuts[len(cuts)-1])
	var readers sync.WaitGroup
	for _, i := range rand.Perm(len(cuts) - 1) {
		part, offset := data[cuts[i]:cuts[i+1]], int64(cuts[i])
		if n, err := w.WriteAt(part, offset); n != len(part) || err != nil || w.refused {
			t.Fatalf("wrote %d of %d bytes, %v; refused: %v", n, len(part), err, w.refused)
		}
		readers.Go(func() { // as the sum may, which has the kernel read ahead into parts that are yet to be written
			got := make([]byte, len(part))
			if _, err := file.ReadAt(got, offset); err != nil || !bytes.Equal(got, part) {
				t.Errorf("the part at %d reads back otherwise, %v", offset, err)
			}
		})
	}
	readers.Wait()
	if got, err := os.ReadFile(file.Name()); err != nil || !bytes.Equal(got, data) {
		t.Errorf("the file differs, %v", err)
	}
}
