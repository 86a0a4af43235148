package pull

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
)

const (
	// mostReordering bounds how much later a true loss is noticed, whatever a source does with its answers.
	mostReordering = 50 * time.Millisecond
	// reorderingMemory outlasts the pauses between one user's gets, but not a move to another network.
	reorderingMemory = time.Minute
)

// reordering is how long an overtaken answer may yet take, as in RACK (RFC 8985). It is learnt from answers that
// came after they were given up, so it stays zero on a link that keeps order. All of a reader's streams share it.
type reordering struct {
	span  time.Duration
	until peer.Time
}

func (r *reordering) allowance(now peer.Time) time.Duration {
	if now >= r.until {
		return 0
	}
	return r.span
}

func (r *reordering) note(now peer.Time, late time.Duration) {
	r.span, r.until = min(max(r.allowance(now), late*3/2), mostReordering), now+reorderingMemory
}

// A forsaken ask was given up so lately that its answer may still come.
type forsaken struct {
	number    uint32
	overtaken peer.Time
}

func (s *stream) forsake(now peer.Time, number uint32, overtaken peer.Time) {
	for len(s.forsaken) > 0 && now-s.forsaken[0].overtaken > mostReordering {
		s.forsaken = s.forsaken[1:]
	}
	s.forsaken = append(s.forsaken, forsaken{number, overtaken})
}

// cameAfterAll takes an answer to an ask that is no longer awaited.
func (s *stream) cameAfterAll(now peer.Time, number uint32) {
	if i, ok := slices.BinarySearchFunc(s.forsaken, number, func(f forsaken, n uint32) int { return cmp.Compare(f.number, n) }); ok {
		s.reordering.note(now, now-s.forsaken[i].overtaken)
	}
}
