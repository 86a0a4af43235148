package fetch

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
)

// This file notices a source that is much slower than a client's bodies usually come. For a holder on another campus,
// the fetch then asks the other holders, whose offers show whether the uplink is full (metQueue). Package campus sees to its own lab machines.

const (
	// SlowShare is how many times slower than usual a slow source is.
	SlowShare = 4
	// The usual rate is taken to lie between a laptop's link and a lab machine's.
	leastUsual, mostUsual = 100e6 / 8, 1e9 / 8
	// TellingBytes is the least that shows a rate.
	TellingBytes = 128 << 10
	// GlanceTime is the least between two looks at a transfer: some ten datagrams at 10 Mbit/s.
	GlanceTime = 10 * time.Millisecond
	// SlowFor is how long a source that has proved slow is passed over. To find it so again costs one get under 100 ms, and some round trips.
	SlowFor = 2 * time.Minute
)

// A Reading is a count of bytes at some time.
type Reading struct {
	At    peer.Time
	Bytes int64
}

// RateSince is in bytes a second.
func (r Reading) RateSince(before Reading) int64 {
	return int64(float64(r.Bytes-before.Bytes) / max(r.At-before.At, time.Microsecond).Seconds())
}

// Intake counts all the bodies that this node receives, since they share its link.
func (n *Fetcher) Intake(now peer.Time) Reading { return Reading{now, n.Bodies.BytesReceived()} }

// Usual is the best rate that some kind of source has had. Its zero is ready.
type Usual struct{ best int64 }

// Note takes a body that has come between two times.
func (u *Usual) Note(began, now peer.Time, bytes int64) {
	if bytes >= TellingBytes {
		u.best = max(u.best, Reading{now, bytes}.RateSince(Reading{At: began}))
	}
}

// Limit is the rate under which such a source is slow.
func (u *Usual) Limit() int64 { return min(max(u.best, leastUsual), mostUsual) / SlowShare }

// IsHeldUp reports whether a source has had bytes to spare since the last call or longer, and few have come.
// If none has, it may only be pausing. It keeps in spell the intake when that began, or zero.
func (n *Fetcher) IsHeldUp(now peer.Time, source ring.ID, usual Usual, spell *Reading) bool {
	if n.Peers.Lagging(now) || !n.Bodies.Trails(source) {
		*spell = Reading{}
		return false
	}
	intake := n.Intake(now)
	if spell.At == 0 || intake.RateSince(*spell) >= usual.Limit() {
		*spell = intake
	}
	return intake.Bytes > spell.Bytes
}

// watchHolder makes a fetch late as soon as its one distant source holds it up. Bytes come in a burst each round trip, so it looks no more often.
func (f *Fetch) watchHolder(now peer.Time, holder env.Source, spell Reading) {
	t := f.transfer
	moot := func() bool { return f.Over() || f.transfer != t || f.late }
	f.n.Alarms.SetUnless(now+GlanceTime+max(holder.RTT, holder.UsualRTT), moot, func(now peer.Time) {
		if f.n.IsHeldUp(now, holder.ID, f.n.usualAfar, &spell) {
			f.late = true
			f.Advance(now)
		} else {
			f.watchHolder(now, holder, spell)
		}
	})
}

// compare follows a client's transfer from holders. It remembers a distant first source that a later one has far outrun.
func (n *Fetcher) compare(now peer.Time, sources []candidate, shares []env.Share) {
	if len(sources) == 0 || !sources[0].afar {
		return
	}
	sent := func(c candidate) (bytes int64) {
		for _, share := range shares {
			if share.ID == c.ID {
				bytes += share.Bytes
			}
		}
		return bytes
	}
	rate := func(c candidate) int64 { return Reading{now, sent(c)}.RateSince(Reading{At: c.usedAt}) }
	first := sources[0]
	outruns := func(c candidate) bool { return c.usedAt > first.usedAt && rate(c) > SlowShare*rate(first) }
	if rate(first) < n.usualAfar.Limit() && slices.ContainsFunc(sources[1:], outruns) {
		n.noteSlow(now, first.ID)
	}
	n.usualAfar.Note(first.usedAt, now, sent(first))
}

func (n *Fetcher) noteSlow(now peer.Time, id ring.ID) {
	if len(n.slowUntil) >= maxStruck {
		maps.DeleteFunc(n.slowUntil, func(_ ring.ID, until peer.Time) bool { return now >= until })
	}
	if len(n.slowUntil) < maxStruck {
		n.slowUntil[id] = now + SlowFor
	}
}

// avoids reports whether a node is to be used only if nobody else will do.
func (f *Fetch) avoids(now peer.Time, id ring.ID) bool {
	return f.purpose == env.ForClient && now < f.n.slowUntil[id] || f.Avoids != nil && f.Avoids(id)
}
