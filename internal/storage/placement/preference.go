// Package placement says where copies belong and when more are needed. It is pure: every answer is a
// function of a key, the keepers that a node knows, and the copies that there are.
//
// Placement is only a preference. Any sound copy counts wherever it is, since the key's record names its
// holders, and so a change of rank moves nothing.
package placement

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

// PreferenceList returns the first keepers from a partition's start, as far as they are known. They take its copies, and
// readers ask them. Its records are on its BlockList, which is nearly the same. It is complete if no better-informed node could add to it.
func PreferenceList(known peer.Keepers, p partition.ID) (list []peer.Info, complete bool) {
	if !known.Arc.Contains(p.Start()) {
		return nil, false
	}
	list = known.From(p.Start(), peer.WindowSize)
	return list, len(list) == peer.WindowSize || known.Arc.IsWhole() && len(list) > 0
}

// StayersLacking is how many more keepers that stay on it takes for a blob on some keepers to be read at night.
func StayersLacking(keepers []peer.Info) int {
	if !slices.ContainsFunc(keepers, func(k peer.Info) bool { return k.Nightly }) {
		return 0
	}
	return stayOnCopies - len(ChoiceAmong(keepers).stayOn)
}

// WithStayers adds those that are lacking from among some more keepers. Repair would otherwise add them as fifth copies.
func WithStayers(keepers, more []peer.Info) []peer.Info {
	for _, k := range more {
		if k.Weight > 0 && StaysOn(k.Role) && !Includes(keepers, k.ID) && StayersLacking(keepers) > 0 {
			keepers = append(keepers, k)
		}
	}
	return keepers
}

// Includes reports whether id is one of the keepers.
func Includes(keepers []peer.Info, id ring.ID) bool {
	return slices.ContainsFunc(keepers, func(k peer.Info) bool { return k.ID == id })
}
