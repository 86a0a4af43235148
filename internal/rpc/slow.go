package rpc

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A keeper whose round trips outlast a call's patience stays in every view and list, so the others cannot do without its votes.
// Its replies come all the same, after their calls have ended. Once several have in a row, the calls that need just that keeper wait longer for it.

const (
	// lateReplies are more than a lost datagram or a short pause explains.
	lateReplies = 3
	// slowWait is each of a call's waits for such a peer. It is under half of what a callee remembers, so no try begins the call anew.
	slowWait = remembered/2 - 100*time.Millisecond
	// slowFor outlasts the pause between two calls to a silent keeper.
	slowFor = 2 * longestSilence
)

type lateness struct {
	replies   int
	at        peer.Time
	vainUntil peer.Time // a call has waited longer, and still in vain
}

// slowPeers are those whose last reply to upkeep was late.
type slowPeers map[ring.ID]lateness

// isSlow reports whether a call is one that waits longer. A heartbeat is not, for a holder that no client waits for must not count as live.
func (e *Endpoint) isSlow(now peer.Time, c *outgoing) bool {
	late := e.slow[c.to.ID]
	return rules[c.kind].lenient && late.replies >= lateReplies && now-late.at < slowFor && now >= late.vainUntil && !e.Peers.Congested(now)
}

func (s slowPeers) note(now peer.Time, id ring.ID, isLate bool) {
	if len(s) >= maxTroubled {
		maps.DeleteFunc(s, func(_ ring.ID, l lateness) bool { return now-l.at >= slowFor })
	}
	if !isLate {
		delete(s, id)
	} else if len(s) < maxTroubled {
		s[id] = lateness{s[id].replies + 1, now, s[id].vainUntil}
	}
}

// giveUp is for a peer that is slower still. It is better taken for silent at once than waited for in every round.
func (s slowPeers) giveUp(now peer.Time, id ring.ID) {
	s[id] = lateness{s[id].replies, s[id].at, now + slowFor}
}
