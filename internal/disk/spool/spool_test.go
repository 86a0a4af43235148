package spool

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

func open(t *testing.T, memory, diskSize int64) (*Spool, *vfs.Mem) {
	mem := vfs.NewMem(1 << 30)
	s, err := Open(mem, memory, disk.Limits{Size: diskSize})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		mem.Inject(nil)
		mem.List(dir, func(name string) { t.Errorf("left the file %s", name) })
		if memory, disk := s.InUse(); memory != 0 || disk != 0 || s.files.used.Load() != 0 {
			t.Errorf("leaked %d bytes of memory, %d of disk and %d files", memory, disk, s.files.used.Load())
		}
	})
	return s, mem
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func fill(s *Spool, stated int64, data []byte) (*Body, error) {
	w, err := s.Create(stated)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	half := len(data) / 2
	if _, err := w.Write(data[:half]); err != nil {
		return nil, err
	}
	if _, err := w.ReadFrom(iotest.HalfReader(bytes.NewReader(data[half:]))); err != nil {
		return nil, err
	}
	return w.FinishAs(blob.KeyOf(data))
}

func TestBodiesReadBackFromMemoryAndFromFiles(t *testing.T) {
	for _, memory := range []int64{0, 2 * blockSize, 1 << 20} {
		s, _ := open(t, memory, blob.MaxSize)
		for _, size := range []int{0, 1, blockSize/4 - 1, blockSize / 4, blockSize, blockSize + 1, 3*blockSize + 7, leastLarge, leastLarge + 1, leastLarge + blockSize, leastLarge + blockSize + 1} {
			for _, stated := range []int64{int64(size), UnknownSize} {
				data := random(size)
				body, err := fill(s, stated, data)
				if err != nil {
					t.Fatalf("%d bytes stated as %d with %d of memory: %v", size, stated, memory, err)
				}
				var written bytes.Buffer
				body.WriteTo(&written)
				read, _ := io.ReadAll(io.NewSectionReader(body, 0, blob.MaxSize))
				if !bytes.Equal(read, data) || !bytes.Equal(written.Bytes(), data) {
					t.Errorf("%d bytes stated as %d with %d of memory came back changed", size, stated, memory)
				}
				body.Close()
			}
		}
	}
}

func TestRotAfterTheCheckNeverReachesAReader(t *testing.T) {
	s, mem := open(t, 0, 1<<20)
	data := random(3 * blockSize)
	spooled, _ := fill(s, int64(len(data)), data)
	vfs.WriteFile(mem, "stored", data)
	file, _ := mem.Open("stored")
	loaded, _ := s.Load(file, blob.KeyOf(data), int64(len(data)))
	for name, body := range map[string]*Body{spooled.ownFile: spooled, "stored": loaded} {
		mem.Flip(name, blockSize+5)
		read, err := io.ReadAll(io.NewSectionReader(body, 0, body.Size()))
		if !errors.Is(err, ErrCorrupt) || !bytes.Equal(read, data[:blockSize]) {
			t.Errorf("%s: read %d bytes, then %v", name, len(read), err)
		}
		body.Close()
	}
}

func TestOverloadIsBusyAndPasses(t *testing.T) {
	s, _ := open(t, blockSize, blockSize)
	data := random(blockSize)
	inMemory, _ := fill(s, blockSize, data)
	onDisk, _ := fill(s, blockSize, data)
	defer onDisk.Close()
	if _, err := fill(s, blockSize, data); !errors.Is(err, ErrBusy) {
		t.Fatalf("a third body: %v", err)
	}
	inMemory.Close()
	body, err := fill(s, blockSize, data)
	if err != nil {
		t.Fatalf("after one has left: %v", err)
	}
	body.Close()
}

func TestABodyMustHaveItsStatedSize(t *testing.T) {
	s, _ := open(t, 1<<20, 1<<20)
	for _, size := range []int{100, blockSize} {
		if _, err := fill(s, int64(size), random(size+1)); !errors.Is(err, ErrTooLarge) {
			t.Errorf("a byte over %d: %v", size, err)
		}
		if _, err := fill(s, int64(size), random(size-1)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a byte under %d: %v", size, err)
		}
	}
}

func TestAFailingDiskLeaksNothing(t *testing.T) {
	s, mem := open(t, blockSize, blob.MaxSize)
	mem.Inject(vfs.FailEvery(vfs.OpWrite))
	if _, err := fill(s, UnknownSize, random(3*blockSize)); err == nil {
		t.Error("a body that the disk refused was finished")
	}
}

// http.ServeContent reads several ranges on a goroutine that it does not wait for.
func TestAReadMayOutliveTheBody(t *testing.T) {
	for _, memory := range []int64{0, 1 << 20} {
		s, _ := open(t, memory, 1<<20)
		body, err := fill(s, 3*blockSize, random(3*blockSize))
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error)
		go func() {
			for {
				if _, err := body.ReadAt(make([]byte, 2*blockSize), 1); err != nil {
					ended <- err
					return
				}
			}
		}()
		body.Close()
		if err := <-ended; !errors.Is(err, fs.ErrClosed) {
			t.Errorf("with %d bytes of memory: %v", memory, err)
		}
	}
}

func TestClientsCannotBorrowEveryFile(t *testing.T) {
	s, _ := open(t, 0, 1<<30)
	for i := range maxFiles {
		body, err := fill(s, 1<<17, random(1<<17))
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		giveBack, err := body.Lend()
		if errors.Is(err, ErrBusy) != (i >= maxLent) {
			t.Fatalf("loan %d: %v", i, err)
		} else if err == nil {
			defer giveBack()
		}
	}
}

func TestOtherLoginsLeaveFilesAndDiskToTheOwner(t *testing.T) {
	const size = 1 << 10
	for diskSize, want := range map[int64]int{1 << 30: maxShared, 8 * size: 6} {
		s, _ := open(t, 0, diskSize)
		for range 2 { // all of it comes back
			func() {
				for i := range want + 2 {
					body, err := fill(s, size, random(size))
					if err != nil {
						t.Fatal(err)
					}
					defer body.Close()
					owners, err := body.Lend()
					if err != nil {
						t.Fatalf("the owner's loan %d: %v", i, err)
					}
					defer owners()
					for range 2 { // a body counts once, and though the owner has it too
						giveBack, err := body.LendToAnybody()
						if errors.Is(err, ErrBusy) != (i >= want) {
							t.Fatalf("loan %d: %v", i, err)
						} else if err == nil {
							defer giveBack()
						}
					}
				}
			}()
		}
	}
}

func TestALargeBodyOfUnknownSizeSoonLeavesMemory(t *testing.T) {
	s, _ := open(t, blob.MaxSize, blob.MaxSize)
	for size, want := range map[int]bool{2 << 20: true, 4 << 20: false} {
		body, err := fill(s, UnknownSize, random(size))
		if err != nil {
			t.Fatal(err)
		}
		if body.InMemory() != want {
			t.Errorf("%d bytes are in memory: %v", size, body.InMemory())
		}
		body.Close()
	}
}

func TestAGlanceFindsRotInEveryBlock(t *testing.T) {
	s, _ := open(t, 1<<20, 0)
	data := random(leastLarge + 100)
	key := blob.KeyOf(data)
	for _, toSend := range []bool{false, true} { // the first leaves an outline for the second
		sound := s.Glance(bytes.NewReader(data), key, int64(len(data)), toSend)
		if sound == nil {
			t.Fatal("a sound body is refused")
		}
		sound.Close()
		for at := len(data) - 1; at >= 0; at -= blockSize / 2 {
			data[at]++
			if s.Glance(bytes.NewReader(data), key, int64(len(data)), toSend) != nil {
				t.Fatalf("rot at %d passes", at)
			}
			data[at]--
		}
	}
}
