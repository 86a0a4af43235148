package campus

import (
	"maps"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/wire"
)

// This file asks the campus's lab machines themselves, for when the rest of the network is out of reach.
// A home knows only of what was read or announced while it ran, and nothing of names.

// An inquiry widens by so many calls at a time, up to maxInquired. Where there are more lab machines, the next one goes on to others.
const widenBy, maxInquired = 4, 256

// stock is a lab machine's answer to an inquiry.
type stock struct {
	has     bool             // the key's whole body
	follows bool             // any course
	notes   keyindex.Records // those of its courses that are under the key's label, with their proofs
}

func (m stock) Write(w *wire.Writer) { w.Flags(m.has, m.follows); m.notes.Write(w) }
func (m *stock) Read(r *wire.Reader) { r.Flags(&m.has, &m.follows); m.notes.Read(r) }

func (c *Campus) serveStock(now peer.Time, from peer.Identity, m rpc.Key, respond rpc.Respond) {
	var s stock
	if key := blob.Key(m); from.Campus == c.Self.Campus && c.isLastResort() {
		s = stock{has: c.hasWhole(key), follows: c.notices.follows}
		if key.IsNote() && c.FollowedNotes != nil {
			s.notes = c.FollowedNotes(key)
		}
	}
	respond(now, s)
}

// A following is what a lab machine has lately said of itself: whether it follows any course.
type following struct {
	follows bool
	until   peer.Time
}

// inquire asks the key's lab homes, and the labs that are known to follow a course. Once one of those has answered, it also asks
// the others that may follow one, for as long as mayWiden agrees. So an outage of all labs costs a few calls, and not one for each lab.
// It calls heard for each, also if it is silent, and reports whether it has asked any.
func (c *Campus) inquire(now peer.Time, key blob.Key, mayWiden func(peer.Time) bool, heard func(now peer.Time, lab peer.Contact, s stock, isLast bool)) bool {
	first, others := c.labsToAsk(now, key)
	waiting := 0
	var ask func(peer.Time, []peer.Info)
	ask = func(now peer.Time, labs []peer.Info) {
		for _, lab := range labs {
			waiting++
			rpc.CallNear(c.Calls, now, lab.Contact, rpc.Stock, c.patience(now), rpc.Key(key), func(now peer.Time, s stock, reply rpc.Reply) {
				if !reply.OK || reply.From.Campus != c.Self.Campus {
					s = stock{}
				} else {
					c.followings[lab.ID] = following{s.follows, now + budget.Refresh}
					for len(others) > 0 && mayWiden(now) {
						some := others[:min(len(others), widenBy)]
						others = others[len(some):]
						ask(now, some)
					}
					others = nil
				}
				waiting--
				heard(now, lab.Contact, s, waiting == 0)
			})
		}
	}
	ask(now, first)
	return waiting > 0
}

// labsToAsk leaves out those that are silent, or have lately said that they follow nothing.
// The others come in an order of its own, or the same few would be asked by the whole campus.
func (c *Campus) labsToAsk(now peer.Time, key blob.Key) (first, others []peer.Info) {
	maps.DeleteFunc(c.followings, func(_ ring.ID, f following) bool { return now >= f.until })
	homes := c.Overlay.Homes(key.Position())
	for _, lab := range c.Overlay.Labs() {
		switch said, known := c.followings[lab.ID]; {
		case lab.ID == c.Self.ID || c.shuns(now, lab.ID):
		case slices.Contains(homes, lab), said.follows && len(first) < len(homes):
			first = append(first, lab)
		case said.follows || !known:
			others = append(others, lab)
		}
	}
	c.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return first, others[:min(len(others), maxInquired)]
}

// AskForNotes passes on the genuine notes that each lab machine has under a label, and reports whether it will.
// Nobody else knows a follower's notes, so it asks all who may be one.
func (c *Campus) AskForNotes(now peer.Time, from blob.Key, heard func(now peer.Time, keys []blob.Key, isLast bool)) bool {
	return c.inquire(now, from, func(peer.Time) bool { return true }, func(now peer.Time, lab peer.Contact, s stock, isLast bool) {
		var keys []blob.Key
		for _, note := range s.notes[:min(len(s.notes), blob.NotesPerPage)] {
			if c.Fetcher.Index.Genuine(now, lab.ID, note) {
				keys = append(keys, note.Key)
			}
		}
		heard(now, blob.NotesPage(from, keys), isLast)
	})
}

// AskLabs asks the lab machines for a whole copy, once, and reports whether any has yet to answer.
// A reader that is private, or whose home has searched in vain, leaves this to the home. A laptop that is here because
// the homes were late would only ask the same machines again.
// Followers tell the homes of their bodies, so to look for one is extra work, and only a lab machine does.
func (v *Visit) AskLabs(now peer.Time) bool {
	if v.askedLabs || v.Private || v.swept || len(v.late) > 0 && !v.wired() {
		return v.labsLeft > 0
	}
	v.askedLabs = true
	isNeeded := func() bool { return !v.fetch.Over() && !v.fetch.Transferring() }
	mayWiden := func(now peer.Time) bool { return v.wired() && isNeeded() && v.Peers.Afford(now, widenBy) }
	settle := func(now peer.Time) { v.labsLeft--; v.fetch.Advance(now) }
	borrow := func(now peer.Time, lab peer.Contact) {
		v.labsLeft++
		rpc.CallNear(v.Calls, now, lab, rpc.Want, v.patience(now), v.want(asLender, 0), func(now peer.Time, a answer, reply rpc.Reply) {
			if a.verdict == offered && isNeeded() {
				v.take(now, reply.From.Contact, a, reply.RTT)
			}
			settle(now)
		})
	}
	if v.inquire(now, v.key, mayWiden, func(now peer.Time, lab peer.Contact, s stock, isLast bool) {
		if s.has && isNeeded() {
			borrow(now, lab)
		}
		if isLast {
			settle(now)
		}
	}) {
		v.labsLeft++
	}
	return v.labsLeft > 0
}
