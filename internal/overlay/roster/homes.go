package roster

import (
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// homesOf is how many labs, and how many stand-ins, a position has for homes. Those after the first help it or succeed it.
var homesOf = [...]int{lab: 8, standIn: 3}

// A home has a place at each of these distances from its id, and a position belongs to the nearest place.
// With six, the busiest of 512 has under three times the mean, and yet a home's keys lie on a few short arcs,
// whose keepers it soon knows. The distances only have to be irregular: they are the fractions of √2, √3, √5, √7 and √11.
var places = [...]ring.ID{0, 0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1}

// Homes lists the homes of a position, the best first: labs, which are Stable, and then stand-ins. This node may be one.
// Which of two comes first depends on those two alone, so a reader that passes over a silent home agrees with those who have struck it.
func (r *Roster) Homes(position ring.ID) []peer.Info {
	homes := make([]peer.Info, 0, homesOf[lab]+homesOf[standIn])
	for _, c := range append(nearest(r.list.byPost[lab], position, homesOf[lab]), nearestStandIns(r.list.byPost[standIn], position)...) {
		homes = append(homes, r.describe(c.word()))
	}
	return homes
}

// Labs lists all the labs.
func (r *Roster) Labs() (labs []peer.Info) {
	for i := range r.list.byPost[lab] {
		labs = append(labs, r.describe(r.list.byPost[lab][i].word()))
	}
	return labs
}

func (r *Roster) describe(home word) peer.Info {
	isLab := home.post == lab
	return peer.Info{Contact: home.Contact, Campus: r.port.Self.Campus, Role: peer.Role{Keeper: isLab, Stable: isLab}}
}

type candidate struct {
	*entry
	distance uint64
}

func (c candidate) beats(other candidate) bool {
	return c.distance < other.distance || c.distance == other.distance && c.ID < other.ID
}

// nearest ranks the entries that have a place near a position.
func nearest(entries []entry, position ring.ID, limit int) []candidate {
	best, count := make([]candidate, 0, limit+1), len(entries)
	for _, place := range places {
		target := position - place
		next, _ := search(entries, target)
		for step := range min(limit, count) {
			after, before := &entries[(next+step)%count], &entries[(next+count-1-step)%count]
			best = admit(best, candidate{after, target.DistanceTo(after.ID)}, limit)
			best = admit(best, candidate{before, before.ID.DistanceTo(target)}, limit)
		}
	}
	return best
}

// nearestStandIns is nearest for the laptops with the lowest ids. On a large campus those lie close together, and the two at the ends
// would be nearest to almost every key. So a low id counts without its first digits.
func nearestStandIns(entries []entry, position ring.ID) []candidate {
	const low, droppedBits = 1 << 61, 16
	best := make([]candidate, 0, homesOf[standIn]+1)
	for i := range entries {
		seat, c := entries[i].ID, candidate{&entries[i], math.MaxUint64}
		if seat < low {
			seat <<= droppedBits
		}
		for _, place := range places {
			c.distance = min(c.distance, position.DistanceTo(seat+place), (seat + place).DistanceTo(position))
		}
		best = admit(best, c, homesOf[standIn])
	}
	return best
}

// admit keeps the best few, each at its shortest distance.
func admit(best []candidate, c candidate, limit int) []candidate {
	at := 0
	for ; at < len(best) && !c.beats(best[at]); at++ {
		if best[at].entry == c.entry {
			return best
		}
	}
	if at == limit {
		return best
	}
	best = slices.DeleteFunc(best, func(other candidate) bool { return other.entry == c.entry })
	best = slices.Insert(best, at, c)
	return best[:min(len(best), limit)]
}
