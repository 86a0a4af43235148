package admission

import (
	"math/rand/v2"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/lru"
	"driftwood/internal/peer"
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
	pausedLabels                = 256
)

// Ends is when a label may be listed again.
func (p *Pauses) Ends(label blob.Label) peer.Time {
	last, _ := p.byLabel.Peek(label)
	return last.ends
}

// Note is told whether a listing has found the label's keepers behind. Those that end within one pause count as one.
func (p *Pauses) Note(now peer.Time, label blob.Label, behind bool, random *rand.Rand) {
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
	} else if length /= 2; length < shortestPause {
		p.byLabel.Remove(label)
		return
	}
	p.byLabel.Put(label, pause{length, now + length/2 + time.Duration(random.Int64N(int64(length)))}, pausedLabels)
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
