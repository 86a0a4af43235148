package pull

import (
	"crypto/subtle"
	"math"
	"math/bits"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// A lost chunk is asked for again, which takes a round trip. That costs nothing in the middle of a body, but holds up a get at its end,
// and a relay's readers at its start, since pieces are passed on in order. There a reader on a lossy path also asks for checks.
// A check is the exclusive or of a stripe of chunks, and stands in for any one of them.

const (
	// Under leastNoise, few gets meet a loss within a round trip. Over mostNoise, most stripes would lose two.
	leastNoise, mostNoise = 0.0003, 0.04
	// A piece has one stripe, and stripesGain times the root of the loss besides. That is three at 1%, of which one in 70 loses two.
	stripesGain, mostStripes = 24, 4
	// noiseMemory is how many datagrams the loss looks back.
	noiseMemory = 8192
	// A round trip of under worthChecks is too little to save.
	worthChecks = 10 * time.Millisecond
	// laptopRate is 100 Mbit/s, at which a relay's readers take the pieces.
	laptopRate = 10_000
	// Checks are for what a relay's readers take in firstTrips round trips, and for what comes in the lastTrips.
	firstTrips, lastTrips = 1.25, 0.75
)

// noise is the share of datagrams from other campuses that is lost without a queue.
type noise struct{ arrived, lost float64 }

func (n *noise) note(arrived, lost int) {
	fade := noiseMemory / float64(noiseMemory+arrived)
	n.arrived, n.lost = n.arrived*fade+float64(arrived), n.lost*fade+float64(lost)
}

// stripe is how many chunks each check should cover, or zero for no checks.
func (n *noise) stripe() int {
	loss := n.lost / max(n.arrived, pieceChunks)
	if loss < leastNoise || loss > mostNoise {
		return 0
	}
	stripes := min(1+int(stripesGain*math.Sqrt(loss)), mostStripes)
	return (pieceChunks + stripes - 1) / stripes
}

// stripeFor is the same for a piece that is about to be asked for. Where there is a queue, checks would lengthen it for others.
func (s *stream) stripeFor(now peer.Time, piece int) int {
	f, rtt := s.fetch, s.path.RTT()
	if !s.checks || f.class != traffic.Client || f.order != nil || rtt < worthChecks || s.window.Contested(now) {
		return 0
	}
	holdsUp := float64(f.chunks-f.firstChunk(piece+1)) < min(s.window.Peak(), laptopRate)*lastTrips*rtt.Seconds()
	if f.ForOthers { // a relay that gets ahead of its readers soon has time to ask again
		holdsUp = holdsUp && !s.outruns() || float64(f.firstChunk(piece)) < firstTrips*laptopRate*rtt.Seconds()
	}
	if !holdsUp {
		return 0
	}
	return s.noise.stripe()
}

func (s *stream) outruns() bool { return s.wired && s.window.Peak() > 2*laptopRate }

// stripeOf is the stripe that one of a claim's chunks is in.
func (c *claim) stripeOf(chunk int) run {
	first := (chunk - c.first) / c.stripe * c.stripe
	return run{chunk: c.first + first, count: min(c.stripe, c.chunks-first), check: true}
}

// covers reports whether a chunk is yet to be asked for, for the first time and with a check to follow.
func (c *claim) covers(chunk int) bool { return c.stripe > 0 && c.lost&c.bit(chunk) == 0 }

func (c *claim) bits(r run) uint64 { return (1<<r.count - 1) << (r.chunk - c.first) }

// mend returns the one chunk of a check's stripe that is missing, if there is just one. It overwrites the check.
func (c *claim) mend(stripe run, check []byte, pieceSize int) (data, bool) {
	missing := c.missing & c.bits(stripe)
	if bits.OnesCount64(missing) != 1 || len(check) != ChunkSize {
		return data{}, false
	}
	lost := bits.TrailingZeros64(missing)
	for i := stripe.chunk - c.first; i < stripe.chunk-c.first+stripe.count; i++ {
		if i != lost {
			subtle.XORBytes(check, check, c.arrived.bytes[i*ChunkSize:min((i+1)*ChunkSize, pieceSize)])
		}
	}
	return data{chunk: c.first + lost, bytes: check[:min(ChunkSize, pieceSize-lost*ChunkSize)]}, true
}

// checkOf folds a stripe's bytes into one chunk.
func checkOf(bytes []byte) []byte {
	check := make([]byte, ChunkSize)
	for len(bytes) > 0 {
		bytes = bytes[subtle.XORBytes(check, check, bytes):]
	}
	return check
}
