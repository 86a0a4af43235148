// Package shelf is where a node's blob bodies are, and how they move: it does for package storage, which
// only decides, the work on the disk and on the wire.
//
// A body is in the store, in the cache, arriving, or in hand: checked, and in use by a put, a get or an upload.
// Whoever wants a body that is in hand shares it, so a crowd costs one read and one hash.
package shelf

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
	turns      turns
	ctx        context.Context
	stop       context.CancelFunc
	work       sync.WaitGroup
	caching    *semaphore.Weighted // for the bodies that wait to be written to the cache
	cacheTurn  chan struct{}       // has a token unless one of them is being written
	lingering  chan struct{}       // a token for each body that stays in hand unused
	fetches    atomic.Int32
	enclosing  atomic.Int32
	resting    atomic.Bool
	followed   atomic.Pointer[pinned.Folder]
	cached     atomic.Int64 // see Cached
	space      atomic.Int64
	auditing   atomic.Bool
	auditedAt  time.Time   // belongs to the audit that is running
	listing    atomic.Bool // that audit is the store's first listing
	saving     atomic.Bool
	nextSaving time.Time
	rescuing   atomic.Bool
	nextRescue time.Time

	mu       sync.Mutex
	inHand   map[blob.Key]*shared
	arriving map[blob.Key]*arrival
	parked   []*arrival // oldest first; some may have moved on
	opening  map[wanted]*opening
	deleting map[blob.Key]chan struct{} // closed when the file is gone
	doomed   []deletion                 // in order; the first is under way
	banned   map[blob.Key]bool
	uncached []*Handle  // oldest first
	excerpts []*excerpt // by when they were last asked for
}

// New returns a Shelf that is doing nothing yet.
func New(config Config) *Shelf {
	s := &Shelf{
		Config:    config,
		disk:      config.Spool.Disk(),
		cacheTurn: make(chan struct{}, 1),
		caching:   semaphore.NewWeighted(maxCaching),
		lingering: make(chan struct{}, maxLingering),
		inHand:    map[blob.Key]*shared{},
		arriving:  map[blob.Key]*arrival{},
		opening:   map[wanted]*opening{},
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
