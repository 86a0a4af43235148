package presence

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

const watched ring.ID = 7

// watch is a node that has had one lab in its view.
type watch struct {
	Labs
	now    Moment
	keeper bool
	view   peer.Keepers
}

func (w *watch) see(list ...peer.Info) {
	w.now = Moment{w.now.Running + time.Minute, w.now.Wall.Add(time.Minute)}
	w.view.List = append([]peer.Info{{Contact: peer.Contact{ID: 1}}}, list...)
	w.Follow(w.now, 1, w.keeper, w.view)
}

func (w *watch) comes() {
	w.see(peer.Info{Contact: peer.Contact{ID: watched}, Role: peer.Role{Stable: true, Keeper: true}})
}
func (w *watch) goes() { w.see() }
func (w *watch) turnsLaptop() {
	w.see(peer.Info{Contact: peer.Contact{ID: watched}, Role: peer.Role{Keeper: true}})
}
func (w *watch) drains()       { w.view.Drained = []ring.ID{watched}; w.see() }
func (w *watch) isWrittenOff() { w.WriteOff(w.view, func(ring.ID) bool { return true }) }
func (w *watch) isEmpty() {
	w.Note(Lab{Contact: peer.Contact{ID: watched}, Word: Word{w.now.Wall.Unix(), true}})
}

func (w *watch) restarts() {
	var labs []Lab
	for _, lab := range w.Saved() {
		lab.sighting = sighting{}
		labs = append(labs, lab)
	}
	w.Labs = Labs{}
	w.Recall(labs)
	w.see()
}

func TestWhatBecomesOfALabThatWasInView(t *testing.T) {
	type steps = []func(*watch)
	type verdict struct{ lost, vanished, mayHaveCopies, called bool }
	for name, c := range map[string]struct {
		laptop bool // is what watches it
		steps  steps
		want   verdict
	}{
		"it goes":                        {false, steps{(*watch).goes}, verdict{true, true, true, false}},
		"it goes, as a laptop sees it":   {true, steps{(*watch).goes}, verdict{true, true, false, false}},
		"it is back":                     {false, steps{(*watch).goes, (*watch).comes}, verdict{false, false, true, false}},
		"it drains":                      {false, steps{(*watch).drains}, verdict{false, false, true, true}},
		"it has drained":                 {false, steps{(*watch).drains, (*watch).isEmpty}, verdict{}},
		"it has drained beyond a cut":    {false, steps{(*watch).goes, (*watch).isEmpty}, verdict{true, false, false, false}},
		"it is written off":              {false, steps{(*watch).goes, (*watch).isWrittenOff}, verdict{true, false, true, false}},
		"it goes anew after a write-off": {false, steps{(*watch).goes, (*watch).isWrittenOff, (*watch).comes, (*watch).goes}, verdict{true, true, true, false}},
		"it went before a restart":       {false, steps{(*watch).goes, (*watch).restarts}, verdict{false, false, true, true}},
		"it goes as a laptop":            {false, steps{(*watch).turnsLaptop, (*watch).goes}, verdict{}},
	} {
		w := &watch{keeper: !c.laptop, now: Moment{Wall: time.Unix(1_800_000_000, 0)}, view: peer.Keepers{Arc: ring.Whole}}
		w.comes()
		for _, step := range c.steps {
			step(w)
		}
		lab, hasWord := w.Find(watched)
		_, called := w.NextToCall(w.now.Running, w.view, func(Lab) bool { return true })
		if got := (verdict{w.IsLost(watched), slices.Contains(w.Vanished(w.view), watched), hasWord && !lab.Empty, called}); got != c.want {
			t.Errorf("%s: %+v, and not %+v", name, got, c.want)
		}
		if c.laptop && w.Unsaved {
			t.Errorf("%s: a laptop has labs to save", name)
		}
	}
}
