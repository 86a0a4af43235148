package store

import (
	"sync"

	"driftwood/internal/disk/vfs"
)

// sharingSyncs is a file system on which copies that arrive together share one sync of the store's directory.
type sharingSyncs struct {
	vfs.FS
	syncing sync.Mutex

	mu   sync.Mutex
	next *dirSync // it has not begun, so it will cover every name so far
}

type dirSync struct {
	done chan struct{}
	err  error
}

func (f *sharingSyncs) SyncDir(string) error {
	s, leads := f.join()
	if !leads {
		<-s.done
		return s.err
	}
	defer close(s.done)
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	f.next = nil
	f.mu.Unlock()
	s.err = f.FS.SyncDir(dir)
	return s.err
}

func (f *sharingSyncs) join() (_ *dirSync, leads bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	leads = f.next == nil
	if leads {
		f.next = &dirSync{done: make(chan struct{})}
	}
	return f.next, leads
}
