package store

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

func TestFilesThatWereAwayForAWhileCountAgain(t *testing.T) {
	mem := vfs.NewMem(1 << 30)
	s, data := open(t, mem, roomy), body(1, 100)
	if err := put(s, data); err != nil {
		t.Fatal(err)
	}
	name := fileName(blob.KeyOf(data), 100)
	mem.Rename(name, "away")
	if gone, _ := s.Audit(); len(gone) != 1 {
		t.Fatal("the file was not missed")
	}
	mem.Rename("away", name)
	if _, back := s.Audit(); len(back) != 1 || s.Check(blob.KeyOf(data)) != nil {
		t.Error("the file is back, and is no copy")
	}
}

func TestACopyThatCouldNotBeDeletedStaysGivenUp(t *testing.T) {
	mem := vfs.NewMem(1 << 30)
	s, data := open(t, mem, roomy), body(1, 100)
	if err := put(s, data); err != nil {
		t.Fatal(err)
	}
	mem.Inject(vfs.FailEvery(vfs.OpRemove))
	s.Delete(blob.KeyOf(data))
	if _, back := s.Audit(); len(back) > 0 || !s.Empty() {
		t.Error("a drain of this store would never end")
	}
}

func TestAFileThatIsBeingPutBackIsLeftAloneAndThenSynced(t *testing.T) {
	mem := vfs.NewMem(1 << 30)
	s, data := open(t, mem, roomy), body(1, 100)
	file, _ := mem.Create(fileName(blob.KeyOf(data), 100))
	file.WriteAt(data[:50], 0)
	s.Audit()
	file.WriteAt(data[50:], 50)
	if _, back := s.Audit(); len(back) != 1 {
		t.Fatal("the file was deleted while it was written")
	}
	for seed := range uint64(10) {
		if err := open(t, mem.Crash(rand.New(rand.NewPCG(seed, 0))), roomy).Check(blob.KeyOf(data)); err != nil {
			t.Fatalf("after a power cut: %v", err)
		}
	}
}

func TestAFileThatIsSlowToFailIsReadEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem(1 << 30)
		s, data := open(t, mem, roomy), body(1, 100)
		if err := put(s, data); err != nil {
			t.Fatal(err)
		}
		reads := 0
		mem.Inject(func(op vfs.Op, _ string) error {
			if op != vfs.OpRead {
				return nil
			}
			reads++
			time.Sleep(15 * time.Second)
			return syscall.EIO
		})
		auditForAnHour := func() {
			for range 180 {
				time.Sleep(20 * time.Second)
				s.Audit()
			}
		}
		s.Check(blob.KeyOf(data))
		auditForAnHour()
		mem.Inject(nil)
		if auditForAnHour(); reads > 6 || s.Check(blob.KeyOf(data)) != nil {
			t.Errorf("%d reads in an hour; once mended: %v", reads, s.Check(blob.KeyOf(data)))
		}
	})
}
