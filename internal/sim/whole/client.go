package whole

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
	"driftwood/internal/tag"
)

// Blob is the truth about one blob.
type Blob struct {
	Key   blob.Key
	Size  int64
	Acked bool
	Sound int // copies with the right bytes, on the disks of machines up or down

	w         *World
	number    int
	body      []byte
	ackedAt   time.Duration // the first time
	holders   []*Machine    // of copies, sound or not
	changedAt time.Duration // when those last did
	safeAt    time.Duration // when it last had three sound copies
	syncedBy  []ring.ID     // all who have ever had a sound copy
	destroyed []peer.Time
	lost      bool
	sleepers  []*Machine // see AwaitsMorning
	recorders []recorder
	lists     []listing
	acks      []ack
	takedowns []*order
	wants     []want
	editions  []*Edition
	markers   []recorder // of its record as freed
	wasFreed  bool
	expired   []time.Duration // when a holder deleted a copy whose tags were dead
	struck    []strike
}

// NewBlob makes up a blob, which nobody has until it is put.
func (w *World) NewBlob(size int64) *Blob {
	body := binary.BigEndian.AppendUint64(nil, w.Rand.Uint64())
	b := &Blob{Key: blob.KeyOf(body), Size: size, w: w, number: len(w.Blobs), body: body}
	w.Blobs, w.byKey[b.Key], w.byAlias[partition.Fallback(b.Key)] = append(w.Blobs, b), b, b
	return b
}

func (b *Blob) String() string { return fmt.Sprintf("blob %.6s", b.Key) }

// Holders lists the machines, up or down, that have a copy which they have not found to be bad.
func (b *Blob) Holders() []*Machine { return slices.Clone(b.holders) }

func (b *Blob) noteSynced(m *Machine) {
	if m.hasSound(b) && !slices.Contains(b.syncedBy, m.ID) {
		b.syncedBy = append(b.syncedBy, m.ID)
	}
}

// Answer is how a client's call ended. A call to a node that dies first gets none.
type Answer struct {
	Err  error
	Wait time.Duration
	Hops int // of a get; zero if the node had the blob itself
	From blobs.Source
}

// never is how long after its limit a call has still not been answered, if it counts as forgotten.
const never = 2 * time.Minute

// call times a client's call, which must be answered once, and in time unless the node is paused.
func (m *Machine) call(verb string, b *Blob, done func(Answer)) (answer func(Answer)) {
	const limit, crawlRate = 10 * time.Second, 512 << 10
	w, p, began, answered := m.w, m.Process, m.w.now, false
	w.clientsUntil = w.now + clientsLinger
	w.After(limit+timeFor(b.Size, crawlRate), func() {
		if answered || p.dead {
			return
		}
		if w.Punctual {
			p.awaitOverdue(&answered, fmt.Sprintf("the %s of %v", verb, b))
		}
		if p.paused || p.resumedAt >= began {
			return
		}
		if w.Late++; w.Punctual {
			w.Miss(AnswerInTime, "%v has not answered the %s of %v after %v", m, verb, b, w.now-began)
		}
	})
	return func(a Answer) {
		if answered {
			w.Break(OneAnswer, "%v answered the %s of %v twice", m, verb, b)
		}
		answered, a.Wait = true, w.now-began
		w.Tell("%v ends the %s of %v after %.3f s: %v", m, verb, b, a.Wait.Seconds(), a.Err)
		w.After(0, func() { done(a) })
	}
}

// awaitOverdue watches a call that is past its limit, until it is answered or its node dies.
func (p *Process) awaitOverdue(answered *bool, call string) {
	w, since := p.m.w, p.m.w.now
	w.Overdue++
	var look func()
	look = func() {
		switch {
		case *answered || p.dead:
			w.Overdue--
		case !p.paused && w.now-max(since, p.resumedAt) >= never:
			w.Break(OneAnswer, "%v has never answered %s", p.m, call)
		default:
			w.After(time.Second, look)
		}
	}
	look()
}

// Put has a running node put a blob, and judges its answer.
func (m *Machine) Put(b *Blob, done func(Answer)) { m.PutFor(b, tag.Claim{}, done) }

// PutFor is Put for a blob that may be wanted for a course.
func (m *Machine) PutFor(b *Blob, claim tag.Claim, done func(Answer)) {
	p, answer, began := m.Process, m.call("put", b, done), m.w.now
	p.bodies.spooled = append(p.bodies.spooled, b)
	p.accept(func(now peer.Time) {
		p.Put(now, b.Key, b.Size, false, blobs.Aim{Claim: claim}, func(_ peer.Time, holders []ring.ID, err error) {
			i := slices.Index(p.bodies.spooled, b)
			p.bodies.spooled = slices.Delete(p.bodies.spooled, i, i+1)
			if err == nil {
				m.w.judgeAck(p, b, holders, began)
				m.w.judgeTagsOfAck(m, b, claim, began)
			}
			answer(Answer{Err: err})
		})
	})
}

// Has reports whether a running node could serve b without asking anybody.
func (m *Machine) Has(b *Blob) bool { return bytes.Equal(m.Process.bodies.kept(b.Key), b.body) }

// Get has a running node get a blob, and judges its answer.
func (m *Machine) Get(b *Blob, done func(Answer)) {
	p, answer, acked := m.Process, m.call("get", b, done), b.Acked
	get, banned, wants := p.inquire(b), m.HasTakedown(b), b.liveWants()
	judge := func(a Answer) {
		get.end()
		switch {
		case errors.Is(a.Err, env.ErrNotFound) && acked:
			m.w.judgeDenial(get)
		case env.InGap(a.Err):
			m.w.judgeGap(get, a.Err)
		}
		m.judgeTakedown(b, banned, a.Err)
		m.w.judgeFreedAnswer(m, b, wants, a.Err)
		answer(a)
	}
	p.Do(func(began peer.Time) {
		catchUp := p.CatchUpOn
		if m.Has(b) && !m.Stores(b) {
			catchUp = p.CatchUpOnCached
		}
		catchUp(began, b.Key, func(_ peer.Time, err error) {
			if err != nil || m.Has(b) {
				judge(Answer{Err: err})
			} else {
				p.search(b, began+due.Limit, judge)
			}
		})
	})
}

// search has the network searched for a blob, and judges the bytes.
func (p *Process) search(b *Blob, deadline peer.Time, done func(Answer)) {
	reader := &core.Reader{Key: b.Key, Class: admission.Get, Deadline: deadline, Done: func(_ peer.Time, got blobs.Got) {
		if got.Err == nil && !bytes.Equal(got.Body.(handle), b.body) {
			p.m.w.Break(RightBytes, "%v returned wrong bytes for %v", p.m, b)
		}
		done(Answer{Err: got.Err, Hops: got.Hops, From: got.From})
	}}
	p.accept(func(now peer.Time) { p.Get(now, reader) })
}

// accept is Do for a client's call.
func (p *Process) accept(call func(now peer.Time)) {
	p.inTurn(label{Cause: Calls}, func() {
		p.m.charge(callCost)
		p.Do(call)
	})
}

// InReach reports whether a machine can exchange datagrams with a running one that has a sound copy of b.
func (m *Machine) InReach(b *Blob) bool {
	return slices.ContainsFunc(b.holders, func(h *Machine) bool {
		return h.Running() && h.hasSound(b) && !m.w.severed(m, h) && !m.w.severed(h, m)
	})
}
