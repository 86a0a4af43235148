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

// BeginUpload waits for a turn to publish a request's body. Publish it with ctx, and then call done.
func (c *Courses) BeginUpload(r *http.Request) (ctx context.Context, done func(), err error) {
	size := r.ContentLength
	ctx = r.Context() // the room of a small file covers all that it holds, so it waits behind no large one's parts
	if size < 0 || size > manifest.MaxPartSize {
		ctx, size = c.window.Share(ctx), manifest.MaxPartSize
	}
	turn, cancel := context.WithTimeout(r.Context(), due.Step(r.Context()))
	defer cancel()
	if c.uploads.Acquire(turn, size) != nil {
		return nil, nil, api.Errorf(client.ErrRetryLater, "this node is taking too many files at once: retry in a moment")
	}
	return ctx, func() { c.uploads.Release(size) }, nil
}

// Upload is api.Upload for a file. One that proves small is answered within ten seconds of its last byte, since its client
// can send it again for little. A put takes up to seven of those, so one may be tried again only in the first two.
func Upload(w http.ResponseWriter, r *http.Request) io.Reader {
	return &upload{body: api.Upload(w, r), call: r.Context()}
}

type upload struct {
	body io.Reader
	call context.Context
	size int64
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.body.Read(p)
	if u.size += int64(n); err == io.EOF && u.size <= manifest.MaxPartSize {
		due.Resume(u.call, 2*time.Second)
	}
	return n, err
}
