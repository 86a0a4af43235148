package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/disk/vfs"
)

const (
	// Up to smallCopy, a file's sync costs more than its bytes. Once there is a crowd of those, they share syncs of the whole volume.
	smallCopy, crowd = 128 << 10, 4
	// Such a sync waits for other programs' writes too. After volumePatience the copies are synced one by one after all,
	// and so are all others for shunFactor times as long as it takes.
	volumePatience, shunFactor = 250 * time.Millisecond, 20
)

// A committer makes files durable: first their bytes, and then their names. Those that come together share syncs.
type committer struct {
	fs       vfs.FS
	small    atomic.Int32 // under way
	shunned  atomic.Bool  // the volume is not to be synced
	groups   batcher[*written]
	dirSyncs batcher[*error]
}

// written is a file that lacks only its sync and its name.
type written struct {
	file       vfs.File
	temp, name string
	settled    bool
	err        error
}

// commit is vfs.Publish.
func (c *committer) commit(w *written, size int64) error {
	if size <= smallCopy {
		underWay := c.small.Add(1)
		defer c.small.Add(-1)
		if underWay >= crowd && !c.shunned.Load() {
			c.groups.join(w, c.commitGroup)
		}
	}
	if w.settled {
		return w.err
	}
	if err := vfs.Name(c.fs, w.file, w.file.Sync(), w.temp, w.name); err != nil {
		return err
	}
	return c.syncDir()
}

// commitGroup settles all of the files, or none.
func (c *committer) commitGroup(group []*written) {
	synced := c.syncVolume(group[0].file)
	if errors.Is(synced, errors.ErrUnsupported) {
		return
	}
	for _, w := range group {
		w.err = vfs.Name(c.fs, w.file, cmp.Or(synced, w.file.CheckWritten()), w.temp, w.name)
	}
	named := c.syncDir()
	for _, w := range group {
		w.settled, w.err = true, cmp.Or(w.err, named)
	}
}

// syncVolume also returns errors.ErrUnsupported if it takes too long, or lately has.
func (c *committer) syncVolume(file vfs.File) error {
	if c.shunned.Load() {
		return errors.ErrUnsupported
	}
	began, outcome := time.Now(), make(chan error, 1)
	go func() {
		defer close(outcome)
		outcome <- file.SyncVolume()
	}()
	select {
	case err := <-outcome:
		if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	case <-time.After(volumePatience):
	}
	c.shunned.Store(true)
	go func() {
		<-outcome
		time.AfterFunc(shunFactor*max(time.Since(began), volumePatience), func() { c.shunned.Store(false) })
	}()
	return errors.ErrUnsupported
}

func (c *committer) syncDir() (err error) {
	c.dirSyncs.join(&err, func(outcomes []*error) {
		synced := c.fs.SyncDir(dir)
		for _, outcome := range outcomes {
			*outcome = synced
		}
	})
	return err
}

// A batcher does one batch at a time, and gathers the next meanwhile.
type batcher[T any] struct {
	mu          sync.Mutex
	begun, next *batch[T]
}

type batch[T any] struct {
	items []T
	done  chan struct{}
}

// join returns once work has been done on a batch that has the item. That work began after the call.
func (b *batcher[T]) join(item T, work func([]T)) {
	b.mu.Lock()
	leads := b.next == nil
	if leads {
		b.next = &batch[T]{done: make(chan struct{})}
	}
	before, own := b.begun, b.next
	own.items = append(own.items, item)
	b.mu.Unlock()
	if !leads {
		<-own.done
		return
	}
	defer close(own.done)
	if before != nil {
		<-before.done
	}
	b.mu.Lock()
	b.begun, b.next = own, nil
	b.mu.Unlock()
	work(own.items)
}
