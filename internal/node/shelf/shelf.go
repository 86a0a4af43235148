// Package shelf is where a node's blob bodies are, and how they move: it does for package storage, which
// only decides, the work on the disk and on the wire.
//
// A body is in the store, in the cache, arriving, or in hand: checked, and in use by a put, a get or an upload.
// Whoever wants a body that is in hand shares it, so a crowd costs one read and one hash.
package shelf

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/cache"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/transport/bulk"
)

// Transport moves bodies between nodes, as chains.
type Transport interface {
	Grant(key blob.Key, size int64, reader peer.Identity) []byte
	Relay(key blob.Key, size int64) bulk.Relay
	Enclose(size int64) bool
	Busy() bool
	Engaged() bool
	UploadRate() int64
	Fetch(ctx context.Context, request bulk.Request, w io.Writer) (bulk.Report, error)
}

// Config is what a Shelf is made of.
type Config struct {
	Self      ring.ID
	Spool     *spool.Spool
	Store     *store.Store
	Cache     *cache.Cache
	Transport Transport
	Log       *slog.Logger
	// Enter runs a call into the protocol layers, which are never called concurrently.
	Enter func(call func(now peer.Time))
	// Follow, if set, is Enter for one who is inside already. The call runs once the present one has returned.
	Follow func(call func(now peer.Time))
	// Changed is called, inside Enter, for a durable copy that was found bad and dropped, or that can be read again.
	Changed func(now peer.Time, key blob.Key, kept bool)
}

// Shelf implements env.Bodies. It is safe for concurrent use.
type Shelf struct {
	Config
	disk       *vfs.Watchdog
	ctx        context.Context
	stop       context.CancelFunc
	work       sync.WaitGroup
	caching    chan struct{} // a token for each body that waits to be written to the cache
	cacheTurn  chan struct{} // has a token unless one of them is being written
	lingering  chan struct{} // a token for each body that stays in hand unused
	fetches    atomic.Int32
	enclosing  atomic.Int32
	resting    atomic.Bool
	followed   atomic.Pointer[pinned.Folder]
	space      atomic.Int64
	auditing   atomic.Bool
	auditedAt  time.Time // belongs to the audit that is running
	rescuing   atomic.Bool
	nextRescue time.Time

	mu       sync.Mutex
	inHand   map[blob.Key]*shared
	arriving map[blob.Key]*arrival
	parked   []*arrival // oldest first; some may have moved on
	opening  map[blob.Key]*opening
	deleting map[blob.Key]chan struct{} // closed when the file is gone
	doomed   []deletion                 // in order; the first is under way
	banned   map[blob.Key]bool
}

// New returns a Shelf that is doing nothing yet.
func New(config Config) *Shelf {
	s := &Shelf{
		Config:    config,
		disk:      config.Spool.Disk(),
		cacheTurn: make(chan struct{}, 1),
		caching:   make(chan struct{}, maxCaching),
		lingering: make(chan struct{}, maxLingering),
		inHand:    map[blob.Key]*shared{},
		arriving:  map[blob.Key]*arrival{},
		opening:   map[blob.Key]*opening{},
		deleting:  map[blob.Key]chan struct{}{},
		banned:    map[blob.Key]bool{},
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.cacheTurn <- struct{}{}
	s.MeasureSpace()
	return s
}

// Close ends the transfers, and waits for the disk. The layers must have stopped calling.
func (s *Shelf) Close() {
	s.stop()
	s.work.Wait()
	s.rescue() // for the last time that anybody can
	s.work.Wait()
}

type shared struct {
	body       *spool.Body
	firstByte  time.Duration
	publishing bool // this node's own user is putting it
	users      int
	readInPart bool
}

// Handle is one use of a body in hand. Others can fetch the body from this node until it is closed.
type Handle struct {
	*spool.Body
	FirstByte time.Duration // how long its transfer waited for the first byte, if it came from another node
	release   func()
	entry     *shared
}

// Close ends the use.
func (h *Handle) Close() error {
	h.release()
	return nil
}

// Publish puts the body of a client's put in hand, for its holders to fetch, and will close it.
func (s *Shelf) Publish(key blob.Key, body *spool.Body) *Handle {
	return s.take(key, shared{body: body, publishing: true})
}

func (s *Shelf) take(key blob.Key, fresh shared) *Handle {
	s.mu.Lock()
	entry, spare := s.inHand[key]
	if !spare {
		entry = &fresh
		s.inHand[key] = entry
	}
	entry.publishing = entry.publishing || fresh.publishing
	handle := s.use(key, entry)
	s.mu.Unlock()
	if spare {
		fresh.body.Close()
	}
	return handle
}

// keepInHand lets others share a body that has arrived, unless they have another already.
func (s *Shelf) keepInHand(key blob.Key, h *Handle, firstByte time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.FirstByte, h.entry.firstByte = firstByte, firstByte
	if s.inHand[key] == nil {
		s.inHand[key] = h.entry
	}
}

// InHand shares a body without touching the disk, or returns nil.
func (s *Shelf) InHand(key blob.Key) *Handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if entry := s.inHand[key]; entry != nil {
		return s.use(key, entry)
	}
	return nil
}

// Share returns another handle on the body of one that is open.
func (s *Shelf) Share(key blob.Key, h *Handle) *Handle {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.use(key, h.entry)
}

// Spoil has a body that cannot be read shared no more, so that another can take its place.
func (s *Shelf) Spoil(key blob.Key, h *Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inHand[key] == h.entry {
		delete(s.inHand, key)
	}
}

func (s *Shelf) use(key blob.Key, entry *shared) *Handle {
	entry.users++
	return &Handle{Body: entry.body, FirstByte: entry.firstByte, entry: entry, release: sync.OnceFunc(func() {
		s.mu.Lock()
		entry.users--
		unused := entry.users == 0
		if unused && s.inHand[key] == entry {
			delete(s.inHand, key)
		}
		s.mu.Unlock()
		if unused {
			entry.body.Close()
		}
	})}
}

// A use is what a body is opened for.
type use uint8

const (
	toRead use = iota
	toSend     // to a node that will hash it
)

// Open returns a sound body from anywhere on this node. If the error spool.Passes, there may be one.
func (s *Shelf) Open(key blob.Key) (*Handle, error) {
	handle, err := s.open(key, toRead)
	if err != nil {
		return nil, err
	}
	if err := handle.Hash(); err != nil { // an upload had it in hand
		s.Spoil(key, handle)
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}

func (s *Shelf) open(key blob.Key, purpose use) (*Handle, error) {
	if s.IsBanned(key) {
		return nil, fs.ErrNotExist
	}
	if handle := s.InHand(key); handle != nil {
		return handle, nil
	}
	s.mu.Lock()
	o, underWay := s.opening[key]
	if !underWay {
		o = &opening{handles: make(chan *Handle)}
		s.opening[key] = o
	}
	o.users++
	s.mu.Unlock()
	if underWay {
		handle := <-o.handles
		return handle, o.err
	}
	began := time.Now()
	handle, err := s.load(key, purpose)
	if took := time.Since(began); err == nil && took > slowOpening && handle.Size() >= largeBody {
		s.linger(key, handle, leastLinger+took)
	}
	s.share(key, o, handle, err)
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
	if handle.Size() < least || len(s.lingering) >= maxLingering/2 {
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

// An opening is a read of the disk that all who ask meanwhile wait for.
type opening struct {
	users   int
	handles chan *Handle // closed after an error
	err     error
}

// share ends an opening, whose first user still has the body in hand.
func (s *Shelf) share(key blob.Key, o *opening, first *Handle, err error) {
	s.mu.Lock()
	delete(s.opening, key)
	s.mu.Unlock()
	defer close(o.handles)
	for o.err = err; err == nil && o.users > 1; o.users-- {
		o.handles <- s.Share(key, first)
	}
}

func (s *Shelf) load(key blob.Key, purpose use) (*Handle, error) {
	if body := s.glance(key, purpose); body != nil {
		return s.take(key, shared{body: body}), nil
	}
	how := s.Spool.Load
	if purpose == toSend {
		how = s.Spool.LoadToSend
	}
	body, err := s.loadDurable(key, how)
	if _, cached := s.spareSize(key); cached && err != nil && !spool.Passes(err) {
		body, err = s.read(key, func(key blob.Key) (*spool.Body, error) { return s.loadSpare(key, how) })
	}
	if err != nil {
		return nil, err
	}
	return s.take(key, shared{body: body}), nil
}

// OpenDurable reads the store's own copy afresh, and has it replaced if it is bad.
func (s *Shelf) OpenDurable(key blob.Key) (*spool.Body, error) {
	return s.loadDurable(key, s.Spool.Load)
}

func (s *Shelf) loadDurable(key blob.Key, how spool.Loader) (*spool.Body, error) {
	if _, stored := s.Store.Size(key); !stored {
		return nil, fs.ErrNotExist
	}
	return s.read(key, func(key blob.Key) (*spool.Body, error) {
		body, err := s.Store.GetBy(key, how)
		s.noteDamage(key, err)
		return body, err
	})
}

// read gives up on a disk that hangs, since the network may still have the body in time.
func (s *Shelf) read(key blob.Key, get func(blob.Key) (*spool.Body, error)) (*spool.Body, error) {
	return vfs.Await(s.disk, func() (*spool.Body, error) { return get(key) }, func(late *spool.Body) { late.Close() })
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
