package fetch

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// raceTime lets a transfer from another campus get up to speed. The race is judged every raceStep, so that a win costs few bytes.
const raceTime, raceStep = 2 * stepTime, 2 * time.Millisecond

// Behind a narrow uplink a relay pauses for whole steps, and would lose to its own recovery. So it counts for 10 Mbit/s, and for a step, at least.
const leastRelayed = 10e6 / 8

// maxRacers allows for one holder that is slow itself.
const maxRacers = 2

// A winner brings raceGain times the rate, and raceLead besides, since bytes count in whole pieces.
const raceGain, raceLead = 1.5, blob.PieceSize * 5 / 4

// MayRace reports whether the transfer stays behind, and has lost no race.
func (f *Fetch) MayRace(now peer.Time) bool { return f.staysBehind(now) && !f.lostRace }

// HasFarToGo reports whether enough is left for a race to show the link's rate.
func (f *Fetch) HasFarToGo() bool { return f.Size-f.Received() > 3*raceLead }

// Race has the holders whose offers are held back send beside the borrowed sources, and tells whether that has raised the rate.
// It cannot if the limit is this node's own link or its campus's, and later gets then take that rate for all that there is.
// A small body that ends during the race is too short to show the link's rate, so there the holders need only have outrun this transfer.
// The holders go on until DropHolders.
func (f *Fetch) Race(began peer.Time, done func(now peer.Time, won bool)) {
	t, had, rate := f.transfer, f.Received(), max(f.intake, f.intakeBefore, crawlRate)
	ownRate := max(f.rate, f.rateBefore, crawlRate)
	if f.Size > smallBody { // it may only have been waiting its turn, and the holders would then outrun it at the cost of the node's other gets
		ownRate = float64(rate)
	}
	others, until := f.OthersReceived(), began+raceTime
	leastTime := stepTime / 3 // before which no holder's bytes can have made a difference
	if f.Relayed() {
		rate, leastTime = max(rate, leastRelayed), stepTime
	}
	var judge func(peer.Time)
	judge = func(now peer.Time) {
		won := float64(f.Received()-had-raceLead) > raceGain*float64(rate)*max(now-began, leastTime).Seconds()
		if f.OthersReceived() > others && f.Received()-had < raceLead { // the node's other gets have the link, and its turn is yet to come
			others, until = f.OthersReceived(), now+raceTime
		}
		switch {
		case won:
		case f.Over():
			if won = float64(f.fromHolders) > raceGain*ownRate*(now-began).Seconds(); !won && f.Size > smallBody && now-began >= stepTime {
				f.n.reach = rate
			}
		case f.transfer != t:
		case now < until:
			f.n.Alarms.Set(now+raceStep, judge)
			return
		default:
			f.n.reach, f.lostRace = rate, true
		}
		f.racing = false
		done(now, won)
	}
	f.racing = true
	f.reinforce(began)
	judge(began)
}

// DropHolders goes on with the borrowed sources alone. The holders' offers stay good.
func (f *Fetch) DropHolders() {
	for _, holder := range f.sources {
		f.transfer.Add(env.Source{Contact: holder.Contact, Dropped: true})
	}
	f.offers, f.sources = append(f.offers, f.sources...), nil
}
