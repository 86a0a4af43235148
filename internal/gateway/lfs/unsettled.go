package lfs

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/internal/blob"
)

const (
	// A disk that hangs holds up an upload for diskLimit, and holds maxWrites goroutines.
	diskLimit, maxWrites = time.Second, 64
)

// unsettled is the objects whose last upload through this node was not acknowledged. Such an upload can leave a copy or two,
// which to the network look like the last ones of a sound object. Each has an empty file, if the disk takes one, to outlast a restart.
type unsettled struct {
	dir     string
	objects sync.Map
	writes  *semaphore.Weighted
}

func openUnsettled(parent string) *unsettled {
	u := &unsettled{writes: semaphore.NewWeighted(maxWrites)}
	if parent != "" {
		u.dir = filepath.Join(parent, "uploads")
	}
	files, _ := os.ReadDir(u.dir)
	for _, file := range files {
		if oid, err := blob.ParseKey(file.Name()); err == nil {
			u.objects.Store(oid, true)
		}
	}
	return u
}

func (u *unsettled) has(oid blob.Key) bool {
	_, ok := u.objects.Load(oid)
	return ok
}

func (u *unsettled) add(oid blob.Key) {
	u.objects.Store(oid, true)
	u.write(func() {
		if _, err := os.Stat(u.dir); err != nil && os.MkdirAll(u.dir, 0o700) == nil {
			syncFolder(filepath.Dir(filepath.Dir(u.dir)))
			syncFolder(filepath.Dir(u.dir))
		}
		if os.WriteFile(filepath.Join(u.dir, oid.String()), nil, 0o600) == nil {
			syncFolder(u.dir)
		}
	})
}

func (u *unsettled) remove(oid blob.Key) {
	u.objects.Delete(oid)
	u.write(func() { _ = os.Remove(filepath.Join(u.dir, oid.String())) }) // one that is left only costs a stricter look
}

func (u *unsettled) write(change func()) {
	if u.dir == "" || !u.writes.TryAcquire(1) {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer u.writes.Release(1)
		change()
	}()
	select {
	case <-done:
	case <-time.After(diskLimit):
	}
}

func syncFolder(path string) {
	if folder, err := os.Open(path); err == nil {
		_ = folder.Sync() // Windows cannot, and needs none
		folder.Close()
	}
}
