package pull

import (
	"cmp"
	"time"

	"driftwood/internal/peer"
)

const (
	// probeSize is how many chunks a silent source is asked for. Either answer reveals what was lost.
	probeSize = 2
	// callsPerPatience is how often a source that says nothing is called on before it is given up.
	callsPerPatience = 6
	// While datagrams are arriving through a queue, a source gets that queue's time for queuedTries answers besides its patience.
	queuedTries = 4
	// goneAfter, beyond its time, a source is more than held up, and others take its pieces over.
	goneAfter = 60 * time.Millisecond
)

// silent reports that the source has missed its time, and not been heard since.
func (s *stream) silent() bool { return s.probes > 0 }

// overdue is how long ago a silent source should have been heard.
func (s *stream) overdue(now peer.Time) time.Duration {
	if !s.silent() {
		return 0
	}
	return now - s.lateAt
}

func (s *stream) gone(now peer.Time) bool { return s.probes > 1 && s.overdue(now) > goneAfter }

// awaited reports whether the source owes chunks, or is a relay that has yet to get a piece which is wanted.
func (s *stream) awaited() bool {
	return s.fault == NoFault && (s.outstanding > 0 || s.pieces < min(s.fetch.needs(s.fetch.fresh), s.fetch.chain.pieces))
}

// leniency is twofold for a relay that has sent all it has: if its readers left it, they would only fill the link that it waits for.
// It still leaves a get time for another source.
func (s *stream) leniency() time.Duration {
	if s.outstanding == 0 && s.awaited() {
		return 2
	}
	return 1
}

func (s *stream) patience() time.Duration {
	return cmp.Or(s.Patience, s.fetch.patience.stall+2*s.path.RTT())
}

// callAfter is how long an awaited source may say nothing before it is asked for a note. A relay's last one may have been lost.
func (s *stream) callAfter() time.Duration {
	if s.outstanding == 0 {
		return min(s.patience()/callsPerPatience, goneAfter)
	}
	return min(s.patience(), 2*uploadIdle) / callsPerPatience
}

// probeIfLate asks again for the oldest chunks of a source that has missed its time. That recovers a
// lost tail; meanwhile the other sources take its work over.
func (s *stream) probeIfLate(now peer.Time, crowding time.Duration) {
	if s.fault != NoFault || s.passed == len(s.asks) || s.fetch.inLine {
		return
	}
	rtt, late := s.path.Wait(), s.fetch.patience.late
	due := max(s.heardAt, s.asks[s.passed].at+rtt) + max(late, rtt/4, MaxBatch*s.gap/2)
	if s.silent() {
		due = s.probedAt + max(rtt+late, min((rtt+late)<<min(s.probes-1, 3), s.fetch.patience.stall/8))
	}
	if now < due+crowding || !s.window.Ready(now) {
		return
	}
	if !s.silent() {
		s.lateAt = now
	}
	s.probes, s.probedAt = s.probes+1, now
	size := probeSize
	if s.window.Rate(now) < crawlRate { // the second would be lost to the first, and be probed for in turn
		size = 1
	}
	s.path.Take(now, size)
	for i := range size {
		oldest := &s.asks[min(s.passed+i, len(s.asks)-1)]
		oldest.doubled = true
		s.ask(now, oldest.claim, run{chunk: oldest.chunk, count: 1}, false)
	}
}
