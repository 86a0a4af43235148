package campus

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// A laptop that is far from its campus, as at home, gains nothing from a relay there, which would also load the campus's
// uplink both ways. So it asks the holders first, and turns to the campus if they are busy or silent: a crowd still shares its fetches.

// isNearerToHolders reports whether a likely holder is hardly further off than the campus. To look the holders up would cost all the gain.
func (v *Visit) isNearerToHolders(now peer.Time) bool {
	own := v.Peers.LeastRoundTrip(v.Self.Campus)
	if !v.AwayFromCampus() || v.wired() || v.errand != 0 {
		return false
	}
	keepers := v.Directory.Guess(now, partition.Of(v.key))
	if keepers == nil && v.Fetcher.IsForwards(v.key) { // a lecture has hundreds of parts, which is worth learning all the keepers
		v.Directory.Explore(now)
	}
	likely := placement.Rank(v.key, keepers, nil, placement.Copies)
	return slices.ContainsFunc(likely, func(k peer.Info) bool { return k.Stable && v.Peers.LeastRoundTrip(k.Campus) <= own*3/2 })
}

// turnToCampus holds the holders' offers back from now on, as those of a hedge.
func (v *Visit) turnToCampus(now peer.Time) {
	v.stage, v.fetch.Hedge, v.fetch.Crowded = onCampus, v.hedge, nil
	v.hedged, v.hedges = true, v.hedges+1
	v.askHome(now, false)
}
