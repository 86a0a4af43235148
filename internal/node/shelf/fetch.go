package shelf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/disk/spool"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/transport/bulk"
	"driftwood/internal/transport/pull"
)

const (
	// maxFetches bounds clients' goroutines and descriptors. The spool bounds their bytes, and package intake the repairs.
	maxFetches = 512
	// maxSources is more than a window and its hints can offer for one body.
	maxSources = 32
	// maxCaching keeps a slow disk from tying up the memory that gets need: beyond it, bodies go uncached.
	// Each counts as smallestCaching to largestCaching bytes, so a page's many small files all have their turn.
	maxCaching, smallestCaching, largestCaching = 8 * largestCaching, 32 << 10, 2 << 20

	// However the transport judges its sources, no fetch for a put takes longer than these allow. A get has its own deadline.
	// A repair may have a small share of the link, and ends only if the transport finds that it has stalled.
	fetchGrace  = 30 * time.Second
	slowestRate = 16 << 10 // bytes a second
)

var (
	errNoLocalCopy = errors.New("this node's own copy is gone")
	errDeleted     = errors.New("the copy was deleted as it arrived")
)

// fetch is a env.Transfer.
type fetch struct {
	*Shelf
	key     blob.Key
	size    int64
	purpose env.Purpose
	first   env.Source
	arrival *arrival // if it is ForClient
	sources chan bulk.Source
	ctx     context.Context
	cancel  context.CancelFunc

	sink      watchedWriter
	inMemory  bool // is where that leads
	trails    atomic.Bool
	shares    []env.Share
	firstByte time.Duration // after the transfer began
}

// Fetch implements env.Bodies. The body for a client is a *Handle.
func (s *Shelf) Fetch(key blob.Key, size int64, purpose env.Purpose, first env.Source, done func(peer.Time, env.Fetched)) env.Transfer {
	if purpose == env.ForClient && s.takeEnclosed(key, size, first, done) {
		return arrived(size)
	}
	f := &fetch{Shelf: s, key: key, size: size, purpose: purpose, first: first, sources: make(chan bulk.Source, maxSources)}
	if purpose == env.ForPut {
		f.ctx, f.cancel = context.WithTimeout(s.ctx, fetchGrace+wireTime(size))
	} else {
		f.ctx, f.cancel = context.WithCancel(s.ctx)
	}
	f.Add(first)
	if purpose == env.ForClient {
		f.arrival = s.join(key, size)
	}
	deleted := s.deletion(key)
	s.work.Go(func() {
		defer f.cancel()
		switch err := deleted(); {
		case purpose == env.ForClient:
			f.forClient(done)
		case err != nil:
			f.Enter(func(now peer.Time) { done(now, f.outcome(f.blame(err))) })
		default:
			f.forStore(done)
		}
	})
	return f
}

// Add leaves out this node itself, whose own copies every fetch tries first. An enclosed body counts only from the first source.
func (f *fetch) Add(source env.Source) {
	if source.ID == f.Self || len(source.Body) > 0 {
		return
	}
	select {
	case f.sources <- bulk.Source{Contact: source.Contact, Ticket: source.Ticket, RTT: source.RTT, UsualRTT: source.UsualRTT, Campus: source.Campus, Near: source.Near, Patience: source.Patience, Wait: source.Wait, Dropped: source.Dropped}:
	default:
	}
}

func (f *fetch) Cancel() { f.cancel() }

func (f *fetch) Received() int64 { return f.sink.written.Load() }

func (f *fetch) Trails() bool { return f.trails.Load() }

// forClient answers before it caches: the client waits for no disk.
func (f *fetch) forClient(done func(peer.Time, env.Fetched)) {
	handle, err := f.intoHand()
	if err != nil {
		f.Enter(func(now peer.Time) { done(now, f.outcome(err)) })
		return
	}
	defer handle.Close()
	f.Enter(func(now peer.Time) { done(now, env.Fetched{Body: handle, Shares: f.shares}) })
	if f.Cache.Welcomes(f.size) {
		f.cache(f.key, handle.Body)
	}
}

// Adopt puts a checked body in hand that has come by another way than the transport, and caches it.
func (s *Shelf) Adopt(key blob.Key, body *spool.Body) *Handle {
	handle := s.take(key, shared{body: body})
	if s.Cache.Welcomes(handle.Size()) && s.ctx.Err() == nil {
		held := s.Share(key, handle)
		s.work.Go(func() {
			defer held.Close()
			s.cache(key, held.Body)
		})
	}
	return handle
}

// cache lets go of a body rather than queue behind a disk that hangs.
func (s *Shelf) cache(key blob.Key, body *spool.Body) {
	weight := min(max(body.Memory(), smallestCaching), largestCaching)
	if !s.caching.TryAcquire(weight) {
		return
	}
	defer s.caching.Release(weight)
	runtime.Gosched() // the client has just been woken, and on a single processor would wait for this write
	if s.keeps(key) || s.disk.Hangs() || s.disk.Wait(s.cacheTurn) != nil {
		return
	}
	defer func() { s.cacheTurn <- struct{}{} }()
	if err := s.Cache.Add(key, body); err != nil && !errors.Is(err, disk.ErrFull) && !spool.Passes(err) {
		s.Log.Warn("cannot write to the cache", "err", err)
	}
	if s.IsBanned(key) { // while it was on its way
		s.uncache(key)
	}
}

func wireTime(size int64) time.Duration { return time.Duration(size) * time.Second / slowestRate }

func (f *fetch) intoHand() (*Handle, error) {
	if f.arrival == nil {
		return nil, errOtherSize
	}
	defer f.leave(f.arrival)
	handle, err := f.Open(f.ctx, f.key)
	if err == nil {
		f.shares = []env.Share{{ID: f.Self, Bytes: handle.Size()}}
	} else {
		handle, err = f.fill(f.arrival)
	}
	if err == nil {
		f.complete(f.arrival)
	} else if errors.Is(err, env.ErrNoRoom) {
		f.drop(f.arrival, always)
	}
	return handle, err
}

// fill fetches the rest of an arrival, and puts it in hand.
func (f *fetch) fill(a *arrival) (*Handle, error) {
	handle, had, err := f.makeRoom(a)
	if errors.Is(err, errDropped) { // another fetch may just have finished it
		return f.Open(f.ctx, f.key)
	} else if err != nil {
		return nil, f.blame(err)
	}
	f.inMemory = handle.InMemory()
	err = f.pullForClient(&filler{f.Shelf, a, had}, handle)
	if !a.whole() {
		handle.Close()
		return nil, cmp.Or(err, env.ErrWrongBytes)
	}
	f.keepInHand(f.key, handle, f.firstByte)
	return handle, nil
}

func (f *fetch) forStore(done func(peer.Time, env.Fetched)) {
	err := f.intoStore()
	f.Enter(func(now peer.Time) {
		if err == nil && !f.keeps(f.key) {
			err = errDeleted
		}
		done(now, f.outcome(err))
	})
}

func (f *fetch) intoStore() error {
	if f.hasSoundCopy(f.key, schedule.OfWrite(f.purpose.Class())) {
		return nil
	}
	if local, err := f.Open(f.ctx, f.key); err == nil {
		defer local.Close()
		f.shares = []env.Share{{ID: f.Self, Bytes: f.size}}
		return f.sync(func() error { return f.Store.Put(f.key, local.Body) })
	}
	w, err := f.Store.Receive(f.key, f.size)
	if err != nil {
		return f.blame(err)
	}
	defer w.Abort()
	if err := f.pull(w, 0); err != nil {
		return err
	}
	return f.sync(w.Commit)
}

// sync ends the writing of a copy in its turn. A fetch that has all its bytes is not called off.
func (f *fetch) sync(commit func() error) error {
	return f.blame(f.turns.run(f.Shelf.ctx, schedule.Job{Class: schedule.OfWrite(f.purpose.Class()), Write: true, Size: f.size}, commit))
}

// pull writes the chain's pieces to w, but for those that it had before.
func (f *fetch) pull(w io.Writer, had int) error {
	f.sink.Writer = w
	if f.size == 0 || len(f.first.Body) > 0 {
		return f.unwrap()
	}
	if len(f.sources) == 0 {
		return errNoLocalCopy
	}
	return f.transfer(f.ctx, bulk.Request{Had: had, Sources: f.sources})
}

// transfer completes a request with what is the fetch's own, and runs it.
func (f *fetch) transfer(ctx context.Context, request bulk.Request) error {
	defer f.fetches.Add(-1)
	fetches := f.fetches.Add(1)
	if fetches > maxFetches && !f.purpose.IsRepair() {
		return f.blame(spool.ErrBusy)
	}

	request.Key, request.Size, request.Class, request.Prompt, request.Trails = f.key, blob.ChainSize(f.size), f.purpose.Class(), f.inMemory, &f.trails
	request.ForOthers, request.Away = f.first.ForOthers, f.first.Away
	report, err := f.Transport.Fetch(ctx, request, &f.sink)
	f.firstByte = report.FirstByte
	for _, share := range report.Shares {
		f.shares = append(f.shares, env.Share{ID: share.ID, Bytes: blob.BodySize(share.Bytes), Fault: faults[share.Fault]})
		if share.Fault == pull.Lied && errors.Is(err, bulk.ErrStalled) {
			err = env.ErrWrongBytes
		}
	}
	return cmp.Or(f.blame(f.sink.err), err)
}

var faults = [...]env.Fault{pull.NoFault: env.NoFault, pull.Silent: env.Silent, pull.Refused: env.Refused, pull.Lied: env.Lied}

// unwrap takes the body that came in the first source's offer.
func (f *fetch) unwrap() error {
	body, h := f.first.Body, blob.NewHasher()
	h.Write(body)
	if int64(len(body)) != f.size || !h.Matches(f.key) {
		f.shares = []env.Share{{ID: f.first.ID, Fault: env.Lied}}
		return env.ErrWrongBytes
	}
	f.shares = []env.Share{{ID: f.first.ID, Bytes: f.size}}
	for _, piece := range blob.Pieces(body) {
		if _, err := f.sink.Write(piece); err != nil {
			return f.blame(err)
		}
	}
	return nil
}

// blame sorts an error of the disk's side into the sources' fault and this node's.
func (f *fetch) blame(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, spool.ErrCorrupt), errors.Is(err, spool.ErrTooLarge):
		return env.ErrWrongBytes
	case !errors.Is(err, disk.ErrFull) && !spool.Passes(err):
		f.Log.Error("the disk refused a blob: check it", "err", err)
	}
	return fmt.Errorf("%w: %w", env.ErrNoRoom, err)
}

func (f *fetch) outcome(err error) env.Fetched {
	return env.Fetched{Err: err, Shares: f.shares}
}

// watchedWriter tells the disk's failures from the transport's.
type watchedWriter struct {
	io.Writer
	err     error
	written atomic.Int64
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err == nil {
		w.written.Add(blob.BodySize(int64(n)))
	} else if !errors.Is(err, blob.ErrWrongPiece) {
		w.err = err
	}
	return n, err
}
