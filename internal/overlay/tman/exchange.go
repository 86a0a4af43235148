package tman

import (
	"math"
	"time"

	"driftwood/internal/overlay/gossip"
	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// This file is the one exchange that builds every view, and what happens when it is not answered.
//
//	request   the asker's summary of its view, or nothing, which asks only for a sign of life
//	reply     an estimate of the population | the peers that the asker lacks | the answerer's summary

const (
	// maxOffers leaves room for the summary with IPv6.
	maxOffers = 16
	// fullTries is how many tries carry a summary. After that the peer is probably dead.
	fullTries = 2
	// silentTries in a row are missed by one live peer in 100,000, at 1% loss.
	silentTries = 3
	// massLoss is how many members that miss at once are no coincidence.
	massLoss = 3
	// populationSteps to each doubling put a population of up to 2^31 in a byte, to within 5%.
	populationSteps = 8
)

func (v *View) ask(now peer.Time, e *Entry) {
	if e.tries == 0 {
		e.askedAt = now
	}
	isMember := v.members.Find(v.port.Self.ID, e.ID) != nil
	summary, inFull := e.tries < fullTries && !e.doubted, !isMember || e.ID == v.differs || v.pause < v.calm && !v.inMassLoss(now)
	if e.ID == v.differs {
		v.differs = 0
	}
	// The waits grow, so that eight tries take nearly four seconds.
	e.retryAt = now + v.port.Patience(e.Campus)*time.Duration(1+e.tries/3)
	e.tries, e.doubted = min(e.tries+1, math.MaxUint8-1), false
	v.port.WakeAt(e.retryAt)
	v.port.Send(now, e.Contact, v.Kind, func(w *wire.Writer) {
		if summary {
			v.ranking.summarise(now, w, inFull)
		}
	})
}

// Introduce begins an exchange with a peer of which only the address may be known. It is for an empty view.
func (v *View) Introduce(now peer.Time, to peer.Contact) {
	v.port.Send(now, to, v.Kind, func(w *wire.Writer) { v.ranking.summarise(now, w, true) })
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
			case !isMember && e.tries >= v.HearsayTries, isMember && e.tries >= v.Tries && v.port.Blames(now, e.askedAt):
				gone = append(gone, e.Info)
			case !v.port.Affords(now):
				e.retryAt = now + v.port.Round
				v.port.WakeAt(e.retryAt)
			default:
				if isMember && !e.silent && e.tries >= silentTries && v.port.Answered > e.askedAt {
					e.silent = true
					v.news(now)
				}
				v.ask(now, e)
			}
		}
	}
	if v.members.count(func(e *Entry) bool { return e.Missed() }) >= massLoss {
		if !v.inMassLoss(now) {
			v.massLossFrom = now - v.port.Round/2
		}
		v.massLossAt = now
	}
	for _, info := range gone {
		wasMember := v.members.Find(v.port.Self.ID, info.ID) != nil
		if v.Drop(now, info.ID); wasMember {
			v.host.Silent(now, info)
		}
	}
}

// inMassLoss reports whether many members have lately died at once. Every node then finds them by itself,
// so there is no call to spread the word.
func (v *View) inMassLoss(now peer.Time) bool { return now-v.massLossAt < 4*v.port.Round }

// Answer is the paper's passive thread. The reply also carries the node's estimate of the population, or zero.
func (v *View) Answer(now peer.Time, m *gossip.Message, population float64) {
	var w wire.Writer
	if m.Body.More() {
		offers, summary := v.ranking.answer(now, m, v.host.Known())
		w.U8(uint8(min(math.Round(populationSteps*math.Log2(max(population, 1))), math.MaxUint8)))
		gossip.WriteDescriptors(&w, now, offers)
		w.Raw(summary)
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
		v.host.Offer(now, d, m.From.ID)
	}
	if v.ranking.compare(now, m); steps == 0 {
		return 0
	}
	return math.Exp2(float64(steps) / populationSteps)
}
