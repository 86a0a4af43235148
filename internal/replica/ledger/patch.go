package ledger

import (
	"math/bits"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/wire"
)

// A Patch gives the seats of a roster to a reader that has those of a similar one, in about a quarter of the bytes.
type Patch struct {
	roster, base RosterID
	kept         uint32 // a bit for each seat of the base that stays, in the same order
	freshAt      uint32 // a bit for each seat of the roster that is in fresh
	fresh        []Seat
}

// leastKept is the count of seats that cost as much as a patch's other fields.
const leastKept = 3

// PatchFor returns the shortest patch for r from any of the bases, if one saves bytes.
func PatchFor(r Roster, bases []Roster) (best Patch, saves bool) {
	for _, base := range bases {
		p, next := Patch{roster: r.RosterID, base: base.RosterID}, 0
		for i, seat := range r.Seats {
			if j := slices.Index(base.Seats, seat); j >= next {
				p.kept, next = p.kept|1<<j, j+1
			} else {
				p.freshAt, p.fresh = p.freshAt|1<<i, append(p.fresh, seat)
			}
		}
		if bits.OnesCount32(p.kept) > bits.OnesCount32(best.kept) {
			best = p
		}
	}
	return best, bits.OnesCount32(best.kept) >= leastKept
}

// Apply returns the roster, for Filled. It has no seats unless its base is among the others, and fits.
func (p Patch) Apply(others []Roster) Roster {
	r := Roster{RosterID: p.roster}
	base := seatsOf(p.base, others)
	size := bits.OnesCount32(p.kept) + len(p.fresh)
	if p.kept>>len(base) != 0 || p.freshAt>>size != 0 || size > peer.WindowSize {
		return r
	}
	for i, kept, fresh := 0, p.kept, p.fresh; i < size; i++ {
		if p.freshAt&(1<<i) != 0 {
			r.Seats, fresh = append(r.Seats, fresh[0]), fresh[1:]
		} else {
			r.Seats, kept = append(r.Seats, base[bits.TrailingZeros32(kept)]), kept&(kept-1)
		}
	}
	return r
}

// Write appends the patch.
func (p Patch) Write(w *wire.Writer) {
	p.roster.write(w)
	p.base.write(w)
	w.Uvarint(uint64(p.kept))
	w.Uvarint(uint64(p.freshAt))
	for _, seat := range p.fresh {
		seat.write(w)
	}
}

// ReadPatch takes what Patch.Write wrote.
func ReadPatch(r *wire.Reader) Patch {
	p := Patch{roster: readID(r), base: readID(r), kept: readNumber(r), freshAt: readNumber(r)}
	for range bits.OnesCount32(p.freshAt) {
		p.fresh = append(p.fresh, readSeat(r))
	}
	return p
}
