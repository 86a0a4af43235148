package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const (
	// Copies is how many keepers hold a body: one more than a put needs, so that losing a whole campus
	// leaves three.
	Copies = 4
	// AckCopies is how many must have synced it before a put is acknowledged.
	AckCopies = 3
)

// Window returns the first keepers from a slice's start, as far as they are known. The first of them
// is the slice's clerk. It is complete if no better-informed node could add to it.
func Window(known peer.Keepers, slice Slice) (window []peer.Info, complete bool) {
	if !known.Arc.Contains(slice.Start()) {
		return nil, false
	}
	window = known.From(slice.Start(), peer.WindowSize)
	return window, len(window) == peer.WindowSize || known.Arc.IsWhole() && len(window) > 0
}

// Stretch is slices that have the same window.
type Stretch struct {
	Span
	Window []peer.Info
	Line   Line
}

// Stretches is those of one keeper, in ring order from zero.
type Stretches []Stretch

// At returns the stretch that a slice is in, or nil.
func (list Stretches) At(slice Slice) *Stretch {
	for i := range list {
		if list[i].Contains(slice) {
			return &list[i]
		}
	}
	return nil
}

// Equal reports whether both give the same slices the same windows.
func (list Stretches) Equal(other Stretches) bool {
	return slices.EqualFunc(list, other, func(a, b Stretch) bool { return a.Span == b.Span && slices.Equal(a.Window, b.Window) })
}

// StretchesOf returns the stretches whose window has the keeper id.
func StretchesOf(known peer.Keepers, id ring.ID) (stretches Stretches) {
	for i, clerk := range known.List {
		arc := ring.Arc{First: known.Arc.First, Last: clerk.ID}
		if i > 0 || known.Arc.IsWhole() {
			arc.First = known.List[(i+len(known.List)-1)%len(known.List)].ID + 1
		}
		for _, span := range spansStartingOn(arc) {
			if window, _ := Window(known, span.First); Includes(window, id) {
				stretches = append(stretches, Stretch{span, window, LineOf(window)})
			}
		}
	}
	slices.SortFunc(stretches, func(a, b Stretch) int { return cmp.Compare(a.First, b.First) })
	return stretches
}

// Includes reports whether id is one of the keepers.
func Includes(keepers []peer.Info, id ring.ID) bool {
	return slices.ContainsFunc(keepers, func(k peer.Info) bool { return k.ID == id })
}

// Line is a window in the order in which its keepers are asked to hold bodies.
type Line []peer.Info

// LineOf lets the campuses take turns, so that copies land on different ones. Where stable keepers are
// enough by themselves, the others are about to resign, and go last.
func LineOf(window []peer.Info) Line {
	stable, campuses := stableAmong(window)
	stableFirst := stable >= fewStable && campuses >= fewCampuses
	turns := make([]int, len(window))
	for i, k := range window {
		for _, earlier := range window[:i] {
			if earlier.Campus == k.Campus && (earlier.Stable || !stableFirst) {
				turns[i]++
			}
		}
		if stableFirst && !k.Stable {
			turns[i] = len(window)
		}
	}
	line := make(Line, 0, len(window))
	for turn := 0; len(line) < len(window); turn++ {
		for i, k := range window {
			if turns[i] == turn {
				line = append(line, k)
			}
		}
	}
	return line
}

// For returns the line for one key: keepers that shed it for want of space go last.
// The first Copies of the result are the key's holders.
func (l Line) For(key blob.Key) Line {
	line := make(Line, 0, len(l))
	for _, shedders := range []bool{false, true} {
		for _, k := range l {
			if sheds(k, key) == shedders {
				line = append(line, k)
			}
		}
	}
	return line
}

// Holders returns the keepers that should have a copy of key. A sweep asks this of every name, and
// mostly they are the front of the line as it is.
func (l Line) Holders(key blob.Key) []peer.Info {
	front := l[:min(len(l), Copies)]
	if !slices.ContainsFunc(front, func(k peer.Info) bool { return sheds(k, key) }) {
		return front
	}
	willing := make([]peer.Info, 0, Copies)
	for _, k := range l {
		if sheds(k, key) {
			continue
		}
		if willing = append(willing, k); len(willing) == Copies {
			return willing
		}
	}
	return l.For(key)[:len(front)]
}

func sheds(k peer.Info, key blob.Key) bool { return k.Shed > 0 && draw(key, k.ID) < k.Shed }

// MayHold reports whether id is a holder of any key at all.
func (l Line) MayHold(id ring.ID) bool {
	certain := 0
	for _, k := range l {
		if k.ID == id {
			return certain < Copies
		}
		if k.Shed == 0 {
			certain++
		}
	}
	return false
}

// draw is a lot that differs from keeper to keeper, so that full keepers shed different keys.
func draw(key blob.Key, id ring.ID) uint8 {
	const goldenRatio = 0x9e3779b97f4a7c15
	x := (binary.BigEndian.Uint64(key[24:]) ^ uint64(id)) * goldenRatio
	return uint8((x ^ x>>32) * goldenRatio >> 56)
}
