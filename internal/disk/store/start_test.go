package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
)

// A largeStore has saved its sizes, and knows what a log would say of its copies.
type largeStore struct {
	*Store
	mem    *vfs.Mem
	logged map[blob.Key]bool
	keys   []blob.Key
}

func withLargeStore(t *testing.T, test func(*testing.T, *largeStore)) {
	synctest.Test(t, func(t *testing.T) {
		l := &largeStore{mem: vfs.NewMem(1 << 30), logged: map[blob.Key]bool{}}
		_ = l.mem.Mkdir(dir)
		for i := range leastSaved + 1000 {
			data := fmt.Appendf(nil, "%8d", i)
			key := blob.KeyOf(data)
			file, _ := l.mem.Create(fileName(key, 8))
			_, _ = file.WriteAt(data, 0)
			_ = file.Sync()
			l.logged[key], l.keys = true, append(l.keys, key)
		}
		l.Store = open(t, l.mem, roomy)
		if err := l.SaveSizes(); err != nil {
			t.Fatal(err)
		}
		test(t, l)
	})
}

func (l *largeStore) add(t *testing.T, text string) blob.Key {
	if err := put(l.Store, []byte(text)); err != nil {
		t.Fatal(err)
	}
	l.logged[blob.KeyOf([]byte(text))] = true
	return blob.KeyOf([]byte(text))
}

// reboot cuts the power, and starts on a disk that takes so long to open a file.
func (l *largeStore) reboot(t *testing.T, toOpen time.Duration) {
	l.mem = l.mem.Crash(nil)
	l.mem.Hang(func(op vfs.Op) bool {
		if op == "open" {
			time.Sleep(toOpen)
		}
		return false
	})
	var err error
	if l.Store, err = OpenUnread(l.mem, spool.ForLoading(l.mem, 1<<20), roomy); err == nil {
		err = l.Recall(func(key blob.Key) bool { return l.logged[key] }, len(l.logged))
	}
	if err != nil {
		t.Fatal(err)
	}
}

const slowOpen = 50 * time.Millisecond

func TestALargeStoreOnASlowDiskStartsFromTheLogAndIsThenPutRight(t *testing.T) {
	withLargeStore(t, func(t *testing.T, l *largeStore) {
		saved := l.add(t, "its size is appended")
		_ = l.SaveSizes()
		unsaved := l.add(t, "the power goes before its size is")
		slices.SortFunc(l.keys, blob.Key.Compare)
		givenUp, deletedByHand := l.keys[1], l.keys[2]
		delete(l.logged, givenUp)
		_, _, _ = l.Delete(givenUp), l.mem.Remove(fileName(deletedByHand, 8)), vfs.WriteFile(l.mem, dir+"/7"+vfs.TempSuffix, nil)

		l.reboot(t, slowOpen)
		if _, err := get(l.Store, saved); err != nil || l.IsListed() || !l.Suspect() || l.CheckIndexed() == nil {
			t.Fatalf("at the start it is listed: %v, and a get says %v", l.IsListed(), err)
		}
		if _, counts := l.Size(givenUp); counts {
			t.Error("it counts a copy that was given up")
		}
		arriving, err := l.Create(blob.KeyOf(nil), 0)
		if err != nil {
			t.Fatal(err)
		}
		gone, back := l.Audit()
		if !slices.Equal(gone, []blob.Key{deletedByHand}) || !slices.Equal(back, []blob.Key{unsaved}) || !l.IsListed() {
			t.Errorf("the listing finds %d gone and %d more", len(gone), len(back))
		}
		if err := arriving.Commit(); err != nil {
			t.Errorf("a copy that was arriving meanwhile: %v", err)
		}
		if copies, _ := l.Usage(); copies != files(l.mem) {
			t.Errorf("it counts %d copies in %d files", copies, files(l.mem))
		}

		_ = l.SaveSizes()
		l.reboot(t, slowOpen)
		if _, counts := l.Size(deletedByHand); counts || l.IsListed() {
			t.Error("the next start counts the copy that has gone, or is slow")
		}
	})
}

func TestAStoreIsListedAtOnceIfThatIsQuickOrTheLogWouldMislead(t *testing.T) {
	for name, c := range map[string]struct {
		toOpen time.Duration
		harm   func(*largeStore)
	}{
		"a fast disk": {time.Millisecond, func(*largeStore) {}},
		"half of the files are gone": {slowOpen, func(l *largeStore) {
			for _, key := range l.keys[:len(l.keys)/2] {
				_ = l.mem.Remove(fileName(key, 8))
			}
		}},
		"the log is empty":   {slowOpen, func(l *largeStore) { clear(l.logged) }},
		"the sizes are gone": {slowOpen, func(l *largeStore) { _ = l.mem.Remove(sizesFile) }},
		"many of them have rotted": {slowOpen, func(l *largeStore) {
			for i := range 100 {
				l.mem.Flip(sizesFile, int64(i*entrySize+len(blob.Key{})+3))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withLargeStore(t, func(t *testing.T, l *largeStore) {
				c.harm(l)
				_, _ = l.mem.SyncDir(dir), l.mem.SyncDir(".")
				l.reboot(t, c.toOpen)
				copies, bytes := l.Usage()
				if !l.IsListed() || copies != files(l.mem) || bytes != int64(copies)*4096 || len(maps.Collect(l.All())) != copies {
					t.Errorf("it is listed: %v, and counts %d copies of %d bytes in %d files", l.IsListed(), copies, bytes, files(l.mem))
				}
			})
		})
	}
}
