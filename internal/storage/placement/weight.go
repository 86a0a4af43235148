package placement

import "math"

// How full a store is, as a share of its limit, decides what it takes and what it gives away.
// The gaps between these keep a copy that has been moved from being moved again.
const (
	// Crowded stores delete their surplus copies, and take none that only make room elsewhere.
	Crowded = 0.80
	// Full stores have no weight, and take only copies that cannot wait.
	Full = 0.90
	// Overfull stores move copies to others.
	Overfull = 0.93
	// Brimful stores keep the rest for puts, and for losses that are certain. A night could otherwise use it up.
	Brimful = 0.99
)

const (
	// A weight is a logarithm, so that a byte spans stores of up to 2 PB.
	stepsPerDoubling = 5
	// nudge is how often the weight is halved as a store goes from empty to full. More evens the disks out
	// better, and makes a get's first guess wrong more often.
	nudge = 24
)

// Weight is what a keeper should gossip, given what it gossips now. Each change goes to all its
// neighbours, so one of a single step is not made.
func Weight(was uint8, used, limit int64) uint8 {
	fill := Fill(used, limit)
	if fill >= Full || was == 0 && fill >= (Crowded+Full)/2 {
		return 0
	}
	steps := (math.Log2(float64(limit)) - nudge*fill) * stepsPerDoubling
	if was != 0 && math.Abs(steps-float64(was)) < 2 {
		return was
	}
	return uint8(min(max(steps, 1), math.MaxUint8))
}

// Block is the least room that a copy takes.
const Block = 4 << 10

// Footprint is the room that a copy takes: whole blocks.
func Footprint(size int64) int64 { return max(1, (size+Block-1)/Block) * Block }

// Fill is the share of a store that is in use. One with no room at all is full.
func Fill(used, limit int64) float64 {
	if limit <= 0 {
		return 1
	}
	return float64(used) / float64(limit)
}

// StrandedRoom is what a store has left for copies of stranded blobs, of which it holds so much. They take a twentieth of it at most,
// or a long cut would fill every disk, and never so much that it must move other copies.
func StrandedRoom(held, used, limit, reserve int64) int64 {
	return max(0, min(limit/20-held, limit-reserve-used, int64(Overfull*float64(limit))-1-used))
}

// Takes reports whether a store should accept a copy for a reason, as far as its fill goes.
func Takes(why Reason, size, used, limit, reserve int64) bool {
	ample := Fill(used+size, limit) < Crowded
	fits := used+size <= limit-reserve || ample && why != Put // a store that reserves more may come to need any blob that it lacks
	switch why {
	case MakeRoom:
		return ample
	case Routine:
		return fits && Fill(used, limit) < Full
	case Stranded:
		return size <= StrandedRoom(0, used, limit, reserve)
	case Night:
		return Fill(used+size, limit) <= Brimful
	case Urgent, Critical:
		return used+size <= limit
	}
	return fits
}
