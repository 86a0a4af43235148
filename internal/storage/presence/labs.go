package presence

import (
	"iter"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
)

// MaxLabs is a few views' worth.
const MaxLabs = 256

// A Lab is what a node knows of a lab machine around it, or of a laptop that has had copies. Its exported fields are saved.
type Lab struct {
	peer.Contact
	Campus  peer.Campus
	Nightly bool `json:",omitempty"`
	Laptop  bool `json:",omitempty"`
	Word
	// Told is the closure that a lab without partners has named, and LeftAt is when it left the view, in Unix seconds.
	Told   placement.Closure `json:",omitzero"`
	LeftAt int64             `json:",omitempty"`

	sighting
}

// A Word says that a lab was a keeper at some time, or had left for good with no copies. The later of two counts.
// Only a keeper's view is fresh enough to give one. So a lab that was seen in no such view has none, and is neither saved nor told of.
type Word struct {
	At    int64 // in Unix seconds
	Empty bool  `json:",omitempty"`
}

// Overrules reports whether it counts and the other does not.
func (w Word) Overrules(other Word) bool { return w.At > other.At || w.At == other.At && !w.Empty }

// sighting is what this process has seen of a lab by itself.
type sighting struct {
	place      place
	lostAt     peer.Time // when it left the view without a word, or zero
	drainsAt   peer.Time // when it last said that it drains, or zero
	callAt     peer.Time // see NextToCall
	writtenOff bool      // since it was last in view
}

// place is where a lab is, as the view has it.
type place uint8

const (
	unseen place = iota // it is known only from an earlier run, or from a word
	inView
	left
)

// Labs is one node's table of the labs around it, the latest word last. The zero Labs is empty.
// The view, the labs' own words and the operator's orders feed it, and missing.go has what follows from them.
type Labs struct {
	// Unsaved is set when Saved has news, and is for the host to clear.
	Unsaved bool
	// Returned is the last lab to have come back into a keeper's view, and is for the caller to clear.
	Returned   peer.Contact
	ReturnedAt peer.Time

	rows  []Lab
	keeps bool // this node, so it hears the labs' words
}

// All yields the labs of which there is a Word.
func (l *Labs) All() iter.Seq[Lab] {
	return func(yield func(Lab) bool) {
		for _, lab := range l.rows {
			if lab.Word != (Word{}) && !yield(lab) {
				return
			}
		}
	}
}

// Saved is what the host gives Recall at the next start.
func (l *Labs) Saved() []Lab { return slices.Collect(l.All()) }

// Recall must come before the first Follow.
func (l *Labs) Recall(labs []Lab) { l.rows = slices.Clone(labs[:min(len(labs), MaxLabs)]) }

// Find returns a lab, and whether there is a Word of it.
func (l *Labs) Find(id ring.ID) (Lab, bool) {
	lab := *l.row(id)
	return lab, lab.Word != Word{}
}

// row returns a blank that is in no table if the lab is unknown.
func (l *Labs) row(id ring.ID) *Lab {
	for i := range l.rows {
		if l.rows[i].ID == id {
			return &l.rows[i]
		}
	}
	return new(Lab)
}

// Note takes a word on a lab. A full table forgets a laptop, or else the lab that has longest been out of view.
func (l *Labs) Note(lab Lab) {
	lab.sighting = l.row(lab.ID).sighting
	l.rows = slices.DeleteFunc(l.rows, func(other Lab) bool { return other.ID == lab.ID })
	if len(l.rows) == MaxLabs {
		oldest := slices.IndexFunc(l.rows, func(other Lab) bool { return other.Laptop })
		if oldest < 0 {
			oldest = max(0, slices.IndexFunc(l.rows, func(other Lab) bool { return other.place != inView }))
		}
		l.rows = slices.Delete(l.rows, oldest, oldest+1)
	}
	l.rows, l.Unsaved = append(l.rows, lab), l.Unsaved || lab.Word != Word{}
}

// NoteClosure takes a lab's word on its hours, and reports whether the lab is known.
func (l *Labs) NoteClosure(id ring.ID, told placement.Closure) bool {
	_, known := l.Find(id)
	if known {
		l.row(id).Told, l.Unsaved = told, true
	}
	return known
}

// NoteDrain takes a node's own word on whether it drains.
func (l *Labs) NoteDrain(now peer.Time, id ring.ID, drains bool) {
	lab := l.row(id)
	if lab.drainsAt = 0; drains && lab.place != unseen && !lab.writtenOff {
		lab.drainsAt = max(1, now)
	}
}

// WriteOff gives up the labs that are out of view, and that an order names. Each is missed again once it has been back.
func (l *Labs) WriteOff(view peer.Keepers, isNamed func(ring.ID) bool) {
	for i := range l.rows {
		if lab := &l.rows[i]; isNamed(lab.ID) && !placement.Includes(view.List, lab.ID) {
			lab.writtenOff, lab.drainsAt = true, 0
		}
	}
}

// Follow takes up a change of the view, or of whether this node keeps.
// It forgets a lab that has become a laptop, and one that newcomers have pushed out of the view, which is theirs to remember.
func (l *Labs) Follow(now Moment, self ring.ID, keeps bool, view peer.Keepers) {
	l.keeps = keeps
	isFull := !view.Copied && len(view.List) > 2*peer.WindowSize
	for i := range l.rows {
		l.followOut(now, &l.rows[i], view)
	}
	for _, k := range view.List {
		if k.Stable && k.ID != self {
			l.followIn(now, k)
		}
	}
	l.rows = slices.DeleteFunc(l.rows, func(lab Lab) bool {
		isLaptop := slices.ContainsFunc(view.List, func(k peer.Info) bool { return k.ID == lab.ID && !k.Stable })
		return isLaptop && !lab.Laptop || isFull && !view.Arc.Contains(lab.ID)
	})
}

func (l *Labs) followOut(now Moment, lab *Lab, view peer.Keepers) {
	if placement.Includes(view.List, lab.ID) {
		if lab.lostAt = 0; now.Running-lab.drainsAt > budget.Settle { // or else the view has yet to hear of the drain
			lab.drainsAt = 0
		}
		return
	}
	if lab.place == inView {
		lab.place, lab.LeftAt, l.Unsaved = left, now.Wall.Unix(), l.Unsaved || lab.Told.Until != 0
		if view.Arc.Contains(lab.ID) {
			lab.lostAt = max(1, now.Running)
		}
	}
	if slices.Contains(view.Drained, lab.ID) {
		lab.lostAt = 0
		l.NoteDrain(now.Running, lab.ID, true)
	}
}

func (l *Labs) followIn(now Moment, k peer.Info) {
	before, hasWord := l.Find(k.ID)
	lab := Lab{Contact: k.Contact, Campus: k.Campus, Nightly: k.Nightly, Word: before.Word, Told: before.Told}
	isSame := before.place == inView && before.Contact == k.Contact && before.Nightly == k.Nightly
	switch {
	case l.keeps && (!isSame || !hasWord || before.Empty || before.Laptop || before.LeftAt != 0):
		if lab.Word = (Word{At: now.Wall.Unix()}); before.LeftAt != 0 && hasWord && !before.Empty {
			l.Returned, l.ReturnedAt = k.Contact, now.Running
		}
		l.Note(lab)
	case before.ID != k.ID:
		l.Note(lab)
	default:
		l.row(k.ID).Contact = k.Contact
	}
	row := l.row(k.ID)
	row.place, row.writtenOff = inView, false
}
