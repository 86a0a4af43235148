package shelf

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/storage/env"
	"driftwood/internal/transport/bulk"
)

// leaveTime is for a reader that has its range to call the get off, before the rest of the body is asked for.
const leaveTime = 50 * time.Millisecond

var errMismatch = errors.New("a piece does not match its manifest")

// forwards is a client's fetch of a body that is being watched. To storage it is like any other, and ends with the whole body.
// It pulls in stages: what the watches lack, anew whenever that changes, and then the rest of the chain.
type forwards struct {
	*fetch
	excerpt *excerpt
	chain   *filler
	body    *Handle
	shown   int           // how many of the chain's pieces the excerpt has been given
	given   []bulk.Source // all so far, for each stage to begin with
	// The rest goes backwards once a source or the manifest has lied, since only the key can tell which.
	// So it does once another node waits for this one, which can pass on only what the key has proven.
	backwards bool
}

// pullForClient fills an arrival, which is body.
func (f *fetch) pullForClient(chain *filler, body *Handle) error {
	e := f.watched(f.key)
	if e == nil || e.Size != f.size || f.first.ID == f.Self || !(bulk.Source{Ticket: f.first.Ticket}).ServesLinks() {
		return f.pull(chain, chain.next)
	}
	f.sink.Writer = chain
	return (&forwards{fetch: f, excerpt: e, chain: chain, body: body}).run()
}

func (f *forwards) run() error {
	for f.chain.next < blob.Blocks(f.size) {
		f.copyToExcerpt()
		order, changed := f.excerpt.plan()
		f.backwards = f.backwards || f.isOffered()
		order = slices.DeleteFunc(order, func(cut blob.Cut) bool { return f.backwards || cut.Place < f.chain.next })
		if f.backwards {
			changed = nil
		}
		if len(order) == 0 {
			order = nil
			if !f.awaitLeaving(changed) {
				continue
			}
			if err := f.copyToChain(); err != nil || f.chain.next == blob.Blocks(f.size) {
				return f.blame(err)
			}
		}
		err := f.stage(order, changed)
		if err != nil && !errors.Is(err, errMismatch) && (!isClosed(changed) || f.ctx.Err() != nil || f.sink.err != nil) {
			return err
		}
	}
	return nil
}

func (f *forwards) isOffered() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.arrival.offered
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// awaitLeaving returns false if the watches change meanwhile.
func (f *forwards) awaitLeaving(changed <-chan struct{}) bool {
	if f.backwards || f.excerpt.isWhole() {
		return true
	}
	select {
	case <-changed:
		return false
	case <-f.ctx.Done():
	case <-time.After(leaveTime):
	}
	return true
}

// stage pulls some cuts, or with no order the rest of the chain. It ends early if the watches change.
func (f *forwards) stage(order []blob.Cut, changed <-chan struct{}) error {
	if err := f.ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(f.ctx)
	var feeding sync.WaitGroup
	defer feeding.Wait()
	defer cancel()
	sources := make(chan bulk.Source, 2*maxSources)
	for _, source := range f.given[max(0, len(f.given)-maxSources):] {
		if !slices.ContainsFunc(f.shares, func(s env.Share) bool { return s.ID == source.ID && s.Fault == env.Lied }) {
			sources <- source
		}
	}
	feeding.Go(func() {
		defer cancel()
		f.feed(ctx, sources, changed)
	})
	return f.transfer(ctx, bulk.Request{Had: f.chain.next, Sources: sources, Order: order, Put: f.put})
}

// feed passes a stage the sources that storage adds, until the stage is to end.
func (f *forwards) feed(ctx context.Context, stage chan<- bulk.Source, changed <-chan struct{}) {
	for {
		select {
		case source := <-f.sources:
			if f.given = append(f.given, source); len(stage) < cap(stage) {
				stage <- source
			}
		case <-changed:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (f *forwards) put(cut blob.Cut, bytes []byte) error {
	switch first, _ := f.excerpt.StepsAt(cut.Place); {
	case cut == f.excerpt.LinksCut():
		f.backwards = !f.excerpt.addLinks(bytes)
	case cut.From == 0: // the chain's next piece, from a relay that has nothing else yet
		if _, err := f.sink.Write(bytes); err != nil {
			return err
		}
	case f.excerpt.add(first+cut.From/blob.StepSize, bytes):
		f.sink.written.Add(int64(len(bytes)))
	default:
		f.backwards = true
	}
	if f.copyToExcerpt(); f.backwards {
		return errMismatch
	}
	return nil
}

// copyToExcerpt shows the watches what the key has proven, once there are links to check it by.
func (f *forwards) copyToExcerpt() {
	for ; f.shown < f.chain.next && !f.backwards && f.excerpt.hasLinks(); f.shown++ {
		for step, end := f.excerpt.StepsAt(f.shown); step < end && !f.backwards; step++ {
			bytes := make([]byte, blob.StepSize)
			n, _ := f.body.ReadAt(bytes, int64(step)*blob.StepSize) // too few do not match
			f.backwards = !f.excerpt.add(step, bytes[:n])
		}
	}
}

// copyToChain has the key prove the excerpt's steps, as far as they go on with the chain.
func (f *forwards) copyToChain() error {
	for f.chain.next < blob.Blocks(f.size) {
		piece := f.excerpt.piece(f.chain.next)
		if piece == nil {
			break
		}
		_, err := f.chain.Write(piece)
		if errors.Is(err, blob.ErrWrongPiece) {
			f.backwards = true
			break
		} else if err != nil {
			return err
		}
		f.shown = max(f.shown, f.chain.next)
	}
	return nil
}
