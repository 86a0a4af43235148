package journal

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"driftwood/internal/disk/vfs"
)

// draftSuffix names the file of a draft, which is rubbish after a restart.
const draftSuffix = ".draft" + vfs.TempSuffix

// maxUnsynced is what a slow disk writes in a second or two. A draft is synced as it grows, or the Sync that
// publishes it would outlast the patience of all who wait, and that failure would call for another draft.
const maxUnsynced = 4 << 20

// errDraftLost is the failure of every Sync after a Rewrite whose first records are no longer to be had.
var errDraftLost = errors.New("the journal could not be written anew")

// A draft is the first records of a Rewrite that is yet to come. They go to the disk ahead of it, so that memory never holds them all.
type draft struct {
	waiting [][]byte // under Journal.mu
	size    int64    // the same, of all its frames

	// These belong to the Sync that is running.
	written int64
	synced  int64
	tail    []byte
	failure error
}

// Draft adds records to those that the next Rewrite will begin with. They count for nothing until then. Each Sync takes them off its hands.
func (j *Journal) Draft(records [][]byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.draft == nil {
		j.draft = new(draft)
	}
	j.draft.waiting = append(j.draft.waiting, records...)
	j.draft.size += framedSize(records)
}

// DropDraft forgets those records.
func (j *Journal) DropDraft() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.draft = nil
}

func framedSize(records [][]byte) (size int64) {
	for _, record := range records {
		size += headerSize + int64(len(record))
	}
	return size
}

// writeDraft puts the waiting records of a draft in its file, or else fails the draft for good. There is one such file, so the draft before fails.
func (j *Journal) writeDraft(d *draft) {
	j.mu.Lock()
	records := d.waiting
	d.waiting = nil
	j.mu.Unlock()
	if d.failure == nil && j.drafted != d {
		j.closeDraft(errDraftLost)
		if j.draftFile, d.failure = j.fs.Create(j.name + draftSuffix); d.failure == nil {
			j.drafted = d
		}
	}
	if d.failure != nil {
		return
	}
	var err error
	if d.tail, err = writeRecords(io.NewOffsetWriter(j.draftFile, d.written), d.written, d.tail, records, nil); err != nil {
		j.closeDraft(err)
	}
	if d.written += framedSize(records); d.failure == nil && d.written-d.synced >= maxUnsynced {
		if d.synced, err = d.written, j.draftFile.Sync(); err != nil {
			j.closeDraft(err)
		}
	}
}

// closeDraft fails the draft that has the file, if any does, and gives its room back.
func (j *Journal) closeDraft(why error) {
	if j.drafted != nil {
		_, _ = j.draftFile.Close(), j.fs.Remove(j.name+draftSuffix) // else at the next start
		j.drafted.failure, j.drafted, j.draftFile = why, nil, nil
	}
}

// publishDraft ends a draft with more records and frames, and puts its file in the journal's place. It returns that file's tail.
func (j *Journal) publishDraft(d *draft, records [][]byte, frames []byte) ([]byte, error) {
	if j.writeDraft(d); d.failure != nil {
		return nil, d.failure
	}
	tail, err := writeRecords(io.NewOffsetWriter(j.draftFile, d.written), d.written, d.tail, records, frames)
	if err != nil {
		j.closeDraft(err)
		return nil, err
	}
	err = vfs.Publish(j.fs, j.draftFile, j.name+draftSuffix, j.name)
	d.failure, j.drafted, j.draftFile = cmp.Or(err, errDraftLost), nil, nil
	if err != nil {
		return nil, err
	}
	return tail, j.checkName(d.written+framedSize(records)+int64(len(frames)), tail) // a restore may have replaced the file meanwhile
}

// writeRecords writes the frames of records that belong at an offset, and then other frames. It is given the file's tail, and returns the new one.
func writeRecords(file io.Writer, offset int64, tail []byte, records [][]byte, frames []byte) ([]byte, error) {
	w := bufio.NewWriter(file) // which keeps the first error for Flush
	var frame []byte
	for _, record := range records {
		frame = appendFrame(frame[:0], offset, record)
		offset, tail = offset+int64(len(frame)), appendTail(tail, frame)
		_, _ = w.Write(frame)
	}
	_, _ = w.Write(frames)
	return appendTail(tail, frames), w.Flush()
}
