package journal

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"driftwood/internal/disk/vfs"
)

// A power cut can leave anything where the last write was going, and a bad disk anything where a synced one went.
// To tell them apart, a small file beside the journal holds its mark:
//
//	how many of the journal's bytes have been synced 8 | CRC-32C 4
//
// The mark is written after the sync, and is not waited for. So it may lag, but it is never ahead.
const (
	markSuffix = ".synced"
	markSize   = 8 + 4
)

func encodeMark(synced int64) []byte {
	mark := binary.BigEndian.AppendUint64(nil, uint64(synced))
	return binary.BigEndian.AppendUint32(mark, crc32.Checksum(mark, castagnoli))
}

func (j *Journal) readMark() (synced int64, known bool) {
	mark, _ := vfs.ReadFile(j.fs, j.name+markSuffix, markSize)
	if len(mark) < markSize {
		return 0, false
	}
	synced = int64(binary.BigEndian.Uint64(mark))
	return synced, string(mark) == string(encodeMark(synced))
}

// Unmarked reports whether Open found a file with no readable mark. Any part of its end may then be missing.
// It stays so at every start until a Rewrite, or Mark.
func (j *Journal) Unmarked() bool { return j.unmarked }

// Mark is for one who has other proof that an unmarked file lacks nothing. It is called before the first Sync.
func (j *Journal) Mark() {
	j.unmarked = j.unmarked && (j.gone || j.setMark(j.settled) != nil)
}

// lowerMark makes way for a new file, which may be shorter. If the old one is damaged, it must look so for as long as it is there.
func (j *Journal) lowerMark() error {
	if j.unmarked = j.unmarked || j.damaged; j.unmarked {
		return vfs.RemoveIfThere(j.fs, j.name+markSuffix)
	}
	return j.setMark(0)
}

// raiseMark may fail, for that only leaves the mark behind.
func (j *Journal) raiseMark(synced int64) {
	if j.unmarked {
		return
	}
	if file, err := j.fs.Edit(j.name + markSuffix); err == nil {
		_, _ = file.WriteAt(encodeMark(synced), 0)
		_ = file.Close()
	}
}

// setMark waits until the mark is durable.
func (j *Journal) setMark(synced int64) error {
	return vfs.WriteFile(j.fs, j.name+markSuffix, encodeMark(synced))
}

// Move takes a journal that nobody has open to another folder, in place of the one there, which is kept aside. The old file gets another name first,
// so that no crash leaves two, and the mark comes last, so that a move which is cut short shows as damage.
func Move(from, to vfs.FS, name string) error {
	mark, err := vfs.ReadFile(from, name+markSuffix, markSize)
	if err != nil {
		return err
	}
	file, err := from.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	err = vfs.Replace(to, name, func(w io.Writer) error {
		if _, err := io.Copy(w, io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
			return err
		}
		if err := from.Rename(name, name+".moved"); err != nil {
			return err
		}
		if err := from.SyncDir("."); err != nil && err != vfs.ErrMoved {
			return err
		}
		if err := vfs.RemoveIfThere(to, name+markSuffix); err != nil {
			return err
		}
		return vfs.UnlessAbsent(to.Rename(name, name+".replaced"))
	})
	if err != nil {
		return err
	}
	return vfs.WriteFile(to, name+markSuffix, mark)
}
