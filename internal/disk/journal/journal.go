// Package journal is an append-only log of records with a sync barrier.
//
// After a crash it holds every record that a Sync covered, and perhaps some that followed, in order
// and without gaps. If the disk has damaged it, Open says so and hands over what is still sound.
package journal

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"sync"

	"driftwood/internal/disk/vfs"
)

// maxBacklog bounds the records that wait in memory while the disk fails.
const maxBacklog = 32 << 20

// ErrOverrun means that records had to be thrown away. No Sync succeeds again until a Rewrite.
var ErrOverrun = errors.New("the journal has dropped records that the disk would not take")

// Journal is safe for concurrent use. Only Open, Sync and Close touch the disk.
type Journal struct {
	fs   vfs.FS
	name string

	syncing sync.Mutex // held by the one Sync that writes for all that wait
	file    vfs.File   // nil until needed

	mu       sync.Mutex
	synced   int64  // the length of the file that is known to be durable
	backlog  []byte // the frames that follow it
	snapshot int    // how many of those bytes a Rewrite gave
	replace  bool   // the backlog is a whole new file
	overrun  bool
	rewrites int
}

// Open replays the records of the file with that name, making it if need be. A record is only valid
// during its call. Damaged is the count of bytes that were lost, other than to an unfinished last write.
// It stays above zero at every start until a Rewrite.
func Open(fsys vfs.FS, name string, replay func(record []byte)) (j *Journal, damaged int64, err error) {
	j = &Journal{fs: fsys, name: name}
	file, err := fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		j.replace = true
		return j, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	size, err := file.Size()
	if err == nil {
		j.synced, damaged = scan(io.NewSectionReader(file, 0, size), size, replay)
		// A killed process may have left records that are readable but not durable, and we will vouch for them.
		err = errors.Join(file.Truncate(j.synced), file.Sync(), fsys.SyncDir("."))
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	j.file = file
	return j, damaged, nil
}

// Append adds a record of at most MaxRecord bytes, and does not keep the slice.
func (j *Journal) Append(record []byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.backlog)-j.snapshot > maxBacklog {
		j.overrun = true
	} else {
		j.add(record)
	}
}

func (j *Journal) add(record []byte) {
	if len(record) > MaxRecord {
		panic("journal: record too long")
	}
	j.backlog = appendFrame(j.backlog, j.synced+int64(len(j.backlog)), record)
}

// Rewrite puts these records in place of all so far. The next Sync swaps the files in one step.
func (j *Journal) Rewrite(records iter.Seq[[]byte]) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.synced, j.backlog, j.replace, j.overrun = 0, nil, true, false
	j.rewrites++
	for record := range records {
		j.add(record)
	}
	j.snapshot = len(j.backlog)
}

// Size is the journal's length in bytes, synced or not.
func (j *Journal) Size() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.synced + int64(len(j.backlog))
}

// Sync returns nil once everything appended before the call is durable. Calls that overlap share
// one write. After an error the records are kept, and the next Sync writes them anew.
func (j *Journal) Sync() error {
	j.syncing.Lock()
	defer j.syncing.Unlock()

	j.mu.Lock()
	offset, frames, replace, overrun, rewrites := j.synced, j.backlog, j.replace, j.overrun, j.rewrites
	j.mu.Unlock()
	if overrun {
		return ErrOverrun
	}
	if err := j.write(offset, frames, replace); err != nil {
		return err
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	if j.rewrites == rewrites {
		j.synced += int64(len(frames))
		j.backlog = append([]byte(nil), j.backlog[len(frames):]...)
		j.replace, j.snapshot = false, 0
	}
	return nil
}

func (j *Journal) write(offset int64, frames []byte, replace bool) (err error) {
	if replace {
		_ = j.closeFile() // nothing in the old file matters any more
		return vfs.WriteFile(j.fs, j.name, frames)
	}
	if len(frames) == 0 {
		return nil
	}
	if j.file == nil {
		if j.file, err = j.fs.Open(j.name); err != nil {
			return err
		}
	}
	if _, err := j.file.WriteAt(frames, offset); err != nil {
		return err
	}
	return j.file.Sync()
}

// Close does not sync.
func (j *Journal) Close() error {
	j.syncing.Lock()
	defer j.syncing.Unlock()
	return j.closeFile()
}

func (j *Journal) closeFile() (err error) {
	if j.file != nil {
		err, j.file = j.file.Close(), nil
	}
	return err
}
