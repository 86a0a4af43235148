package drive

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

const (
	// maxInFlight keeps the lab within its file descriptors when nodes hang.
	// What it holds back is recorded as unsent, and counts as a miss.
	maxInFlight = 4096
	// A refused put is tried again at another node, as a publisher would, so
	// that the popular blobs exist. Only first tries count towards a limit.
	putTries = 4
	putPause = 3 * time.Second
	// readers read back at once, and pause between passes over what is left.
	readers     = 32
	readerPause = time.Second
)

// clients is what the load remembers. It grows with the run, by a few bytes a get.
type clients struct {
	inFlight  chan struct{}
	largeKeys sync.Map                  // scenario.Blob → call.Key; small ones are cheaper to hash again
	touched   sync.Map                  // touch → nothing
	opened    sync.Map                  // opening → nothing
	forgone   atomic.Pointer[blobRange] // the puts that a bounded fill did not get round to
}

type blobRange struct{ first, end scenario.Blob }

type touch struct {
	node int
	blob scenario.Blob
}

type opening struct {
	campus int
	blob   scenario.Blob
}

func (d *driver) key(b scenario.Blob) call.Key {
	if _, large := d.Size(b); !large {
		return d.Key(b)
	}
	key, ok := d.clients.largeKeys.Load(b)
	if !ok {
		key = d.Key(b)
		d.clients.largeKeys.Store(b, key)
	}
	return key.(call.Key)
}

// request makes the call that e describes, and records how it went.
func (d *driver) request(e record.Entry, t fleet.Target, do func() call.Answer) record.Entry {
	e.Node, e.Lag = t.Index, d.now()-e.At
	if _, large := d.Size(e.Blob); large {
		e.Flags |= record.Large
	}
	a := call.Answer{Outcome: record.Unsent}
	if e.Lag < record.Deadline {
		select {
		case d.clients.inFlight <- struct{}{}:
			a = do()
			<-d.clients.inFlight
		default:
		}
	}
	e.Wait = d.now() - e.At
	e.Outcome, e.N, e.IDs, e.Text = a.Outcome, a.N, a.IDs, a.Text
	if at, hit := d.fleet.HitSince(t.Node, e.At); hit {
		e.Flags |= record.Touched
		if at < e.At+record.Deadline {
			e.Flags |= record.Interrupted
		}
	}
	if d.ctx.Err() == nil {
		d.log.Add(e)
		d.progress.add(e)
	}
	return e
}

// firstTouch says whether the node had neither read nor put b until now.
func (d *driver) firstTouch(t fleet.Target, b scenario.Blob) bool {
	_, before := d.clients.touched.LoadOrStore(touch{t.Index, b}, nil)
	return !before
}

// get reads at the ready node that draw selects. A host with none has no clients.
func (d *driver) get(kind record.Kind, due time.Duration, wish scenario.Wish, draw uint32) record.Outcome {
	t, ok := d.fleet.Pick(draw)
	if !ok {
		return record.Unsent
	}
	b := d.BlobFor(wish, t.Campus)
	if kind == record.Get && d.likelyForgone(b) {
		b %= max(1, d.clients.forgone.Load().first)
	}
	key, e := d.key(b), record.Entry{Kind: kind, At: due, Blob: b}
	if !b.Absent() && d.firstTouch(t, b) {
		e.Flags = record.First
	}
	e = d.request(e, t, func() call.Answer { return t.Get(d.ctx, key) })
	if e.Outcome == record.OK && e.Flags.Has(record.Large) {
		d.noteOpened(due, opening{t.Campus, b})
	}
	return e.Outcome
}

func (d *driver) noteOpened(at time.Duration, o opening) {
	_, before := d.clients.opened.LoadOrStore(o, nil)
	if !before {
		d.log.Add(record.Entry{Kind: record.Opened, At: at, Blob: o.blob, N: int64(o.campus)})
	}
}

func (d *driver) gets(phase int) {
	r := d.Rand("gets", phase)
	d.poisson(r, phase, d.Rate(d.Phases[phase].Load.Gets), func(due time.Duration) func() {
		wish, draw := d.Choose(r, due), r.Uint32()
		return func() { d.get(record.Get, due, wish, draw) }
	})
}

func (d *driver) lookups(phase int) {
	r := d.Rand("lookups", phase)
	d.poisson(r, phase, d.Rate(d.Phases[phase].Load.Lookups), func(due time.Duration) func() {
		b, draw := -1-scenario.Blob(r.Int32N(1<<20)), r.Uint32() // a million places on the ring take three bytes
		return func() {
			if t, ok := d.fleet.Pick(draw); ok {
				d.request(record.Entry{Kind: record.Lookup, At: due, Blob: b}, t, func() call.Answer { return t.Lookup(d.ctx, d.Key(b)) })
			}
		}
	})
}

func (d *driver) puts(phase int) {
	from, to := d.Span(phase)
	turns := make(chan struct{}, int(math.Ceil(d.Rate(d.Phases[phase].Load.PutsInFlight))))
	for b, end := d.Due(max(from, d.begun)), d.Due(to); b < end; b++ {
		if int(b)%d.Hosts != d.Host {
			continue
		}
		due := d.PutTime(phase, b)
		if !d.sleepUntil(due) {
			return
		}
		if cap(turns) == 0 {
			d.tasks.Go(func() { d.put(due, b) })
			continue
		}
		select {
		case turns <- struct{}{}:
		case <-time.After(to - d.now()):
			d.clients.forgone.Store(&blobRange{b, end})
			return
		}
		d.tasks.Go(func() {
			d.put(d.now(), b)
			<-turns
		})
	}
}

// likelyForgone says whether b is as late in a bounded fill as those that this host did not get round to.
func (d *driver) likelyForgone(b scenario.Blob) bool {
	r := d.clients.forgone.Load()
	return r != nil && r.first <= b && b < r.end
}

func (d *driver) put(due time.Duration, b scenario.Blob) {
	body, key := d.Bytes(b), d.key(b)
	r := rand.New(rand.NewPCG(d.Seed, uint64(b)))
	e := record.Entry{Kind: record.Put, At: due, Blob: b}
	for range putTries {
		if t, ok := d.fleet.Pick(r.Uint32()); ok {
			d.firstTouch(t, b)
			if ack := d.request(e, t, func() call.Answer { return t.Put(d.ctx, key, body) }); ack.Outcome == record.OK {
				d.ambush(ack)
				d.probe(ack, key)
				return
			}
			e.Flags = record.Again
		}
		if e.At = d.now() + putPause; !d.sleepUntil(e.At) {
			return
		}
	}
}

// probe reads the disks of those holders that are on this host.
func (d *driver) probe(ack record.Entry, key call.Key) {
	for _, id := range ack.IDs {
		t, ok := d.fleet.Find(id)
		if !ok {
			continue
		}
		probe := record.Entry{Kind: record.Probe, At: d.now(), Blob: ack.Blob}
		if _, hit := d.fleet.HitSince(t.Node, ack.At); hit {
			probe.Flags = record.Touched
		}
		d.request(probe, t, func() call.Answer { return t.Local(d.ctx, key) })
	}
}

// readBack reads this host's part of all earlier blobs, until each has had a
// final answer or the phase ends. It cannot know which were acknowledged.
func (d *driver) readBack(phase int) {
	var likely, unlikely []scenario.Blob // a 404 is dear, and must not take the time of the others
	for _, b := range d.ReadBack(phase) {
		if d.likelyForgone(b) {
			unlikely = append(unlikely, b)
		} else {
			likely = append(likely, b)
		}
	}
	_, to := d.Span(phase)
	d.readUntil(to, append(likely, unlikely...))
}

// readUntil reads blobs, again and again while the answer is not final.
func (d *driver) readUntil(end time.Duration, left []scenario.Blob) {
	var draws atomic.Uint32 // takes the nodes in turn
	for len(left) > 0 && d.now() < end {
		var mu sync.Mutex
		var again []scenario.Blob
		inParallel(readers, left, func(b scenario.Blob) {
			if d.now() >= end || d.ctx.Err() != nil {
				return
			}
			if o := d.get(record.ReadBack, d.now(), scenario.Wish{Blob: b}, draws.Add(1)); o != record.OK && o != record.NotFound {
				mu.Lock()
				again = append(again, b)
				mu.Unlock()
			}
		})
		if left = again; !d.sleepUntil(d.now() + readerPause) {
			return
		}
	}
}
