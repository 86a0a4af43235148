package trial

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
)

// Repair misses its minute on such hosts: journal/bugs/repair-on-a-host-that-refusals-fill.md has the sum.
// On these two seeds the last blobs once waited for over a minute.
func TestRepairGainsInEveryMinuteOfAnEndlessOverload(t *testing.T) { gainOnSeeds(t, 12, 16) }

func TestRepairGainsInAnOverloadOnEverySeed(t *testing.T) {
	gainOnSeeds(t, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15)
}

func gainOnSeeds(t *testing.T, seeds ...uint64) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	var allNeeded, allMade atomic.Int64
	t.Cleanup(func() {
		if needed, made := allNeeded.Load(), allMade.Load(); 2*made > 3*needed {
			t.Errorf("of %d copies only %d were needed, which is under two thirds", made, needed)
		}
	})
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := &fleet{World: whole.New(seed), Config: Config{Nodes: 25, AlwaysOn: 0.5, Blobs: 50, Crowd: 0.133, Seed: seed}, out: io.Discard}
			f.Weather = whole.Weather{Loss: 0.01, Jitter: 2 * time.Millisecond}
			f.begin("cold start")
			s := f.strain()
			s.stored = s.Stock(4000, s.blobSize)
			defer s.calm((*strained).processors, true)()
			defer s.Poisson(8*getsPerNode*float64(s.Nodes), func() { s.get(s.Pick((*whole.Machine).Running)) })()
			s.Run(15 * time.Second)
			for _, m := range slices.Clone(s.stored[0].Holders()[:2]) {
				m.Destroy()
			}
			short, minutes, before := len(s.withCopies(2)), 0, s.copies(math.MaxInt)
			for left := short; left > 0; minutes++ {
				s.Run(time.Minute)
				were := left
				if left = len(s.withCopies(2)); left >= were || s.Broken != nil {
					t.Fatalf("in minute %d, %d blobs at two copies became %d: %v", minutes+1, were, left, s.Broken)
				}
			}
			made := s.copies(math.MaxInt) - before
			t.Logf("%d blobs at two copies are mended in %d minutes, with %d copies", short, minutes, made)
			allNeeded.Add(int64(short))
			allMade.Add(int64(made))
			const mostMinutes = 10
			if minutes > 1 {
				known.Bounded(t, "known issue", false, []known.Miss{{What: "minutes until every blob has three copies", Figure: float64(minutes), Bound: mostMinutes}})
			}
		})
	}
}

// An ordeal sums up some overloads in which machines were lost.
type ordeal struct {
	// In the second half of the first minute, when the deaths are known.
	work, repair float64
	due, inTime  int
	// The blobs with two copies whose holders both had last copies too, and those of them that were mended
	// while both still had over half of their last copies to send.
	rivals, overtook int
}

// The hosts get nine times the gets that they were sized for, and spend over half of their time on idling and on refusals.
func TestRepairHasItsShareAndItsOrderInAnOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	for dead, leastShare := range map[int]float64{2: 0.15, 5: 0.25} {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			t.Parallel()
			var o ordeal
			for seed := uint64(1); seed <= 8; seed++ {
				if err := o.play(seed, dead); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
			t.Logf("%+v", o)
			if o.repair < leastShare*o.work {
				t.Errorf("repair has %.0f%% of the processors", 100*o.repair/o.work)
			}
			if 10*o.inTime < o.due {
				t.Errorf("%s of the gets are in time, which is fewer gets than in the calm", percentOf(o.inTime, o.due))
			}
			if 10*o.overtook > o.rivals || dead > 2 && o.rivals == 0 {
				t.Errorf("%d of %d third copies went ahead of last ones", o.overtook, o.rivals)
			}
		})
	}
}

// play goes on until the riskiest blobs are mended: all after two deaths, and the last copies after more.
func (o *ordeal) play(seed uint64, dead int) error {
	s := flooded(seed)
	for _, m := range s.stored[0].Holders()[:2] {
		m.Destroy()
	}
	for range dead - 2 {
		s.Pick(func(m *whole.Machine) bool { return m.AlwaysOn && m.Running() }).Destroy()
	}
	o.watchOrder(s)
	s.Run(whole.RepairTime / 2)
	o.weigh(s, whole.RepairTime/2)
	err := s.Await(10*whole.RepairTime, func() error {
		one, two := len(s.withCopies(1)), len(s.withCopies(2))
		if one > 0 || dead == 2 && two > 0 {
			return fmt.Errorf("%d blobs still have one copy, and %d have two", one, two)
		}
		return nil
	})
	if s.Broken != nil {
		return s.Broken
	}
	return err
}

// flooded is a fleet with full stores whose hosts have had nine times their gets for some seconds.
func flooded(seed uint64) *strained {
	f := &fleet{World: whole.New(seed), Config: Config{Nodes: 25, AlwaysOn: 0.5, Blobs: 50}, out: io.Discard}
	f.Weather = whole.Weather{Loss: 0.01, Jitter: 2 * time.Millisecond}
	f.begin("cold start")
	s := f.strain()
	s.stored = s.Stock(4000, s.blobSize)
	s.calm((*strained).processors, true)
	s.resizeHosts(coresPerNode * float64(s.Nodes))
	s.Poisson(8*getsPerNode*float64(s.Nodes), func() { s.get(s.Pick((*whole.Machine).Running)) })
	s.Run(15 * time.Second)
	return s
}

// The deaths take whole campuses, so what they leave is stranded. Only a copy that a blob lacked counts towards its tenth.
func TestStrandedBlobsHaveATenthOfAnOverloadedProcessor(t *testing.T) {
	const copyCost = 1100 * time.Microsecond // at the two ends, with the sync
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := flooded(seed)
			labs, onCampus := s.Select(func(m *whole.Machine) bool { return m.AlwaysOn }), map[int]int{}
			for _, m := range labs {
				onCampus[m.Campus]++
			}
			slices.SortStableFunc(labs, func(a, b *whole.Machine) int {
				return cmp.Or(onCampus[a.Campus]-onCampus[b.Campus], a.Campus-b.Campus)
			})
			for _, m := range labs[:5] {
				m.Destroy()
			}
			s.Run(whole.RepairTime)
			work := func() (sum time.Duration) {
				for _, h := range slices.Concat(s.hosts[:]...) {
					if slices.ContainsFunc(labs[5:], func(m *whole.Machine) bool { return m.Host == h }) {
						sum += h.Work
					}
				}
				return sum
			}
			copies, worked := s.copies(3), work()
			s.Run(3 * whole.RepairTime)
			share := float64(s.copies(3)-copies) * copyCost.Seconds() / (work() - worked).Seconds()
			t.Logf("the copies that were needed had %.1f%% of the labs' processors", 100*share)
			if share < 0.1 || s.Broken != nil {
				t.Errorf("that is under a tenth, or a promise is broken: %v", s.Broken)
			}
		})
	}
}

// copies counts those of all blobs, up to so many of each.
func (s *strained) copies(most int) (sum int) {
	for _, b := range s.stored {
		sum += min(b.Sound, most)
	}
	return sum
}

// coresPerNode was 70% busy in the calm when each small body needed a transfer. It is fixed,
// so that cheaper gets and upkeep do not shrink the hosts under the same flood and the same repair.
const coresPerNode = 0.00218

func (s *strained) resizeHosts(cores float64) {
	hosts, sum := slices.Concat(s.hosts[:]...), 0.0
	for _, h := range hosts {
		sum += h.Cores
	}
	for _, h := range hosts {
		h.Cores *= cores / sum
	}
}

func (s *strained) withCopies(copies int) []*whole.Blob {
	return slices.DeleteFunc(slices.Clone(s.stored), func(b *whole.Blob) bool { return b.Sound != copies })
}

func (s *strained) lastCopies() map[*whole.Machine]int {
	counts := map[*whole.Machine]int{}
	for _, b := range s.withCopies(1) {
		counts[b.Holders()[0]]++
	}
	return counts
}

func (o *ordeal) watchOrder(s *strained) {
	atFirst, rivals := s.lastCopies(), map[*whole.Blob][]*whole.Machine{}
	for _, b := range s.withCopies(2) {
		if holders := b.Holders(); atFirst[holders[0]] > 0 && atFirst[holders[1]] > 0 {
			rivals[b] = holders
		}
	}
	o.rivals += len(rivals)
	var look func()
	look = func() {
		left := s.lastCopies()
		nearlyDone := func(m *whole.Machine) bool { return 2*left[m] <= atFirst[m] }
		for b, holders := range rivals {
			if b.Sound == 2 {
				continue
			}
			delete(rivals, b)
			if !slices.ContainsFunc(holders, nearlyDone) {
				o.overtook++
			}
		}
		s.After(time.Second, look)
	}
	look()
}

// weigh runs the fleet for a while, and notes what its processors went on.
func (o *ordeal) weigh(s *strained, d time.Duration) {
	add := func(sign float64) {
		for _, b := range s.processors() {
			work, repair := b.done()
			o.work, o.repair = o.work+sign*work, o.repair+sign*repair
		}
	}
	add(-1)
	s.phase("repair", d)
	add(1)
	o.due, o.inTime = o.due+s.current.due, o.inTime+s.current.inTime
}
