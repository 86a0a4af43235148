package rehearsal

import (
	"errors"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// A refused put, or a read-back, is tried again as the lab does.
const tries, pause = 4, 3 * time.Second

func (p *play) blob(b scenario.Blob) *whole.Blob {
	if p.blobs[b] == nil {
		size, _ := p.Size(b)
		p.blobs[b] = p.world.NewBlob(int64(size))
	}
	return p.blobs[b]
}

// anyReady is nil if no node is ready.
func (p *play) anyReady() *node { return p.nodes[p.world.Pick((*whole.Machine).Serving)] }

// request makes the call that e describes and records its answer. After a 503 it has so many more tries, each at any node.
func (p *play) request(n *node, e record.Entry, more int) {
	if n == nil {
		return
	}
	e.At = p.world.Now()
	if _, large := p.Size(e.Blob); large {
		e.Flags |= record.Large
	}
	if !n.read[e.Blob] {
		n.read[e.Blob], e.Flags = true, e.Flags|record.First
	}
	call, hits, holders := n.Get, n.hits, p.blob(e.Blob).Holders()
	if e.Kind == record.Put {
		call = n.Put
	}
	call(p.blob(e.Blob), func(a whole.Answer) {
		answered := withAnswer(e, a)
		if n.hits != hits {
			answered.Flags |= record.Touched | record.Interrupted
		}
		p.note(n, answered)
		if a.Err != nil || a.Wait > record.Deadline {
			p.noteCopies(e, holders)
		}
		if answered.Outcome == record.RetryLater && more > 0 {
			e.Flags = record.Again
			p.world.After(pause, func() { p.request(p.anyReady(), e, more-1) })
		}
	})
}

func withAnswer(e record.Entry, a whole.Answer) record.Entry {
	e.Wait, e.N = a.Wait, int64(a.Hops)
	switch {
	case errors.Is(a.Err, env.ErrNotFound):
		e.Outcome = record.NotFound
	case a.Err != nil:
		e.Outcome, e.Text = record.RetryLater, a.Err.Error()
	case e.Kind == record.Put:
		e.N = 3 // holders: the world stops at an acknowledgement with fewer
	}
	return e
}

func (p *play) get() {
	if n := p.anyReady(); n != nil {
		p.request(n, record.Entry{Kind: record.Get, Blob: p.BlobFor(p.Choose(p.world.Rand, p.world.Now()), n.Campus)}, 0)
	}
}

func (p *play) puts(phase int) {
	from, to := p.Span(phase)
	for b, end := p.Due(from), p.Due(to); b < end; b++ {
		p.world.After(p.PutTime(phase, b)-from, func() { p.request(p.anyReady(), record.Entry{Kind: record.Put, Blob: b}, tries-1) })
	}
}

// readBack reads every earlier blob, in the first half of the phase.
func (p *play) readBack(phase int) {
	if p.Phases[phase].Expect.ReadBack == 0 {
		return
	}
	from, to := p.Span(phase)
	for b := range p.Due(from) {
		p.world.After(p.world.Between(0, (to-from)/2), func() { p.request(p.anyReady(), record.Entry{Kind: record.ReadBack, Blob: b}, tries-1) })
	}
}

// noteCopies records where a blob's copies are, so that the checker can tell whether a get that missed had one in reach.
func (p *play) noteCopies(get record.Entry, holders []*whole.Machine) {
	for _, m := range holders {
		p.note(p.nodes[m], record.Entry{Kind: record.Holds, At: get.At, Blob: get.Blob})
	}
}

// census counts the copies of a sample of blobs.
func (p *play) census(phase int) {
	from, _ := p.Span(phase)
	for _, b := range p.Census(phase) {
		for _, m := range p.blob(b).Holders() {
			if m.Running() {
				p.note(p.nodes[m], record.Entry{Kind: record.Copies, At: from, Blob: b, N: 1})
			}
		}
	}
}
