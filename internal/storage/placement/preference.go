// Package placement says where copies belong and when more are needed. It is pure: every answer is a
// function of a key, the keepers that a node knows, and the copies that there are.
//
// Placement is only a preference. Any sound copy counts wherever it is, since the key's record names its
// holders, and so a change of rank moves nothing.
package placement

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/partition"
)

// PreferenceList returns the first keepers from a partition's start, as far as they are known. The first of
// them is the partition's leader. It is complete if no better-informed node could add to it.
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

// Range is partitions that have the same preference list.
type Range struct {
	partition.Span
	Keepers []peer.Info
}

// Ranges is those of one keeper, in ring order from zero.
type Ranges []Range

// At returns the range that a partition is in, or nil.
func (list Ranges) At(p partition.ID) *Range {
	for i := range list {
		if list[i].Contains(p) {
			return &list[i]
		}
	}
	return nil
}

// Equal reports whether both give the same partitions the same preference lists.
func (list Ranges) Equal(other Ranges) bool {
	return slices.EqualFunc(list, other, func(a, b Range) bool { return a.Span == b.Span && slices.Equal(a.Keepers, b.Keepers) })
}

// RangesOf returns the ranges whose preference list has the keeper id.
func RangesOf(known peer.Keepers, id ring.ID) (ranges Ranges) {
	for i, leader := range known.List {
		arc := ring.Arc{First: known.Arc.First, Last: leader.ID}
		if i > 0 || known.Arc.IsWhole() {
			arc.First = known.List[(i+len(known.List)-1)%len(known.List)].ID + 1
		}
		for _, span := range partition.StartingOn(arc) {
			if list, _ := PreferenceList(known, span.First); Includes(list, id) {
				ranges = append(ranges, Range{span, list})
			}
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	return ranges
}

// Includes reports whether id is one of the keepers.
func Includes(keepers []peer.Info, id ring.ID) bool {
	return slices.ContainsFunc(keepers, func(k peer.Info) bool { return k.ID == id })
}
