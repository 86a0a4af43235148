package follows_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
)

func TestAPartThatIsGivenUpMakesRoomForOneThatIsStalled(t *testing.T) {
	onALaptop(t, 150_000, func(t *testing.T, l *laptop, _ *vfs.Mem) {
		take := strings.Repeat("1", 100_000)
		l.publish(l.weeks(take, "a", "b")...)
		l.change("PUT", "algebra/a", http.StatusAccepted)
		l.keeps(1, take, "a")
		l.change("PUT", "algebra/b", http.StatusAccepted)
		l.after(time.Minute, client.FollowStalled, 1)
		l.change("DELETE", "algebra/a", http.StatusOK)
		l.keeps(1, take, "b")
	})
}

func TestAPartThatIsGivenUpLeavesTheDiskAtOnce(t *testing.T) {
	for when, before := range map[string]func(*laptop, *vfs.Mem){
		"just after an update": func(l *laptop, _ *vfs.Mem) {
			l.publish(l.weeks("2", "a", "b")...)
			l.keeps(2, "2", "a", "b")
		},
		"offline amid an update": func(l *laptop, _ *vfs.Mem) {
			l.publish(l.weeks("2", "a", "b")...)
			l.withhold("b2")
			l.after(time.Minute, client.FollowStalled, 1)
			l.goOffline()
		},
		"once withdrawn": func(l *laptop, _ *vfs.Mem) {
			if _, err := l.lecturer.Publish(l.t.Context(), names.Name{Title: "algebra"}, names.NoFiles); err != nil {
				l.t.Fatal(err)
			}
			l.after(time.Minute, client.FollowStalled, 1)
		},
		"with no byte free": func(l *laptop, disk *vfs.Mem) {
			isFull := true
			disk.Inject(func(op vfs.Op, name string) error {
				if isFull = isFull && (op != vfs.OpRemove || strings.HasSuffix(name, vfs.TempSuffix)); isFull && op == vfs.OpWrite {
					return syscall.ENOSPC
				}
				return nil
			})
		},
	} {
		t.Run(when, func(t *testing.T) {
			onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
				first := l.publish(l.weeks("1", "a", "b")...)
				l.change("PUT", "algebra/a", http.StatusAccepted)
				l.change("PUT", "algebra/b", http.StatusAccepted)
				l.keeps(1, "1", "a", "b")
				before(l, disk)
				l.change("DELETE", "algebra/a", http.StatusOK)
				time.Sleep(time.Minute)
				if left := l.fileOf("a1") + l.fileOf("a2"); left != "" {
					t.Error("it has left", left)
				}
				l.goOffline()
				l.reads(first.Key.String()+"/b/notes", "b1", "")
			})
		})
	}
}
