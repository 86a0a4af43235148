package gossip

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// boomTime outlasts the waves in which a dozen keepers become 6,000.
const boomTime = 8 * time.Minute

// Boom notices that most members are under a minute old. It samples those that answer, since newcomers call more than their share.
type Boom struct {
	latest []answerer // the latest last
	seenAt peer.Time
}

type answerer struct {
	id         ring.ID
	youngUntil peer.Time // at the latest
}

func (b *Boom) note(now peer.Time, m *Message) {
	const least, most = 3, 16
	others := slices.DeleteFunc(b.latest, func(a answerer) bool { return a.id == m.From.ID })
	latest := answerer{id: m.From.ID}
	if m.Young {
		latest.youngUntil = now + time.Minute
	}
	b.latest = append(slices.Delete(others, 0, max(0, len(others)+1-most)), latest)
	young := 0
	for _, a := range b.latest {
		if now < a.youngUntil {
			young++
		}
	}
	switch {
	case len(b.latest) >= least && 2*young > len(b.latest):
		b.seenAt = now
	case len(b.latest) < most: // its first few peers were no fair sample
		b.seenAt = 0
	}
}

// Lately reports whether keepers may still be multiplying after one.
func (b *Boom) Lately(now peer.Time) bool { return b.seenAt != 0 && now < b.seenAt+boomTime }

// Lasts reports whether one goes on.
func (b *Boom) Lasts(now peer.Time) bool { return b.seenAt != 0 && now < b.seenAt+StartUp }
