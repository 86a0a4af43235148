package placement

import (
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestLaptopsStoreWhileLabMachinesAreScarce(t *testing.T) {
	hundredth := ring.Arc{Last: ring.Whole.Last / 100}
	for _, c := range []struct {
		name           string
		arc            ring.Arc
		labs, campuses int
		population     float64
		own            peer.Campus
		begins, goesOn bool
	}{
		{"none", ring.Whole, 0, 3, 100, 0, true, true},
		{"too few", ring.Whole, 11, 3, 100, 0, true, true},
		{"nearly enough", ring.Whole, 15, 3, 100, 0, false, true},
		{"enough", ring.Whole, 16, 3, 100, 0, false, false},
		{"all on this campus", ring.Whole, 20, 1, 100, 0, false, false},
		{"all on another campus", ring.Whole, 20, 1, 100, 7, true, true},
		{"on three other campuses", ring.Whole, 20, 3, 100, 7, false, false},
		{"1% of a large fleet", hundredth, 24, 3, 240_000, 0, true, true},
		{"2.5% of it", hundredth, 24, 3, 96_000, 0, false, true},
		{"4% of it", hundredth, 24, 3, 60_000, 0, false, false},
	} {
		known := peer.Keepers{Arc: c.arc, List: append(labs(c.labs, c.campuses), make([]peer.Info, 10)...)} // and ten laptops
		begins, goesOn := StableScarce(known, c.population, c.own, false), StableScarce(known, c.population, c.own, true)
		if begins != c.begins || goesOn != c.goesOn {
			t.Errorf("%s: a laptop begins to store: %v; and goes on: %v", c.name, begins, goesOn)
		}
	}
}
