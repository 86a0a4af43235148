// Package journal is an append-only log of records with a sync barrier.
//
// After a crash it holds every record that a Sync covered, and perhaps some that followed, in order
// and without gaps. If the disk has damaged it, Open says so and hands over what is still sound.
package journal

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"sync"

	"driftwood/internal/disk/vfs"
)

// maxBacklog bounds the records that wait in memory while the disk fails.
const maxBacklog = 32 << 20

// tailSize is enough for a key or a checksum.
const tailSize = 64

// ErrOverrun means that records had to be thrown away. No Sync succeeds again until a Rewrite.
var ErrOverrun = errors.New("the journal has dropped records that the disk would not take")

// ErrGone means that the file was deleted, cut short or replaced while it was open, or could not be made durable when it was opened.
// Only a Rewrite mends that.
var ErrGone = errors.New("the journal's file has gone from the data folder, or takes no writes")

// Journal is safe for concurrent use. Only Open, Sync, Check and Close touch the disk.
type Journal struct {
	// Uncompacted, if set, is told by a Sync why a Compact has come to nothing.
	Uncompacted func(why error)

	fs   vfs.FS
	name string

	syncing   sync.Mutex // held by the one Sync that writes for all that wait
	file      vfs.File   // nil until needed
	tail      []byte     // the last bytes that were synced, by which the file is told from another
	gone      bool       // see ErrGone
	damaged   bool       // the file may lack synced records
	unmarked  bool
	drafted   *draft // the one that has draftFile
	draftFile vfs.File

	mu       sync.Mutex
	replace  bool     // the next Sync makes a new file
	head     *draft   // that begins with this, if it is set,
	snapshot [][]byte // and these records
	settled  int64    // the length of those records' frames, or else of the file's durable part
	backlog  []byte   // the frames that follow
	overrun  bool
	rewrites int
	draft    *draft      // for the next Rewrite or Compact
	compact  *compaction // or nil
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
	} else if vfs.IsDamage(err) {
		j.gone, j.damaged = true, true
		return j, 1, nil // at least
	} else if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, 0, err
	}
	mark, known := j.readMark()
	synced := mark
	if !known {
		mark, synced = 0, size // in doubt, nonsense is damage
	}
	j.settled, damaged = scan(io.NewSectionReader(vfs.ReadingWhole(file, size), 0, size), size, synced, replay)
	if j.settled < mark { // its end is missing, and zeros will stand for that
		j.settled, damaged = mark, damaged+mark-j.settled
	}
	j.damaged, j.unmarked = damaged > 0, !known
	if j.gone = j.secure(mark) != nil; known && !j.gone {
		_ = j.setMark(j.settled) // a full disk must not stop a start
	}
	_ = fsys.Remove(name + draftSuffix)
	return j, damaged, nil
}

// secure makes what lies beyond the mark durable, for this process will vouch for it. A killed one may have left it unsynced.
// It is written again first, since a failed sync leaves bytes that can be read, and that no later sync would take to the disk.
func (j *Journal) secure(mark int64) (err error) {
	if j.file, err = j.fs.Edit(j.name); err != nil {
		return err
	}
	if err := j.file.Truncate(j.settled); err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(j.file, mark), io.NewSectionReader(j.file, mark, j.settled-mark))
	var unread error
	j.tail, unread = readTail(j.file, j.settled)
	return errors.Join(err, unread, j.file.Sync(), j.fs.SyncDir("."))
}

func readTail(file vfs.File, end int64) ([]byte, error) {
	size := min(end, tailSize)
	return io.ReadAll(io.NewSectionReader(file, end-size, size))
}

func appendTail(tail, more []byte) []byte {
	tail = append(tail, more[max(0, len(more)-tailSize):]...)
	return tail[max(0, len(tail)-tailSize):]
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
		if c := j.compact; c != nil {
			c.frames = appendFrame(c.frames, c.size+int64(len(c.frames)), record)
		}
	}
}

// Rewrite puts the Draft and these records in place of all so far. The next Sync swaps the files in one step.
// It keeps the records until then, and does not copy them.
func (j *Journal) Rewrite(records [][]byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.rewrite(records)
}

func (j *Journal) rewrite(records [][]byte) {
	j.compact = nil
	j.replace, j.snapshot, j.settled, j.backlog, j.overrun = true, records, framedSize(records), nil, false
	j.rewrites++
	if j.head, j.draft = j.draft, nil; j.head != nil {
		j.settled += j.head.size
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
	j.tryCompaction()

	j.mu.Lock()
	replace, snapshot, offset, frames, overrun, rewrites := j.replace, j.snapshot, j.settled, j.backlog, j.overrun, j.rewrites
	head, next, isCompacting := j.head, j.draft, j.compact != nil
	j.mu.Unlock()
	if next != nil && !isCompacting { // whose draft has the file
		defer j.writeDraft(next)
	}
	var err error
	switch {
	case overrun:
		err = ErrOverrun
	case replace:
		err = j.writeAnew(head, snapshot, frames)
	case j.gone:
		err = ErrGone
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
		j.replace, j.head, j.snapshot = false, nil, nil
	}
	return nil
}

func (j *Journal) writeAnew(head *draft, snapshot [][]byte, frames []byte) error {
	_ = j.closeFile() // nothing in the old file matters any more
	if err := j.lowerMark(); err != nil {
		return err
	}
	var tail []byte
	var err error
	if head != nil {
		tail, err = j.publishDraft(head, snapshot, frames)
	} else {
		err = vfs.Replace(j.fs, j.name, func(file io.Writer) (err error) {
			tail, err = writeRecords(file, 0, nil, snapshot, frames)
			return err
		})
	}
	if err == nil && j.unmarked {
		err = j.setMark(0)
	}
	if err == nil {
		j.tail, j.gone, j.damaged, j.unmarked = tail, false, false, false
	}
	return err
}

func (j *Journal) writeAt(offset int64, frames []byte) (err error) {
	if j.file == nil {
		if j.file, err = j.fs.Edit(j.name); err != nil {
			return err
		}
	}
	if err := j.checkTail(j.file, offset, j.tail); err != nil { // a write would hide that it was cut short
		return err
	}
	if _, err := j.file.WriteAt(frames, offset); err != nil {
		return err
	}
	if err := j.file.Sync(); err != nil {
		return err
	}
	tail := appendTail(j.tail, frames)
	if err = j.checkName(offset+int64(len(frames)), tail); err == nil {
		j.tail = tail
	}
	return err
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
	} else if j.gone {
		return ErrGone
	}
	return j.checkName(settled, j.tail)
}

// checkName is needed because an open file takes writes and syncs without a name. Being out of file handles is no loss.
func (j *Journal) checkName(end int64, tail []byte) error {
	file, err := j.fs.Open(j.name)
	if err == nil {
		defer file.Close()
		return j.checkTail(file, end, tail)
	} else if errors.Is(err, fs.ErrNotExist) {
		return ErrGone
	}
	return nil
}

// isInPlace reports whether the name is known to lead to the file that was synced up to end.
func (j *Journal) isInPlace(end int64) bool {
	file, err := j.fs.Open(j.name)
	if err != nil {
		return false
	}
	defer file.Close()
	tail, err := readTail(file, end)
	return err == nil && end > 0 && bytes.Equal(tail, j.tail)
}

func (j *Journal) checkTail(file vfs.File, end int64, tail []byte) error {
	if found, err := readTail(file, end); err == nil && !bytes.Equal(found, tail) {
		j.gone, j.damaged = true, true
		return ErrGone
	}
	return nil
}

// Close does not sync.
func (j *Journal) Close() error {
	j.syncing.Lock()
	defer j.syncing.Unlock()
	j.closeDraft(errDraftLost)
	return j.closeFile()
}

func (j *Journal) closeFile() (err error) {
	if j.file != nil {
		err, j.file = j.file.Close(), nil
	}
	return err
}
