package files

import (
	"context"
	"io"
	"net/http"
	"time"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
)

// A file that is being cut holds about three parts in memory. uploadRoom is for eight such, which is what git-lfs sends at once.
const uploadRoom = 8 * manifest.MaxPartSize

// BeginUpload waits for a turn to publish a file, whose size is negative if unknown. Publish it with the new context, and then call done.
func (c *Courses) BeginUpload(ctx context.Context, size int64) (_ context.Context, done func(), err error) {
	if size < 0 || size > manifest.MaxPartSize { // the room of a small file covers all that it holds, so it waits behind no large one's parts
		ctx, size = c.window.Share(ctx), manifest.MaxPartSize
	}
	began := time.Now()
	turn, cancel := context.WithTimeout(ctx, due.Step(ctx))
	defer cancel()
	if c.uploads.Acquire(turn, size) != nil {
		return nil, nil, api.Errorf(client.ErrRetryLater, "this node is taking too many files at once: retry in a moment")
	}
	if stalled := c.stalled.Load(); stalled != nil && stalled.Sub(began) > due.PutAgain { // it has no time to find that out for itself
		c.uploads.Release(size)
		return nil, nil, api.Errorf(client.ErrRetryLater, "the files before this one could not be stored: retry in a moment")
	}
	return ctx, func() {
		if due.Patience(ctx, due.Limit) <= 0 {
			c.stalled.Store(new(time.Now()))
		}
		c.uploads.Release(size)
	}, nil
}

// Upload is api.Upload for what is published. If that cannot be stored, it is refused within ten seconds of when it last moved.
func Upload(w http.ResponseWriter, r *http.Request) io.Reader {
	return Moving(r.Context(), api.Upload(w, r))
}

// Moving moves a call's deadline on with each read of what it publishes.
func Moving(call context.Context, body io.Reader) io.Reader { return upload{body, call} }

type upload struct {
	body io.Reader
	call context.Context
}

func (u upload) Read(p []byte) (int, error) {
	defer due.Resume(u.call, due.PutAgain)
	return u.body.Read(p)
}
