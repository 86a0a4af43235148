package spool_test

import (
	"math/rand/v2"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

func TestABodyHasTheSameProofHoweverItCame(t *testing.T) {
	for _, memory := range []int64{1 << 24, 0} {
		for _, size := range []int64{1, blob.StepSize, blob.StepSize + 1, blob.BlockSize, 41 * blob.StepSize, 1<<20 + 7} {
			s, _ := spool.Open(vfs.NewMem(1<<30), memory, disk.Limits{Size: 1 << 28})
			data := make([]byte, size)
			rand.NewChaCha8([32]byte{}).Read(data)
			key, want := blob.Digest(data)
			w, _ := s.Create(size)
			w.Write(data)
			written, err := w.FinishAs(key)
			arrived, _ := s.Expect(key, size)
			for _, piece := range blob.Pieces(data) {
				arrived.Write(piece)
			}
			if err != nil || written.Proof() != want || arrived.Proof() != want {
				t.Errorf("%d bytes, with %d of memory: wrong proof, or %v", size, memory, err)
			}
		}
	}
}
