package pull

import (
	"net/netip"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
	"driftwood/internal/wire"
)

const (
	// repeats is how many pulls carry each ask. All three are lost once in 8,000 times at 5% loss.
	repeats = 3
	// reportEvery is how often a source hears of its datagrams when there is nothing new to ask.
	reportEvery = 4 * time.Millisecond
	// probeSize is how many chunks a silent source is asked for. Either answer reveals what was lost.
	probeSize = 2
	// gapMemory is how many datagrams the mean gap between them looks back: more than a batch.
	gapMemory = 64
	// Even the least window overflows the buffer of a very slow link. A repair then pauses between its asks: half as long again
	// after each round trip with a loss, and a little less after each chunk, which settles at a loss of some percent.
	// It still asks in every second round trip, for the loss may be somebody else's doing.
	leastPause, pauseMemory = 10 * time.Millisecond, 32
)

// An ask is a chunk that a source owes.
type ask struct {
	chunk     int
	at        peer.Time
	overtaken peer.Time // when a later ask was first answered
	settled   bool      // answered, or given up for lost
	doubled   bool      // the chunk has been asked for again, here or elsewhere
}

// A stream is one source's part in a fetch. Its asks are numbered, and the source answers in order.
type stream struct {
	fetch  *Fetch
	id     uint32
	addr   netip.AddrPort
	name   uint64
	sealer sealer
	window congestion.Window

	asks        []ask  // from the oldest that is not settled
	firstAsk    uint32 // the number of asks[0]
	passed      int    // how many of asks lie at or before the latest answer
	outstanding int    // how many are not settled

	runs     []run        // the asks of the next pull
	repeated [repeats]int // how many of runs each pull added, newest first
	pulls    uint32
	pulledAt peer.Time

	arrived, lost, reported uint32
	queueSum                time.Duration // of the arrivals since the last report
	heardAt                 peer.Time
	gap                     time.Duration // the mean time that the source takes for a chunk
	probes                  int           // since it was last heard
	probedAt                peer.Time
	pause                   time.Duration // between two asks
	askedAt, slowedAt       peer.Time
	refused                 bool
	bytes                   int64
}

// delay is how long the source would take to answer an ask with so many before it.
func (s *stream) delay(before int) time.Duration {
	return max(s.window.RTT(), time.Duration(before)*s.gap)
}

// silent reports that the source has missed its time, and not been heard since.
func (s *stream) silent() bool { return s.probes > 0 }

// usable reports whether the stream can take another ask, or two for one chunk.
func (s *stream) usable(now peer.Time) bool {
	return now-s.askedAt >= s.pause && !s.refused && !s.silent() && s.repeated[0]+2 <= maxRuns/repeats && s.window.Admits(s.outstanding)
}

func (s *stream) ask(now peer.Time, chunk int) {
	s.asks = append(s.asks, ask{chunk: chunk, at: now})
	s.outstanding, s.askedAt = s.outstanding+1, now
	if last := len(s.runs) - 1; s.repeated[0] > 0 && s.runs[last].chunk+s.runs[last].count == chunk {
		s.runs[last].count++
	} else {
		s.runs = append(s.runs, run{chunk, 1})
		s.repeated[0]++
	}
}

// answered settles an ask and returns the queue that its answer met, or false if it was settled before.
func (s *stream) answered(now peer.Time, number uint32, held, waited time.Duration, windows int) (time.Duration, bool) {
	i := int64(number) - int64(s.firstAsk)
	if i < 0 || i >= int64(len(s.asks)) || s.asks[i].settled {
		return 0, false
	}
	a := &s.asks[i]
	a.settled = true
	s.outstanding--
	for ; s.passed <= int(i); s.passed++ {
		s.asks[s.passed].overtaken = now
	}
	rtt := max(now-a.at-held, 0)
	s.window.Arrived(now, rtt, held+waited, windows)
	queue := rtt - s.window.Base()
	s.gap += (now - max(s.heardAt, a.at+s.window.Base()) - s.gap) / gapMemory
	s.heardAt, s.probes = now, 0
	if s.pause -= s.pause / pauseMemory; s.pause < leastPause {
		s.pause = 0
	}
	s.arrived++
	s.queueSum += queue
	return queue, true
}

// findLosses gives up asks that were overtaken longer ago than reordering explains, and counts them.
func (s *stream) findLosses(now peer.Time) (lost int) {
	for ; s.passed > 0; s.asks, s.firstAsk, s.passed = s.asks[1:], s.firstAsk+1, s.passed-1 {
		a := s.asks[0]
		if a.settled {
			continue
		}
		if now-a.overtaken < s.window.Base()/16 {
			break
		}
		s.outstanding--
		s.lost++
		if s.window.Lost(); s.fetch.class != traffic.Client && s.window.Overflows() && a.at > s.slowedAt {
			s.pause, s.slowedAt = min(max(s.pause*3/2, s.window.RTT()/4), 2*s.window.RTT()), now
		}
		lost++
		if !a.doubled {
			s.fetch.again = append(s.fetch.again, a.chunk)
		}
	}
	return lost
}

// probeIfLate asks again for the oldest chunks of a source that has missed its time. That recovers a
// lost tail; meanwhile the other sources take its work over.
func (s *stream) probeIfLate(now peer.Time) {
	if s.refused || s.passed == len(s.asks) {
		return
	}
	rtt, late := s.window.RTT(), s.fetch.patience.late
	due := max(s.heardAt, s.asks[s.passed].at+rtt) + max(late, rtt/4, MaxBatch*s.gap/2)
	if s.silent() {
		due = s.probedAt + (rtt+late)<<min(s.probes-1, 3)
	}
	if now < due {
		return
	}
	s.probes, s.probedAt = s.probes+1, now
	for i := range probeSize {
		oldest := &s.asks[min(s.passed+i, len(s.asks)-1)]
		oldest.doubled = true
		s.ask(now, oldest.chunk)
	}
}

// hasNews reports whether a pull is due: at once for new asks, and soon for repeats and reports.
func (s *stream) hasNews(now peer.Time) bool {
	return !s.refused && (s.repeated[0] > 0 || now-s.pulledAt >= reportEvery && (len(s.runs) > 0 || s.arrived != s.reported))
}

// pull makes the next pull, in scratch.
func (s *stream) pull(now peer.Time, scratch []byte, done bool) []byte {
	p := pull{class: s.fetch.class, done: done, arrived: s.arrived, lost: s.lost, runs: s.runs}
	p.queue = s.queueSum / time.Duration(max(s.arrived-s.reported, 1))
	p.firstAsk = s.firstAsk + uint32(len(s.asks))
	for _, r := range s.runs {
		p.firstAsk -= uint32(r.count)
	}
	s.pulls++
	w := wire.Writer(header{kindPull, s.id, s.pulls}.append(scratch[:0]))
	w.U64(s.name)
	p.write(&w)

	s.pulledAt, s.reported, s.queueSum = now, s.arrived, 0
	s.runs = s.runs[s.repeated[repeats-1]:]
	copy(s.repeated[1:], s.repeated[:])
	s.repeated[0] = 0
	return s.sealer.seal(w, pullClear)
}
