package whole

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// A transfer is the model of a transport: each source sends the next piece of the body as soon as it
// has sent its last, and at the end doubles a piece that another is slow with. Links are first come,
// first served. There is no congestion control, and a lost datagram does not slow a body.
type transfer struct {
	p     *Process
	blob  *Blob
	size  int64 // as offered, which may be a lie
	cause label
	done  func(now peer.Time, content []byte, result env.Fetched)

	pieces   []piece
	received int64
	sources  int // that are sending
	shares   []env.Share
	over     bool
}

type piece struct {
	asked   int
	arrived bool
}

const (
	laptopRate, labRate = 100e6 / 8, 1e9 / 8 // bytes a second, each way
	dripRate            = 2 << 10
	pieceSize           = 256 << 10
	// stallTime is how long a source may send nothing before it is given up.
	stallTime = time.Second
	// As in the real node, no transfer for a put lasts longer than these allow.
	transferGrace, slowestRate = 30 * time.Second, 16 << 10
)

var errStalled, errCancelled = errors.New("no source is sending"), errors.New("cancelled")

// pipe is one direction of a machine's link.
type pipe struct {
	rate   int64
	freeAt peer.Time
}

// carry queues bytes that are ready at the given time, and returns when they will have passed.
func (p *pipe) carry(ready peer.Time, size int64) peer.Time {
	p.freeAt = max(p.freeAt, ready) + timeFor(size, p.rate)
	return p.freeAt
}

func timeFor(size, rate int64) time.Duration { return time.Duration(size * int64(time.Second) / rate) }

func newTransfer(p *Process, b *Blob, size int64, done func(peer.Time, []byte, env.Fetched)) *transfer {
	return &transfer{p: p, blob: b, size: size, done: done, pieces: make([]piece, max(1, (size+pieceSize-1)/pieceSize))}
}

func (t *transfer) begin(first env.Source, purpose env.Purpose) {
	if purpose == env.ForPut {
		t.p.m.w.After(transferGrace+timeFor(t.size, slowestRate), t.Cancel)
	}
	t.Add(first)
}

func (t *transfer) Received() int64 { return t.received }

func (t *transfer) Cancel() { t.end(nil, errCancelled) }

func (t *transfer) Add(source env.Source) {
	w := t.p.m.w
	if len(source.Body) > 0 && bytes.Equal(source.Body, t.blob.body) {
		t.share(source.ID).Bytes = t.size
		t.end(t.blob.body, nil)
		return
	}
	t.sources++
	if from := w.byAddr[source.Addr]; from != nil && from.addr == source.Addr && from.ID == source.ID && from != t.p.m {
		t.p.m.chargeFor(t.cause, bodyCost)
		w.After(2*delay(from, t.p.m), func() { from.Process.inTurn(t.cause, func() { t.open(from) }) })
	} else {
		w.After(time.Millisecond, t.dropSource)
	}
}

func (t *transfer) dropSource() {
	t.sources--
	switch {
	case t.sources > 0:
	case slices.ContainsFunc(t.shares, func(s env.Share) bool { return s.Fault == env.Lied }):
		t.end(nil, env.ErrWrongBytes)
	default:
		t.end(nil, errStalled)
	}
}

func (t *transfer) share(id ring.ID) *env.Share {
	i := slices.IndexFunc(t.shares, func(s env.Share) bool { return s.ID == id })
	if i < 0 {
		i, t.shares = len(t.shares), append(t.shares, env.Share{ID: id})
	}
	return &t.shares[i]
}

func (t *transfer) connected(from *Machine) bool {
	to := t.p.m
	return from.Running() && !from.w.severed(from, to) && !from.w.severed(to, from)
}

func (t *transfer) open(from *Machine) {
	if !t.over {
		from.charge(bodyCost)
		t.pull(from)
	}
}

// pull has a source send the piece that the fewest have been asked for.
func (t *transfer) pull(from *Machine) {
	w := from.w
	if t.over || t.p.dead {
		return
	}
	var content []byte
	if t.connected(from) {
		content = from.Process.bodies.serve(t.blob)
	}
	if content == nil {
		w.After(stallTime, t.dropSource)
		return
	}
	var next *piece
	for i := range t.pieces {
		if p := &t.pieces[i]; !p.arrived && (next == nil || p.asked < next.asked) {
			next = p
		}
	}
	next.asked++
	size := t.size / int64(len(t.pieces))
	arrival := w.now + timeFor(size, dripRate)
	if from.Conduct != Drips {
		arrival = max(from.uplink.carry(w.now, size), t.p.m.downlink.carry(w.now, size), w.haul(from, t.p.m, size, t.cause))
	}
	w.After(arrival-w.now, func() {
		if t.connected(from) && !next.arrived {
			if !bytes.Equal(content, t.blob.body) || t.size != t.blob.Size || w.Chance(w.Garbling) {
				t.share(from.ID).Fault = env.Lied
				t.dropSource()
				return
			}
			t.take(next, from)
		}
		t.pull(from)
	})
}

func (t *transfer) take(p *piece, from *Machine) {
	size := t.size / int64(len(t.pieces))
	p.arrived, t.received = true, t.received+size
	t.share(from.ID).Bytes += size
	if !slices.ContainsFunc(t.pieces, func(p piece) bool { return !p.arrived }) {
		t.end(t.blob.body, nil)
	}
}

func (t *transfer) end(content []byte, err error) {
	if !t.over {
		t.over = true
		result := env.Fetched{Err: err, Shares: slices.Clone(t.shares)}
		t.p.later(0, func(now peer.Time) { t.done(now, content, result) })
	}
}
