package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func fleet(random *rand.Rand, size, campuses int, stable bool) []peer.Info {
	keepers := make([]peer.Info, size)
	for i := range keepers {
		keepers[i] = peer.Info{Contact: peer.Contact{ID: ring.ID(random.Uint64())}, Campus: peer.Campus(i % campuses), Role: peer.Role{Keeper: true, Stable: stable}}
	}
	slices.SortFunc(keepers, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
	return keepers
}

// viewOf is what keeper i knows: a window's worth on each side.
func viewOf(all []peer.Info, i int) (view peer.Keepers) {
	if len(all) <= 2*peer.WindowSize+1 {
		return peer.Keepers{Arc: ring.Whole, List: all}
	}
	for j := -peer.WindowSize; j <= peer.WindowSize; j++ {
		view.List = append(view.List, all[(i+j+len(all))%len(all)])
	}
	view.Arc = ring.Arc{First: view.List[0].ID, Last: view.List[len(view.List)-1].ID}
	return view
}

func TestLocalViewsAgreeWithTheWholeRing(t *testing.T) {
	for _, size := range []int{1, 2, 5, 24, 25, 60, 300} {
		all := fleet(rand.New(rand.NewPCG(uint64(size), 0)), size, 8, true)
		var seats, clerks [1 << 16]int
		for i, keeper := range all {
			for _, s := range StretchesOf(viewOf(all, i), keeper.ID) {
				for _, slice := range []Slice{s.First, s.Last} {
					if want, _ := Window(peer.Keepers{Arc: ring.Whole, List: all}, slice); !slices.Equal(s.Window, want) {
						t.Fatalf("%d keepers: slice %d has another window in one keeper's view", size, slice)
					}
				}
				for slice := int(s.First); slice <= int(s.Last); slice++ {
					if seats[slice]++; s.Window[0].ID == keeper.ID {
						clerks[slice]++
					}
				}
			}
		}
		for slice := range seats {
			if seats[slice] != min(size, peer.WindowSize) || clerks[slice] != 1 {
				t.Fatalf("%d keepers: slice %d has %d keepers and %d clerks", size, slice, seats[slice], clerks[slice])
			}
		}
	}
}

func TestHoldersAreOnDifferentCampuses(t *testing.T) {
	window := fleet(rand.New(rand.NewPCG(1, 0)), 24, 1, true)
	window[9].Campus, window[15].Campus, window[23].Campus = 1, 2, 3
	want := []peer.Info{window[0], window[9], window[15], window[23]}
	if got := LineOf(window).Holders(blob.Key{}); !slices.Equal(got, want) {
		t.Errorf("holders %v, want %v", got, want)
	}
}

func TestAFullKeeperPassesOnItsShareAndNoMore(t *testing.T) {
	line := LineOf(fleet(rand.New(rand.NewPCG(1, 0)), 24, 24, true))
	line[1].Shed = 64
	passed := 0
	for i := range 4000 {
		holders := line.Holders(blob.KeyOf([]byte{byte(i), byte(i >> 8)}))
		if Includes(holders, line[1].ID) == Includes(holders, line[4].ID) {
			t.Fatal("the fifth in line must hold exactly what the full one does not")
		}
		if Includes(holders, line[4].ID) {
			passed++
		}
	}
	if passed < 900 || passed > 1100 || !line.MayHold(line[4].ID) || line.MayHold(line[5].ID) {
		t.Errorf("passed on %d of 4000, want about a quarter, and to the fifth only", passed)
	}
}

func TestStableScarce(t *testing.T) {
	for _, c := range []struct {
		why              string
		stable, campuses int
		population       float64
		was, want        bool
	}{
		{"plenty", 24, 8, 120, true, false},
		{"too few", 11, 8, 60, false, true},
		{"between the thresholds, coming from below", 14, 8, 60, true, true},
		{"between the thresholds, coming from above", 14, 8, 60, false, false},
		{"too small a share", 24, 8, 2000, false, true},
		{"all on two campuses, and this node on a third", 24, 2, 120, false, true},
	} {
		known := peer.Keepers{Arc: ring.Whole, List: fleet(rand.New(rand.NewPCG(1, 0)), c.stable, c.campuses, true)}
		if got := StableScarce(known, c.population, 7, c.was); got != c.want {
			t.Errorf("%s: scarce is %v", c.why, got)
		}
	}
}

func TestShedSettles(t *testing.T) {
	for _, demand := range []float64{0.1, 0.85, 1.2, 5} {
		shed, changes := uint8(100), 0
		fullness := func() float64 { return demand * (256 - float64(shed)) / 256 }
		for range 20 {
			if next := NextShed(shed, fullness()); next != shed {
				shed, changes = next, changes+1
			}
		}
		if changes > 3 || fullness() > 0.9 || shed > 0 && fullness() < 0.6 {
			t.Errorf("demand %v: %d changes, ending %.2f full with shed %d", demand, changes, fullness(), shed)
		}
	}
}

type number int

func (n number) Equal(other number) bool { return n == other }

func TestMapAgreesWithAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var m Map[number]
	var twin [1 << 16]number
	edges := []Slice{0, 1, 2, 100, 101, 40000, lastSlice - 1, lastSlice}
	for range 300 {
		a, b, value := edges[random.IntN(len(edges))], edges[random.IntN(len(edges))], number(random.IntN(3))
		m.Set(Span{min(a, b), max(a, b)}, value)
		for s := int(min(a, b)); s <= int(max(a, b)); s++ {
			twin[s] = value
		}
		runs, next := m.In(Everything), 0
		for i, run := range runs {
			wrong := slices.ContainsFunc(twin[run.First:int(run.Last)+1], func(n number) bool { return n != run.Value })
			if wrong || int(run.First) != next || i > 0 && runs[i-1].Value == run.Value {
				t.Fatalf("runs %v are wrong, or not as few as can be", runs)
			}
			next = int(run.Last) + 1
		}
		if next != len(twin) || m.At(a) != value {
			t.Fatalf("runs %v", runs)
		}
	}
}
