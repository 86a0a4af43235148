package shelf

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/schedule"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
)

// A use is what a body is opened for.
type use uint8

const (
	toRead use = iota
	toSend     // to a node that will hash it
)

// longestBacklog is the disk's, for a get that is not refused. Another node has been told of the backlog in its offer, and may only just have missed the limit.
var longestBacklog = [...]time.Duration{toRead: 4 * time.Second, toSend: schedule.Swamped * 5 / 4}

// Open returns a sound body from anywhere on this node. If the error spool.Passes, there may be one.
func (s *Shelf) Open(ctx context.Context, key blob.Key) (*Handle, error) {
	handle, err := s.open(ctx, wanted{key, schedule.Get}, toRead)
	if err != nil {
		return nil, err
	}
	if err := handle.Hash(); err != nil { // an upload had it in hand
		s.Spoil(key, handle)
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}

func (s *Shelf) open(ctx context.Context, w wanted, purpose use) (*Handle, error) {
	key := w.key
	if s.IsBanned(key) {
		return nil, fs.ErrNotExist
	}
	if handle := s.InHand(key); handle != nil {
		return handle, nil
	}
	o, underWay := s.joinOpening(w)
	defer context.AfterFunc(ctx, func() { s.leaveOpening(w, o) })()
	if underWay {
		handle := <-o.handles
		return handle, o.err
	}
	began := time.Now()
	handle, err := s.load(o.ctx, w, purpose)
	if took := time.Since(began); err == nil && took > slowOpening && handle.Size() >= largeBody {
		s.linger(key, handle, leastLinger+took)
	}
	s.share(w, o, handle, err)
	return handle, err
}

// A large body that takes over slowOpening to read and hash may come too late for those who asked. It stays in hand
// for their next try, or a slow disk would never send it. No more than maxLingering do.
const largeBody, slowOpening, leastLinger, maxLingering = 4 << 20, time.Second, time.Minute, 8

func (s *Shelf) linger(key blob.Key, first *Handle, span time.Duration) {
	select {
	case s.lingering <- struct{}{}:
	default:
		return
	}
	handle := s.Share(key, first)
	go func() {
		select {
		case <-time.After(span):
		case <-s.ctx.Done():
		}
		handle.Close()
		<-s.lingering
	}()
}

// ReadInPart keeps a body in hand for a moment, since its next range would otherwise have all of it read and hashed again.
// That happens once for each reading from the disk, so rot is still found.
func (s *Shelf) ReadInPart(key blob.Key) {
	const least, span = 256 << 10, 2 * time.Second
	handle := s.InHand(key)
	if handle == nil {
		return
	}
	defer handle.Close()
	if handle.Size() < least {
		return
	}
	if s.holdIfUncached(key, handle, span); len(s.lingering) >= maxLingering/2 {
		return
	}
	s.mu.Lock()
	first := !handle.entry.readInPart
	handle.entry.readInPart = true
	s.mu.Unlock()
	if first {
		s.linger(key, handle, span)
	}
}

// wanted is a body, and the class in which it waits for the disk. Classes share no read, or a get could wait in repair's place.
type wanted struct {
	key   blob.Key
	class schedule.Class
}

// An opening is a read of the disk that all who ask meanwhile wait for. It is dropped if they all leave before its turn.
type opening struct {
	ctx     context.Context
	cancel  context.CancelFunc
	users   int
	left    int
	handles chan *Handle // closed after an error
	err     error
}

func (s *Shelf) joinOpening(w wanted) (o *opening, underWay bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o, underWay = s.opening[w]; !underWay {
		o = &opening{handles: make(chan *Handle)}
		o.ctx, o.cancel = context.WithCancel(context.Background())
		s.opening[w] = o
	}
	o.users++
	return o, underWay
}

func (s *Shelf) leaveOpening(w wanted, o *opening) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.left++; o.left == o.users {
		s.closeOpening(w, o)
	}
}

// closeOpening needs the lock. Nobody joins afterwards.
func (s *Shelf) closeOpening(w wanted, o *opening) {
	if o.cancel(); s.opening[w] == o {
		delete(s.opening, w)
	}
}

// share ends an opening, whose first user still has the body in hand.
func (s *Shelf) share(w wanted, o *opening, first *Handle, err error) {
	s.mu.Lock()
	s.closeOpening(w, o)
	users := o.users
	s.mu.Unlock()
	defer close(o.handles)
	for o.err = err; err == nil && users > 1; users-- {
		o.handles <- s.Share(w.key, first)
	}
}

func (s *Shelf) load(ctx context.Context, w wanted, purpose use) (*Handle, error) {
	key := w.key
	size, found := s.Store.Size(key)
	if !found {
		if size, found = s.spareSize(key); !found {
			return nil, fs.ErrNotExist
		}
	}
	backlog, own := s.delay(key, size)
	if own == 0 { // a glance that fails has a slow disk seek for the file's start alone
		if body := s.glance(key, purpose); body != nil {
			return s.take(key, shared{body: body}), nil
		}
	}
	if w.class == schedule.Get && backlog > longestBacklog[purpose] {
		return nil, spool.ErrBusy
	}
	how := s.Spool.Load
	if purpose == toSend {
		how = s.Spool.LoadToSend
	}
	body, err := s.read(ctx, schedule.Job{Class: w.class, Size: size}, func() (*spool.Body, error) {
		body, err := s.loadDurable(key, how)
		if _, cached := s.spareSize(key); cached && err != nil && !spool.Passes(err) {
			return s.loadSpare(key, how)
		}
		return body, err
	})
	if err != nil {
		return nil, err
	}
	return s.take(key, shared{body: body}), nil
}

// delay is how long a get of a copy would wait for others' reads, and how long its own would take. Both are zero if that is prompt.
func (s *Shelf) delay(key blob.Key, size int64) (backlog, own time.Duration) {
	backlog, own = s.turns.outlook(size)
	if backlog+own <= schedule.Prompt || s.Store.IsCached(key) || s.Cache.IsCached(key) {
		return 0, 0
	}
	return backlog, own
}

// OpenDurable reads the store's own copy afresh, and has it replaced if it is bad.
func (s *Shelf) OpenDurable(ctx context.Context, key blob.Key) (*spool.Body, error) {
	size, stored := s.Store.Size(key)
	if !stored {
		return nil, fs.ErrNotExist
	}
	ctx, cancel := context.WithTimeout(ctx, longestBacklog[toRead])
	defer cancel()
	return s.read(ctx, schedule.Job{Class: schedule.Put, Size: size}, func() (*spool.Body, error) { return s.loadDurable(key, s.Spool.Load) })
}

func (s *Shelf) loadDurable(key blob.Key, how spool.Loader) (*spool.Body, error) {
	body, err := s.Store.GetBy(key, how)
	s.noteDamage(key, err)
	return body, err
}

// read loads a body in its turn. It gives up on a disk that hangs, since the network may still have the body in time.
func (s *Shelf) read(ctx context.Context, job schedule.Job, load func() (*spool.Body, error)) (*spool.Body, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return vfs.Await(s.disk, func() (body *spool.Body, err error) {
		err = s.turns.run(ctx, job, func() (err error) {
			body, err = load()
			return err
		})
		return body, err
	}, func(late *spool.Body) { late.Close() })
}

func (s *Shelf) noteDamage(key blob.Key, err error) {
	switch {
	case errors.Is(err, spool.ErrCorrupt):
		s.Log.Warn("dropped a bad copy, which will be replaced; if this recurs, check the disk", "key", key, "why", err)
		s.Enter(func(now peer.Time) {
			if !s.keeps(key) { // else it has been replaced already
				s.Changed(now, key, false)
			}
		})
	case err != nil && !errors.Is(err, fs.ErrNotExist) && !spool.Passes(err):
		s.Log.Error("cannot read the store", "err", err)
	}
}
