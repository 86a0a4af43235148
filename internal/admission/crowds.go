package admission

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/lru"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// Pauses keeps the readers of one name from swamping its keepers, who are the same two dozen however large the fleet is.
// A node whose listing of a label has found them behind waits before its next, twice as long each time, as in Ethernet's backoff.
// So a crowd of any size settles at what the keepers can answer, and a writer finds them in reach. No first listing waits,
// nor one of another label. The zero Pauses is ready.
type Pauses struct {
	byLabel lru.Cache[blob.Label, pause]
}

type pause struct {
	length time.Duration
	ends   peer.Time
}

const (
	// At longestPause, 60,000 readers ask a keeper 3,000 times a second, which is half of what it can answer.
	shortestPause, longestPause = time.Second, 20 * time.Second
	// pausePerReader leaves a label 25 listings a second, which the slowest keeper can answer.
	pausePerReader = 40 * time.Millisecond
	pausedLabels   = 256
)

// Ends is when a label may be listed again.
func (p *Pauses) Ends(label blob.Label) peer.Time {
	last, _ := p.byLabel.Peek(label)
	return last.ends
}

// Note is told whether a listing has found the label's keepers behind, and the most readers that any of them has counted, or zero if none has told.
// A few readers are not the cause, and never pause. Listings that end within one pause count as one.
func (p *Pauses) Note(now peer.Time, label blob.Label, behind bool, readers int, random *rand.Rand) {
	last, _ := p.byLabel.Peek(label)
	if now < last.ends {
		return
	}
	length := last.length
	if now-last.ends > longestPause { // that crowd has gone
		length = 0
	}
	if behind {
		length = min(max(2*length, shortestPause), longestPause)
	} else {
		length /= 2
	}
	if readers > 0 {
		length = min(length, time.Duration(readers)*pausePerReader)
	}
	if length < shortestPause {
		p.byLabel.Remove(label)
		return
	}
	p.byLabel.Put(label, pause{length, now + length/2 + time.Duration(random.Int64N(int64(length)))}, pausedLabels)
}

// Readers is a keeper's count of the nodes that have lately listed each label. The zero Readers is ready.
type Readers struct {
	byLabel lru.Cache[blob.Label, *readersOf]
}

// readersOf has a bit for each id, in the present span and the one before. Ids share bits, so it counts too few, but a large crowd still as large.
type readersOf struct {
	span          peer.Time
	now, previous [16]uint64
}

// Add counts a node, and returns how many there are.
func (r *Readers) Add(now peer.Time, label blob.Label, id ring.ID) (count int) {
	const spanLength = 2 * longestPause
	seen, isKnown := r.byLabel.Get(label)
	if !isKnown {
		seen = new(readersOf)
		r.byLabel.Put(label, seen, pausedLabels)
	}
	switch span := now / spanLength; span - seen.span {
	case 0:
	case 1:
		*seen = readersOf{span: span, previous: seen.now}
	default:
		*seen = readersOf{span: span}
	}
	seen.now[id>>60] |= 1 << (id >> 54 % 64)
	for i, word := range seen.now {
		count += bits.OnesCount64(word | seen.previous[i])
	}
	return count
}

// Precedence lets a change of a course go before its readers: it is a few dozen small calls, and they may all be waiting for it.
// The zero Precedence is over.
type Precedence struct {
	until peer.Time
	calls int
}

const (
	// precedenceLasts spans the pause of a command that tries again.
	precedenceLasts = 30 * time.Second
	// precedentCalls keeps the files of a large course from following its change past the door.
	precedentCalls = 32
)

// Begin says that the node's user has asked for a change.
func (p *Precedence) Begin(now peer.Time) { *p = Precedence{now + precedenceLasts, precedentCalls} }

// Lasts reports whether a change may be under way.
func (p *Precedence) Lasts(now peer.Time) bool { return now < p.until }

// Take reports whether a call that would be turned away may begin.
func (p *Precedence) Take(now peer.Time) bool {
	if !p.Lasts(now) || p.calls == 0 {
		return false
	}
	p.calls--
	return true
}
