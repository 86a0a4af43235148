// Package journal is an append-only log of records with a sync barrier.
//
// After a crash it holds every record that a Sync covered, and perhaps some that followed, in order
// and without gaps. If the disk has damaged it, Open says so and hands over what is still sound.
package journal

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"sync"

	"driftwood/internal/disk/vfs"
)

// maxBacklog bounds the records that wait in memory while the disk fails.
const maxBacklog = 32 << 20

// ErrOverrun means that records had to be thrown away. No Sync succeeds again until a Rewrite.
var ErrOverrun = errors.New("the journal has dropped records that the disk would not take")

// ErrGone means that the file was deleted or cut short while it was open. Only a Rewrite mends that.
var ErrGone = errors.New("the journal's file has gone from the data folder")

// Journal is safe for concurrent use. Only Open, Sync, Check and Close touch the disk.
type Journal struct {
	fs   vfs.FS
	name string

	syncing sync.Mutex // held by the one Sync that writes for all that wait
	file    vfs.File   // nil until needed

	mu       sync.Mutex
	replace  bool     // the next Sync makes a new file
	snapshot [][]byte // that begins with these records
	settled  int64    // the length of those records' frames, or else of the file's durable part
	backlog  []byte   // the frames that follow
	overrun  bool
	rewrites int
}

// Open replays the records of the file with that name, making it if need be. A record is only valid
// during its call. Damaged is the count of bytes that were lost, other than to an unfinished last write.
// It stays above zero at every start until a Rewrite.
func Open(fsys vfs.FS, name string, replay func(record []byte)) (j *Journal, damaged int64, err error) {
	j = &Journal{fs: fsys, name: name}
	file, err := fsys.Edit(name)
	if errors.Is(err, fs.ErrNotExist) {
		j.replace = true
		return j, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	size, err := file.Size()
	if err == nil {
		synced, known := j.readMark()
		if !known {
			synced = size // in doubt, nonsense is damage
		}
		j.settled, damaged = scan(io.NewSectionReader(file, 0, size), size, synced, replay)
		if known && j.settled < synced { // its end is missing, and zeros will stand for that
			j.settled, damaged = synced, damaged+synced-j.settled
		}
		// A killed process may have left records that are readable but not durable, and we will vouch for them.
		err = errors.Join(file.Truncate(j.settled), file.Sync(), fsys.SyncDir("."))
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	j.file = file
	_ = j.setMark(j.settled) // a full disk must not stop a start
	return j, damaged, nil
}

// Read replays the sound records of a file, and changes nothing.
func Read(fsys vfs.FS, name string, replay func(record []byte)) error {
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		scan(io.NewSectionReader(file, 0, size), size, size, replay)
	}
	return errors.Join(err, file.Close())
}

// Append adds a record of at most MaxRecord bytes, and does not keep the slice.
func (j *Journal) Append(record []byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.overrun = j.overrun || len(j.backlog) > maxBacklog; !j.overrun {
		j.backlog = appendFrame(j.backlog, j.settled+int64(len(j.backlog)), record)
	}
}

// Rewrite puts these records in place of all so far. The next Sync swaps the files in one step.
// It keeps the records until then, and does not copy them: on a full lab machine they are 100 MB.
func (j *Journal) Rewrite(records [][]byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.replace, j.snapshot, j.settled, j.backlog, j.overrun = true, records, 0, nil, false
	j.rewrites++
	for _, record := range records {
		j.settled += headerSize + int64(len(record))
	}
}

// Size is the journal's length in bytes, synced or not.
func (j *Journal) Size() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.settled + int64(len(j.backlog))
}

// Sync returns nil once everything appended before the call is durable. Calls that overlap share
// one write. After an error the records are kept, and the next Sync writes them anew.
func (j *Journal) Sync() error {
	j.syncing.Lock()
	defer j.syncing.Unlock()

	j.mu.Lock()
	replace, snapshot, offset, frames, overrun, rewrites := j.replace, j.snapshot, j.settled, j.backlog, j.overrun, j.rewrites
	j.mu.Unlock()
	var err error
	switch {
	case overrun:
		err = ErrOverrun
	case replace:
		err = j.writeAnew(snapshot, frames)
	case len(frames) > 0:
		err = j.writeAt(offset, frames)
	}
	if err != nil {
		return err
	}
	if replace || len(frames) > 0 {
		j.raiseMark(offset + int64(len(frames)))
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	if j.rewrites == rewrites {
		j.settled += int64(len(frames))
		j.backlog = append([]byte(nil), j.backlog[len(frames):]...)
		j.replace, j.snapshot = false, nil
	}
	return nil
}

func (j *Journal) writeAnew(snapshot [][]byte, frames []byte) error {
	_ = j.closeFile()                    // nothing in the old file matters any more
	if err := j.setMark(0); err != nil { // for the new file may be shorter
		return err
	}
	return vfs.Replace(j.fs, j.name, func(file io.Writer) error {
		w := bufio.NewWriter(file) // which keeps the first error for Flush
		var frame []byte
		var offset int64
		for _, record := range snapshot {
			frame = appendFrame(frame[:0], offset, record)
			offset += int64(len(frame))
			w.Write(frame)
		}
		w.Write(frames)
		return w.Flush()
	})
}

func (j *Journal) writeAt(offset int64, frames []byte) (err error) {
	if j.file == nil {
		if j.file, err = j.fs.Edit(j.name); err != nil {
			return err
		}
	}
	if size, err := j.file.Size(); err == nil && size < offset { // a write would hide that it was cut short
		return ErrGone
	}
	if _, err := j.file.WriteAt(frames, offset); err != nil {
		return err
	}
	if err := j.file.Sync(); err != nil {
		return err
	}
	return j.checkName(offset + int64(len(frames)))
}

// Check returns ErrGone if the file no longer has what was synced. It does not wait for a Sync, which looks too.
func (j *Journal) Check() error {
	if !j.syncing.TryLock() {
		return nil
	}
	defer j.syncing.Unlock()
	j.mu.Lock()
	replace, settled := j.replace, j.settled
	j.mu.Unlock()
	if replace {
		return nil
	}
	return j.checkName(settled)
}

// checkName is needed because an open file takes writes and syncs without a name. Being out of file handles is no loss.
func (j *Journal) checkName(length int64) error {
	file, err := j.fs.Open(j.name)
	if err == nil {
		defer file.Close()
		if size, err := file.Size(); err == nil && size < length {
			return ErrGone
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		return ErrGone
	}
	return nil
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
