package roster

import (
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// This file is how homes come to be struck. A hail and its reply are alike: the sender's word on itself, and then on another home of its tree.

const (
	// watchPause is between a home's hails of the next. A home that readers use is missed sooner, by them.
	watchPause = 15 * time.Second
	// hailTries in a row are missed by one live home in 4,000, at 10% loss. It then claims its post again.
	hailTries = 5
	// suspicionTime ends a suspicion that could be neither proved nor dispelled.
	suspicionTime = 30 * time.Second

	hailSize, maxSuspects = 2, 16
)

// A suspect is a home that may be gone. A node that is a home hails it, and any other tells its parent.
type suspect struct {
	peer.Contact
	since, hailAt  peer.Time
	tries          int
	report         reportState
	failedAsParent bool
}

type reportState uint8

const (
	unreported reportState = iota
	reporting
	reported
)

// Doubt says that a member was silent. If it is a home, the campus checks on it.
func (r *Roster) Doubt(now peer.Time, id ring.ID) {
	if now >= r.patientUntil { // else it may be starting, and will be missed again if not
		r.suspect(now, id)
	}
}

// suspect returns nil if the member is no home, or is this node.
func (r *Roster) suspect(now peer.Time, id ring.ID) *suspect {
	if i := slices.IndexFunc(r.suspects, func(s suspect) bool { return s.ID == id }); i >= 0 {
		return &r.suspects[i]
	}
	full := len(r.suspects) >= maxSuspects && id != r.upstream.parent.ID
	if full || id == r.port.Self.ID || !r.list.has(id) {
		return nil
	}
	r.suspects = append(r.suspects, suspect{Contact: r.list.find(id).Contact, since: now, hailAt: now})
	if r.list.has(r.port.Self.ID) {
		r.port.WakeAt(now)
	} else {
		r.pollSoon(now)
	}
	return &r.suspects[len(r.suspects)-1]
}

func (r *Roster) acquit(id ring.ID) {
	r.suspects = slices.DeleteFunc(r.suspects, func(s suspect) bool { return s.ID == id })
}

func (r *Roster) failedAsParent(id ring.ID) bool {
	return slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.ID == id && s.failedAsParent })
}

func (r *Roster) hasSuspectsToReport() bool {
	return !r.list.has(r.port.Self.ID) && slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.report != reported })
}

// reportSuspects picks the suspects for a poll, and noteReported follows its answer.
func (r *Roster) reportSuspects() (ids []ring.ID) {
	if !r.hasSuspectsToReport() {
		return nil
	}
	for i := range r.suspects {
		if s := &r.suspects[i]; s.report != reported && len(ids) < maxSuspects {
			s.report, ids = reporting, append(ids, s.ID)
		}
	}
	return ids
}

func (r *Roster) noteReported() {
	for i := range r.suspects {
		if s := &r.suspects[i]; s.report == reporting {
			s.report = reported
		}
	}
}

// watch hails the suspects, of which the next home is one now and then, and strikes those that stay silent.
func (r *Roster) watch(now peer.Time) {
	r.suspects = slices.DeleteFunc(r.suspects, func(s suspect) bool { return now-s.since > suspicionTime })
	if now < r.watchAt && len(r.suspects) == 0 || !r.list.has(r.port.Self.ID) {
		return
	}
	r.awaitRestart(now, r.suspectedLabs(2), enoughLabs)
	var gone []ring.ID
	for i := range r.suspects {
		if r.pursue(now, &r.suspects[i]) {
			gone = append(gone, r.suspects[i].ID)
		}
	}
	// Nobody watches the home after a dead one. Checking two clears a long row in a few steps.
	for _, id := range gone {
		rank := r.list.rank(id)
		r.report(now, strike(id))
		r.suspectFrom(now, rank, 2)
	}
	if now >= r.watchAt {
		r.watchAt = now + watchPause
		r.suspectFrom(now, r.list.rank(r.port.Self.ID)+1, 1)
	}
}

// suspectFrom suspects so many more homes, from a rank on and all the way round.
func (r *Roster) suspectFrom(now peer.Time, rank, count int) {
	want := min(len(r.suspects)+count, maxSuspects)
	for step := 0; step < r.list.len() && len(r.suspects) < want; step++ {
		r.suspect(now, r.list.at((rank+step)%r.list.len()).ID)
	}
}

// pursue hails a suspect if that is due, and reports whether it is gone. It is only if others have answered meanwhile,
// so a node that is cut off strikes nobody.
func (r *Roster) pursue(now peer.Time, s *suspect) (gone bool) {
	patience := r.port.Patience(r.port.Self.Campus)
	switch {
	case now < r.patientUntil:
		s.since, s.hailAt = r.patientUntil, r.patientUntil
	case now < s.hailAt:
	case s.tries >= hailTries && r.port.Answered > s.since+(now-s.since)/2 && !r.port.Peers.Congested(now):
		return true
	case !r.takeTurn(now, hailSize):
		s.hailAt = now + r.port.Round
	default:
		s.tries++
		s.hailAt = now + patience*time.Duration(max(1, s.tries+1-hailTries))
		r.hail(now, s.Contact)
		if s.tries == hailTries {
			r.pollSoon(now) // whose answer shows that this node is not cut off
		}
	}
	r.port.WakeAt(s.hailAt)
	return false
}

func (r *Roster) hail(now peer.Time, to peer.Contact) {
	r.port.Send(now, to, gossip.Hail, func(w *wire.Writer) { r.writeHail(w, to.ID, r.list.wordOn(to.ID).post != standIn) })
}

// writeHail names a lab that the other could follow, by lot: if it were always the root, the first labs of all trees would swamp that one.
// Any lab will do for a laptop.
func (r *Roster) writeHail(w *wire.Writer, to ring.ID, toLab bool) {
	words, choice := []word{r.ownWord()}, len(r.list.byPost[lab])
	if toLab {
		choice, _ = search(r.list.byPost[lab], to)
	}
	if r.list.len() > 0 {
		words = append(words, r.list.at(r.port.Rand.IntN(max(1, choice))).word())
	}
	writeWords(w, words)
}

func (r *Roster) takeHail(now peer.Time, m *gossip.Message) {
	words := readWords(m, hailSize)
	if !m.Body.OK() || len(words) == 0 || words[0].ID != m.From.ID {
		return
	}
	if m.Kind == gossip.HailReply {
		r.acquit(m.From.ID)
	}
	own := words[0]
	believable := (m.Standing == gossip.Member || m.Standing == gossip.Guest) && (own.post != lab || m.MayStore)
	if believable && own != r.list.wordOn(own.ID) {
		r.report(now, own)
		r.trim(now)
	}
	for _, root := range words[1:] {
		r.noteRoot(now, root, m.MayStore)
	}
	if m.Kind == gossip.Hail {
		var w wire.Writer
		r.writeHail(&w, m.From.ID, m.From.Stable)
		r.port.Reply(now, m, w)
	}
}
