package pull

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
)

const (
	// MaxSources bounds a fetch's streams. One or two do nearly all the work; the rest stand by.
	MaxSources = 16
	// refusedTime is how long it waits for another source when all have refused: a distant offer's way.
	refusedTime = 100 * time.Millisecond
)

// patience is what a fetch puts up with from its sources.
type patience struct {
	// late is how late one may be before it is asked again.
	late time.Duration
	// stall, plus some round trips, is how long the fetch goes on without a new chunk.
	stall time.Duration
	// open is what a source may need, for each chunk, to read and check a body before it sends any.
	open time.Duration
	// It also fails once they have fallen drip behind a chunk every dripGap.
	drip, dripGap time.Duration
}

var (
	// A client bears a scheduler's delay, a disk of 40 MB/s and a link of 16 KB/s.
	ofAClient = patience{late: 10 * time.Millisecond, stall: time.Second, open: 30 * time.Microsecond, drip: 3 * time.Second, dripGap: 70 * time.Millisecond}
	// A repair may have a small share of a slow disk or link, where asking again only lengthens the queue, and starting over wastes all.
	ofARepair = patience{late: 200 * time.Millisecond, stall: 10 * time.Second, open: 2 * time.Millisecond, drip: 30 * time.Second, dripGap: 2 * time.Second}
)

// Fetch is one body on its way.
type Fetch struct {
	// ForOthers has it wait behind the node's own gets while the link is slow. Others can turn elsewhere, and those cannot.
	ForOthers bool
	// Away says that the node is far from its own campus. All sources then come by one link, and so share one window.
	Away bool

	assembly
	seat
	class    traffic.Class
	patience patience
	wake     func()

	streams   []*stream
	began     peer.Time
	movedAt   peer.Time
	behind    time.Duration // the slowest pace that is put up with
	firstByte time.Duration
	inLine    bool // it asks for no more just now: see mostUnpaid and isAheadOfItsTime
	metQueue  bool // it has an order, and the link has been full since it began
	stalled   bool
}

// Share is one source's part in a fetch.
type Share struct {
	Bytes int64 // after Stop, only those that the caller has taken
	Fault Fault
}

// Fault is why a source was given up.
type Fault uint8

const (
	NoFault Fault = iota
	Silent
	Refused
	Lied // the caller rejected a piece of its
)

// Taken reports whether the caller has had all the pieces.
func (f *Fetch) Taken() bool { return f.taken == f.pieces }

// Trails reports whether a source has pieces that are yet to be asked for, or has them all. If none has, relays set the pace.
func (f *Fetch) Trails() bool {
	return slices.ContainsFunc(f.streams, func(s *stream) bool { return s.has(min(f.fresh, f.pieces-1)) })
}

// Stalled reports that the fetch has failed: no source moves it forward.
func (f *Fetch) Stalled() bool { return f.stalled }

// FirstByte is how long the first chunk took, or zero.
func (f *Fetch) FirstByte() time.Duration { return f.firstByte }

// Shares has an entry for each source that was accepted, in order.
func (f *Fetch) Shares() []Share {
	shares := make([]Share, len(f.streams))
	for i, s := range f.streams {
		shares[i] = Share{s.bytes, s.fault}
		if s.fault == NoFault && s.probes > 1 { // one may be a hiccup
			shares[i].Fault = Silent
		}
	}
	return shares
}

func (f *Fetch) active() bool { return f.missing > 0 && !f.stalled }

// checkProgress does not count time in which the fetch waited for its turn, or for its caller.
func (f *Fetch) checkProgress(now peer.Time, queued time.Duration) {
	var rtt time.Duration
	var alive, owed bool
	var grace time.Duration // for another source to come, which a caller who sets the patience would rather see to itself
	for _, s := range f.streams {
		if s.fault == NoFault {
			alive, owed, rtt = true, owed || s.outstanding > 0, max(rtt, s.path.RTT())
		}
		if s.Patience == 0 {
			grace = refusedTime
		}
	}
	if alive && !owed {
		f.movedAt = now
	}
	limit := f.patience.stall + max(2*rtt, queued)
	if !alive && len(f.streams) > 0 {
		limit = grace
	} else if f.firstByte == 0 {
		limit += time.Duration(f.chunks) * f.patience.open
	}
	if now-f.movedAt >= limit || f.behind > f.patience.drip {
		f.stalled = true
		f.wake()
	}
}

// chargeSources counts time in which there was room to spare, unless the fetch was waiting only for its caller.
func (f *Fetch) chargeSources(now peer.Time, elapsed time.Duration) {
	if f.class != traffic.Client && f.firstByte == 0 { // opening the body has a limit of its own
		return
	}
	for _, s := range f.streams {
		due := s.awaited() || f.class == traffic.Client && !f.Ready()
		drips := s.outstanding > 0 && s.window.Carried(now)*f.patience.dripGap.Seconds() < 1 // and so do all its rivals together
		if due && (s.window.HasRoom(now) || drips) {
			f.behind += elapsed / s.leniency()
			return
		}
	}
}

// Retire lets a source end the pieces that it has begun, and then gives it up as Refused.
func (f *Fetch) Retire(id ring.ID) {
	for _, s := range f.streams {
		s.retired = s.retired || s.ID == id
	}
}

// drop gives a source up for good.
func (f *Fetch) drop(s *stream, why Fault) {
	s.fault = why
	f.releaseAll(s)
}

// excuse leaves out a time in which this process was held up, or its link was.
func (f *Fetch) excuse(now peer.Time, pause time.Duration) {
	f.movedAt = min(now, f.movedAt+pause)
	for _, s := range f.streams {
		s.aliveAt = min(now, s.aliveAt+pause)
	}
}
