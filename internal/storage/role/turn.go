package role

import (
	"cmp"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
)

// In a boom, newcomers become keepers in waves. Each wave multiplies the keepers by the same factor, so it costs an old keeper as much
// in a fleet of any size: a new view, and the calls of that many times its leaders. The first list's worth come at once, and serve meanwhile.
const (
	// waveGap gives each wave a minute of its own. A newcomer leaves out those of its ringTime, in which the ring takes the room.
	waveGap, ringTime = 70 * time.Second, 55 * time.Second
	// The first wave is smaller, since it falls on the keepers that have paid for the ring and for everybody's first list.
	firstFactor, waveFactor = 3, 10
	// A fleet that seems small may only have yet to meet. A newcomer waits listWait for a list there, and sizeWait if that is full.
	listWait, sizeWait = 5 * time.Second, 3 * time.Second
	// drawGap is how long the winners of a draw take to show in the lists.
	drawGap = 15 * time.Second
)

// turn is a newcomer's wait for its wave.
type turn struct{ since, drawnAt, waveAt, cameAt peer.Time }

// TurnCameAt is when a node in its first run was let keep, or zero.
func (r *Role) TurnCameAt() peer.Time { return r.turn.cameAt }

// AwaitsTurn reports whether the node will be a keeper once its wave has come.
func (r *Role) AwaitsTurn() bool {
	return r.turn.since != 0 && r.turn.cameAt == 0 && (r.Stable || r.draft.needed) && r.current.Stable == r.Stable
}

// nextWave goes by the calendar, so that all lots are drawn together, and each list changes once. A wrong clock only costs more changes.
func (r *Role) nextWave(now peer.Time, after time.Duration) peer.Time {
	return r.onCalendar(now, after, waveGap)
}

// onCalendar is the first multiple of a step on the calendar, after some time from now.
func (r *Role) onCalendar(now peer.Time, after, step time.Duration) peer.Time {
	return now + after + step - time.Duration(r.env.Wall(now).Add(after).UnixNano())%step
}

// labsAwaitTurns reports whether stable keepers are scarce only until their waves have come.
func (r *Role) labsAwaitTurns(now peer.Time) bool {
	boom := r.env.Overlay.Boom(now)
	return boom.Large && boom.Waiting && !r.Stable
}

// hasTurn reports whether a node that would be a keeper may be one.
func (r *Role) hasTurn(now peer.Time) bool {
	if r.draft.firstRun && r.turn.cameAt == 0 && r.env.Overlay.Ready() && r.winsPlace(now) {
		r.turn.cameAt = max(1, now)
	}
	return !r.draft.firstRun || r.turn.cameAt != 0
}

// labsLackCampuses reports whether a list of labs is on too few campuses. It takes as many laptops as a wave brings
// for the other campuses to have a quorum, and a few at a time would keep every list from changing.
func (r *Role) labsLackCampuses() bool {
	labs, campuses := 0, map[peer.Campus]bool{}
	for _, k := range r.env.Overlay.Keepers().List {
		if k.Stable {
			labs, campuses[k.Campus] = labs+1, true
		}
	}
	return labs >= 2*placement.SafeCopies && len(campuses) < placement.Campuses
}

func placesInWave(keepers float64) float64 {
	if keepers < 2*peer.WindowSize {
		return (firstFactor - 1) * keepers
	}
	return (waveFactor - 1) * keepers
}

// winsPlace draws a lot if one is due: for the places of a wave, or for those that the first list lacks.
func (r *Role) winsPlace(now peer.Time) bool {
	t, boom, keepers := &r.turn, r.env.Overlay.Boom(now), r.env.Overlay.Keepers().Count()
	if !boom.Lately {
		return true
	}
	t.since, t.waveAt = cmp.Or(t.since, now), cmp.Or(t.waveAt, r.nextWave(now, ringTime))
	isFirst, isWave := t.drawnAt == 0, now >= t.waveAt
	awaitsList := keepers == 0 && (now-t.since < listWait || boom.Large && now-t.since < drawGap)
	places, candidates := float64(peer.WindowSize-r.withRoom()), boom.Labs
	if !r.Stable {
		candidates = boom.Nodes
	}
	isSmall := !boom.Large && (r.Stable || candidates <= 2*peer.WindowSize)
	switch {
	case awaitsList, isSmall && places <= 0 && now-t.since < sizeWait, !isFirst && !isWave && now-t.drawnAt < drawGap:
		return false
	case isSmall:
		return true
	case isWave, isFirst && !r.Stable && r.labsLackCampuses():
		places, t.waveAt = max(places, placesInWave(keepers)), max(t.waveAt, r.nextWave(now, drawGap))
	case !isFirst && places <= peer.WindowSize/2: // puts and third copies have enough, and its list may only be stale
		places = 0
	}
	t.drawnAt = now
	return r.env.Rand.Float64()*max(1, candidates-keepers) < places
}
