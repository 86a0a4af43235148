package pull

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// A sample is answers that were asked for, sent and received together, and so are measured as one.
type sample struct {
	stream  *stream
	askedAt peer.Time
	held    time.Duration
}

// Receive handles sources' datagrams, which have waited so long since they reached this machine.
// They lie end to end, and all but the last are of one size.
func (r *Reader) Receive(now peer.Time, waited time.Duration, datagrams []byte, size int) {
	r.ReceiveOpened(now, waited, Opened{datagrams: datagrams, size: size})
	r.TickIfDue(now)
}

// ReceiveOpened is Receive for datagrams that an Opener has had. TickIfDue must follow.
func (r *Reader) ReceiveOpened(now peer.Time, waited time.Duration, o Opened) {
	var last sample
	var count int
	for datagram := range slices.Chunk(o.datagrams, max(o.size, 1)) {
		next, answers := r.receive(now, waited, datagram, o.count > 0)
		o.count--
		if answers && next != last {
			r.measure(now-waited, waited, last, count)
			last, count = next, 0
		}
		if answers {
			count++
		}
	}
	r.measure(now-waited, waited, last, count)
}

// TickIfDue ticks if much has arrived since the last time.
func (r *Reader) TickIfDue(now peer.Time) {
	if r.arrivals >= tickArrivals {
		r.Tick(now)
	}
}

// receive reports whether the datagram answers an ask.
func (r *Reader) receive(now peer.Time, waited time.Duration, datagram []byte, opened bool) (_ sample, answers bool) {
	h, ok := parseHeader(datagram)
	if h.stream%2 == 1 {
		r.crossed += int64(len(datagram) + ipHeader)
	}
	s := r.streams[h.stream]
	if !ok || s == nil || s.fault != NoFault {
		return sample{}, false
	}
	var plain []byte
	if opened {
		plain = datagram[headerSize : len(datagram)-tagSize]
	} else {
		plain, opened = s.sealer.open(r.scratch[:], datagram, headerSize)
	}
	if !opened {
		return sample{}, false
	}
	s.aliveAt, r.heardAt, r.lag = now, now, waited
	r.arrivals++
	switch h.kind {
	case kindData:
		if d, ok := parseData(plain); ok && s.fetch.fits(d) {
			r.accept(now, s, d)
			askedAt, ok := s.settle(now-waited, h.number, d.chunk)
			return sample{s, askedAt, d.held}, ok
		}
	case kindCheck:
		if d, ok := parseData(plain); ok {
			r.acceptCheck(now, s, h.number, d)
			askedAt, ok := s.settle(now-waited, h.number, d.chunk)
			return sample{s, askedAt, d.held}, ok
		}
	case kindNote:
		if n, ok := parseNote(plain); ok {
			r.heed(s, n)
		}
	case kindRefusal:
		s.fetch.drop(s, Refused)
	}
	return sample{}, false
}

// heed has a fetch that was waiting for a relay ask at once.
func (r *Reader) heed(s *stream, n note) {
	if needed := s.fetch.needs(s.fetch.fresh); s.pieces < needed && needed <= n.pieces {
		r.arrivals = tickArrivals
	}
	s.pieces, s.unarrived = max(s.pieces, n.pieces), max(s.unarrived, n.sent-min(s.arrived, n.sent))
}

func (r *Reader) acceptCheck(now peer.Time, s *stream, number uint32, check data) {
	if c := s.checkAsked(number, check.chunk); c != nil {
		if d, ok := c.mend(c.stripeOf(check.chunk), check.bytes, s.fetch.lengthOf(c.piece)); ok {
			r.accept(now, s, d)
		}
	}
}

func (r *Reader) accept(now peer.Time, s *stream, d data) {
	f, ready := s.fetch, s.fetch.Ready()
	r.received += int64(len(d.bytes))
	if !f.put(s, d) {
		return
	}
	f.movedAt, f.firstByte = now, cmp.Or(f.firstByte, now-f.began)
	f.behind = max(f.behind-f.patience.dripGap, 0)
	if !ready && f.Ready() {
		f.wake()
	}
}

// measure tells a path of count datagrams.
func (r *Reader) measure(now peer.Time, waited time.Duration, m sample, count int) {
	if count == 0 {
		return
	}
	s, rtt := m.stream, max(now-m.askedAt-m.held, 0)
	if m.held >= longestDelay { // or longer
		rtt = min(rtt, s.path.RTT())
	}
	r.carrier.arrived += count
	// Datagrams wait for half a rest on average, and the link must have enough on the way for all of it.
	s.path.Arrived(now, count, rtt, m.held+waited+min(waited, longestRest))
	if s.window.Share.Arrived += count; s.wired && s.fetch.class == traffic.Client {
		s.window.Share.Meet(s.path.Queue(), s.Campus)
	}
	s.heard(now, m.askedAt, count, rtt-s.path.Least())
}
