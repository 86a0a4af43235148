package course

import (
	"context"
	"errors"
	"io"
	"iter"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

const (
	// A reader that has read n bytes in a row is likely to want as many again, so it reads ahead
	// by a multiple of n. A probe of a file's head or tail then costs one part, and a player
	// reaches the full window within its first part.
	readAheadFactor = 8
	readAheadAfter  = 256 << 10
	// readAheadBytes bounds what all of a Library's readers hold ahead, for paused players keep
	// theirs. A reader that finds no room still gets the part that it needs.
	readAheadBytes = 4 * windowBytes
)

// Reader reads a file at any offset. It hands out no byte before the whole part that holds it has
// been verified. It is not safe for concurrent use.
type Reader struct {
	library *Library
	ctx     context.Context
	file    manifest.Entry

	offset int64
	span   Span // the part last read
	body   Body // its bytes
	run    *run // the parts that follow it
	err    error
}

// NewReader returns a Reader of file, which the caller must close.
func (l *Library) NewReader(ctx context.Context, file manifest.Entry) *Reader {
	return &Reader{library: l, ctx: ctx, file: file}
}

func (r *Reader) Read(p []byte) (int, error) {
	if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	if r.err == nil && (r.offset < r.span.Offset || r.offset >= r.span.End()) {
		r.err = r.advance()
	}
	if r.err != nil {
		return 0, r.err
	}
	var n int
	if n, r.err = r.body.readAt(p, r.offset-r.span.Offset); r.err != nil {
		return 0, r.err
	}
	r.offset += int64(n)
	r.run.consumed(n)
	return n, nil
}

func (r *Reader) advance() (err error) {
	if r.run == nil || r.offset != r.span.End() {
		r.Close()
		r.run = r.library.newRun(r.ctx, r.file, r.offset)
	}
	r.body.release()
	wasAhead := len(r.run.ahead) > 0
	r.span, r.body, err = r.run.take()
	if wasAhead && errors.Is(err, client.ErrRetryLater) && r.ctx.Err() == nil {
		r.Close() // it spent its tries before it was needed, and so may those behind it have
		return r.advance()
	}
	if err != nil && r.ctx.Err() == nil {
		r.library.proofs.forget(r.file)
	}
	return err
}

// Seek moves the offset. It costs nothing until the next Read.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.file.Size
	}
	if offset < 0 {
		return 0, errors.New("seek to before the start of the file")
	}
	r.offset = offset
	return offset, nil
}

// Err returns the failure that ended reading, for callers whose copying loop hides it.
func (r *Reader) Err() error { return r.err }

// Close gives up the parts that were being read ahead.
func (r *Reader) Close() {
	if r.run != nil {
		r.run.close()
	}
	r.body.release()
	r.run, r.span, r.body = nil, Span{}, Body{}
}

// run is a stretch of reading without a seek.
type run struct {
	library *Library
	ctx     context.Context
	cancel  context.CancelFunc
	next    func() (Span, error, bool)
	stop    func()

	read  int64
	ahead []*transfer // each holds room for one part in library.readAhead
}

type transfer struct {
	span Span
	done chan struct{}
	body Body
	err  error
}

func (l *Library) newRun(ctx context.Context, file manifest.Entry, offset int64) *run {
	r := &run{library: l}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.next, r.stop = iter.Pull2(l.Spans(r.ctx, file, offset))
	return r
}

// take waits for the next part.
func (r *run) take() (Span, Body, error) {
	var t *transfer
	if len(r.ahead) > 0 {
		t, r.ahead[0], r.ahead = r.ahead[0], nil, r.ahead[1:]
		defer r.library.readAhead.Release(averagePart)
	} else if t = r.start(); t == nil {
		return Span{}, Body{}, io.ErrUnexpectedEOF
	}
	<-t.done
	return t.span, t.body, t.err
}

// averagePart is the room that a part read ahead is charged, before its size is known.
const averagePart = manifest.MaxPartSize / 2

// consumed notes that the caller took n more bytes, and reads further ahead.
func (r *run) consumed(n int) {
	if r.read += int64(n); r.read < readAheadAfter {
		return
	}
	wanted := int(min(r.read*readAheadFactor, windowBytes) / averagePart)
	for len(r.ahead) < wanted && r.library.readAhead.TryAcquire(averagePart) {
		t := r.start()
		if t == nil {
			r.library.readAhead.Release(averagePart)
			return
		}
		r.ahead = append(r.ahead, t)
	}
}

// start begins to get the next part, or returns nil at the end of the file.
func (r *run) start() *transfer {
	span, err, more := r.next()
	if !more {
		return nil
	}
	t := &transfer{span: span, err: err, done: make(chan struct{})}
	go func() {
		defer close(t.done)
		if t.err == nil {
			t.body, t.err = r.library.openPart(r.ctx, span)
		}
	}()
	return t
}

func (r *run) close() {
	r.cancel()
	r.stop()
	for _, t := range r.ahead {
		go func() { // a get that waits for a disk must not hold the reader up
			<-t.done
			t.body.release()
		}()
	}
	r.library.readAhead.Release(int64(len(r.ahead)) * averagePart)
}
