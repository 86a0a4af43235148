package shelf

import (
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"driftwood/internal/blob"
)

const (
	// maxExcerpted bounds the bodies of all excerpts together. Further readers wait for whole blobs.
	maxExcerpted = 48 << 20
	// excerptLife is how long one that nobody watches waits for the next range.
	excerptLife = time.Minute
)

// An excerpt is those of a body's steps that have matched a manifest's claim. The key has not proven them,
// so they lie apart from the body, in memory, and only readers who bring the same claim see them.
type excerpt struct {
	blob.Claim

	// Under the shelf's lock:
	watchers int
	expiry   *time.Timer // while there are none

	mu      sync.Mutex
	links   blob.Links    // nil until they have come
	steps   [][]byte      // nil until they have
	watches []*Watch      // oldest first
	changed chan struct{} // is closed and replaced when those change
}

// A Watch reads a range of a body while that is on its way.
type Watch struct {
	shelf   *Shelf
	excerpt *excerpt
	ready   int64 // the offset of the first byte that it lacks
	to      int64
	grown   func(ready int64)
}

// Watch has any get of a body fetch a range of it first, and forwards. It begins no get. grown is told how far the range
// can be read, perhaps at once, and must not block. Watch returns nil if the body is here, or there is no room.
func (s *Shelf) Watch(r blob.Range, grown func(ready int64)) *Watch {
	e := s.claimExcerpt(r.Claim)
	if e == nil {
		return nil
	}
	w := &Watch{shelf: s, excerpt: e, ready: r.From, to: r.To, grown: grown}
	e.change(func() {
		e.watches = append(e.watches, w)
		w.advance()
	})
	return w
}

func (s *Shelf) claimExcerpt(claim blob.Claim) *excerpt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, here := s.sizeOf(claim.Key); here || s.banned[claim.Key] {
		return nil
	}
	e := s.findExcerpt(claim.Key)
	if e == nil && s.makeRoomForExcerpt(claim.Size) {
		e = &excerpt{Claim: claim, steps: make([][]byte, blob.Steps(claim.Size)), changed: make(chan struct{})}
	}
	if e == nil || e.Claim != claim {
		return nil
	}
	if e.expiry != nil {
		e.expiry.Stop()
	}
	e.watchers++
	s.forgetExcerpt(e)
	s.excerpts = append(s.excerpts, e)
	return e
}

func (s *Shelf) findExcerpt(key blob.Key) *excerpt {
	if i := slices.IndexFunc(s.excerpts, func(e *excerpt) bool { return e.Key == key }); i >= 0 {
		return s.excerpts[i]
	}
	return nil
}

func (s *Shelf) forgetExcerpt(e *excerpt) {
	s.excerpts = slices.DeleteFunc(s.excerpts, func(other *excerpt) bool { return other == e })
}

// makeRoomForExcerpt forgets those that nobody watches, the least recent first.
func (s *Shelf) makeRoomForExcerpt(size int64) bool {
	const least = 1 << 20 // which keeps the list short
	size = max(size, least)
	for _, e := range s.excerpts {
		size += max(e.Size, least)
	}
	s.excerpts = slices.DeleteFunc(s.excerpts, func(e *excerpt) bool {
		if size <= maxExcerpted || e.watchers > 0 {
			return false
		}
		e.expiry.Stop()
		size -= max(e.Size, least)
		return true
	})
	return size <= maxExcerpted
}

// IsWatched is fetch.Fetcher.Forwards.
func (s *Shelf) IsWatched(key blob.Key) bool { return s.watched(key) != nil }

func (s *Shelf) watched(key blob.Key) *excerpt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.findExcerpt(key); e != nil && e.watchers > 0 {
		return e
	}
	return nil
}

// ReadAt takes offsets in the body. It reads only what grown has been told of.
func (w *Watch) ReadAt(p []byte, offset int64) (n int, err error) {
	e := w.excerpt
	if w.shelf.IsBanned(e.Key) {
		return 0, fs.ErrNotExist
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; n < len(p); offset += blob.StepSize - offset%blob.StepSize {
		if offset >= e.Size || e.steps[offset/blob.StepSize] == nil {
			return n, io.EOF
		}
		n += copy(p[n:], e.steps[offset/blob.StepSize][offset%blob.StepSize:])
	}
	return n, nil
}

// Close must be called once. The excerpt stays for a while, unless the whole body does.
func (w *Watch) Close() error {
	s, e := w.shelf, w.excerpt
	e.change(func() { e.watches = slices.DeleteFunc(e.watches, func(other *Watch) bool { return other == w }) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.watchers--; e.watchers > 0 {
		return nil
	}
	life := excerptLife
	if _, cached := s.spareSize(e.Key); cached {
		life = 0
	}
	e.expiry = time.AfterFunc(life, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if e.watchers == 0 {
			s.forgetExcerpt(e)
		}
	})
	return nil
}

// advance needs the excerpt's lock.
func (w *Watch) advance() {
	e, before := w.excerpt, w.ready
	for w.ready < w.to && e.steps[w.ready/blob.StepSize] != nil {
		w.ready = min(w.to, w.ready+blob.StepSize-w.ready%blob.StepSize)
	}
	if w.ready > before {
		w.grown(w.ready)
	}
}

// change applies a change of the watches, and has a fetch think again unless the same steps are wanted.
func (e *excerpt) change(apply func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	before := e.lacking()
	if apply(); !slices.Equal(before, e.lacking()) {
		e.signal()
	}
}

// rethink has a fetch do so in any case.
func (e *excerpt) rethink() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.signal()
}

func (e *excerpt) signal() {
	close(e.changed)
	e.changed = make(chan struct{})
}

// lacking lists the steps that the watches wait for. A player that has asked anew no longer waits for
// what it asked before, so the latest comes first.
func (e *excerpt) lacking() (steps []int) {
	for _, w := range slices.Backward(e.watches) {
		for step := int(w.ready / blob.StepSize); step < blob.Steps(w.to); step++ {
			if e.steps[step] == nil && !slices.Contains(steps, step) {
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// plan says where those are, after the links if those are needed too.
func (e *excerpt) plan() (order []blob.Cut, changed <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i, step := range e.lacking() {
		if i == 0 && e.links == nil {
			order = append(order, e.LinksCut())
		}
		order = append(order, e.CutOf(step))
	}
	return order, e.changed
}

// piece puts the one at a place in the chain together, or returns nil if some of it has not come.
func (e *excerpt) piece(place int) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	first, end := e.StepsAt(place)
	if e.steps[first] == nil || e.steps[end-1] == nil {
		return nil
	}
	return slices.Concat(append([][]byte{e.links[first][:]}, e.steps[first:end]...)...)
}

func (e *excerpt) isWhole() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return !slices.ContainsFunc(e.steps, func(step []byte) bool { return step == nil })
}

func (e *excerpt) hasLinks() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.links != nil
}

// addLinks reports whether they match the claim.
func (e *excerpt) addLinks(piece []byte) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	links, ok := e.ParseLinks(piece)
	if ok {
		e.links = links
	}
	return ok
}

// add keeps a copy of a step, if that matches the links.
func (e *excerpt) add(step int, bytes []byte) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.Matches(e.links, step, bytes) {
		return false
	}
	e.steps[step] = slices.Clone(bytes)
	for _, w := range e.watches {
		w.advance()
	}
	return true
}
