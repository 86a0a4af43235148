package store

import (
	"math/rand/v2"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

func TestAChainBecomesASoundCopyOnlyOnceItIsWhole(t *testing.T) {
	fs := vfs.NewMem(1 << 30)
	s, _ := Open(fs, spool.ForLoading(fs, 0), disk.Limits{Size: 1 << 30})
	for _, size := range []int{1, disk.WriteSize - 1, disk.WriteSize, disk.WriteSize + 1, 15*disk.WriteSize + 5} {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(body)
		key, pieces := blob.KeyOf(body), blob.Pieces(body)
		for _, count := range []int{len(pieces) - 1, len(pieces)} {
			r, _ := s.Receive(key, int64(size))
			for _, piece := range pieces[:count] {
				r.Write(piece)
			}
			committed, sound := r.Commit() == nil, s.Check(key) == nil
			if whole := count == len(pieces); committed != whole || sound != whole {
				t.Errorf("%d of %d pieces: committed %v, sound %v", count, len(pieces), committed, sound)
			}
		}
	}
}
