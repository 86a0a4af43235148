package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/due"
	"driftwood/internal/node/shelf"
)

// A resumer reads a body whose 200 may have been sent. If its file hangs or rots halfway, it gets the blob anew and goes on.
type resumer struct {
	n      *Node
	key    blob.Key
	ctx    context.Context
	cancel context.CancelFunc

	mu    sync.Mutex
	body  *shelf.Handle // nil once closed
	asked int64         // bytes
}

func (n *Node) newResumer(ctx context.Context, key blob.Key, body *shelf.Handle) *resumer {
	r := &resumer{n: n, key: key, body: body}
	r.ctx, r.cancel = context.WithCancel(due.Without(context.WithoutCancel(ctx))) // a body outlives its call
	return r
}

func (r *resumer) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.body == nil {
		return 0, fs.ErrClosed
	}
	began := time.Now()
	r.asked += int64(len(p))
	count, err := r.body.ReadAt(p, offset)
	if err == nil || err == io.EOF {
		return count, err
	}
	r.n.shelf.Spoil(r.key, r.body)
	fresh, _, failed := r.n.obtain(r.ctx, r.key)
	if failed != nil {
		return readPatiently(r.body, p, offset, began)
	} else if fresh.Sum() != r.body.Sum() {
		fresh.Close()
		return count, err
	}
	r.body.Close()
	r.body = fresh
	return r.body.ReadAt(p, offset)
}

func (r *resumer) View(offset int64) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.body == nil {
		return nil
	}
	bytes := r.body.View(offset)
	r.asked += int64(len(bytes))
	return bytes
}

// patient reads a body that has no other source. Its disk may hang only for a while.
type patient struct{ body *spool.Body }

func (r patient) View(offset int64) []byte { return r.body.View(offset) }

func (r patient) ReadAt(p []byte, offset int64) (int, error) {
	return readPatiently(r.body, p, offset, time.Now())
}

func readPatiently(body io.ReaderAt, p []byte, offset int64, began time.Time) (int, error) {
	for {
		count, err := body.ReadAt(p, offset)
		if !errors.Is(err, vfs.ErrHung) || time.Since(began)+vfs.Patience > due.Limit {
			return count, err
		}
		time.Sleep(vfs.Patience / 30) // for it may have failed at once
	}
}

func (r *resumer) Close() error {
	r.cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.body != nil {
		if r.asked < r.body.Size() {
			r.n.shelf.ReadInPart(r.key)
		}
		r.body.Close()
		r.body = nil
	}
	return nil
}
