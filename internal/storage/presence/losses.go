package presence

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// A blob waits for a silent lab machine because the next loss is unlikely to come before its return.
// That is not so while labs are dying all over the network, and then fourth copies are made without waiting.

const (
	// lately is for how long a loss tells of more to come. It also bounds the copying that a false alarm can cause.
	lately = 5 * budget.Refresh
	// Labs are dying if one has lately been lost for every so many that are live. Chance absences are far rarer.
	livePerLoss = 8
	// fewLosses is one more than the two crashes that every blob survives.
	fewLosses = placement.SafeCopies
)

func (p *Peer) isLatelyLost(now peer.Time) bool { return p.Silent && now-p.AbsentFrom < lately }

// mayHaveDied picks out the lab machines that are lately lost, not at their usual hour and with no excuse, on some campuses.
func (t *Table) mayHaveDied(now Moment, p *Peer, on []peer.Campus) bool {
	if !p.Stable || !p.isLatelyLost(now.Running) || !slices.Contains(on, p.Campus) || t.isExcused(now.Wall, p) {
		return false
	}
	return !p.Habit().ExpectsOff(now.Wall.Add(p.AbsentFrom - now.Running))
}

// isGivenUp reports whether a peer is not waited for just now.
func (t *Table) isGivenUp(now Moment, p *Peer) bool { return t.mayHaveDied(now, p, t.dyingOn) }

// watchLosses finds out whether labs are dying. It leaves out campuses that are silent as a whole, for those nearly always return.
// And the losses must be on several, where there are several, since those of one may have a single cause.
func (t *Table) watchLosses(now Moment) {
	t.LatelyLost, t.dyingOn = 0, nil
	for p := range t.Peers {
		if p.isLatelyLost(now.Running) {
			t.LatelyLost++
		}
	}
	if t.LatelyLost < fewLosses {
		return
	}
	var known, live, lost []peer.Campus // of each such peer
	for p := range t.Peers {
		if p.IsKnownLab() {
			known = append(known, p.Campus)
		}
		if p.Worth == placement.Live {
			live = append(live, p.Campus)
		}
	}
	for p := range t.Peers {
		if t.mayHaveDied(now, p, live) && now.Running-p.AbsentFrom >= budget.Settle {
			lost = append(lost, p.Campus)
		}
	}
	many := len(lost) >= fewLosses && livePerLoss*len(lost) >= len(live)
	if many && distinct(lost) >= min(distinct(known), placement.Campuses) {
		t.dyingOn = live
	}
}

func distinct(campuses []peer.Campus) int {
	slices.Sort(campuses)
	return len(slices.Compact(campuses))
}
