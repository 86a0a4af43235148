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

// A part is a span with its bytes.
type part struct {
	Span
	body Body
	sum  hash.Cloner // of the file up to its end, or nil if that is not being checked
}

// A transfer is a part on its way. Its fields may be read once done is closed.
type transfer struct {
	part
	err     error
	done    chan struct{}
	isAhead bool // it was started before it was needed, and holds room for one part in library.readAhead
}

// A run is a stretch of reading without a seek. Its depth is how many parts it has ahead of the reader,
// and its width how many of them may be on the wire at once.
type run struct {
	library *Library
	file    manifest.Entry
	local   io.ReaderAt
	steady  bool
	short   bool // it is to end so soon that all its parts are wanted at once
	began   time.Time
	ctx     context.Context
	cancel  context.CancelFunc

	starter sync.WaitGroup

	mu                      sync.Mutex
	changed                 sync.Cond
	until                   int64
	read                    int64
	queue                   []*transfer // that the reader has yet to take
	latest                  *transfer   // the last that was started
	asked, started, arrived int         // counts of parts: the reader asks for each in turn
	over                    bool        // no more will be started
}

// newRun begins at the reader's offset. sum is that of all before it, or nil.
func newRun(reader *Reader, sum hash.Cloner) *run {
	r := &run{library: reader.library, file: reader.file, local: reader.Local, steady: reader.Steady, until: reader.file.Size, began: time.Now()}
	offset := reader.offset
	if reader.Until > offset {
		r.until, r.short = min(reader.Until, r.until), reader.Until-offset <= manifest.MaxPartSize
	}
	r.changed.L = &r.mu
	r.latest = &transfer{part: part{sum: sum}, done: make(chan struct{})}
	close(r.latest.done)
	r.ctx, r.cancel = context.WithCancel(reader.ctx)
	r.starter.Go(func() { r.startInTurn(offset) })
	return r
}

// take waits for the next part.
func (r *run) take() (_ part, wasAhead bool, _ error) {
	t := r.dequeue()
	if t == nil {
		return part{}, false, io.ErrUnexpectedEOF
	}
	defer r.giveRoomBack(t.isAhead)
	<-t.done
	return t.part, t.isAhead, t.err
}

func (r *run) dequeue() (t *transfer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.asked++
	for r.changed.Broadcast(); len(r.queue) == 0; r.changed.Wait() {
		if r.over {
			return nil
		}
	}
	t, r.queue[0], r.queue = r.queue[0], nil, r.queue[1:]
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
	return r.started-r.asked < r.depth() && r.started-r.arrived < r.width() && r.latest.End() < r.until
}

// startInTurn starts each part when it is due. It has a goroutine to itself, for it may have to wait for a list of them.
func (r *run) startInTurn(offset int64) {
	isAhead := false
	for span, err := range r.library.Spans(r.ctx, r.file, offset) {
		r.start(&transfer{part: part{Span: span}, err: err, done: make(chan struct{}), isAhead: isAhead})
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
	before := r.latest
	r.change(func() { r.latest, r.queue, r.started = t, append(r.queue, t), r.started+1 })
	go func() {
		defer close(t.done)
		if t.err == nil {
			t.body, t.err = r.open(t.Span)
		}
		r.change(func() { r.arrived++ })
		<-before.done
		if t.err == nil && before.err == nil && before.sum != nil {
			t.sum, t.err = r.extend(before.sum, t.part)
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
		data := make([]byte, span.Size)
		if _, err := r.local.ReadAt(data, span.Offset); err == nil && blob.KeyOf(data) == span.Key {
			return bodyOf(data), CheckKey(r.ctx, r.library.store, span.Key)
		}
	}
	return r.library.openPart(r.ctx, span)
}

// extend returns the sum of the file up to the end of a part. It fails if that is the file's end, and the sum is wrong.
func (r *run) extend(before hash.Cloner, p part) (hash.Cloner, error) {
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
		go func() { // a get that waits for a disk must not hold the reader up
			<-t.done
			t.body.release()
		}()
	}
}
