package mux

import (
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/upkeep"
)

// A member that may not store has a share of two things that all of a node's layers draw on. Beyond it, its
// messages are dropped unread. No layer need then guard against a reader that merely asks too often.
var (
	// upkeepShare is of the ceiling on maintenance, on which a keeper's heartbeats and reports depend. It holds only
	// while the ceiling is short, for in a network of two or three all of a node's gossip may be with one reader.
	upkeepShare = share{rate: upkeep.Rate / 4, burst: 20 * time.Second}
	// replyShare is of the uplink, for replies that are far larger than what drew them. It is some thousands
	// of ballots a second. Bodies do not pass here, and are shared out by package pull.
	replyShare = share{rate: 2 << 20, burst: 2 * time.Second}
)

// A share is so many bytes a second, of which a member may use so many seconds' worth ahead.
type share struct {
	rate  int
	burst time.Duration
}

// debtors remembers the few members that are furthest ahead of a share, and until when. The rest need no memory.
type debtors [8]struct {
	id    ring.ID
	until peer.Time
}

func (d *debtors) overdrawn(now peer.Time, id ring.ID, s share) bool {
	for _, debtor := range d {
		if debtor.id == id {
			return debtor.until > now+s.burst
		}
	}
	return false
}

func (d *debtors) charge(now peer.Time, id ring.ID, s share, bytes int) {
	if bytes <= 0 {
		return
	}
	slot := &d[0]
	for i := range d {
		if slot.id != id && (d[i].id == id || d[i].until < slot.until) {
			slot = &d[i]
		}
	}
	if slot.id != id || slot.until < now {
		slot.id, slot.until = id, now
	}
	slot.until += time.Duration(bytes) * time.Second / time.Duration(s.rate)
}

// deliverWithinShares hands a reader's message to a layer, and charges the reader for what that costs at once.
func (m *Mux) deliverWithinShares(now peer.Time, id LayerID, from peer.Identity, message []byte) {
	short, upkeepShare := !m.Ceiling.Fits(now, upkeep.Absence, upkeep.MaxExchange), upkeepShare
	if id != Overlay && id != Orders {
		upkeepShare.burst *= 2 // so that gossip alone never stops its gets
	}
	if m.replies.overdrawn(now, from.ID, replyShare) || short && m.upkeep.overdrawn(now, from.ID, upkeepShare) {
		return
	}
	sent, spent := m.meters[id].Sent, m.Ceiling.Total()
	m.layers[id].Receive(now, from, message)
	m.replies.charge(now, from.ID, replyShare, int(m.meters[id].Sent-sent)-peer.Amplification*from.Cost)
	m.upkeep.charge(now, from.ID, upkeepShare, int(m.Ceiling.Total()-spent))
}
