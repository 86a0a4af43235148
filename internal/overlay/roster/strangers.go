package roster

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// This file is how a newcomer finds its campus, and how two trees on one campus find each other.

const (
	maxStrangers = 8
	// newsTime is how long a stranger may well be a new home of this same tree.
	newsTime = 3 * time.Second
)

// A stranger is a member of the campus that ought to be a home, and that this roster lacks.
type stranger struct {
	peer.Info
	greetAt peer.Time
}

// Heard is told of the sender of any gossip. A node that knows few on its campus asks those of others the way.
func (r *Roster) Heard(now peer.Time, m *gossip.Message) {
	lost := r.mayBeIsland() && len(r.strangers) == 0 && r.upstream.tries != 1
	switch {
	case m.Standing != gossip.Member:
	case m.From.Campus == r.port.Self.Campus:
		r.noteStranger(m.From, now+newsTime)
		r.greet(now)
	case lost && m.Answers() && !r.port.Spares(now, m.From.ID) && r.enquiries.Allows(now) && r.takeTurn(now, hailSize):
		r.enquiries.Spend(now, 1)
		r.port.Send(now, m.ReplyTo, gossip.Hail, nil)
	}
}

// Offer is told of a member that somebody has spoken of. A laptop may be long gone, so only a node that knows few cares about one.
// All speak of the same few keepers, so it is left to other keepers to hail those.
func (r *Roster) Offer(now peer.Time, member peer.Info) {
	isThronged := member.Keeper && r.port.Boom.Lasts(now)
	if member.Campus == r.port.Self.Campus && (r.mayBeIsland() && !isThronged || member.Stable && r.port.Self.Keeper) {
		r.noteStranger(member, now+newsTime)
		r.greet(now)
	}
}

// mayBeIsland reports whether the tree is so small that its members might never meet those of another.
func (r *Roster) mayBeIsland() bool { return r.list.len() < enoughLabs }

// showTheWay answers a hail from another campus with a laptop and a keeper of that one. The laptop comes first, since everybody knows
// the same few keepers. In a boom those are too few to be named at all.
func (r *Roster) showTheWay(now peer.Time, m *gossip.Message) {
	var words []word
	known := r.host.Everybody()
	for _, keeper := range []bool{false, true} {
		i := slices.IndexFunc(known, func(p peer.Info) bool { return p.Campus == m.From.Campus && p.ID != m.From.ID && p.Keeper == keeper })
		if i >= 0 && !(keeper && r.port.Boom.Lasts(now)) {
			words = append(words, word{known[i].Contact, standIn})
		}
	}
	if len(words) > 0 && r.takeTurn(now, hailSize) {
		var w wire.Writer
		writeWords(&w, words)
		r.port.Reply(now, m, w)
	}
}

func (r *Roster) takeTheWay(now peer.Time, m *gossip.Message) {
	for _, w := range slices.Backward(readWords(m, hailSize)) {
		r.Offer(now, r.describe(w))
	}
}

// noteRoot takes a home of another's tree. It is believed if it can be, or all who hear of it would hail it.
func (r *Roster) noteRoot(now peer.Time, root word, fromKeeper bool) {
	isNews := r.list.find(root.ID) == nil && root.post != struck && r.isStranger(r.describe(root))
	if isNews && (fromKeeper || root.post == standIn) {
		r.change(now, root, offered)
		r.pollSoon(now)
	} else {
		r.noteStranger(r.describe(root), now+newsTime)
	}
}

func (r *Roster) isStranger(member peer.Info) bool {
	if member.ID == r.port.Self.ID || r.list.has(member.ID) {
		return false
	}
	p := r.postFor(member)
	return r.lonely() || p == lab || p == standIn && !r.hasEnoughLabs()
}

func (r *Roster) noteStranger(member peer.Info, greetAt peer.Time) {
	noted := slices.ContainsFunc(r.strangers, func(s stranger) bool { return s.Contact == member.Contact })
	if !noted && r.isStranger(member) {
		r.strangers = append(r.strangers[max(0, len(r.strangers)+1-maxStrangers):], stranger{member, greetAt})
	}
}

// nextStranger takes the latest of those that are due by some time, unless the node has greeted too many.
func (r *Roster) nextStranger(now, dueBy peer.Time) peer.Contact {
	r.strangers = slices.DeleteFunc(r.strangers, func(s stranger) bool { return !r.isStranger(s.Info) })
	for i, s := range slices.Backward(r.strangers) {
		if s.greetAt <= dueBy && r.greetings.Allows(now) {
			r.greetings.Spend(now, 1)
			r.strangers = slices.Delete(r.strangers, i, i+1)
			return s.Contact
		}
	}
	return peer.Contact{}
}

// greet hails a stranger. A lonely node polls it instead.
func (r *Roster) greet(now peer.Time) {
	u := &r.upstream
	switch {
	case len(r.strangers) == 0 || u.comparison.underWay || u.tries > 0 || !r.greetings.Allows(now):
	case r.lonely():
		u.nextAt = max(now, u.restUntil)
		r.port.WakeAt(u.nextAt)
	case now >= u.restUntil: // else its parent is behind with the news
		if to := r.nextStranger(now, now); to.ID != 0 && r.takeTurn(now, hailSize) {
			r.port.Send(now, to, gossip.Hail, func(w *wire.Writer) { r.writeHail(w, to.ID, true) })
		}
	}
}
