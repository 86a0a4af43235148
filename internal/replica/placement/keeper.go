package placement

import (
	"slices"
	"time"

	"driftwood/internal/peer"
)

// Stable nodes are scarce below the first figure of each pair, and plentiful again from the second.
// The gap keeps laptops from taking up storage and dropping it by turns.
const (
	fewStable, enoughStable           = 12, 16
	fewStableShare, enoughStableShare = 0.02, 0.03
	// fewCampuses must have stable nodes, or losing one campus could lose every copy.
	fewCampuses = 3
)

// StableScarce reports whether nodes that have not proved stable must store too. It judges from the
// keepers around one node, with no census: as laptops resign, that view reaches further, and the
// others' estimates get better. was is the previous verdict.
func StableScarce(known peer.Keepers, population float64, own peer.Campus, was bool) bool {
	stable, stableCampuses := stableAmong(known.List)
	campuses := campusCount{own}
	for _, k := range known.List {
		campuses.add(k.Campus)
	}
	if stable < fewCampuses || stableCampuses < len(campuses) {
		return true
	}
	estimate := float64(stable) / known.Arc.Share()
	if was {
		return estimate < enoughStable || estimate < enoughStableShare*population
	}
	return estimate < fewStable || estimate < fewStableShare*population
}

// campusCount is distinct campuses, counted as far as fewCampuses.
type campusCount []peer.Campus

func (c *campusCount) add(campus peer.Campus) {
	if len(*c) < fewCampuses && !slices.Contains(*c, campus) {
		*c = append(*c, campus)
	}
}

func stableAmong(keepers []peer.Info) (stable, campuses int) {
	var seen campusCount
	for _, k := range keepers {
		if k.Stable {
			stable++
			seen.add(k.Campus)
		}
	}
	return stable, len(seen)
}

const (
	// CrowdedAbove is the share of its store from which a node deletes surplus copies.
	CrowdedAbove = 0.85
	// ShedGap gives one change of a keeper's shed time to take effect before the next.
	ShedGap = 10 * time.Minute
)

// NextShed returns the share of its keys that a keeper should pass on, given how full its store would
// be with all that it takes now. Between 60% and 90% it leaves things alone, for each change moves copies.
func NextShed(shed uint8, fullness float64) uint8 {
	const low, aim, high = 0.6, 0.8, 0.9
	if fullness <= high && (fullness >= low || shed == 0) {
		return shed
	}
	take := (256 - float64(shed)) * aim / max(fullness, aim/2)
	return uint8(256 - min(max(take, 1), 256))
}
