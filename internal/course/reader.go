package course

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

// Reader reads a file at any offset. It hands out no byte before the whole part that holds it has been verified.
// Of a file that is read from its start, it hands out the last part only if they all make the file's sum.
// It is not safe for concurrent use.
type Reader struct {
	// Until, if not zero, is where the caller has said that it will read to. Nothing beyond that is read ahead.
	Until int64
	// Steady says that the caller will not leave early, as a player does, so its parts may as well share the link.
	Steady bool
	// Local, if set, may have the file's bytes. A part that is sound there is not got.
	Local io.ReaderAt

	library *Library
	ctx     context.Context
	file    manifest.Entry

	offset int64
	part   part // the one last read
	run    *run // those that follow it
	err    error
}

// NewReader returns a Reader of file, which the caller must close. Set its fields before the first Read.
func (l *Library) NewReader(ctx context.Context, file manifest.Entry) *Reader {
	return &Reader{library: l, ctx: ctx, file: file}
}

func (r *Reader) Read(p []byte) (int, error) {
	if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	if r.err == nil && (r.offset < r.part.Offset || r.offset >= r.part.End()) {
		r.err = r.advance()
	}
	if r.err != nil {
		return 0, r.err
	}
	var n int
	if n, r.err = r.part.body.readAt(p, r.offset-r.part.Offset); r.err != nil {
		return 0, r.err
	}
	r.offset += int64(n)
	r.run.consumed(int64(n))
	return n, nil
}

// skipPart reads on to the end of a part, but copies nothing.
func (r *Reader) skipPart() (Span, error) {
	if _, err := r.Read(nil); err != nil {
		return Span{}, err
	}
	r.run.consumed(r.part.End() - r.offset)
	r.offset = r.part.End()
	return r.part.Span, nil
}

func (r *Reader) advance() error {
	if r.run == nil || r.offset != r.part.End() {
		r.restart(r.sumAt(r.offset))
	}
	r.part.body.release()
	r.part.body = Body{}
	next, wasAhead, err := r.run.take()
	if wasAhead && errors.Is(err, client.ErrRetryLater) && r.ctx.Err() == nil {
		r.restart(r.part.sum) // it spent its tries before it was needed, and so may those behind it have
		next, _, err = r.run.take()
	}
	if err != nil && r.ctx.Err() == nil {
		r.library.proofs.forget(r.file)
	}
	r.part = next
	return err
}

// sumAt begins the file's sum, or returns nil if a run from there need not check it.
func (r *Reader) sumAt(offset int64) hash.Cloner {
	if offset > 0 || !r.file.IsCut() || r.library.proofs.verdictOn(r.file) == truthful {
		return nil
	}
	return sha256.New().(hash.Cloner)
}

func (r *Reader) restart(sum hash.Cloner) {
	r.Close()
	r.run = newRun(r, sum)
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

// Close gives up the parts that were being read ahead, which ends their transfers.
func (r *Reader) Close() {
	if r.run != nil {
		r.run.close()
	}
	r.part.body.release()
	r.run, r.part = nil, part{}
}
