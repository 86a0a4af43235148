package fetch

import (
	"errors"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// A line is the large bodies that this node's clients wait for from disks that had to read them. If they come more slowly than they are
// asked for, it grows without end, and those disks spend their time on gets that are all late.
type line struct {
	length    int
	longSince peer.Time     // when it last grew to half of longLine
	gap       time.Duration // of late, between two transfers' ends
	movedAt   peer.Time     // when one last ended, or began in an empty line
}

const (
	// longLine is the usual bodies that a node has memory for.
	longLine = 32
	// A line that has begun to grow within burstTime may be a burst, and has yet to show its pace.
	burstTime = 400 * time.Millisecond
)

// ErrBehind ends a client's fetch that would be late at the end of such a line.
var ErrBehind = errors.New("this node is asked for blobs faster than it can bring them: retry in a moment")

// joinLine reports false if the transfer must not begin. A lab machine refuses none, or its campus's readers would each fetch for themselves.
func (f *Fetch) joinLine(now peer.Time, first env.Source) bool {
	if f.purpose != env.ForClient || first.Wait == 0 || first.Size <= smallBody {
		return true
	}
	l := &f.n.line
	if l.isLate(now) && !f.n.Overlay.Self().Stable {
		return false
	}
	switch l.length++; l.length {
	case 1:
		l.movedAt = now
	case longLine / 2:
		l.longSince = now
	}
	f.inLine = true
	return true
}

func (l *line) isLate(now peer.Time) bool {
	return l.length >= longLine && now-l.longSince >= burstTime && time.Duration(l.length)*l.gap > aimTime
}

func (f *Fetch) leaveLine(now peer.Time) {
	const memory = 16
	if l := &f.n.line; f.inLine {
		l.gap += (now - l.movedAt - l.gap) / memory
		l.length, l.movedAt, f.inLine = l.length-1, now, false
	}
}
