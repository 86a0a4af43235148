package lfs

import (
	"context"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/publish"
	"driftwood/internal/gateway/api"
	"driftwood/internal/gateway/files"
)

// maxSending is how many spooled objects are put at once: as many as git-lfs sends.
const maxSending = 8

// A spooled upload has all its bytes on this machine, and goes on without its client.
type spooled struct {
	done chan struct{}
	err  error // may be read once done is closed
}

func (s *spooled) wait(ctx context.Context) error {
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g gateway) upload(w http.ResponseWriter, r *http.Request) error {
	oid, err := blob.ParseKey(r.PathValue("oid"))
	if err != nil {
		return api.Errorf(client.ErrInvalid, "%w", err)
	}
	if isGitLFS(r) { // on a slow uplink its parts wait for minutes
		if stop := api.KeepWaiting(r); stop != nil {
			defer stop()
		} else if err := g.spool(w, r, oid); !errors.Is(err, errNoPlace) {
			return err
		}
	}
	return g.put(r.Context(), oid, r.ContentLength, func() io.Reader { return files.Upload(w, r) })
}

// put returns nil only once the network has acknowledged the object. It opens the body when its turn has come.
func (g gateway) put(ctx context.Context, oid blob.Key, size int64, body func() io.Reader) error {
	ctx, done, err := g.courses.BeginUpload(ctx, size)
	if err != nil {
		return err
	}
	defer done()
	_, err = publish.Object(ctx, g.courses.Store, oid, body())
	if errors.Is(err, course.ErrWrongSum) {
		return api.Errorf(client.ErrWrongHash, "the bytes sent are not the object %s", oid)
	}
	return err
}

// spool is for a git-lfs that cannot be kept waiting. Once it has hung up it sends a new batch, which can.
func (g gateway) spool(w http.ResponseWriter, r *http.Request, oid blob.Key) error {
	ctx, size := context.WithoutCancel(r.Context()), r.ContentLength
	file, end, err := g.held.create(size, 1)
	if err != nil {
		return errNoPlace
	}
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), files.Upload(w, r)); err != nil {
		defer end()
		return errors.Join(err, file.Close())
	}
	upload := &spooled{done: make(chan struct{})}
	g.spooled.Store(oid, upload)
	go func() {
		defer close(upload.done)
		defer g.spooled.CompareAndDelete(oid, upload)
		defer end()
		defer file.Close()
		_ = g.sending.Acquire(ctx, 1) // ctx never ends
		defer g.sending.Release(1)
		upload.err = g.put(ctx, oid, size, func() io.Reader { return files.Moving(ctx, io.NewSectionReader(file, 0, size)) })
	}()
	return upload.wait(r.Context())
}

// skipStored takes back the request for each object that is acknowledged without its client, who may not have it.
// Copies alone prove nothing, since a refused upload can leave three. So this node puts their bytes again.
func (g gateway) skipStored(ctx context.Context, objects []object) {
	var puts errgroup.Group
	crowdedOut := make([]bool, len(objects))
	turns := make(chan struct{}, maxProofs)
	checking, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	for i, o := range objects {
		oid, _ := blob.ParseKey(o.OID)
		if o.Error != nil || g.checks.Acquire(checking, 1) != nil {
			continue
		}
		puts.Go(func() error {
			pending, isPending := g.spooled.Load(oid)
			_, err := g.courses.Library.CheckStored(checking, oid, o.Size)
			if g.checks.Release(1); isPending {
				err = pending.(*spooled).wait(ctx)
			} else if err == nil {
				turns <- struct{}{}
				err = g.putAgain(ctx, oid, o.Size)
				crowdedOut[i] = errors.Is(err, client.ErrRetryLater) && !errors.Is(err, client.ErrLost) && !errors.Is(err, client.ErrFreed)
				<-turns
			}
			if err == nil {
				objects[i].Actions = nil
			}
			return nil
		})
	}
	_ = puts.Wait() // none fails

	// Those may only have had too little of a slow link. One that fails alone is out of reach, and its client should not wait for more.
	for i, o := range objects {
		if oid, _ := blob.ParseKey(o.OID); crowdedOut[i] {
			if g.putAgain(ctx, oid, o.Size) != nil {
				return
			}
			objects[i].Actions = nil
		}
	}
}

func (g gateway) putAgain(ctx context.Context, oid blob.Key, size int64) error {
	g.hold(ctx, oid, size)
	local, done := g.held.take(oid)
	defer done()
	file, err := g.courses.Library.OpenBytes(ctx, oid)
	if err != nil {
		return err
	}
	reader := g.courses.Library.NewReader(ctx, file)
	reader.Steady, reader.Local = true, local
	defer reader.Close()
	return g.put(ctx, oid, file.Size, func() io.Reader { return reader })
}
