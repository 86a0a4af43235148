package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/disk/vfs"
)

// slowDirectory makes durable only the names that were there when a sync began.
type slowDirectory struct {
	vfs.FS
	names, durable atomic.Int64
}

func (d *slowDirectory) SyncDir(string) error {
	covered := d.names.Load()
	time.Sleep(time.Millisecond)
	d.durable.Store(covered)
	return nil
}

func TestNoCopyRestsOnASyncThatBeganBeforeItsName(t *testing.T) {
	d := new(slowDirectory)
	shared := sharingSyncs{FS: d}
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for range 20 {
				name := d.names.Add(1)
				if err := shared.SyncDir(dir); err != nil || d.durable.Load() < name {
					t.Errorf("name %d is not durable: %v", name, err)
				}
			}
		})
	}
	writers.Wait()
}
