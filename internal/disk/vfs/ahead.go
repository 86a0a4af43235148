package vfs

import "sync/atomic"

// A file that is read whole is asked for in stretches of up to aheadMost bytes, the next when aheadLeast are left of the last.
// A stretch is long beside a seek, and short beside a get's two seconds.
const aheadLeast, aheadMost = 2 << 20, 8 << 20

// ReadingWhole prepares a file for being read from start to end. Left to itself, the kernel asks the disk for 128 KB at a time,
// so that files which are read together cost a seek for each such piece. It also writes each file's time of access.
func ReadingWhole(file File, size int64) File {
	switch f := file.(type) {
	case watchedFile:
		return watchedFile{ReadingWhole(f.File, size), f.w, f.name}
	case osFile:
		return &wholeFile{osFile: f, size: size}
	}
	return file
}

type wholeFile struct {
	osFile
	size  int64
	asked atomic.Int64 // of the disk, from the start
}

func (f *wholeFile) ReadAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	from, to := f.asked.Load(), min(end+aheadMost, f.size)
	if from < min(end+aheadLeast, f.size) && f.asked.CompareAndSwap(from, to) {
		askAhead(f.File, max(from, offset), to)
	}
	return f.File.ReadAt(p, offset)
}
