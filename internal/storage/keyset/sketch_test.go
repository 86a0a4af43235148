package keyset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/wire"
)

func TestASketchSeldomFailsToGiveWhatItWasMadeFor(t *testing.T) {
	const tries = 1000
	random := rand.New(rand.NewPCG(1, 1))
	for _, differences := range []int{1, 5, 20, 60, MaxDifferences} {
		failed := 0
		for range tries {
			s, want := NewSketch(differences, 0), make(Tags, differences)
			for i := range want {
				want[i] = Tag(random.Uint32())
				s.Toggle(want[i])
			}
			slices.Sort(want)
			if got, _ := s.Drain(); !slices.Equal(got, want) {
				failed++
			}
		}
		t.Logf("%d of %d sketches of %d differences failed", failed, tries, differences)
		if failed > tries/10 {
			t.Error("that is too many")
		}
	}
}

func FuzzSketch(f *testing.F) {
	var w wire.Writer
	endless := NewSketch(1, 0) // a tag that is in one row alone comes back whenever it is taken out
	endless.cells[0] = cell{7, Tag(7).check()}
	endless.Write(&w)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Sketch
		r := wire.NewReader(data)
		s.Read(r)
		if !r.OK() {
			return
		}
		if tags, _ := s.Drain(); len(tags) > rows*maxRow {
			t.Errorf("%d tags fit no message", len(tags))
		}
	})
}
