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

// maxInquired bounds the calls of one inquiry. Where there are more lab machines, the next one goes on to the others.
const maxInquired = 256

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

// inquire asks the key's lab machines, and all others but those that have lately said that they follow nothing.
// It calls heard for each, also if it is silent, and returns how many they are.
func (c *Campus) inquire(now peer.Time, key blob.Key, heard func(peer.Time, peer.Contact, stock)) (asked int) {
	maps.DeleteFunc(c.noFollower, func(_ ring.ID, until peer.Time) bool { return now >= until })
	homes := c.Overlay.Homes(key.Position())
	others := slices.DeleteFunc(c.Overlay.Labs(), func(lab peer.Info) bool { return c.noFollower[lab.ID] != 0 || slices.Contains(homes, lab) })
	for _, lab := range slices.Concat(homes, others) {
		if !lab.Stable || lab.ID == c.Self.ID || c.shuns(now, lab.ID) || asked == maxInquired {
			continue
		}
		asked++
		rpc.CallNear(c.Calls, now, lab.Contact, rpc.Stock, c.patience(now), rpc.Key(key), func(now peer.Time, s stock, reply rpc.Reply) {
			if !reply.OK || reply.From.Campus != c.Self.Campus {
				s = stock{}
			} else if !s.follows {
				c.noFollower[lab.ID] = now + budget.Refresh
			}
			heard(now, lab.Contact, s)
		})
	}
	return asked
}

// AskForNotes passes on the genuine notes that each lab machine has under a label, and returns how often it will.
func (c *Campus) AskForNotes(now peer.Time, from blob.Key, heard func(peer.Time, []blob.Key)) int {
	return c.inquire(now, from, func(now peer.Time, lab peer.Contact, s stock) {
		var keys []blob.Key
		for _, note := range s.notes[:min(len(s.notes), blob.NotesPerPage)] {
			if c.Fetcher.Index.Genuine(now, lab.ID, note) {
				keys = append(keys, note.Key)
			}
		}
		heard(now, blob.NotesPage(from, keys))
	})
}

// AskLabs asks the lab machines for a whole copy, once, and reports whether any has yet to answer.
// A reader that is private, or whose home has searched in vain, leaves this to the home.
func (v *Visit) AskLabs(now peer.Time) bool {
	if v.askedLabs || v.Private || v.swept {
		return v.labsLeft > 0
	}
	v.askedLabs = true
	isNeeded := func() bool { return !v.fetch.Over() && !v.fetch.Transferring() }
	settle := func(now peer.Time) { v.labsLeft--; v.fetch.Advance(now) }
	v.labsLeft = v.inquire(now, v.key, func(now peer.Time, lab peer.Contact, s stock) {
		if !s.has || !isNeeded() {
			settle(now)
			return
		}
		rpc.CallNear(v.Calls, now, lab, rpc.Want, v.patience(now), v.want(asLender, 0), func(now peer.Time, a answer, reply rpc.Reply) {
			if a.verdict == offered && isNeeded() {
				v.take(now, reply.From.Contact, a, reply.RTT)
			}
			settle(now)
		})
	})
	return v.labsLeft > 0
}
