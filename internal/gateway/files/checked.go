package files

import (
	"crypto/sha256"
	"hash"
	"io"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// checkedReader holds back the end of a file that is read whole, and is not what its manifest says.
type checkedReader struct {
	*course.Reader
	file   manifest.Entry
	sum    hash.Hash // of all that was read, or nil after a seek into the file
	offset int64
	err    error
}

func (r *checkedReader) Seek(offset int64, whence int) (_ int64, err error) {
	r.offset, err = r.Reader.Seek(offset, whence)
	if r.sum = nil; r.offset == 0 && r.file.IsCut() {
		r.sum = sha256.New()
	}
	return r.offset, err
}

func (r *checkedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if r.offset += int64(n); r.sum != nil {
		if r.sum.Write(p[:n]); r.offset == r.file.Size && blob.Key(r.sum.Sum(nil)) != r.file.Sum {
			r.err = course.ErrWrongSum
			return 0, r.err
		}
	}
	return n, err
}

// isManifestsText reports whether a file's own bytes are a manifest, so that its key also stands for another file.
func isManifestsText(file manifest.Entry, r io.ReadSeeker) bool {
	if file.IsCut() {
		return false
	}
	head := make([]byte, min(file.Size, 64))
	_, _ = r.Seek(0, io.SeekStart)
	_, err := io.ReadFull(r, head)
	return err != nil || manifest.Is(head)
}
