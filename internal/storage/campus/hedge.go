package campus

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
)

// This file keeps the campus a shortcut. A get that it would make late asks the holders too, and leaves only if they have been seen
// to do better. A slow home looks just like a full uplink or a slow link of the reader's own, where leaving would do harm.
// So one reader of a hall has the holders race its source, and the home tells the others how that has ended.

const (
	// maxHedges is the parts of a file that are read at once. More gets that are all behind are likely to be in each other's way.
	maxHedges = 8
	// A home whose gets together bring leastUplink bytes a second is taken to be waiting for the uplink. Its word for that stands for lineLife,
	// and a reader heeds it up to the age of longestLine.
	leastUplink, lineLife, longestLine = 16e6 / 8, time.Second, 6 * time.Second
	// A call that takes under promptCall has met no queue on the home's own link.
	promptCall = 20 * time.Millisecond
	// A won race stands for a hall's other readers for winLife. A lost one does for longer, since it has held them all up.
	winLife, lossLife = 2 * time.Second, 10 * time.Second
)

// hedge is for a get that is behind, or has long had nothing. A holder's prompt offer is then better already.
func (v *Visit) hedge(now peer.Time) {
	if v.stage == onCampus && v.fetch.HasEnclosed() && !v.fetch.Transferring() { // the body has crossed already
		v.cross(now)
		return
	}
	if v.stage == onCampus && v.darkness == groping && v.isHelped() {
		v.dawn(now)
		return
	}
	isStuck := v.isStuck(now)
	switch {
	case v.stage != onCampus, !isStuck && !v.fetch.IsBehind(), v.Peers.Congested(now), now < v.inLineUntil:
	case !v.hedged && v.hedges < maxHedges:
		v.hedged, v.hedges = true, v.hedges+1
		v.askHolders(now)
	case isStuck && v.mayLeave(now):
		v.leave(now, true)
	case !v.isBehind(now):
	case v.calling:
		v.fellBehind = true
	default:
		v.askHome(now, false)
	}
}

// isStuck also takes a transfer that brings nothing for none, unless the node's other gets or a former source have done no better.
// A relay that has begun may pause for as long behind a narrow uplink, so only a race counts against it.
func (v *Visit) isStuck(now peer.Time) bool {
	if !v.fetch.Transferring() {
		return now-v.fetch.Since >= 2*stepTime
	}
	pauses := v.fetch.Relayed() && v.fetch.Received() > 0
	return v.fetch.StuckFor(now) >= 2*stepTime && !pauses && v.hedges == 1 && len(v.bad) == 0
}

// mayLeave gives a home time to act, and a relay time to change its own source.
func (v *Visit) mayLeave(now peer.Time) bool {
	patience := budget.Answer
	if v.fetch.Relayed() {
		patience = 2 * stepTime
	}
	return v.fetch.HasPromptOffer() && now-v.askedAt >= patience
}

// isBehind reports whether the get is ready to race, or to leave on the word of one that has.
// In a burst of gets, one that has little to go is only waiting for its turn.
func (v *Visit) isBehind(now peer.Time) bool {
	return now >= v.inLineUntil && v.fetch.MayRace(now) && v.mayLeave(now) && (v.hedges < maxHedges || v.fetch.HasFarToGo())
}

// isInLine reports whether this home's fetch of a body is slow only because the campus's uplink is shared.
// A reader that crossed beside it would win its race, by taking from older gets, and the body would cross twice.
func (c *Campus) isInLine(now peer.Time, key blob.Key) bool {
	v := c.visits[key]
	if v == nil || v.fetch == nil || !v.fetch.FromAfar() {
		return false
	}
	if v.fetch.Intake() >= leastUplink {
		c.flowsUntil = now + lineLife
	}
	return now < c.flowsUntil
}

// waitsInLine reports whether the get heeds such an answer. It does not if the queue seems to be on the home's own link.
func (v *Visit) waitsInLine(now peer.Time, a answer, took time.Duration) bool {
	if a.inLine && v.trusted && took < promptCall {
		v.inLineUntil = min(now+lineLife, v.fetch.Since+longestLine)
	}
	return now < v.inLineUntil
}

// advise is a home's answer to a reader that is behind, and for which it has no better source.
func (c *Campus) advise(now peer.Time, h *hall, reader *seat) verdict {
	switch {
	case now < h.racedUntil && h.outrun:
		return leave
	case !slices.ContainsFunc(h.reading, func(s *seat) bool { return s != reader && s.ID != c.Self.ID }):
		return raceAlone
	case now < h.racedUntil:
		return stay
	}
	h.racedUntil, h.outrun = now+lossLife, false
	return raceForAll
}

// race keeps to the holders only if they win, and nobody else is reading or all read from here. A class goes on to share one fetch.
func (v *Visit) race(now peer.Time, alone bool) {
	home := v.home
	v.fetch.Race(now, func(now peer.Time, won bool) {
		if won {
			v.tell(now, home, have{outrun: true, reading: true})
		}
		switch {
		case v.stage != onCampus, !won:
		case alone || home.ID == v.Self.ID:
			v.cross(now)
		default:
			v.leave(now, false)
		}
		if v.stage == onCampus {
			v.fetch.DropHolders()
		}
	})
}

// leave gives up the lenders, if those alone are at fault, and else turns to the next home. They go on sending until others take over.
func (v *Visit) leave(now peer.Time, isStuck bool) {
	v.askedAt = now
	switch lenders := v.fetch.Lenders(); {
	case len(lenders) > 0 && !slices.Contains(lenders, v.home.ID):
		v.bad = append(v.bad, lenders...)
	case v.home.ID == v.Self.ID: // it is the one that crosses for the rest
		v.cross(now)
		return
	default:
		v.noteBad(v.home.ID)
		v.tell(now, v.home, have{outrun: isStuck})
	}
	v.Alarms.SetUnless(now+budget.Answer, v.fetch.Over, v.hedge)
	v.askHome(now, false)
}

// tell sends a home news of this get, which has nothing to lend yet.
func (v *Visit) tell(now peer.Time, home peer.Contact, news have) {
	news.lender, news.bodies = v.describe(), []held{{key: v.key}}
	v.Calls.Tell(now, home, rpc.Have, news)
}

// dropErrand ends a slow fetch that this home makes for readers who have all done better elsewhere. It takes on no other for a while,
// which would hold up their readers too, and fill the link that its own user needs.
func (c *Campus) dropErrand(now peer.Time, key blob.Key, h *hall) {
	v := c.visits[key]
	if !h.outrun || v == nil || v.release == nil || v.fetch == nil || !v.fetch.IsSlow() {
		return
	}
	if !slices.ContainsFunc(h.reading, func(s *seat) bool { return s.ID != c.Self.ID }) {
		c.slowUntil = now + budget.Settle
		v.release(now)
	}
}
