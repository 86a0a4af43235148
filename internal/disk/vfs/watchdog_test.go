package vfs

import (
	"errors"
	"os"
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
		if synctest.Wait(); int(begun.Load()) != threadsOfAKind() || begun.Load() > maxThreads {
			t.Errorf("%d syncs were begun at once", begun.Load())
		}
		release()
		if synctest.Wait(); synced.Load() != 3*maxThreads {
			t.Errorf("only %d syncs were done", synced.Load())
		}
	})
}

func TestAFileThatHangsIsWaitedForOnlyOnceAndTheNextOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		files := SmallFiles{FS: Watch(mem), Dir: "dir"}
		if err := errors.Join(files.Write("one", nil), files.Write("two", nil), files.Write("sound", nil)); err != nil {
			t.Fatal(err)
		}
		var hangs atomic.Bool
		defer mem.Hang(func(op Op) bool { return op == OpRead && hangs.Load() })()
		for _, c := range []struct {
			name string
			wait time.Duration
		}{{"one", Patience}, {"one", 0}, {"two", shortPatience}} {
			open, _ := mem.Open("dir/sound")
			hangs.Store(false)
			_, _ = watchedFile{open, Watch(files.FS), "dir/sound"}.ReadAt(make([]byte, 1), 0) // as from the kernel's cache
			hangs.Store(true)
			began := time.Now()
			if _, err := files.Read(c.name); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != c.wait {
				t.Errorf("%+v: %v after %v", c, err, time.Since(began))
			}
		}
	})
}

func TestASaveThatIsWalkedAwayFromIsNeitherJoinedNorOvertakenByTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		w := Watch(mem)
		var writers atomic.Int32
		save := func(text string) error {
			return w.Save("file", func() error {
				defer writers.Add(-1)
				if writers.Add(1) > 1 {
					t.Errorf("%q is written beside another", text)
				}
				return WriteFile(w, "file", []byte(text))
			})
		}
		mem.Hang(func(Op) bool { time.Sleep(Patience + time.Second); return false })
		if err := save("first"); !errors.Is(err, ErrHung) {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second) // its next step is not yet overdue
		_, _ = save("second"), save("third")
		mem.Hang(func(Op) bool { return false })
		time.Sleep(time.Minute)
		synctest.Wait()
		if text, err := ReadFile(w, "file", 10); string(text) != "third" || len(w.saving) > 0 {
			t.Errorf("it has %q, %v, and %d saves", text, err, len(w.saving))
		}
	})
}

func TestNoUseOfAScratchFileWaitsForADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := NewMem(1 << 20)
		s := Scratch{Watch(mem)}
		file, _ := s.Create("file")
		got := make([]byte, 4)
		if _, err := file.WriteAt([]byte("text"), 0); err != nil {
			t.Fatal(err)
		} else if _, err := file.ReadAt(got, 0); err != nil || string(got) != "text" {
			t.Fatal(got, err)
		}
		defer mem.Hang(func(Op) bool { return true })()
		_, created := s.Create("other")
		_, measured := s.Free(".")
		_, written := file.WriteAt(got, 0)
		_, read := file.ReadAt(got, 0)
		for i, err := range []error{created, measured, written, read, s.Remove("file")} {
			if !errors.Is(err, ErrHung) {
				t.Errorf("use %d: %v", i, err)
			}
		}
		file.Close()
	})
}
