package follows

import (
	"errors"
	"io"
	"sync"

	"driftwood/internal/course"
	"driftwood/internal/gateway/api"
)

// shelved is a body that a followed course has lent.
type shelved interface {
	course.Proven
	InMemory() bool
}

// A resumer reads a followed blob from its file, after the answer may have begun. If the file hangs or rots, it goes on from the network.
type resumer struct {
	course.Proven

	mu sync.Mutex // since http.ServeContent may leave a read behind
	io.ReadSeekCloser
	anew func() (api.Fetched, error) // nil once it has been called, or the body is closed
}

func (r *resumer) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, err := r.ReadSeekCloser.Read(p)
	if err == nil || err == io.EOF || r.anew == nil {
		return n, err
	}
	fresh, failed := r.anew()
	if r.anew = nil; failed != nil {
		return n, errors.Join(err, failed)
	}
	offset, _ := r.ReadSeekCloser.Seek(0, io.SeekCurrent) // which asks no disk
	_ = r.ReadSeekCloser.Close()
	r.ReadSeekCloser = fresh.Body
	if _, err := fresh.Body.Seek(offset, io.SeekStart); err != nil || n > 0 {
		return n, err
	}
	return fresh.Body.Read(p)
}

func (r *resumer) Seek(offset int64, whence int) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ReadSeekCloser.Seek(offset, whence)
}

func (r *resumer) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.anew = nil
	return r.ReadSeekCloser.Close()
}
