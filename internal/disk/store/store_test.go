package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

var roomy = disk.Limits{Size: 1 << 30}

func open(t *testing.T, fsys vfs.FS, limits disk.Limits) *Store {
	t.Helper()
	bodies, err := spool.Open(fsys, 1<<20, roomy)
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(fsys, bodies, limits)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func body(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func putAs(s *Store, key blob.Key, data []byte) error {
	w, err := s.Create(key, int64(len(data)))
	if err != nil {
		return err
	}
	defer w.Abort()
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		if _, err := w.Write(half); err != nil {
			return err
		}
	}
	return w.Commit()
}

func put(s *Store, data []byte) error { return putAs(s, blob.KeyOf(data), data) }

func receive(s *Store, data []byte) error {
	r, err := s.Receive(blob.KeyOf(data), int64(len(data)))
	if err != nil {
		return err
	}
	defer r.Abort()
	for _, piece := range blob.Pieces(data) {
		if _, err := r.Write(piece); err != nil {
			return err
		}
	}
	return r.Commit()
}

func get(s *Store, key blob.Key) ([]byte, error) {
	found, err := s.Get(key)
	if err != nil {
		return nil, err
	}
	defer found.Close()
	var data bytes.Buffer
	_, err = found.WriteTo(&data)
	return data.Bytes(), err
}

func files(fsys vfs.FS) (n int) {
	fsys.List(dir, func(string) { n++ })
	return n
}

// The fault either lasts, as a crash does, or passes, as an I/O error or a failed sync does.
func TestAcknowledgedCopiesSurviveAFaultAtEveryOperation(t *testing.T) {
	t.Run("from this node", func(t *testing.T) { faultEveryOperation(t, put) })
	t.Run("from another", func(t *testing.T) { faultEveryOperation(t, receive) })
}

func faultEveryOperation(t *testing.T, put func(*Store, []byte) error) {
	first, doomed := body(1, 5000), body(2, 100)
	for _, lasting := range []bool{true, false} {
		for at, reached := 0, true; reached; at++ {
			mem := vfs.NewMem(1 << 20)
			s := open(t, mem, roomy)
			reached = false
			mem.Inject(vfs.FailAt(at, lasting, &reached))
			acknowledged := map[blob.Key]bool{}
			for _, data := range [][]byte{first, doomed, {}, first, body(3, 70_000), body(4, disk.WriteSize+1)} {
				if put(s, data) == nil {
					acknowledged[blob.KeyOf(data)] = true
				}
			}
			s.Delete(blob.KeyOf(doomed))
			delete(acknowledged, blob.KeyOf(doomed))
			if copies, _ := s.Usage(); copies != len(acknowledged) || s.reserved != 0 {
				t.Fatalf("fault at %d: %d copies for %d acknowledged, %d bytes still reserved", at, copies, len(acknowledged), s.reserved)
			}
			checkAfterCrash(t, mem.Crash(nil), acknowledged)
			for seed := range uint64(10) {
				checkAfterCrash(t, mem.Crash(rand.New(rand.NewPCG(seed, 0))), acknowledged)
			}
		}
	}
}

func checkAfterCrash(t *testing.T, mem *vfs.Mem, acknowledged map[blob.Key]bool) {
	t.Helper()
	s := open(t, mem, roomy)
	listed := maps.Collect(s.All())
	for key := range acknowledged {
		if _, ok := listed[key]; !ok {
			t.Fatalf("lost %v", key)
		}
	}
	for key := range listed {
		if data, err := get(s, key); err != nil || blob.KeyOf(data) != key {
			t.Fatalf("%v is listed but half stored: %v", key, err)
		}
	}
	if files(mem) != len(listed) {
		t.Fatalf("%d files for %d copies", files(mem), len(listed))
	}
}

func TestAFailedSyncIsNeverAcknowledged(t *testing.T) {
	for _, op := range []vfs.Op{vfs.OpWrite, vfs.OpSync, vfs.OpSyncDir} {
		mem := vfs.NewMem(1 << 20)
		s := open(t, mem, roomy)
		mem.Inject(vfs.FailEvery(op))
		err := put(s, body(1, 100))
		if copies, used := s.Usage(); err == nil || copies != 0 || used != 0 || files(mem) != 0 {
			t.Errorf("%s fails: put = %v, leaving %d copies, %d bytes, %d files", op, err, copies, used, files(mem))
		}
	}
}

func TestOpenMakesWhatItListsDurable(t *testing.T) {
	mem, data := vfs.NewMem(1<<20), body(1, 100)
	s := open(t, mem, roomy)
	mem.Inject(func(op vfs.Op, _ string) error { // killed between the rename and the sync of the directory
		if op == vfs.OpSyncDir || op == vfs.OpRemove {
			return fs.ErrClosed
		}
		return nil
	})
	put(s, data)
	mem.Inject(nil)
	open(t, mem, roomy)
	checkAfterCrash(t, mem.Crash(nil), map[blob.Key]bool{blob.KeyOf(data): true})
}

func TestOnlyTheKeysOwnBytesAreStored(t *testing.T) {
	s := open(t, vfs.NewMem(1<<20), roomy)
	if err := putAs(s, blob.KeyOf([]byte("one")), []byte("two")); !errors.Is(err, spool.ErrCorrupt) {
		t.Errorf("another key's bytes: %v", err)
	}
	note := blob.NewNote(blob.LabelFor("label"), 1, 0, []byte("text"))
	if err := putAs(s, blob.NoteKey(note), note); err != nil {
		t.Errorf("a note: %v", err)
	}
}

func TestABadCopyIsDroppedWhenRead(t *testing.T) {
	for _, size := range []int{100, 2 << 20} { // within the spool's memory, and beyond
		data := body(1, size)
		key, name := blob.KeyOf(data), fileName(blob.KeyOf(data), int64(size))
		for harm, do := range map[string]func(*vfs.Mem){
			"flipped":    func(m *vfs.Mem) { m.Flip(name, int64(size-1)) },
			"emptied":    func(m *vfs.Mem) { m.Create(name) },
			"removed":    func(m *vfs.Mem) { m.Remove(name) },
			"unreadable": func(m *vfs.Mem) { m.Inject(vfs.FailEvery(vfs.OpRead)) },
		} {
			for _, read := range []func(*Store, blob.Key) error{(*Store).Check, func(s *Store, key blob.Key) error { _, err := get(s, key); return err }} {
				mem := vfs.NewMem(1 << 30)
				s := open(t, mem, roomy)
				if err := errors.Join(put(s, data), read(s, key)); err != nil {
					t.Fatal(err)
				}
				do(mem)
				err := read(s, key)
				kept := map[string]int{"unreadable": 1}[harm] // its bytes may be sound
				if _, used := s.Usage(); !errors.Is(err, spool.ErrCorrupt) || used != 0 || files(mem) != kept {
					t.Errorf("%d bytes %s: %v, leaving %d bytes in %d files", size, harm, err, used, files(mem))
				}
			}
		}
	}
}

func TestTheLimitHoldsAgainstConcurrentWriters(t *testing.T) {
	mem := vfs.NewMem(1 << 30)
	s := open(t, mem, disk.Limits{Size: 10 * disk.Footprint(5000)})
	var writers sync.WaitGroup
	for seed := range byte(40) {
		writers.Go(func() {
			if err := put(s, body(seed, 5000)); err != nil && !errors.Is(err, disk.ErrFull) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if files(mem) != 10 {
		t.Errorf("%d files, where 10 fit", files(mem))
	}
}

func TestTheFloorIsLeftFree(t *testing.T) {
	s := open(t, vfs.NewMem(100_000), disk.Limits{Size: 1 << 30, Floor: 50_000})
	if err := put(s, body(1, 30_000)); err != nil {
		t.Fatal(err)
	}
	if err := put(s, body(2, 30_000)); !errors.Is(err, disk.ErrFull) {
		t.Errorf("put into the floor = %v", err)
	}
}

func TestCopiesOutliveTheProcessOnARealDisk(t *testing.T) {
	fsys, err := vfs.OS(t.TempDir() + "/not/yet/there")
	if err != nil {
		t.Fatal(err)
	}
	data := body(1, 200_000)
	if err := put(open(t, fsys, roomy), data); err != nil {
		t.Fatal(err)
	}
	if found, err := get(open(t, fsys, roomy), blob.KeyOf(data)); !bytes.Equal(found, data) {
		t.Errorf("read %d bytes: %v", len(found), err)
	}
}
