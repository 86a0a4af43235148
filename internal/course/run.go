package course

import (
	"context"
	"hash"
	"io"
	"sync"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

const (
	// A reader that has read n bytes in a row is likely to want as many again, so it reads ahead
	// by a multiple of n. A probe of a file's head or tail then costs one part.
	readAheadFactor = 8
	readAheadAfter  = 256 << 10
	// readAheadBytes bounds what all of a Library's readers hold ahead, for paused players keep
	// theirs. A reader that finds no room still gets the part that it needs.
	readAheadBytes = 4 * windowBytes
	// averagePart is the room that a part read ahead is charged, before its size is known.
	averagePart = manifest.MaxPartSize / 2
	mostAhead   = windowBytes / averagePart
)

// A transfer is a part on its way.
type transfer struct {
	Span
	from, to int64 // what is wanted of it. These and ready are offsets in the file
	isAhead  bool  // it was started before it was needed, and holds room for one part in library.readAhead

	// Under the run's lock:
	forwards bool
	excerpt  blob.Excerpt // if it comes forwards
	ready    int64        // how far that reaches
	arrived  bool         // its get is over
	ended    bool         // and so are its checks

	// These may be read once it has ended, or done is closed.
	done chan struct{}
	body Body
	sum  hash.Cloner // of the file up to its end, or nil if that is not being checked
	err  error
}

// abandon is release for a part that may not have ended. A get that waits for a disk must not hold the reader up.
func (t *transfer) abandon() {
	select {
	case <-t.done:
		t.release()
	default:
		go t.release()
	}
}

func (t *transfer) release() {
	<-t.done
	if t.body.release(); t.excerpt != nil {
		t.excerpt.Close()
	}
}

// A run is a stretch of reading without a seek. Its depth is how many parts it has ahead of the reader,
// and its width how many of them may be on the wire at once.
type run struct {
	library  *Library
	file     manifest.Entry
	local    io.ReaderAt
	steady   bool
	forwards bool // where its parts can
	summed   bool // it checks the file's sum, and so needs whole parts
	short    bool // it is to end so soon that all its parts are wanted at once
	from     int64
	began    time.Time
	ctx      context.Context
	cancel   context.CancelFunc

	starter sync.WaitGroup

	mu                      sync.Mutex
	changed                 sync.Cond
	until                   int64
	read                    int64
	toCome                  int64       // the bytes that are wanted of the parts on the wire
	queue                   []*transfer // that the reader has yet to take
	latest                  *transfer   // the last that was started
	asked, started, arrived int         // counts of parts: the reader asks for each in turn
	over                    bool        // no more will be started
}

// newRun begins at the reader's offset. sum is that of all before it, or nil.
func newRun(reader *Reader, sum hash.Cloner) *run {
	r := &run{library: reader.library, file: reader.file, local: reader.Local, steady: reader.Steady, until: reader.file.Size, began: time.Now()}
	offset := reader.offset
	r.from = offset
	r.forwards, r.summed = reader.Forwards && r.library.Watch != nil && r.local == nil, sum != nil
	if reader.Until > offset {
		r.until, r.short = min(reader.Until, r.until), reader.Until-offset <= manifest.MaxPartSize
	}
	r.changed.L = &r.mu
	r.latest = &transfer{sum: sum, done: make(chan struct{})}
	close(r.latest.done)
	r.ctx, r.cancel = context.WithCancel(reader.ctx)
	r.starter.Go(func() { r.startInTurn(offset) })
	return r
}

// take returns the next part, which may still be on its way, or nil if there is none.
func (r *run) take() (t *transfer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.asked++
	for r.changed.Broadcast(); len(r.queue) == 0; r.changed.Wait() {
		if r.over {
			return nil
		}
	}
	t, r.queue[0], r.queue = r.queue[0], nil, r.queue[1:]
	r.giveRoomBack(t.isAhead)
	if t.Offset >= r.until { // the caller reads on after all
		r.until, r.short = r.file.Size, false
	}
	return t
}

// consumed notes that the caller took n more bytes.
func (r *run) consumed(n int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.read += n
	if r.wantsAhead() {
		r.changed.Broadcast()
	}
}

func (r *run) depth() int {
	switch {
	case r.short:
		return mostAhead
	case r.read < readAheadAfter:
		return 0
	}
	return int(min(r.read*readAheadFactor/averagePart, mostAhead*Widening(r.read, r.began)))
}

// width doubles with each round trip, as in TCP's slow start. So the first parts after a seek have the link to themselves.
func (r *run) width() int {
	if r.steady || r.short {
		return r.depth() + 1
	}
	return max(1, r.arrived)
}

func (r *run) wantsAhead() bool {
	if r.latest.forwards {
		return r.started-max(r.asked, 1) < max(r.depth(), 1) && r.toCome < r.lead() && r.latest.End() < r.until
	}
	return r.started-r.asked < r.depth() && r.started-r.arrived < r.width() && r.latest.End() < r.until
}

// startInTurn starts each part when it is due. It has a goroutine to itself, for it may have to wait for a list of them.
func (r *run) startInTurn(offset int64) {
	isAhead := false
	for span, err := range r.library.Spans(r.ctx, r.file, offset) {
		r.start(&transfer{Span: span, err: err, done: make(chan struct{}), isAhead: isAhead})
		var isDue bool
		isDue, isAhead = r.awaitTurn()
		if !isDue {
			break
		}
	}
	r.giveRoomBack(isAhead)
	r.change(func() { r.over = true })
}

// awaitTurn returns when the next part is needed, or has been given room ahead of that, or the run is over.
func (r *run) awaitTurn() (isDue, isAhead bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; !r.over && r.latest.End() < r.file.Size; r.changed.Wait() {
		if r.asked > r.started {
			return true, false
		}
		if r.wantsAhead() && r.library.readAhead.TryAcquire(averagePart) {
			return true, true
		}
	}
	return false, false
}

func (r *run) start(t *transfer) {
	before, forwards := r.latest, r.goesForwards(t.Span)
	r.change(func() {
		t.from, t.to, t.forwards = t.Offset, t.End(), forwards
		if forwards && !r.summed {
			t.from = max(t.from, r.from)
		}
		if forwards && r.until > t.Offset {
			t.to = min(t.to, r.until)
		}
		t.ready, r.toCome = t.from, r.toCome+t.to-t.from
		r.latest, r.queue, r.started = t, append(r.queue, t), r.started+1
	})
	go func() {
		defer close(t.done)
		defer r.change(func() { t.ended = true })
		if t.err == nil && forwards {
			t.body, t.err = r.openForwards(t)
		} else if t.err == nil {
			t.body, t.err = r.open(t.Span)
		}
		r.change(func() { r.toCome, r.arrived, t.arrived = r.toCome-(t.to-t.ready), r.arrived+1, true })
		<-before.done
		if t.err == nil && t.body.ReadSeekCloser != nil && before.err == nil && before.sum != nil {
			t.sum, t.err = r.extend(before.sum, t)
		}
	}()
}

func (r *run) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply()
	r.changed.Broadcast()
}

func (r *run) giveRoomBack(hasRoom bool) {
	if hasRoom {
		r.library.readAhead.Release(averagePart)
	}
}

func (r *run) open(span Span) (Body, error) {
	if r.local != nil {
		if body, sound := span.ReadIn(r.local); sound {
			return body, CheckKey(r.ctx, r.library.store, span.Key)
		}
	}
	return r.library.openPart(r.ctx, span)
}

// extend returns the sum of the file up to the end of a part. It fails if that is the file's end, and the sum is wrong.
func (r *run) extend(before hash.Cloner, p *transfer) (hash.Cloner, error) {
	sum, err := before.Clone() // the part may have to be got again
	if err == nil {
		err = p.body.writeTo(sum)
	}
	if err != nil || p.End() < r.file.Size {
		return sum, err
	}
	return sum, r.library.proofs.judge(r.file, blob.Key(sum.Sum(nil)))
}

func (r *run) close() {
	r.cancel()
	r.change(func() { r.over = true })
	r.starter.Wait()
	for _, t := range r.queue {
		r.giveRoomBack(t.isAhead)
		t.abandon()
	}
}
