package orders

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// A node asks its partners whether they have an order that it lacks: of any kind, of one kind, or about one key or member.
// This file has the one rule for when their answers are enough. A witness is a partner that has caught up, and has nothing to add.
// Any one may be wrong, as the member is that the missing order expels. So a node makes do with few only once nobody else can answer.

const (
	// witnesses is how many end a question at once.
	witnesses = 3
	// witnessTime is how long a node looks for the others after the first, as there may be none.
	witnessTime = 2 * eagerPeriod
	// sparePatience is how long two witnesses on different campuses wait for a member that has given no sign of life.
	// Those of one campus are cut off together, and miss the same orders.
	sparePatience = 3 * witnessTime
)

// A debt is the best reason to expect another answer.
type debt uint8

const (
	settled  debt = iota // everybody has answered
	silent               // a member that may be dead has not
	speaking             // one that is alive has not
)

// A standing is how far a question has come.
type standing uint8

const (
	unanswered standing = iota
	looking             // for more witnesses
	awaiting            // a member that owes its answer
	answered            // by enough witnesses, or by everybody in reach
)

// A panel is the answers to one question.
type panel struct {
	witnesses []ring.ID
	campus    peer.Campus // of the first
	isSpread  bool        // another is elsewhere
	isOpen    bool        // somebody has answered
	openedAt  peer.Time   // then
	lookUntil peer.Time
}

// hear notes an answer, after which the node looks for witnesses for some time at most.
func (p *panel) hear(now peer.Time, look time.Duration) {
	if !p.isOpen {
		p.isOpen, p.openedAt, p.lookUntil = true, now, peer.Never
	}
	p.lookUntil = min(p.lookUntil, now+look)
}

func (p *panel) witness(now peer.Time, from peer.Identity) {
	if len(p.witnesses) == 0 {
		p.campus, p.isSpread = from.Campus, false
	}
	if p.hear(now, witnessTime); len(p.witnesses) < witnesses {
		p.witnesses, p.isSpread = withID(p.witnesses, from.ID), p.isSpread || from.Campus != p.campus
	}
}

// reopen is for a node whose book has changed so much that its witnesses have not seen it.
func (p *panel) reopen(now peer.Time) { p.witnesses, p.lookUntil = nil, now+settleTime }

// lookOn is for a node that has just learnt an order, and has no witness. There may be more.
func (p *panel) lookOn(now peer.Time) {
	if len(p.witnesses) == 0 {
		p.reopen(now)
	}
}

// judge is the rule. The silent are awaited for some patience from the first answer, and those that speak for as long as they do.
func (g *Gossip) judge(now peer.Time, p *panel, owed debt, patience time.Duration) standing {
	if len(p.witnesses) > 1 && p.isSpread {
		patience = min(patience, g.stretch(sparePatience))
	}
	switch {
	case len(p.witnesses) == witnesses:
		return answered
	case !p.isOpen:
		return unanswered
	case now < p.lookUntil:
		return looking
	case owed == speaking, owed == silent && now-p.openedAt < patience:
		return awaiting
	}
	return answered
}

// An inquiry is a question about one key or some members, which a briefed node asks. That knows how long its partners take to answer.
type inquiry struct {
	panel
	nonce    uint32
	beganAt  peer.Time
	askAt    peer.Time
	asked    []ring.ID
	heard    []ring.ID // all that have answered in full
	hasWhole bool      // one of them has every order of the kind
}

// inquiryPatience is how long an inquiry looks for a partner that has all, and awaits the silent. There may be none while the orders spread.
// It is under the second for which a reader waits for a holder's answer.
const inquiryPatience = 3 * eagerPeriod

func (q *inquiry) owes(id ring.ID) bool {
	return slices.Contains(q.asked, id) && !slices.Contains(q.heard, id)
}

func (q *inquiry) noteHeard(id ring.ID, isWhole bool) {
	q.heard, q.hasWhole = withID(q.heard, id), q.hasWhole || isWhole
}

// take notes the full answer of a partner. Once three have answered and one member has all, there is no better one to look for.
func (q *inquiry) take(now peer.Time, from peer.Identity, isWhole bool, look time.Duration) {
	if q.noteHeard(from.ID, isWhole); isWhole {
		q.witness(now, from)
	}
	if q.hasWhole && len(q.heard) >= witnesses {
		look = 0
	}
	q.hear(now, look)
}

// dismiss is for a forger, whose further answers would each cost a signature check.
func (q *inquiry) dismiss(id ring.ID) {
	q.asked = slices.DeleteFunc(q.asked, func(other ring.ID) bool { return other == id })
}

func (g *Gossip) isAnswered(now peer.Time, q *inquiry) bool {
	owed := settled
	if slices.ContainsFunc(q.asked, q.owes) {
		owed = silent
	}
	return g.judge(now, &q.panel, owed, g.stretch(inquiryPatience)) == answered
}

func withID(ids []ring.ID, id ring.ID) []ring.ID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}
