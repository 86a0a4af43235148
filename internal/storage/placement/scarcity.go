package placement

import (
	"slices"

	"driftwood/internal/peer"
)

// Stable nodes are scarce below the first figure of each pair, and plentiful again from the second.
// The gap keeps laptops from taking up storage and dropping it by turns.
const (
	fewStable, enoughStable           = 12, 16
	fewStableShare, enoughStableShare = 0.02, 0.03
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
	if stable < Campuses || stableCampuses < len(campuses) {
		return true
	}
	estimate := float64(stable) / known.Arc.Share()
	if was {
		return estimate < enoughStable || estimate < enoughStableShare*population
	}
	return estimate < fewStable || estimate < fewStableShare*population
}

// StayersBearANight reports whether the labs that stay on can spread and serve new blobs until the others open again.
func StayersBearANight(known peer.Keepers, population float64) bool {
	stayers, campuses := stableAmong(slices.DeleteFunc(slices.Clone(known.List), func(k peer.Info) bool { return k.Nightly || k.Weight == 0 }))
	return campuses >= Campuses && float64(stayers)/known.Arc.Share() >= fewStableShare*population
}

// StayersSuffice reports whether the labs that stay on can do without those that close at night. fill is that of the judge,
// which is one of the latter, and was is its previous verdict.
func StayersSuffice(known peer.Keepers, population float64, own peer.Campus, fill float64, was bool) bool {
	stayers, full := known, 0
	stayers.List = slices.Clone(known.List)
	for i, k := range known.List {
		stayers.List[i].Stable = StaysOn(k.Role)
		full += count(StaysOn(k.Role) && k.Weight == 0)
	}
	labs, _ := stableAmong(known.List)
	staying, _ := stableAmong(stayers.List)
	switch {
	case StableScarce(stayers, population, own, !was):
		return false
	case was:
		return 4*full < staying
	}
	return full == 0 && fill*float64(labs) < Crowded*float64(staying)
}

// campusCount is distinct campuses, counted as far as Campuses.
type campusCount []peer.Campus

func (c *campusCount) add(campus peer.Campus) {
	if len(*c) < Campuses && !slices.Contains(*c, campus) {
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
