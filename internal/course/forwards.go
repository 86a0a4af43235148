package course

import (
	"context"
	"sync/atomic"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/held"
)

// A part that has a proof can come forwards: only the stretch that is wanted, in the reader's order, and each step
// is handed out as soon as it has matched the proof. journal/decisions/verified-ranges.md has the reasons.

const (
	// The next part is begun while leadTime's worth of bytes are still to come, which hides its search.
	// Any sooner, it would only take the link from bytes that are needed first.
	leadTime = time.Second
	// leastLead is two blocks. firstLead is less than a part, so that the part after a seek is the first to end, and has the link.
	leastLead, firstLead = 2 * blob.BlockSize, 768 << 10
	// A part that comes backwards, as from a relay, shows all at once at its end. So a range that grows by over longestLeap shows no rate.
	longestLeap = 4 * blob.BlockSize
	// At fastRate a whole part takes half a second. Whoever reads a whole file then gains nothing by going forwards, which hashes twice.
	fastRate = 4 << 20
)

// A gauge has the rate at which a part last came forwards.
type gauge struct{ latest atomic.Pointer[reading] }

type reading struct {
	rate float64 // bytes a second
	at   time.Time
}

// note ignores a stretch so short that one burst would decide it.
func (g *gauge) note(bytes int64, since time.Time) {
	if took := time.Since(since); took > 0 && (bytes >= 8*blob.BlockSize || took >= leadTime/4) {
		g.latest.Store(&reading{float64(bytes) / took.Seconds(), time.Now()})
	}
}

func (g *gauge) rate() (_ float64, known bool) {
	if r := g.latest.Load(); r != nil && time.Since(r.at) < remembered {
		return r.rate, true
	}
	return 0, false
}

// goesForwards decides for the part that is about to be started.
func (r *run) goesForwards(span Span) bool {
	rate, _ := r.library.gauge.rate()
	return r.forwards && span.Proof != blob.Proof{} && (!r.steady || rate < fastRate)
}

// lead is how few bytes must be left to come before the next part is begun.
func (r *run) lead() int64 {
	rate, known := r.library.gauge.rate()
	lead := max(int64(rate*leadTime.Seconds()), leastLead)
	if !known || r.arrived == 0 && lead > firstLead {
		return firstLead
	}
	return lead
}

// openForwards returns no body if less than the whole part was wanted, and that has come.
func (r *run) openForwards(t *transfer) (Body, error) {
	if err := CheckKey(held.InMemory(r.ctx), r.library.store, t.Key); err != nil { // what is here already takes no get
		return Body{}, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	wanted := blob.Range{Claim: blob.Claim{Key: t.Key, Size: t.Size, Proof: t.Proof}, From: t.from - t.Offset, To: t.to - t.Offset}
	var first, last int64
	var firstAt time.Time
	excerpt, ok := r.library.Watch(wanted, func(ready int64) {
		if firstAt.IsZero() || ready-last > longestLeap {
			first, firstAt = ready, time.Now()
		}
		last = ready
		r.library.gauge.note(ready-first, firstAt)
		r.change(func() { r.grow(t, t.Offset+ready) })
		if ready == wanted.To && wanted.To-wanted.From < t.Size {
			cancel()
		}
	})
	r.change(func() {
		if t.forwards = ok; ok {
			t.excerpt = excerpt
		}
	})
	var body Body
	began, had := time.Now(), r.readyOf(t)
	err := ctx.Err()
	if err == nil {
		body, err = r.library.openPart(ctx, t.Span)
	}
	if err == nil && ok && float64(t.to-had) >= fastRate*time.Since(began).Seconds() { // from a relay it shows all at once
		r.library.gauge.note(t.to-had, began)
	}
	if err != nil && ctx.Err() != nil && r.ctx.Err() == nil {
		return Body{}, nil
	}
	return body, err
}

// grow needs the run's lock.
func (r *run) grow(t *transfer, ready int64) {
	if !t.arrived {
		r.toCome, t.ready = r.toCome-(ready-t.ready), ready
	}
}

func (r *run) readyOf(t *transfer) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return t.ready
}

func (r *run) hasEnded(t *transfer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return t.ended
}

// readAt waits for a transfer to have the byte at an offset in the file. Its last byte always waits for its end,
// and so for the checks of a whole part and of the file's sum.
func (r *run) readAt(t *transfer, p []byte, offset int64) (int, error) {
	r.mu.Lock()
	for !t.ended && (t.excerpt == nil || offset >= min(t.ready, t.to-1)) {
		r.changed.Wait()
	}
	ended, ready := t.ended, min(t.ready, t.to-1)
	r.mu.Unlock()
	switch {
	case !ended:
	case t.err != nil:
		return 0, t.err
	case t.body.ReadSeekCloser != nil:
		return t.body.readAt(p, offset-t.Offset)
	default:
		ready = t.to
	}
	n, err := t.excerpt.ReadAt(p[:min(int64(len(p)), ready-offset)], offset-t.Offset)
	t.Secret.Crypt(p[:n], offset-t.Offset)
	return n, brokeOff(err)
}
