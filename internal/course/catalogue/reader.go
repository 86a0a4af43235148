package catalogue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
)

const (
	// A search has the log listed again if that was last done recheckAfter ago. It takes a copy for current up to staleAfter.
	recheckAfter, staleAfter = 3 * time.Second, 30 * time.Second
	// distrustAfter is how soon a checkpoint is looked for again though the log is still, since one of its authors may have been revoked.
	distrustAfter = 10 * time.Minute
	// forgetAfter frees the memory of a node at which nobody searches. The volumes stay in its cache.
	forgetAfter = time.Hour
)

// reader keeps a copy of the catalogue in memory, for as long as somebody searches it.
type reader struct {
	network
	ctx     context.Context
	running *sync.WaitGroup
	copy    collection

	mu         sync.Mutex
	last       reading
	underWay   chan struct{} // closed when the present reading ends, or nil
	generation int           // counts this member's announcements
	idle       *time.Timer
}

// A reading is one look at the network.
type reading struct {
	began      time.Time
	generation int
	from       checkpoint
	foundAt    time.Time
	batches    int // how many followed it
	complete   bool
}

func newReader(ctx context.Context, net network, running *sync.WaitGroup) *reader {
	r := &reader{network: net, ctx: ctx, running: running}
	r.idle = time.AfterFunc(forgetAfter, r.forget)
	return r
}

func (r *reader) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay == nil {
		r.last = reading{}
		r.copy.keepOnly(nil, true)
	}
}

// outdate has the next search wait for a reading that begins after now.
func (r *reader) outdate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.generation++
}

// Freshness says how far a search can be relied on.
type Freshness int

const (
	Complete   Freshness = iota // it has every course that was announced over half a minute ago
	Updating                    // more is on its way
	Incomplete                  // some of the catalogue is out of reach
)

// check begins a reading if one is due, and returns what is closed when any that is under way ends.
func (r *reader) check(mayBegin bool) (Freshness, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.idle.Reset(forgetAfter)
	age := time.Since(r.last.began).Abs()
	isOutdated := r.last.generation != r.generation || r.last.complete && age > staleAfter
	if r.underWay == nil && (isOutdated || mayBegin && age > recheckAfter) {
		r.begin()
	}
	switch {
	case r.underWay != nil && (isOutdated || !r.last.complete):
		return Updating, r.underWay
	case r.last.complete:
		return Complete, r.underWay
	}
	return Incomplete, r.underWay
}

// await gives a reading a short time if the copy is current, and a long one if not.
func (r *reader) await(ctx context.Context, short, long time.Duration) Freshness {
	freshness, ended := r.check(true)
	if freshness == Complete {
		long = short
	}
	ctx, cancel := context.WithTimeout(ctx, long)
	defer cancel()
	for ended != nil {
		select {
		case <-ended:
			freshness, ended = r.check(false)
		case <-ctx.Done():
			return freshness
		}
	}
	return freshness
}

func (r *reader) begin() {
	r.underWay = make(chan struct{})
	next := r.last
	next.began, next.generation = time.Now().Round(0), r.generation // by the wall clock, which runs on in a laptop's sleep
	r.running.Go(func() {
		next = r.read(next)
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.underWay)
		r.last, r.underWay = next, nil
	})
}

// read brings the copy up to date. It looks for a newer checkpoint only if the log has moved on since the last reading.
func (r *reader) read(state reading) reading {
	load := newLoading(r.network, &r.copy)
	var batches tail
	if state.complete && state.began.Sub(state.foundAt).Abs() < distrustAfter {
		batches = r.batchesFrom(r.ctx, state.from.end, state.batches)
	}
	if batches == nil || len(batches) != state.batches || batches.last().isFull() {
		d := r.newDescent()
		d.sighted = func(at place, notes []blob.Key) {
			load.running.Go(func() { load.checkpoint(r.ctx, r.agreed(r.ctx, at, notes)) })
		}
		if state.from.end > 0 {
			d.expect(r.ctx, state.from.end)
		}
		found := d.newest(r.ctx)
		if d.doubt == nil || found.end > state.from.end {
			state.from, state.foundAt = found, state.began
		}
		load.checkpoint(r.ctx, state.from)
		batches = r.batchesFrom(r.ctx, state.from.end, maxTail)
	}
	load.checkpoint(r.ctx, state.from)
	state.batches, state.complete = len(batches), !batches.last().isFull()
	for _, b := range batches {
		state.complete = state.complete && b.Complete
		for _, note := range b.Keys {
			load.want(r.ctx, note, rank{b.number, note.Serial()})
		}
	}
	load.running.Wait()
	state.complete = state.complete && !load.failed.Load()
	r.copy.keepOnly(load.wanted, state.complete)
	return state
}

// loading fetches the pieces of one reading side by side. Each can be searched as soon as it has come.
type loading struct {
	network
	into           *collection
	notes, volumes chan struct{} // a place for each that is being read
	running        sync.WaitGroup
	failed         atomic.Bool

	mu     sync.Mutex
	wanted map[blob.Key]rank
}

func newLoading(net network, into *collection) *loading {
	return &loading{
		network: net, into: into, wanted: map[blob.Key]rank{},
		notes: make(chan struct{}, notesAtOnce), volumes: make(chan struct{}, volumesAtOnce),
	}
}

func (l *loading) checkpoint(ctx context.Context, c checkpoint) {
	for tier, keys := range c.tiers {
		for _, key := range keys {
			l.want(ctx, key, rank{batch: c.endOf(tier)})
		}
	}
}

func (l *loading) want(ctx context.Context, key blob.Key, r rank) {
	l.mu.Lock()
	_, isWanted := l.wanted[key]
	l.wanted[key] = r
	l.mu.Unlock()
	if isWanted || l.into.has(key) {
		return
	}
	places, read := l.volumes, l.readVolume
	if key.IsNote() {
		places, read = l.notes, l.readDrawer
	}
	l.running.Go(func() {
		places <- struct{}{}
		v, err := read(ctx, key)
		<-places
		if err != nil {
			l.failed.Store(true)
			return
		}
		l.into.add(key, r, newPiece(v))
	})
}
