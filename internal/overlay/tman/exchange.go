package tman

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// This file is the one exchange that builds every view, and what happens when it is not answered.
//
//	request   the asker's summary of its view, or nothing, which asks only for a sign of life
//	reply     an estimate of the population | the peers that the asker lacks

const (
	// A view that hurries begins so many exchanges in a round with new peers, or with members, which cost a quarter as much.
	fastestMeetings, fastestChecks = 32, 256
	// maxOffers is all that a reply may name, and fewOffers what it does when the node has no room.
	maxOffers, fewOffers = 16, 2
	// fullTries is how many tries carry a summary. After that the peer is probably dead.
	fullTries = 2
	// silentTries in a row are missed by one live peer in 100,000, at 1% loss.
	silentTries = 3
	// So many of the ring's view are seldom silent together through loss or churn. All views then expect more of it, for shockTime.
	shock, shockTime = 3, 15 * time.Second
	// Under heavy loss a peer is asked for up to so long, or the views would lose the living, and spend yet more on meeting them again.
	lossyPatience = 20 * time.Second
	// If the links are to blame, the two nearest are asked every lossyGap, however long the queues make a round trip.
	// Whenever one of them misses a row of requests, the node's other upkeep makes way for rightOfWay.
	lossyGap, rightOfWay = 350 * time.Millisecond, 20 * time.Second
	// populationSteps to each doubling put a population of up to 2^31 in a byte, to within 5%.
	populationSteps = 8
)

// Tick handles timeouts, and begins an exchange if it is time to.
func (v *View) Tick(now peer.Time) {
	if v.retry(now); now >= v.nextAt {
		v.step(now)
	}
	v.port.WakeAt(v.nextAt)
}

// hurry has the view look for a partner as soon as it may.
func (v *View) hurry(now peer.Time) {
	v.nextAt = min(v.nextAt, max(now, v.restsUntil))
	v.port.WakeAt(v.nextAt)
}

// askOutOfTurn brings the next calm exchange forward. One will do for all the losses that show before it can be answered.
func (v *View) askOutOfTurn(now peer.Time) {
	if now >= v.outOfTurnAt {
		v.calmAt, v.outOfTurnAt = now, now+v.port.Round/2
	}
}

// step is the paper's active thread. It goes at the calm pace, unless selectPeer has a partner and the node can afford more.
func (v *View) step(now peer.Time) {
	v.ranking.review(now)
	partner, rank := v.selectPeer(now)
	hasNews := partner != nil
	hurries := hasNews && v.mayHurry(now, partner)
	if !hurries && now >= v.calmAt {
		v.calmAt = now + time.Duration(float64(v.port.Round)/v.Calm)
		// The watch on the successor waits for no other member, however many are in doubt.
		if idle := v.ranking.idlePeer(now); partner == nil {
			partner = idle
		} else if partner.doubted && idle == &v.members[0] {
			partner = v.likelySuccessor()
			partner.doubted = false // or it would be asked only for a sign of life, and never for a nearer peer
		}
	} else if !hurries {
		partner = nil
	}
	v.nextAt = v.calmAt
	if v.Kind == gossip.Finger && !v.Busy() { // it has no successor to wake for
		v.nextAt = max(v.calmAt, v.sweepAt)
	}
	if partner == nil {
		return
	}
	if v.restsUntil = now + v.port.Round/fastestMeetings; partner.doubted {
		v.restsUntil = now + v.port.Round/fastestChecks
	}
	if hasNews {
		v.nextAt = v.restsUntil
	}
	v.meetings.Spend(now, min(rank, 1))
	partner.tapping = rank > 0 && v.mustTap(now, partner)
	v.ask(now, partner)
}

// mayHurry reports whether an exchange can be afforded out of the calm's turn.
func (v *View) mayHurry(now peer.Time, partner *Entry) bool {
	if v.port.Ceiling.Yields(now) && !v.leads(partner) {
		return false
	}
	if v.Kind == gossip.Finger || now >= v.calmAt {
		return v.port.Affords(now, upkeep.Ring)
	}
	return v.port.GrantHaste(now, !partner.doubted)
}

// likelySuccessor is the first member, unless the ring's view has been told of a nearer peer, and has yet to ask it.
// An overloaded node may take only one step a round, and would spend each on a successor that it knows to be wrong.
func (v *View) likelySuccessor() *Entry {
	self, first := v.port.Self.ID, &v.members[0]
	if v.Kind != gossip.Ring || len(v.hearsay) == 0 {
		return first
	}
	if told := &v.hearsay[0]; told.tries == 0 && self.DistanceTo(told.ID) < self.DistanceTo(first.ID) {
		return told
	}
	return first
}

func (v *View) ask(now peer.Time, e *Entry) {
	if e.tries == 0 {
		e.askedAt = now
	}
	// The waits grow, so that eight tries take nearly four seconds.
	e.retryAt = now + v.port.Patience(e.Campus)*time.Duration(1+e.tries/3)
	lossy := v.port.Loss.Heavy(now)
	switch {
	case v.port.LinkLoss.Heavy(now) && v.leads(e):
		e.retryAt = now + min(v.port.Patience(e.Campus), lossyGap)
		if e.tries > silentTries {
			v.port.Ceiling.Yield(now + rightOfWay)
		}
	case (lossy || e.tries >= v.Tries) && v.leads(e):
		e.retryAt = now + v.port.Patience(e.Campus)
	case lossy:
		e.retryAt = now + v.port.Round*time.Duration(1+e.tries/3)
	}
	v.port.WakeAt(e.retryAt)
	thinned := !lossy && v.skipsTry(now, e)
	// A member in doubt is asked only for a sign of life, and the answer to another view's request is one.
	brief := e.doubted && e.answered
	if e.sent = !thinned && (lossy || e.tries == 0 && !brief || !v.isAwaited(now, e)); !e.sent {
		e.tries, e.doubted = min(e.tries+1, math.MaxUint8-1), false
		return
	}
	if e.tapping {
		e.tries++
		v.tap(now, e)
		return
	}
	brief = brief || v.hasBacklogBesides(e)
	if e.tries, e.doubted = min(e.tries+1, math.MaxUint8-1), false; (e.tries <= fullTries && !brief || lossy && v.leads(e)) && v.admits(&v.port.Self) {
		v.Introduce(now, e.Contact)
	} else {
		v.port.Send(now, e.Contact, v.Kind, nil)
	}
}

// skipsTry reports whether a try only counts, and is not sent. Every peer has as long to answer, but a cut silences half
// of each view, and all but the first and the last try add little to what is known by then.
func (v *View) skipsTry(now peer.Time, e *Entry) bool {
	isShock := now < v.port.ShakenUntil
	switch {
	case e.tries == 0 || e.tries >= v.Tries-1 || v.leads(e):
		return false
	case e.accused: // another has missed it several times
		return true
	case e.tries < silentTries || e.tries == v.Tries-3:
		return e.tries == 1 && isShock && v.members.Find(v.port.Self.ID, e.ID) == e
	}
	return isShock || v.port.Peers.Lagging(now) || !v.port.Ceiling.Fits(now, upkeep.Absence, 0)
}

// hasBacklogBesides reports whether a peer is outer hearsay, and so much more is waiting that to ask for further names would be of no use.
func (v *View) hasBacklogBesides(e *Entry) bool {
	if v.Backlog == 0 || v.hearsay.Find(v.port.Self.ID, e.ID) != e {
		return false
	}
	rank, _ := v.ranking.rank(&e.Info)
	return rank > 0 && v.hearsay.count(func(other *Entry) bool { return other.tries == 0 }) > v.Backlog
}

// isAwaited reports whether another view has a request to a member under way. Fingers hear too few of the answers to rely on that.
func (v *View) isAwaited(now peer.Time, e *Entry) bool {
	self := v.port.Self.ID
	return v.Kind != gossip.Finger && v.members.Find(self, e.ID) == e && slices.ContainsFunc(v.host.Known(), func(t Table) bool {
		other := t.Find(self, e.ID)
		return other != nil && other != e && other.Addr == e.Addr && other.tries > 0 && other.sent && now < other.retryAt
	})
}

// leads reports whether a peer is next to the node on the ring, or would be without those that have had their usual tries.
// Under heavy loss only such a one is asked in haste.
func (v *View) leads(e *Entry) bool {
	if v.Kind != gossip.Ring {
		return false
	}
	i, found := v.members.Search(v.port.Self.ID, e.ID)
	before, after := v.members[:i], v.members[i:]
	if found {
		after = after[1:]
	}
	hopeful := func(m Entry) bool { return m.tries < v.Tries }
	return !slices.ContainsFunc(before, hopeful) || !slices.ContainsFunc(after, hopeful)
}

// excused reports whether loss is a reason to go on asking a peer. One that leads is asked often, and so can be judged sooner.
func (v *View) excused(now peer.Time, e *Entry, isMember bool) bool {
	heavy := v.port.Loss.Heavy(now)
	switch {
	case now-e.askedAt >= lossyPatience || !heavy && (!isMember || e.tries < v.Tries):
		return false
	case v.leads(e):
		return v.port.Loss.Explains(now, int(e.tries))
	}
	return heavy && isMember
}

// Introduce sends a request, to a peer of which only the address need be known.
func (v *View) Introduce(now peer.Time, to peer.Contact) {
	v.port.Send(now, to, v.Kind, func(w *wire.Writer) { v.ranking.summarise(now, w) })
}

// retry asks again those who have not answered, and gives up on those who have had all their tries.
func (v *View) retry(now peer.Time) {
	var gone []peer.Info
	for i, t := range [...]Table{v.hearsay, v.members} {
		for j := range t {
			e, isMember := &t[j], i == 1
			switch {
			case e.tries == 0:
			case now < e.retryAt:
				v.port.WakeAt(e.retryAt)
			case v.excused(now, e, isMember):
				v.ask(now, e)
			case !isMember && e.tries >= v.HearsayTries, isMember && e.tries >= v.Tries && v.port.Blames(now, e.askedAt):
				gone = append(gone, e.Info)
			case e.tries >= v.Tries: // nobody has answered since, so the node may be cut off
				if v.Kind != gossip.Finger || v.port.Standing != gossip.Member { // else the ring's view will show it
					v.doubtAll(now)
				}
				v.ask(now, e)
				e.retryAt = now + v.port.Round
			default:
				e.silent = isMember && e.tries >= silentTries && v.port.Answered > e.askedAt
				if e.silent && v.Kind == gossip.Ring && v.members.count((*Entry).Silent) >= shock {
					v.port.ShakenUntil = now + shockTime
				}
				v.ask(now, e)
				if isMember && e.tries == silentTries { // another's answer must show whose fault that is
					v.askOutOfTurn(now)
					v.Stir(now)
				}
				v.hurry(now)
			}
		}
	}
	for _, info := range gone {
		wasMember := v.members.Find(v.port.Self.ID, info.ID) != nil
		if v.Drop(now, info.ID); wasMember {
			v.host.Silent(now, info)
		}
	}
}

// Answer is the paper's passive thread. The reply also carries the node's estimate of the population, or zero.
func (v *View) Answer(now peer.Time, m *gossip.Message, population float64) {
	var w wire.Writer
	if m.Body.More() {
		offers := v.ranking.answer(now, m, v.host.Known())
		if m.Refused {
			offers = offers[:min(len(offers), fewOffers)]
		}
		w.U8(uint8(min(math.Round(populationSteps*math.Log2(max(population, 1))), math.MaxUint8)))
		gossip.WriteDescriptors(&w, now, offers)
	}
	v.port.Reply(now, m, w)
}

// Absorb takes a reply. What it offers goes to all of the node's views. It returns the sender's estimate, or zero.
func (v *View) Absorb(now peer.Time, m *gossip.Message) (population float64) {
	steps, offers := m.Body.U8(), gossip.ReadDescriptors(&m.Body, now, maxOffers)
	if !m.Body.OK() {
		return 0
	}
	for _, d := range offers {
		if v.host.Offer(now, d, m.From.ID); v.Kind == gossip.Finger && v.port.Credit.Believes(now, gossip.SourceOf(m.From.ID)) {
			v.Offer(now, d, m.From.ID)
		}
	}
	if steps == 0 {
		return 0
	}
	return math.Exp2(float64(steps) / populationSteps)
}
