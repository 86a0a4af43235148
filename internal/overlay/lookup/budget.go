package lookup

import (
	"time"

	"driftwood/internal/peer"
)

const (
	// retryBurst lets a node find out that half of its fingers have died at once.
	retryBurst = 40
	// retryGap is the pace after that. A node forwards some two lookups a second at the consortium's peak.
	retryGap = 250 * time.Millisecond
	// retriesPerAck keeps a node that starts hundreds of lookups a second, on a lossy link, in credit.
	retriesPerAck = 0.1
)

// retryBudget bounds all that a node sends again. When the network is only slow, every retry is a copy that
// others retry in turn, and without a bound the copies keep it slow for ever (journal/overload.md).
// The zero value is full.
type retryBudget struct{ fullAt peer.Time }

func (b *retryBudget) take(now peer.Time) bool {
	if b.fullAt-now > (retryBurst-1)*retryGap {
		return false
	}
	b.fullAt = max(b.fullAt, now) + retryGap
	return true
}

// earn credits a message that was acknowledged.
func (b *retryBudget) earn() { b.fullAt -= time.Duration(retriesPerAck * float64(retryGap)) }

// ample reports whether retries are rare enough that there is room for luxuries.
func (b *retryBudget) ample(now peer.Time) bool { return b.fullAt-now < retryBurst/4*retryGap }
