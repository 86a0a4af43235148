package cache

import (
	"errors"
	"io/fs"
	"sync"

	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
)

// A full cache writes a copy of over leastReused bytes into the file of the one that it replaces.
// That takes a third of the processor time of freeing the old file's pages and finding new ones.
const leastReused = 128 << 10

// create makes room for a copy, and returns a file that is no longer than it.
func (c *Cache) create(e entry) (vfs.File, error) {
	reused := c.renameOldest(e)
	err := c.makeRoom(disk.Footprint(e.size))
	switch {
	case err != nil && reused:
		return nil, errors.Join(err, c.fs.Remove(e.fileName()))
	case err != nil:
		return nil, err
	case !reused:
		return vfs.CreateAnyway(c.fs, e.fileName())
	}
	file, err := c.fs.Edit(e.fileName())
	if err != nil {
		return nil, errors.Join(err, c.fs.Remove(e.fileName()))
	}
	if err := file.Truncate(e.size); err != nil {
		return nil, errors.Join(err, file.Close(), c.fs.Remove(e.fileName()))
	}
	return file, nil
}

// renameOldest gives a new copy the oldest one's file, if that has to go anyway and nobody is reading it.
func (c *Cache) renameOldest(e entry) bool {
	oldest, ok := c.oldest()
	_, used := c.Usage()
	room := disk.Footprint(e.size)
	mustGo := ok && room <= c.Limit() && used+room > c.Limit()
	if !mustGo || min(e.size, oldest.size) <= leastReused {
		return false
	}
	c.mu.Lock()
	unread := c.readers[oldest.key] == 0
	if unread {
		c.unindex(oldest)
	}
	c.mu.Unlock()
	if !unread {
		return false
	}
	err := c.fs.Rename(oldest.fileName(), e.fileName())
	if err != nil {
		c.index(oldest)
	}
	return err == nil
}

// open keeps a copy's file from being reused until it is closed.
func (c *Cache) open(e entry) (vfs.File, error) {
	indexed := c.countReaders(e, 1)
	leave := sync.OnceFunc(func() { c.countReaders(e, -1) })
	if !indexed {
		leave()
		return nil, fs.ErrNotExist
	}
	file, err := c.fs.Open(e.fileName())
	if err != nil {
		leave()
		return nil, err
	}
	return reading{file, leave}, nil
}

func (c *Cache) countReaders(e entry, change int) (indexed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readers[e.key] += change
	if c.readers[e.key] == 0 {
		delete(c.readers, e.key)
	}
	_, indexed = c.entries.get(e.key)
	return indexed
}

type reading struct {
	vfs.File
	leave func()
}

func (r reading) Close() error {
	defer r.leave()
	return r.File.Close()
}
