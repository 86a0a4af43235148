package trial

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/overlay"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// Each test here shows a bug, which is still open if the test is marked. Any change to a protocol gives a seed another story, so none rests on one seed.

// search plays a situation on one seed after another, and fails at the first complaint.
func search(t *testing.T, play func(*fleet) error) {
	t.Helper()
	searchSeeds(t, 16, play)
}

// searchSeeds is for a bug that so few seeds show that sixteen might all miss it.
func searchSeeds(t *testing.T, seeds uint64, play func(*fleet) error) {
	t.Helper()
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		var complaint error
		trial := Trial{play: func(f *fleet) {
			if complaint = play(f); f.Broken != nil {
				t.Fatalf("seed %d breaks another promise: %v", seed, f.Broken)
			}
		}}
		_ = trial.Run(Config{Nodes: 25, AlwaysOn: 0.5, Blobs: 50, Crowd: 0.133, Seed: seed}, io.Discard) // its other verdicts are not at issue
		if complaint != nil {
			t.Fatalf("seed %d: %v", seed, complaint)
		}
	}
}

// labs starts so many lab machines on each campus, and lets them settle.
func (f *fleet) labs(campuses ...int) {
	for campus, count := range campuses {
		for range count {
			f.Add(whole.Spec{Campus: campus, AlwaysOn: true}, f.anyThree()...).Start()
			f.Run(time.Second)
		}
	}
	f.Run(time.Minute)
}

// betweenTwoCampuses cuts campus 0 from campus 1. Both still reach all others.
func betweenTwoCampuses(from, to *whole.Machine) bool { return from.Campus+to.Campus == 1 }

func (f *fleet) oneRingInTime() error {
	if err := f.Await(whole.RingTime, f.CheckRing); err != nil {
		return fmt.Errorf("%d rounds after the heal, %w", whole.RingTime/overlay.DefaultRound, err)
	}
	return nil
}

// resizeUplinks keeps their shares of a sum of bytes a second.
func (s *strained) resizeUplinks(rate int64) {
	var sum int64
	for _, u := range s.Uplinks {
		sum += u.Out.Rate + u.In.Rate
	}
	for i := range s.Uplinks {
		u := &s.Uplinks[i]
		u.Out.Rate, u.In.Rate = u.Out.Rate*rate/sum, u.In.Rate*rate/sum
	}
}

// healUnderLoad is the failures of the trial busy-uplinks, with the calm's load kept up after the heal.
func (s *strained) healUnderLoad() error {
	s.crowd(s.anyThree)
	s.loseAFifth()
	heal := s.Sever(acrossTheSplit)
	s.phase("a split", phaseTime)
	heal()
	return s.oneRingInTime()
}

func TestOneRingWithinFortyRoundsOfAHealBehindUplinksThatTheCalmKeepsBusy(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		s := f.strain()
		defer s.calm((*strained).uplinks, true)()
		return s.healUnderLoad()
	})
}

func TestOneRingWithinFortyRoundsOfAHealBehindBusyUplinks(t *testing.T) {
	t.Parallel()
	// allUplinks was 70% busy in the calm before there were homes. It is fixed, so that a cheaper calm does not shrink the links under the same failures.
	const allUplinks = 57_000
	search(t, func(f *fleet) error {
		s := f.strain()
		defer s.calm((*strained).uplinks, true)()
		s.resizeUplinks(allUplinks)
		return s.healUnderLoad()
	})
}

func TestUpkeepSettlesBehindACutBetweenTwoCampuses(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		const settling = 3 * time.Minute
		f.labs(5, 5, 5)
		f.Sever(betweenTwoCampuses)
		f.Run(settling)
		p := f.begin("later")
		if f.Run(time.Minute); p.over > 0 {
			return fmt.Errorf("%v after the cut began, an idle node still takes %.0f B/s", settling, p.busiest.Rate())
		}
		return nil
	})
}

// A leader keeps a member that is out of its sight only if two followers see it.
func TestUpkeepSettlesBehindACutThatOneKeeperBridges(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		f.labs(10, 10, 1)
		f.Sever(betweenTwoCampuses)
		f.Run(3 * time.Minute)
		p := f.begin("later")
		if f.Run(time.Minute); p.over > 0 {
			return fmt.Errorf("three minutes after the cut began, an idle node still takes %.0f B/s", p.busiest.Rate())
		}
		return nil
	})
}

func TestUpkeepStaysUnderItsLimitThroughPowerCuts(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		f.labs(5, 5, 5)
		p := f.begin("power cuts")
		for cut := range 6 {
			for _, m := range f.Select(func(m *whole.Machine) bool { return m.Campus == cut%3 }) {
				m.CutPower()
				f.After(f.Between(5*time.Second, 10*time.Second), m.Start)
			}
			f.Run(20 * time.Second)
		}
		if p.over > 0 {
			return fmt.Errorf("the busiest node takes %.0f B/s", p.busiest.Rate())
		}
		t.Logf("seed %d: %.0f B/s", f.Seed, p.busiest.Rate())
		return nil
	})
}

func TestAnOverloadedNodeAnswersWithinTenSeconds(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		if longest := f.floodWithLectures(coresPerNode); longest > lectureLimit {
			return fmt.Errorf("a get is answered after %v", longest)
		}
		return nil
	})
}

// A get in some thousands is late, which is about one seed in twenty.
func TestAnOverloadedNodeOnASmallerHostAnswersWithinTenSeconds(t *testing.T) {
	t.Parallel()
	known.Issue(t, `a get is answered after (1[0-4]\.|15\.[0-4])`) // from 15.5 s on it has got worse
	const smaller = 0.00167                                        // cores for each node
	searchSeeds(t, 256, func(f *fleet) error {
		if longest := f.floodWithLectures(smaller); longest > lectureLimit {
			return fmt.Errorf("a get is answered after %v", longest)
		}
		return nil
	})
}

// lectureLimit is ten seconds and the time on the wire.
const lectureLimit = 10*time.Second + usualBlobSize*time.Second/(100e6/8)

// floodWithLectures asks for lectures of processors that are sized for small blobs, and returns the longest wait.
func (f *fleet) floodWithLectures(cores float64) (longest time.Duration) {
	s := f.strain()
	lectures := s.Stock(40, usualBlobSize)
	defer s.calm((*strained).processors, true)()
	s.resizeHosts(cores * float64(s.Nodes))
	s.repeat(phaseTime/2, 4*getsPerNode*float64(s.Nodes), func() {
		s.Pick((*whole.Machine).Running).Get(lectures[s.Rand.IntN(len(lectures))], func(a whole.Answer) { longest = max(longest, a.Wait) })
	})
	s.Run(phaseTime)
	return longest
}

func TestGetsStayInTimeOnBusyHostsAsAFifthIsLost(t *testing.T) {
	t.Parallel()
	known.Issue(t, `of the gets with a copy in reach are in time`)
	search(t, func(f *fleet) error {
		s := f.strain()
		defer s.calm((*strained).processors, true)()
		s.loseAFifth()
		s.Run(inTime)
		for _, p := range s.weighed {
			if 100*p.inTime < 99*p.due {
				return fmt.Errorf("%s: %s of the gets with a copy in reach are in time", p.name, percentOf(p.inTime, p.due))
			}
		}
		return nil
	})
}

// The trial floods raises its gets by steps, so its doors are half shut already. Here the flood comes out of a calm.
func TestAFleetDoesFourFifthsOfItsBestInASuddenFlood(t *testing.T) {
	t.Parallel()
	search(t, func(f *fleet) error {
		const step, rest, flood = 15 * time.Second, 20 * time.Second, 25 * time.Second
		f.Nodes = 70
		s := f.strain()
		defer s.calm((*strained).processors, true)()
		calm := getsPerNode * float64(s.Nodes)
		serve := func(perSecond float64, length time.Duration) float64 {
			s.repeat(length, perSecond-calm, func() { s.get(s.Pick((*whole.Machine).Running)) })
			s.phase(fmt.Sprintf("%.0f gets a second", perSecond), length)
			p := s.current
			s.Run(inTime)
			return float64(p.inTime) / length.Seconds()
		}
		var best float64
		for _, times := range []float64{1.8, 2.2, 2.6} {
			best = max(best, serve(times*calm, step))
		}
		s.phase("calm again", rest)
		if served := serve(2.5*best, flood); served < 0.8*best {
			return fmt.Errorf("a sudden flood leaves %.0f%% of the best: %.0f gets a second in time, against %.0f", 100*served/best, served, best)
		}
		return nil
	})
}

// One seed has about a hundred such gets, so a single miss breaks the promise there. The bound is on all seeds' together.
func TestGetsStayInTimeAsMostLabsClose(t *testing.T) {
	t.Parallel()
	const mostMissed = 3 // percent
	var missed []string
	var all phase
	search(t, func(f *fleet) error {
		f.Nodes = 60
		s := f.strain()
		defer s.load()()
		s.Run(window)
		for _, m := range s.Select(func(m *whole.Machine) bool { return m.AlwaysOn && s.Chance(0.9) }) {
			m.Kill()
		}
		s.phase("most labs close", window)
		p := s.current
		if s.Run(inTime); 100*p.inTime < 99*p.due {
			missed = append(missed, percentOf(p.inTime, p.due))
		}
		all.due, all.inTime = all.due+p.due, all.inTime+p.inTime
		return nil
	})
	var misses []known.Miss
	if missed != nil {
		misses = append(misses, known.Miss{What: fmt.Sprint("gets in time on some seeds: ", missed), Figure: all.missedGets().value, Bound: mostMissed})
	}
	known.Bounded(t, "known issue", false, misses)
}

// surplus puts new blobs for a while, and complains of those that were acknowledged and have too many copies a minute later.
func (f *fleet) surplus(d time.Duration, perSecond float64) error {
	before := len(f.World.Blobs)
	f.repeat(d, perSecond, f.put(new(tally)))
	f.Run(d + time.Minute)
	return noSurplus(f.World.Blobs[before:])
}

func noSurplus(blobs []*whole.Blob) error {
	acked, over := 0, 0
	for _, b := range blobs {
		if b.Acked {
			if acked++; b.Sound > placement.Copies {
				over++
			}
		}
	}
	if over > 0 {
		return fmt.Errorf("%d of %d blobs have five copies or more", over, acked)
	}
	return nil
}

// Behind the cut a deletion would only be undone.
func TestTheSurplusOfPutsBehindACutGoesOnceItHeals(t *testing.T) {
	t.Parallel()
	searchSeeds(t, 4, func(f *fleet) error {
		f.labs(4, 4, 4)
		heal, before := f.Sever(betweenTwoCampuses), len(f.World.Blobs)
		if f.surplus(time.Minute, 2) == nil {
			return errors.New("the cut has called for no fifth copy")
		}
		made := func() (copies int64) {
			for _, m := range f.Keepers() {
				copies += m.Process.Storage.Stats().RepairedCopies
			}
			return copies
		}
		f.Run(time.Minute)
		had := made()
		if f.Run(5 * time.Minute); made() > had {
			return fmt.Errorf("an idle network has made %d more copies", made()-had)
		}
		heal()
		f.Run(5 * time.Minute)
		return noSurplus(f.World.Blobs[before:])
	})
}

func TestAPutInAnOverloadLeavesFourCopiesAtMost(t *testing.T) {
	t.Parallel()
	known.Issue(t, `blobs have five copies or more`)
	searchSeeds(t, 96, func(f *fleet) error {
		s := f.strain()
		defer s.calm((*strained).processors, true)()
		return s.surplus(phaseTime/2, getsPerNode*float64(s.Nodes))
	})
}

func TestAPutBehindACutBetweenTwoCampusesLeavesFourCopiesAtMost(t *testing.T) {
	t.Parallel()
	known.Issue(t, `blobs have five copies or more`)
	search(t, func(f *fleet) error {
		f.labs(4, 4, 4)
		f.Sever(betweenTwoCampuses)
		return f.surplus(time.Minute, 2)
	})
}
