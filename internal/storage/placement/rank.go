package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// Copies is how many keepers hold a blob: one more than is safe, so that a campus can be away for free.
	Copies = 4
	// SafeCopies survive two crashes. A put is acknowledged with so many, and fewer are repaired at once.
	SafeCopies = 3
	// Campuses is how many the live copies must be on, where there are so many.
	Campuses = 3
	// stayOnCopies are on machines that are not off at night, where there are such, even if that takes a fifth copy.
	stayOnCopies = 2
	// listedCopies go to the key's preference list, before any go to other keepers.
	listedCopies = 2
)

// StaysOn reports whether a keeper can be counted on at any hour.
func StaysOn(r peer.Role) bool { return r.Stable && !r.Nightly }

// Rank returns up to limit keepers, in the order in which they should be given the next copies of a blob that
// the holders have already. Those with room come first, then campuses without a copy, then machines that stay
// on until three do, so that a night needs no copy. Once three campuses have one, those two swap places.
// The rest is weighted rendezvous hashing, so every node that asks gets the same order.
// It avoids, as far as it can, the campuses of holders that are down. They will probably be back.
func Rank(key blob.Key, keepers, holders []peer.Info, limit int, down ...peer.Campus) []peer.Info {
	type entrant struct {
		peer.Info
		lot      float64
		onCampus int // live copies
		awaited  int // 1 if its campus has a copy that is down
	}
	stable, campuses := stableAmong(keepers)
	laptopsResign := stable >= fewStable && campuses >= Campuses
	entrants, stayOn := make([]entrant, 0, len(keepers)), 0
	for _, k := range keepers {
		if !Includes(holders, k.ID) {
			entrants = append(entrants, entrant{Info: k, lot: lot(key, k), awaited: count(slices.Contains(down, k.Campus))})
		}
	}
	taken := make(campusCount, 0, Campuses)
	place := func(holder peer.Info) {
		taken.add(holder.Campus)
		stayOn += count(StaysOn(holder.Role))
		for i := range entrants {
			entrants[i].onCampus += count(entrants[i].Campus == holder.Campus)
		}
	}
	for _, h := range holders {
		place(h)
	}
	better := func(a, b entrant) int {
		nights := count(stayOn < SafeCopies) * (count(StaysOn(b.Role)) - count(StaysOn(a.Role)))
		return cmp.Or(
			count(a.Weight == 0)-count(b.Weight == 0),
			count(laptopsResign && !a.Stable)-count(laptopsResign && !b.Stable),
			nights*count(len(taken) == Campuses),
			a.onCampus-b.onCampus,
			a.awaited-b.awaited,
			nights,
			cmp.Compare(a.lot, b.lot),
		)
	}
	ranked := make([]peer.Info, 0, min(limit, len(entrants)))
	for len(ranked) < limit && len(entrants) > 0 {
		best := slices.MinFunc(entrants, better)
		entrants = slices.DeleteFunc(entrants, func(e entrant) bool { return e.ID == best.ID })
		ranked = append(ranked, best.Info)
		place(best.Info)
	}
	return ranked
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// lot is lowest for each keeper with a chance in proportion to its weight.
func lot(key blob.Key, k peer.Info) float64 {
	uniform := (float64(Hash(key, k.ID)>>11) + 0.5) / (1 << 53)
	return -math.Log(uniform) / math.Exp2(float64(k.Weight)/stepsPerDoubling)
}

// Hash orders nodes differently for each key. It uses the key's end, in which notes of one label differ too.
func Hash(key blob.Key, id ring.ID) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	x := (binary.BigEndian.Uint64(key[24:]) ^ uint64(id)) * goldenRatio
	x = (x ^ x>>32) * goldenRatio
	return x ^ x>>29
}
