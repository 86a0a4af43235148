package whole

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// A transfer is the model of a transport: each source sends the next piece that it has as soon as it
// has sent its last, and at the end doubles a piece that another is slow with. Links are first come,
// first served. There is no congestion control, and a lost datagram does not slow a body.
type transfer struct {
	p       *Process
	blob    *Blob
	body    *arrival
	purpose env.Purpose
	cause   label
	done    func(peer.Time, env.Fetched)

	asked    []uint8 // how many sources are sending each piece
	received int64
	movedAt  time.Duration // when a piece last came, or a source was added
	sources  int           // that have not been given up
	streams  []*stream
	shares   []env.Share
	over     bool
}

// A stream is one source's part in a transfer.
type stream struct {
	*transfer
	from     *Machine
	patience time.Duration
	reads    *arrival // what it keeps in the source's hand
	waitsAt  *arrival
	dropped  bool
	turn     int // only the latest call of pullAfter counts
}

const (
	laptopRate, labRate = 100e6 / 8, 1e9 / 8 // bytes a second, each way
	dripRate            = 2 << 10
	// usualPatience is how long a source may give no sign of life, and stallTime how long all may only wait.
	usualPatience, stallTime = time.Second, 6 * time.Second
	// As in the real node, no transfer for a put lasts longer than these allow.
	transferGrace, slowestRate = 30 * time.Second, 16 << 10
)

var (
	errStalled   = errors.New("no source is sending")
	errCancelled = errors.New("cancelled")
	errOtherSize = errors.New("the body has another size")
)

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

func (t *transfer) Received() int64 { return t.received }

func (t *transfer) Trails() bool {
	return t.received > 0 && slices.ContainsFunc(t.asked, func(senders uint8) bool { return senders > 0 })
}

func (t *transfer) Cancel() { t.end(errCancelled) }

func (t *transfer) Add(source env.Source) {
	if source.Dropped {
		for _, s := range t.streams {
			s.dropped = s.dropped || s.from.ID == source.ID
		}
		return
	}
	m, w := t.p.m, t.p.m.w
	t.sources, t.movedAt = t.sources+1, w.now
	unroutable := m.lacks(source.Addr)
	source.Addr = asIPv4(source.Addr)
	from := w.byAddr[source.Addr]
	switch {
	case t.over:
	case len(source.Body) > 0 && t.provesEnclosed(source.Body):
		t.takeAll(source.ID)
	case len(source.Body) > 0:
		t.giveUp(source.ID, env.Lied)
	case unroutable:
		w.After(cmp.Or(source.Patience, usualPatience), func() { t.giveUp(source.ID, env.Silent) })
	case from == nil || from.addr != source.Addr || from.ID != source.ID || from == m:
		w.After(time.Millisecond, func() { t.giveUp(source.ID, env.Refused) })
	default:
		s := &stream{transfer: t, from: from, patience: cmp.Or(source.Patience, usualPatience)}
		t.streams = append(t.streams, s)
		m.chargeFor(t.cause, bodyCost)
		w.After(2*delay(from, m), func() { from.Process.inTurn(t.cause, s.open) })
	}
}

func (t *transfer) provesEnclosed(padded []byte) bool {
	content := padded[:min(len(padded), len(t.blob.body))]
	return bytes.Equal(padded, enclosed(t.blob, content)) && t.body.proves(t.blob, content)
}

func (t *transfer) takeAll(from ring.ID) {
	t.share(from).Bytes, t.received = t.blob.Size, t.blob.Size
	t.body.size = t.blob.Size
	for piece := range t.body.has {
		t.body.take(piece)
	}
	t.end(nil)
}

func (t *transfer) giveUp(source ring.ID, fault env.Fault) {
	t.share(source).Fault = fault
	t.sources--
	switch {
	case t.sources > 0:
	case slices.ContainsFunc(t.shares, func(s env.Share) bool { return s.Fault == env.Lied }):
		t.end(env.ErrWrongBytes)
	default:
		t.end(errStalled)
	}
}

func (t *transfer) share(id ring.ID) *env.Share {
	i := slices.IndexFunc(t.shares, func(s env.Share) bool { return s.ID == id })
	if i < 0 {
		i, t.shares = len(t.shares), append(t.shares, env.Share{ID: id})
	}
	return &t.shares[i]
}

func (t *transfer) end(err error) {
	if !t.over {
		t.over = true
		result := env.Fetched{Err: err, Shares: slices.Clone(t.shares)}
		t.p.later(0, func(now peer.Time) { t.done(now, result) })
	}
}

// nextPiece is the first of those that the fewest are sending.
func (t *transfer) nextPiece() int {
	if t.asked == nil {
		t.asked = make([]uint8, len(t.body.has))
	}
	next := t.body.gapless
	for i := next + 1; i < len(t.asked) && t.asked[next] > 0; i++ {
		if !t.body.has[i] && t.asked[i] < t.asked[next] {
			next = i
		}
	}
	return next
}

func (s *stream) connected() bool {
	w, to := s.from.w, s.p.m
	return s.from.Running() && !w.severed(s.from, to) && !w.severed(to, s.from) && fits(peer.MaxDatagram, s.from, to)
}

func (s *stream) open() {
	if s.over {
		return
	}
	s.from.charge(bodyCost)
	if s.connected() {
		s.reads = s.from.Process.bodies.inHand(s.blob.Key)
	}
	if s.reads != nil {
		s.reads.readers++
	}
	s.awaitDisk()
}

func (s *stream) close() {
	if s.reads != nil {
		s.reads.readers--
	}
	s.stopWaiting()
}

func (s *stream) stopWaiting() {
	if a := s.waitsAt; a != nil {
		s.waitsAt, a.waiting = nil, slices.DeleteFunc(a.waiting, func(other *stream) bool { return other == s })
	}
}

func (s *stream) fail(after time.Duration, fault env.Fault) {
	s.close()
	s.from.w.After(after, func() { s.giveUp(s.from.ID, fault) })
}

func (s *stream) pullAfter(d time.Duration) {
	s.turn++
	turn := s.turn
	s.from.w.After(d, func() {
		if s.turn == turn {
			s.pull()
		}
	})
}

// pull has the source send the next piece, or wait for it.
func (s *stream) pull() {
	if s.body.whole() {
		s.end(nil)
	}
	if s.over || s.p.dead {
		s.close()
		return
	}
	if !s.connected() {
		s.fail(s.patience, env.Silent)
		return
	}
	source, piece := s.from.Process.bodies, s.nextPiece()
	content, arriving := source.serve(s.blob), source.inHand(s.blob.Key)
	switch {
	case s.dropped:
		s.fail(0, env.Refused)
	case content != nil:
		s.send(piece, content)
	case arriving == nil || arriving.size != s.body.size || s.from.Conduct == Denies:
		s.fail(0, env.Refused)
	case piece < arriving.gapless:
		s.send(piece, arriving.content(s.blob))
	case s.from.w.now-s.movedAt > stallTime && slices.Max(s.asked) == 0:
		s.close()
		s.end(errStalled)
	default:
		s.waitFor(arriving)
	}
}

// waitFor also looks now and then whether the source's signs of life still come.
func (s *stream) waitFor(a *arrival) {
	const noteGap = 25 * time.Millisecond
	if s.waitsAt == nil {
		s.waitsAt, a.waiting = a, append(a.waiting, s)
	}
	s.pullAfter(noteGap)
}

// carry calls arrived once so many bytes have come. A source that stops dripping sends the rest at its link's speed.
func (s *stream) carry(size int64, arrived func()) {
	from, to, w := s.from, s.p.m, s.from.w
	switch {
	case from.Conduct != Drips:
		w.After(max(from.uplink.carry(w.now, size), to.downlink.carry(w.now, size), w.haul(from, to, size, s.cause))-w.now, arrived)
	case size <= dripRate:
		w.After(timeFor(size, dripRate), arrived)
	default:
		w.After(time.Second, func() { s.carry(size-dripRate, arrived) })
	}
}

func (s *stream) send(piece int, content []byte) {
	from, w, size := s.from, s.from.w, s.body.pieceSize()
	s.stopWaiting()
	s.asked[piece]++
	s.carry(size, func() {
		s.asked[piece]--
		switch {
		case s.over || !s.connected() || s.body.has[piece]:
		case s.body.size != s.blob.Size || !s.body.proves(s.blob, s.asReceived(content)):
			s.fail(0, env.Lied)
			return
		default:
			s.received, s.movedAt = s.received+size, w.now
			s.share(from.ID).Bytes += size
			s.body.take(piece)
		}
		s.pull()
	})
}

func (s *stream) asReceived(content []byte) []byte {
	if bytes.Equal(content, s.blob.body) && s.garbledOnTheWay() {
		return garble(content)
	}
	return content
}

func (s *stream) garbledOnTheWay() bool {
	w, lots := s.from.w, max(1, (s.body.size+mostPiece-1)/mostPiece)
	return w.Chance(w.Garbling * min(1, float64(lots)/float64(len(s.body.has))))
}
