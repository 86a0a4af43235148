package partners

import (
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/upkeep"
)

// Between two keepers that have each other in view, heartbeats are only a second line of defence. The view tells of a death
// and of a restart, and whoever loses a copy sees its own digest change. So they grow rarer for as long as the two agree.

// longestQuiet bounds how long a restart goes unseen if all word of it was lost.
const longestQuiet = 2 * budget.Refresh

// An accord is a row of heartbeats at which two partners' digests were the same.
type accord struct {
	digest       keyset.Digest // at the last
	since, until peer.Time     // no heartbeat is needed before until
}

func (a *accord) renew(now peer.Time, digest keyset.Digest) {
	if a.until == 0 {
		a.since = now
	}
	a.digest, a.until = digest, now+min(2*(now-a.since), longestQuiet)
}

// Young has a partner that has just started asked at the usual pace again.
func (t *Table) Young(id ring.ID) {
	if p := t.find(id); p != nil {
		p.accord, p.young = accord{}, true
	}
}

// GivenUp is told of a member that a view has dropped for its silence.
func (t *Table) GivenUp(id ring.ID) {
	if p := t.find(id); p != nil && p.inView && p.Judged && !p.Silent {
		p.givenUpAt = t.now
	}
}

// isKnownSilent reports whether the view has just called a partner more often than a heartbeat would.
func (t *Table) isKnownSilent(now peer.Time, p *partner) bool {
	return !p.inView && !p.Silent && p.givenUpAt > p.askedAt && now-p.givenUpAt < budget.Call && !t.Peers.Congested(now)
}

// viewIsPrompt reports whether the keepers' view would tell of a death within seconds.
func (t *Table) viewIsPrompt(now peer.Time) bool {
	return !t.Overlay.Keepers().Copied && !t.Peers.Congested(now) && t.Ceiling.Affords(now, upkeep.Ring, 0)
}

// isQuiet reports whether a heartbeat that is due can be left out, given a prompt view.
func (t *Table) isQuiet(now peer.Time, p *partner) bool {
	unchanged := p.inView && p.beatAt != 0 && t.wokeAt <= p.askedAt
	agreed := now < p.accord.until && !t.owesWord(p)
	// Without room for a comparison, to find that the digests differ would be of no use.
	routine := !p.Silent && !p.restarted && !p.young && now-p.askedAt < longestQuiet
	return unchanged && (agreed || routine && !t.Ceiling.Fits(now, upkeep.Routine, 0))
}

// owesWord reports whether a partner may be resting on a digest that is this node's no longer.
func (t *Table) owesWord(p *partner) bool {
	return p.accord.until != 0 && p.accord.digest != t.Inventory.Shared(p.ID)
}
