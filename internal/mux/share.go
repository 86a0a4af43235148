package mux

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// A member that may not store has a share of two things that all of a node's layers draw on. Beyond it, its
// messages are dropped unread. No layer need then guard against a reader that merely asks too often.
// One token can be hundreds of members, so all readers together have a share of each too.
// A keeper has only the share of upkeep. Beyond it, it is still heard, but as if the ceiling were full.
var (
	// upkeepShare is of the ceiling on maintenance, on which a keeper's heartbeats and reports depend. It holds only
	// while the ceiling is short, for in a network of two or three all of a node's gossip may be with one reader.
	upkeepShare = share{rate: upkeep.Limit / 8, burst: 20 * time.Second}
	// crowdShare is all readers' share of the ceiling while that is short. It is above what the ring's calm gossip takes.
	crowdShare = share{rate: upkeep.Rate * 9 / 10, burst: 5 * time.Second}
	// replyShare is of the uplink, for replies that are far larger than what drew them. It is some thousands
	// of ballots a second. Bodies do not pass here, and are shared out by package pull.
	replyShare = share{rate: 2 << 20, burst: 2 * time.Second}
)

// replyShares is how many readers can have a whole replyShare at once. More divide as many among them.
const replyShares = 2

// A share is so many bytes a second, of which one may use so many seconds' worth ahead.
type share struct {
	rate  int
	burst time.Duration
}

// A debt is until when a share has been used.
type debt peer.Time

func (d debt) overdrawn(now peer.Time, s share) bool { return peer.Time(d) > now+s.burst }

func (d debt) plus(now peer.Time, s share, bytes int) debt {
	return debt(max(peer.Time(d), now) + time.Duration(bytes)*time.Second/time.Duration(s.rate))
}

// debtors remembers the members that are ahead of a share. The rest need no memory.
type debtors struct {
	debts   map[ring.ID]debt
	sweptAt peer.Time
	// standing is how many were still in debt at the last sweep.
	standing int
}

// sweepGap keeps the table to the members that were heard in that time, and those that have overdone it.
const sweepGap = time.Second / 4

func (d *debtors) charge(now peer.Time, id ring.ID, s share, bytes int) {
	if bytes <= 0 {
		return
	}
	if d.debts == nil {
		d.debts = map[ring.ID]debt{}
	}
	if now-d.sweptAt > sweepGap {
		maps.DeleteFunc(d.debts, func(_ ring.ID, until debt) bool { return peer.Time(until) <= now })
		d.sweptAt, d.standing = now, len(d.debts)
	}
	d.debts[id] = d.debts[id].plus(now, s, bytes)
}

// deliverWithinShares hands a message to a layer, and charges its sender for what that costs at once.
func (m *Mux) deliverWithinShares(now peer.Time, id LayerID, from peer.Identity, message []byte) {
	short, upkeepShare := !m.Ceiling.Fits(now, upkeep.Routine, 2*upkeep.MaxExchange), upkeepShare
	if id != Overlay && id != Orders {
		upkeepShare.burst *= 2 // so that gossip alone never stops its gets
	}
	reader := !from.MayStore
	greedy := short && m.upkeep.debts[from.ID].overdrawn(now, upkeepShare)
	if reader && (greedy || m.replies.debts[from.ID].overdrawn(now, replyShare)) {
		return
	}
	if greedy { // it may only be answering this node
		m.Ceiling.HoldBack(now, from.ID, upkeep.Puts)
	}
	sent, spent := m.meters[id].Sent, m.Ceiling.Total()
	// Nothing tells a crowd of modest rogues from the node's neighbours, who must be heard.
	shut := greedy || short && reader && m.crowd.overdrawn(now, crowdShare)
	if shut {
		m.Ceiling.Shut(func() { m.layers[id].Receive(now, from, message) })
	} else {
		m.layers[id].Receive(now, from, message)
	}
	m.Drawn(now, from, int(m.meters[id].Sent-sent)-m.excused)
	cost := int(m.Ceiling.Total() - spent)
	if reader || short {
		m.upkeep.charge(now, from.ID, upkeepShare, cost)
	}
	if reader && short && !shut {
		m.crowd = m.crowd.plus(now, crowdShare, cost)
	}
}

// Drawn charges a reader for the replies to one message. It implements rpc.Shares.
func (m *Mux) Drawn(now peer.Time, by peer.Identity, bytes int) {
	if bytes -= peer.Amplification * by.Cost; !by.MayStore {
		m.replies.charge(now, by.ID, replyShare, bytes*max(replyShares, m.replies.standing)/replyShares)
	}
}

// Excuse implements rpc.Shares.
func (m *Mux) Excuse(bytes int) { m.excused += bytes }
