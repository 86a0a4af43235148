package course

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

// Reader reads a file at any offset. It hands out no byte that has not been verified, by its part's key or proof.
// Of a file that is read from its start, it hands out the end only if the parts make the file's sum.
// It is not safe for concurrent use.
type Reader struct {
	// Until, if not zero, is where the caller has said that it will read to. Nothing beyond that is read ahead.
	Until int64
	// Steady says that the caller will not leave early, as a player does, so its parts may as well share the link.
	Steady bool
	// Forwards says that the caller can use the first bytes of a part before the rest have come.
	Forwards bool
	// Local, if set, may have the file's bytes. A part that is sound there is not got.
	Local io.ReaderAt

	library *Library
	ctx     context.Context
	file    manifest.Entry
	vigil   *Vigil

	offset int64
	part   *transfer   // the one last read
	sum    hash.Cloner // of all before that, or nil
	run    *run        // those that follow it
	rested int64       // the offset at which Rest was called, to which sum then belongs; or zero
	err    error
}

// NewReader returns a Reader of file, which the caller must close. Set its fields before the first Read.
func (l *Library) NewReader(ctx context.Context, file manifest.Entry) *Reader {
	return &Reader{library: l, ctx: ctx, file: file, vigil: l.NewVigil(ctx, file)}
}

func (r *Reader) Read(p []byte) (n int, _ error) {
	if r.offset >= r.file.Size {
		return 0, io.EOF
	}
	if r.err = cmp.Or(r.err, r.vigil.Err()); r.err != nil {
		return 0, r.err
	}
	n, r.err = r.read(p)
	if r.part != nil && r.part.isAhead && errors.Is(r.err, client.ErrRetryLater) && r.ctx.Err() == nil {
		r.restart(r.sum) // it spent its tries before it was needed, and so may those behind it have
		n, r.err = r.read(p)
	}
	if r.err != nil {
		if r.ctx.Err() == nil {
			r.library.proofs.forget(r.file)
		}
		return 0, r.err
	}
	r.offset += int64(n)
	r.run.consumed(int64(n))
	return n, nil
}

func (r *Reader) read(p []byte) (int, error) {
	switch {
	case r.part != nil && r.part.from <= r.offset && r.offset < r.part.to:
		return r.run.readAt(r.part, p, r.offset)
	case r.part != nil && r.offset == r.part.to && r.offset == r.part.End() && r.run.hasEnded(r.part):
		r.part.release()
		r.sum = r.part.sum
	case r.run == nil && r.rested == r.offset && r.rested > 0:
		r.restart(r.sum)
	case r.part != nil || r.run == nil || r.run.from != r.offset:
		r.restart(r.sumAt(r.offset))
	}
	if r.part = r.run.take(); r.part == nil {
		return 0, io.ErrUnexpectedEOF
	}
	return r.run.readAt(r.part, p, r.offset)
}

// Begin seeks to an offset, and has what is there fetched without waiting for it.
func (r *Reader) Begin(offset int64) {
	if r.offset = offset; offset < r.file.Size {
		r.restart(r.sumAt(offset))
	}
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

// sumAt begins the file's sum, or returns nil if a run from there need not check it.
func (r *Reader) sumAt(offset int64) hash.Cloner {
	if offset > 0 || !r.file.IsCut() || r.library.proofs.verdictOn(r.file) == truthful {
		return nil
	}
	return sha256.New().(hash.Cloner)
}

func (r *Reader) restart(sum hash.Cloner) {
	r.Close()
	r.run, r.sum, r.rested = newRun(r, sum), sum, 0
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

// Retry forgets that failure.
func (r *Reader) Retry() {
	r.Rest()
	r.err = nil
}

// Rest gives up the parts that the reader holds. Its next Read gets them again, and still checks the file's sum.
func (r *Reader) Rest() {
	if r.part != nil && r.part.from <= r.offset && r.offset <= r.part.to {
		if r.rested = r.offset; r.offset == r.part.End() && r.run.hasEnded(r.part) {
			r.sum = r.part.sum
		}
	}
	r.Close()
}

// Close gives up the parts that were being read ahead, which ends their transfers.
func (r *Reader) Close() {
	if r.run != nil {
		r.run.close()
	}
	if r.part != nil {
		r.part.abandon()
	}
	r.run, r.part = nil, nil
}
