package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

func isNarrow(m *whole.Machine) bool { return m.Running() && m.Process.Storage.Role.Narrow() }

// No other lab dies, so only the routine soundings can find it.
func TestALabCountsItsCopiesOnlyWhileItsLinkPassesLargePackets(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	blobs := s.stocked(60)
	lab := blobs[0].Holders()[0]
	copies := map[*whole.Blob][]*whole.Machine{}
	for _, b := range blobs {
		copies[b] = b.Holders()
	}
	lab.MTU = 1000
	s.Run(7 * time.Minute)
	if narrow := s.Select(isNarrow); len(narrow) != 1 || narrow[0] != lab || lab.Process.Storage.Role.CopiesCount() {
		t.Errorf("%v drops large packets, and those that say so are %v", lab, narrow)
	}
	s.mustPut(s.Select(func(m *whole.Machine) bool { return m != lab }), 20)
	for _, b := range blobs {
		for _, m := range copies[b] {
			if !m.Stores(b) {
				t.Errorf("%v has deleted %v", m, b)
			}
		}
	}
	lab.MTU = 0
	s.Run(2 * time.Minute)
	if !lab.Process.Storage.Role.TakesCopies() {
		t.Error("its link is mended, and it still rests")
	}
	if short := s.shortOfFour(); short > 0 { // the spare copies that were made meanwhile may go
		t.Errorf("%d blobs lack a fourth copy", short)
	}
}

func TestChanceLossMakesNoLinkSeemNarrow(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	s.stocked(60)
	s.Loss = 0.15
	for range 30 * 6 {
		s.Run(10 * time.Second)
		if narrow := s.Select(isNarrow); len(narrow) > 0 {
			t.Fatalf("%v seem narrow", narrow)
		}
	}
}

func TestALabWhoseLinkWasAlwaysNarrowFindsThatOut(t *testing.T) {
	s := storyOf(t, 1, 0, shape{Size: 9, Campuses: 3, AlwaysOn: 1})
	lab := s.Machines[4]
	lab.MTU = 1000 // before it has a copy, and now it can get none
	s.Run(7 * time.Minute)
	if narrow := s.Select(isNarrow); len(narrow) != 1 || narrow[0] != lab {
		t.Errorf("%v drops large packets, and those that say so are %v", lab, narrow)
	}
}

// To the lone labs of the small campuses, nearly every keeper seems narrow.
func TestALargeCampusOfNarrowLinksRetiresNoLabElsewhere(t *testing.T) {
	campuses(t, []int{12, 1, 1}, func(t *testing.T, s *storm) {
		s.stocked(60)
		large, small := split(s.Machines, 1)
		for _, m := range large {
			m.MTU = 1000
		}
		for range 7 * 6 {
			if s.Run(10 * time.Second); slices.ContainsFunc(small, isNarrow) {
				t.Fatalf("%v seem narrow", s.Select(isNarrow))
			}
		}
	})
}

func narrowUplinks(machines []*whole.Machine, mtu int64) {
	each(machines, func(m *whole.Machine) { m.UplinkMTU = mtu })
}

// The first campus's labs reach each other, and their heartbeats reach everybody.
func TestCopiesBehindAnUplinkThatDropsLargePacketsAreReplaced(t *testing.T) {
	for _, sizes := range [][]int{{2, 3, 3}, {2, 2, 2}, {3, 2, 2, 2}, {2, 5}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			campuses(t, sizes, func(t *testing.T, s *storm) {
				blobs := s.stocked(60)
				behind, rest := split(s.Machines, 1)
				narrowUplinks(behind, 1000)
				s.Run(7 * time.Minute)
				destroy(rest[0])
				for range 5 * 6 {
					if s.Run(10 * time.Second); !slices.Equal(s.Select(isNarrow), behind) {
						t.Fatalf("%v are behind it, and those that say so are %v", behind, s.Select(isNarrow))
					}
				}
				for _, b := range blobs {
					if others := slices.DeleteFunc(slices.Clone(rest[1:]), func(m *whole.Machine) bool { return !m.Stores(b) }); len(others) < 3 {
						t.Fatalf("%v can be fetched from only %v", b, others)
					}
				}
				s.mustPut(rest[1:], 20)
				narrowUplinks(behind, 0)
				if s.Run(3 * time.Minute); slices.ContainsFunc(behind, isNarrow) {
					t.Errorf("the uplink is mended, and %v still rest", s.Select(isNarrow))
				}
			})
		})
	}
}

func TestANarrowUplinkBetweenTwoEqualCampusesIsReported(t *testing.T) {
	known.Issue(t, "no node reports the narrow uplink")
	campuses(t, []int{3, 3}, func(t *testing.T, s *storm) {
		s.stocked(60)
		behind, _ := split(s.Machines, 1)
		narrowUplinks(behind, 1000)
		s.Run(12 * time.Minute)
		if !slices.ContainsFunc(s.Machines, func(m *whole.Machine) bool { return m.Process.Storage.Role.UplinkIsNarrow() }) && s.Broken == nil {
			t.Error("no node reports the narrow uplink")
		}
	})
}

func TestNoCampusRetiresUnlessTheOthersCanGoOnWithoutIt(t *testing.T) {
	for name, c := range map[string]struct {
		sizes    []int
		narrow   int
		isBlamed bool
	}{
		"every uplink is narrow":  {[]int{3, 3, 3}, 3, false},
		"two equal campuses":      {[]int{3, 3}, 1, false},
		"it has most of the labs": {[]int{6, 1, 1}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			campuses(t, c.sizes, func(t *testing.T, s *storm) {
				s.stocked(60)
				behind, _ := split(s.Machines, c.narrow)
				narrowUplinks(behind, 1000)
				for range 12 * 6 {
					if s.Run(10 * time.Second); slices.ContainsFunc(s.Machines, isNarrow) {
						t.Fatalf("%v retire", s.Select(isNarrow))
					}
				}
				for _, m := range s.Machines {
					if says := m.Process.Storage.Role.UplinkIsNarrow(); says != (c.isBlamed && slices.Contains(behind, m)) {
						t.Errorf("%v blames its uplink: %v", m, says)
					}
				}
			})
		})
	}
}
