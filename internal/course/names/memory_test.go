package names

import (
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/disk/vfs"
)

// watchedStudent has its disk behind one watchdog, as a node does.
func (w world) watchedStudent() (*Registry, *vfs.Mem) {
	config, disk := w.member(false).Config, vfs.NewMem(1<<20)
	config.Disk = vfs.SmallFiles{FS: vfs.Watch(disk), Dir: "editions"}
	return New(config), disk
}

func TestNamesOpenOnAFrozenDiskAndAreSavedOnceItThaws(t *testing.T) {
	inWorld(t, func(w world) {
		alice, biology := w.member(true), Name{Title: "biology"}
		student, disk := w.watchedStudent()
		w.publish(alice, biology, 7)
		w.expectAt(student, biology, 7, true)
		w.publish(alice, algebra, 1)
		second := w.notesOf(func() { w.publish(alice, algebra, 2) })
		thaw := disk.Hang(func(op vfs.Op) bool { return op == "create" })
		w.expectAt(student, algebra, 2, true)
		began := time.Now()
		w.Outage(second...)
		w.expectAt(student, algebra, 2, false)
		w.Return()
		if w.expectAt(student, biology, 7, true); time.Since(began) >= vfs.Patience {
			w.Errorf("later lookups took %v", time.Since(began))
		}
		thaw()
		synctest.Wait()
		w.expectAt(student, biology, 7, true)
		synctest.Wait()
		w.Outage(second...)
		w.expectAt(New(student.Config), algebra, 2, false) // restarted
	})
}

func TestAMemoryThatHangsGivesWayOnlyToAConfirmedAnswer(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		student, disk := w.watchedStudent()
		w.publish(alice, algebra, 1)
		w.expectAt(student, algebra, 1, true)
		defer disk.Hang(func(vfs.Op) bool { return true })()
		sound := student.Store
		student.Store = afterReboots{sound}
		w.Outage()
		w.refused(errUnread)(student.Resolve(w.Context(), algebra))
		w.refused(errUnread)(student.Resolve(w.Context(), algebra.by(alice.Self.ID)))
		student.Store = sound
		w.Return()
		w.expectAt(student, algebra, 1, true)
	})
}

func TestWhatWasNotedWhileAFileHungDoesNotReplaceANewerOne(t *testing.T) {
	inWorld(t, func(w world) {
		student, disk := w.watchedStudent()
		raise := func(to string) string {
			text, err := student.memory.update(w.Context(), "slot", func(held []byte) []byte { return []byte(max(to, string(held))) })
			if err != nil {
				w.Fatal(err)
			}
			return string(text)
		}
		raise("5")
		release := disk.Hang(func(op vfs.Op) bool { return op == vfs.OpRead })
		raise("3")
		release()
		synctest.Wait()
		raise("1")
		if text, _ := New(student.Config).memory.get(w.Context(), "slot"); string(text) != "5" {
			w.Errorf("it has gone back to %q", text)
		}
	})
}
