package vfs

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFrozenDiskTakesNoNewFilesButStillReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		if err := WriteFile(w, "old", []byte("old")); err != nil {
			t.Fatal(err)
		}
		release := mem.Hang(func(op Op) bool { return op == OpSync })
		if err := w.Do(func() error { return WriteFile(w, "late", []byte("late")) }); !errors.Is(err, ErrHung) || !w.Hangs() {
			t.Errorf("the first write: %v", err)
		}
		if _, err := w.Create("new"); !errors.Is(err, ErrHung) {
			t.Errorf("the next: %v", err)
		}
		if _, err := ReadFile(w, "old", 10); err != nil {
			t.Errorf("a read: %v", err)
		}
		release()
		synctest.Wait()
		if text, _ := ReadFile(w, "late", 10); string(text) != "late" || w.Hangs() || WriteFile(w, "new", nil) != nil {
			t.Errorf("afterwards the first write has left %q", text)
		}
	})
}

func TestASlowDiskIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		mem.Hang(func(Op) bool { time.Sleep(Patience / 2); return false })
		if err := w.Do(func() error { return WriteFile(w, "file", []byte("text")) }); err != nil {
			t.Error(err)
		}
	})
}

func TestWorkThatIsWalkedAwayFromIsBoundedAndDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		file, _ := w.Create("file")
		release := mem.Hang(func(Op) bool { return true })
		begun, discarded := make(chan int, 2*maxStuck), make(chan int, 2*maxStuck)
		for i := range 2 * maxStuck {
			work := func() (int, error) { begun <- i; return i, file.Sync() }
			if _, err := Await(w, work, func(i int) { discarded <- i }); !errors.Is(err, ErrHung) {
				t.Fatal(err)
			}
		}
		release()
		synctest.Wait()
		if len(begun) != maxStuck || len(discarded) != maxStuck || w.Do(file.Sync) != nil {
			t.Errorf("%d were begun, and %d discarded", len(begun), len(discarded))
		}
	})
}

func TestOnlyADiskThatFinishesNothingIsDead(t *testing.T) {
	for name, c := range map[string]struct {
		others time.Duration // what the other reads take
		dead   bool
	}{"they wait for the disk": {others: time.Second}, "they come from memory": {dead: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mem := NewMem(1 << 20)
				w := Watch(mem)
				file, _ := w.Create("file")
				var overtaken atomic.Bool
				defer mem.Hang(func(Op) bool {
					if !overtaken.Swap(true) {
						return true
					}
					time.Sleep(c.others)
					return false
				})()
				go file.ReadAt(make([]byte, 1), 0)
				synctest.Wait()
				for range 15 {
					_, _ = file.ReadAt(make([]byte, 1), 0)
					time.Sleep(time.Second)
				}
				if w.Dead() != c.dead {
					t.Errorf("dead: %v", w.Dead())
				}
			})
		})
	}
}

func TestASlowDiskHoldsOnlySoManyThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		file, _ := w.Create("file")
		var begun, synced atomic.Int32
		release := mem.Hang(func(Op) bool { begun.Add(1); return true })
		for range 3 * maxThreads {
			go func() {
				if file.Sync() == nil {
					synced.Add(1)
				}
			}()
		}
		if synctest.Wait(); begun.Load() != maxThreads {
			t.Errorf("%d syncs were begun at once", begun.Load())
		}
		release()
		if synctest.Wait(); synced.Load() != 3*maxThreads {
			t.Errorf("only %d syncs were done", synced.Load())
		}
	})
}
