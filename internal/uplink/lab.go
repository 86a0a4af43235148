package uplink

import (
	"slices"
	"time"

	"driftwood/internal/peer"
)

const (
	// ClaimEvery is well under the time of a get.
	ClaimEvery = 20 * time.Millisecond
	// While the link is not full, a lab looks at its transfers every lookEvery. It claims only if they meet a queue, or has not for askEvery.
	lookEvery, askEvery = 50 * time.Millisecond, 2 * time.Second
	// It goes on for lingerTime after the last sign of a transfer, which is more than an offer needs to be taken up.
	lingerTime = 250 * time.Millisecond
	// shareLife bears a few answers that are lost or late. After that the lab has no limit.
	shareLife = 200 * time.Millisecond
	// A lab that has been held under starvedRate, which is 4 Mbit/s, for longestHold heeds no share for freeTime.
	// The uplink is then overloaded whatever the order, or the usher is wrong.
	starvedRate, longestHold, freeTime = 400, 3 * time.Second, 10 * time.Second
	// burstTime is what a limit saves up.
	burstTime = 4 * time.Millisecond
)

// Lab decides when one lab claims, and whether it heeds the answer. The zero Lab is ready.
type Lab struct {
	looking            bool
	activeAt, lookedAt peer.Time
	askAt              peer.Time // when it claims though nothing presses
	heardUntil         peer.Time // the usher is there
	share              Share     // its last
	held               time.Duration
	freeUntil          peer.Time // see longestHold
}

// Wake notes that a get's body is about to cross. It reports whether Look must be called now, and is not due to be anyway.
func (l *Lab) Wake(now peer.Time) bool {
	was := l.looking
	l.activeAt, l.looking = now, true
	return !was
}

// Look takes what has been moved since the last time. It returns the claim to send, if any, and when it is next due, which may be never.
func (l *Lab) Look(now peer.Time, in, out Use) (c Claim, send bool, next peer.Time) {
	c, l.lookedAt = Claim{now - l.lookedAt, [directions]Use{in, out}}, now
	if in.isActive() || out.isActive() {
		l.activeAt = now
	}
	if l.looking = now-l.activeAt < lingerTime; !l.looking {
		return c, false, peer.Never
	}
	l.noteHold(now, c)
	pressed := now < l.heardUntil && (l.share != Share{} || in.queues() || out.queues())
	if send = pressed || now >= l.askAt; send {
		l.askAt = now + askEvery
	}
	if pressed || send {
		return c, send, now + ClaimEvery
	}
	return c, send, now + lookEvery
}

func (l *Lab) noteHold(now peer.Time, c Claim) {
	starved := func(u Use) bool { return u.Held && float64(u.Moved) < starvedRate*c.Span.Seconds() }
	if span := min(c.Span, shareLife); slices.ContainsFunc(c.Uses[:], starved) {
		l.held += span
	} else {
		l.held = max(l.held-span, 0)
	}
	if l.held > longestHold {
		l.held, l.freeUntil = 0, now+freeTime
	}
}

// Hear takes the usher's answer, and returns the share to keep to.
func (l *Lab) Hear(now peer.Time, s Share) Share {
	l.heardUntil, l.share = now+2*askEvery, s
	if now < l.freeUntil {
		return Share{}
	}
	return s
}

// HasShare reports whether the usher's last word was that the way in is full.
func (l *Lab) HasShare() bool { return l.share[In] > 0 }

// A Limit holds one direction of a lab's bodies to its share, and keeps count of their Use. The zero Limit holds nothing back.
type Limit struct {
	Use
	rate       float64
	lapsesAt   peer.Time
	paidUntil  peer.Time
	used       time.Duration // the share's time that the Use has taken
	reportedAt peer.Time
}

// Set takes a share. What is still owed is paid off at the new rate, so that a lab whose turn has come need not wait.
func (l *Limit) Set(now peer.Time, rate float64) {
	owed := max(l.ReadyAt()-now, 0)
	if l.paidUntil = min(l.paidUntil, now); rate > 0 && owed > 0 {
		l.paidUntil += time.Duration(float64(owed) * l.rate / rate)
	}
	l.rate, l.lapsesAt = rate, now+shareLife
}

// ReadyAt is when more may be moved.
func (l *Limit) ReadyAt() peer.Time { return min(l.paidUntil, l.lapsesAt) }

// Rate is the lab's share, or zero if it has none.
func (l *Limit) Rate(now peer.Time) float64 {
	if now >= l.lapsesAt {
		return 0
	}
	return l.rate
}

// Lately reports whether it has had one within askEvery, and so is likely to be given the next.
func (l *Limit) Lately(now peer.Time) bool { return l.rate > 0 && now < l.lapsesAt+askEvery }

// Take pays for n datagrams.
func (l *Limit) Take(now peer.Time, n int) {
	if l.Moved += n; l.Rate(now) > 0 {
		cost := time.Duration(float64(n) / l.rate * float64(time.Second))
		l.paidUntil, l.used = max(l.paidUntil, now-burstTime)+cost, l.used+cost
	}
}

// Report returns the Use since the last time, with the age of the oldest get.
func (l *Limit) Report(now peer.Time, age time.Duration) Use {
	u := l.Use
	u.Age, u.Held = age, l.used > (now-l.reportedAt)*3/4 || l.ReadyAt() > now+burstTime
	l.Use, l.used, l.reportedAt = Use{}, 0, now
	return u
}
