package follows_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/follows"
)

// diskFaults each harm a disk until the function that they return is called.
var diskFaults = map[string]func(*vfs.Mem) (mend func()){
	"hangs":  func(disk *vfs.Mem) func() { return disk.Hang(func(vfs.Op) bool { return true }) },
	"frozen": func(disk *vfs.Mem) func() { return disk.Hang(isWrite) },
	"crawls": func(disk *vfs.Mem) func() {
		disk.Hang(func(op vfs.Op) bool {
			if isWrite(op) {
				time.Sleep(vfs.Patience / 6)
			}
			return false
		})
		return func() { disk.Hang(func(vfs.Op) bool { return false }) }
	},
	"fails":     refusing(syscall.EIO, func(vfs.Op) bool { return true }),
	"read-only": refusing(syscall.EROFS, isWrite),
	"full":      refusing(syscall.ENOSPC, func(op vfs.Op) bool { return op == vfs.OpWrite || op == "mkdir" }),
}

func isWrite(op vfs.Op) bool {
	return !slices.Contains([]vfs.Op{"open", vfs.OpRead, "size", "free", "close", "list"}, op)
}

func refusing(why error, isRefused func(vfs.Op) bool) func(*vfs.Mem) func() {
	return func(disk *vfs.Mem) func() {
		disk.Inject(func(op vfs.Op, _ string) error {
			if isRefused(op) {
				return why
			}
			return nil
		})
		return func() { disk.Inject(nil) }
	}
}

// The calls that reach the disk through the node itself are in package node's TestANodeWhoseDiskFailsAnswersEveryCallAndRecovers.
func TestEveryCallAboutCoursesIsAnsweredInTimeWhateverTheDiskDoes(t *testing.T) {
	for fault, harm := range diskFaults {
		t.Run(fault, func(t *testing.T) {
			onALaptop(t, 1<<20, func(t *testing.T, l *laptop, disk *vfs.Mem) {
				watched := vfs.Watch(disk)
				l.editions, l.lists = vfs.SmallFiles{FS: watched, Dir: "editions"}, true
				l.restart(watched)
				first := l.publish(l.weeks("1", "a", "b", "c")...)
				if _, err := l.lecturer.Publish(t.Context(), names.Name{Title: "biology"}, l.weeks("1", "d")[0].Key); err != nil {
					t.Fatal(err)
				}
				l.change("PUT", "algebra/a", http.StatusAccepted)
				l.change("PUT", "algebra/b", http.StatusAccepted)
				l.keeps(1, "1", "a", "b")

				mend := harm(disk)
				for range 3 { // as the fault begins, and once it is known
					l.playsEveryCall(first.Key.String())
					time.Sleep(time.Minute)
				}
				mend()
				time.Sleep(time.Minute)

				l.change("PUT", "algebra", http.StatusAccepted)
				l.publish(l.weeks("2", "a", "b", "c")...)
				time.Sleep(time.Hour)
				l.keeps(2, "2", "a", "b", "c")
				l.reads("biology/notes", "d1", "true")
				synctest.Wait()
				l.goOffline()
				l.editions = vfs.SmallFiles{FS: disk.Crash(nil), Dir: "editions"}
				l.restart(disk.Crash(nil))
				l.reads("algebra/c/notes", "c2", "false")
				if l.names.Remembered(t.Context(), names.Name{Title: "biology", Publisher: first.Name.Publisher, Qualified: true}).Number != 1 {
					t.Error("it has forgotten what it served")
				}
			})
		})
	}
}

// playsEveryCall makes them side by side. Those that only read must succeed, since the network is sound.
func (l *laptop) playsEveryCall(key string) {
	var calls sync.WaitGroup
	play := func(method, path string, want ...int) {
		calls.Go(func() {
			began := time.Now()
			got := l.call(method, path, "Authorization", "Bearer "+token)
			if took := time.Since(began); took > 10*time.Second || !slices.Contains(want, got.Code) {
				l.t.Errorf("%s %s: %d %.200q after %v", method, path, got.Code, got.Body, took)
			}
		})
	}
	for _, path := range []string{
		"/files/algebra/a/notes", "/files/algebra/c/notes", "/files/" + key + "/b/notes", "/files/" + key + "/?zip", "/files/biology/notes",
		"/s3/algebra/a/notes", "/v1/blobs/" + key, "/v1/courses/algebra", "/v1/courses/biology/editions", "/v1/follows", "/v1/follows/algebra",
	} {
		play("GET", path, http.StatusOK)
	}
	refused := []int{http.StatusServiceUnavailable, client.StatusOf(client.ErrNoRoom)}
	play("GET", "/v1/courses", append(refused, http.StatusOK)...)
	play("PUT", "/v1/follows/biology", append(refused, http.StatusAccepted)...)
	play("PUT", "/v1/follows/algebra/c", append(refused, http.StatusAccepted)...)
	play("DELETE", "/v1/follows/algebra/b", append(refused, http.StatusOK, http.StatusNotFound)...)
	calls.Wait()
}

func TestAFollowedBlobWhoseFileHangsHalfwayIsFinishedFromTheNetwork(t *testing.T) {
	onALaptop(t, 1<<30, func(t *testing.T, l *laptop, disk *vfs.Mem) {
		part := coursetest.Random(1, 2<<20)
		l.publish(l.lecture(string(part), "end"))
		l.follow("algebra")
		l.after(time.Second, client.FollowWhole, 1)
		node := follows.Before(memoryNode{network: l.network}, l.follower)
		var last api.Fetched
		for range 20 { // readers, which spend the memory for bodies
			var err error
			if last, err = node.Get(t.Context(), blob.KeyOf(part)); err != nil {
				t.Fatal(err)
			}
			defer last.Body.Close()
		}
		start, _ := io.ReadAll(io.LimitReader(last.Body, 100_000))
		defer disk.Hang(func(vfs.Op) bool { return true })()
		if rest, err := io.ReadAll(last.Body); !bytes.Equal(append(start, rest...), part) {
			t.Errorf("it ends after %d more bytes: %v", len(rest), err)
		}
	})
}
