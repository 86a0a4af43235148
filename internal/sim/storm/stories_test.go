package storm

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/shift"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

var (
	// tell shows why a story fails; there is no gain to measure. It is off because it prints a great deal. See journal/decisions/switches.md.
	tell  = flag.Bool("tell", false, "print all that happens in a story")
	seeds = flag.Int("seeds", 1, "on how many seeds to play each story of a university")
)

func init() {
	flag.Func("shift", "add this to every story's seed, as "+shift.Variable+" does", func(by string) error { return os.Setenv(shift.Variable, by) })
}

// Any change to a protocol gives every seed another story. So each bug that a seed found is kept here as a
// script, which sets its situation up on purpose.

const (
	// repairTime is the minute that repair is promised.
	repairTime = time.Minute
	// impatient makes a lab machine's death count at once, so that a story need not wait an hour for fourth copies.
	impatient = time.Second
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
}

func story(t *testing.T, fleet shape) *storm { return storyOf(t, 1, impatient, fleet) }

// storyOf starts a fleet that waits so long for a silent lab machine. Zero is the usual hour.
func storyOf(t *testing.T, seed uint64, outAfter time.Duration, fleet shape) *storm {
	skipIfShort(t)
	t.Parallel()
	s := &storm{World: whole.New(seed), shape: fleet, counts: map[string]int{}}
	s.OutAfter = outAfter
	if *tell {
		s.Trace = t.Output()
	}
	for range fleet.Size {
		s.newcomer()
		s.Run(20 * time.Millisecond)
	}
	s.Run(15 * time.Second)
	s.demand(PutsWork, s.AwaitTurns())
	world := s.World
	t.Cleanup(func() {
		if world.Broken != nil {
			t.Error(world.Broken)
		}
		world = nil // package testing keeps this function until all tests have ended
	})
	return s
}

func (s *storm) addMachines(count int) {
	for range count {
		s.newcomer()
	}
}

// keepersFrom lists all the keepers in ring order, beginning with a key's preference list.
func (s *storm) keepersFrom(key blob.Key) []*whole.Machine {
	keepers := s.Keepers()
	first := max(0, slices.IndexFunc(keepers, func(m *whole.Machine) bool { return m.ID >= partition.Of(key).Start() }))
	return slices.Concat(keepers[first:], keepers[:first])
}

// recordersFrom is keepersFrom, beginning with the list of the key's block. The first is its leader.
func (s *storm) recordersFrom(key blob.Key) []*whole.Machine {
	keepers, view := s.Keepers(), s.TrueView()
	r, _ := placement.RangeFrom(view, partition.Of(key))
	first := view.Index(r.Anchor)
	return slices.Concat(keepers[first:], keepers[:first])
}

// byRank lists the keepers of a fleet that has one list: its leader, and then its deputies.
func (s *storm) byRank() []*whole.Machine { return s.recordersFrom(blob.Key{}) }

// listOf is the keepers of a blob's record, in a fleet with a full list of them.
func (s *storm) listOf(b *whole.Blob) []*whole.Machine {
	return s.recordersFrom(b.Key)[:peer.WindowSize]
}

func (s *storm) answerOf(call func(*whole.Blob, func(whole.Answer)), b *whole.Blob) (err error) {
	waiting := 1
	call(b, func(a whole.Answer) { waiting, err = 0, a.Err })
	s.awaitAnswers(&waiting)
	return err
}

func (s *storm) putSome(count int) {
	for range count {
		s.put()
		s.Run(100 * time.Millisecond)
	}
}

func TestCopiesGoPastFullStores(t *testing.T) {
	s := story(t, shape{Size: 10, Campuses: 3})
	for _, m := range s.Machines[5:] {
		m.StoreSize = tightStore
	}
	s.putSome(80)
	s.demand(FullCopies, s.Await(repairTime, s.checkCopies))
}

func TestServiceReturnsSoonAfterEverybodyRestarts(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]outage{"restarts": {kill, false}, "reboots": {(*whole.Machine).CutPower, true}} {
		t.Run(name, func(t *testing.T) {
			s := story(t, shape{Size: 100, Campuses: 8, AlwaysOn: 0.3})
			s.Loss, s.AlwaysOn = 0.01, 0
			s.addMachines(60)
			s.Run(4 * time.Second)
			for _, m := range s.Machines { // the first are for a while the leaders of everything
				o.stop(m)
				s.After(s.Between(0, 5*time.Second), m.Start)
			}
			s.Run(5 * time.Second)
			if o.needsVouch {
				s.Machines[0].Process.Vouch()
			}
			s.demand(PutsWork, s.Await(10*time.Second, s.checkUnaidedService))
		})
	}
}

func TestAnOrderIsObeyedByLeadersThatHaveSpentTheirBudget(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3})
	for range 8 { // faster than configurations can follow
		for range 8 {
			s.Pick(func(m *whole.Machine) bool { return m.Running() && !s.isLandmark(m) }).Destroy()
			s.newcomer()
		}
		s.Run(2 * time.Second)
	}
	s.Run(20 * time.Second)
	if s.checkService() == nil {
		t.Fatal("the story no longer leaves any doubt")
	}
	s.OrderWriteOff()
	s.demand(PutsWork, s.Await(20*time.Second, s.checkService))
}

// Five nodes have every blob, and all run out of room at once. Each has four others, and only one copy may go.
func TestTwoSurplusCopiesAreNotDeletedOnEachOthersWord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) { // whether two holders' sweeps meet is by lot
		t.Run("", func(t *testing.T) { shedTogether(t, 1+seed) })
	}
}

func shedTogether(t *testing.T, seed uint64) {
	s := storyOf(t, seed, impatient, shape{Size: 5, Campuses: 5})
	s.putSome(60)
	five := s.Machines
	for _, m := range five {
		m.Process.Pause()
		s.Run(20 * time.Second)
		m.Process.Resume()
	}
	s.Run(20 * time.Second)
	s.Jitter = 200 * time.Millisecond // a long time between asking and deleting
	for _, m := range five {
		m.StoreSize = 1
	}
	s.Run(time.Minute)
	if !slices.ContainsFunc(five, func(m *whole.Machine) bool { return m.Process.Storage.Stats().Repair.Deleted > 0 }) {
		t.Error("nothing was deleted")
	}
}

func TestAFounderWhoseMemoryIsStaleJoinsThoseWhoKnock(t *testing.T) {
	s := story(t, shape{Size: 3, Campuses: 3})
	for _, m := range s.Machines {
		m.ShutDown()
	}
	founder, others := s.Machines[0], s.Machines[1:]
	for i, m := range others {
		m.Move()
		m.Join = []*whole.Machine{founder, others[1-i]}
	}
	for _, m := range others {
		m.Start()
	}
	s.Run(10 * time.Second)
	founder.Start()
	s.demand(OneRing, s.Await(whole.RingTime, s.CheckRing))
}

// together starts a fleet at one instant, so that the founder hands every partition over by itself.
func together(t *testing.T, size int) *storm {
	s := story(t, shape{Size: 1, Campuses: 5, AlwaysOn: 1})
	for range size - 1 {
		s.newcomer()
	}
	s.Run(20 * time.Second)
	return s
}

func TestTheFounderSoonHandsOverToALargeFleet(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 1, Of: 40}, luck.UpTo(75, `puts and 404s worked after (\S+)`)) {
		return
	}
	s := together(t, 150)
	began := s.Now()
	if s.Await(10*time.Second, s.checkService) != nil {
		s.demand(PutsWork, s.Await(serviceTime, s.checkService))
		t.Errorf("puts and 404s worked after %v", s.Now()-began)
	}
}

func TestTheFoundersHandOffOutlivesItAndALeader(t *testing.T) {
	s := together(t, 9)
	s.Machines[0].Destroy()
	s.Machines[1].Destroy()
	s.Run(10 * time.Second)
	s.demand(PutsWork, s.Await(serviceTime, s.checkService))
}

func TestLostBlobsDoNotHoldUpTheRepairOfOthers(t *testing.T) {
	s := story(t, shape{Size: 40, Campuses: 3})
	for range 4000 {
		s.Pick((*whole.Machine).Running).Put(s.NewBlob(1<<10), func(whole.Answer) {})
		s.Run(5 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	for _, m := range s.Machines[12:] { // a quarter of the blobs go with them, and are asked for in vain
		m.Destroy()
	}
	s.demand(FullCopies, s.Await(time.Minute, s.checkCopies))
	s.Machines[11].Destroy()
	s.demand(FullCopies, s.Await(time.Minute, s.checkCopies))
}

func TestTheScrubFindsACopyThatNobodyReads(t *testing.T) {
	s := story(t, shape{Size: 4, Campuses: 3})
	for range 3 { // putSome may put one blob twice
		s.Pick((*whole.Machine).Serving).Put(s.NewBlob(1<<10), func(whole.Answer) {})
	}
	s.Run(10 * time.Second)
	rotten := s.Machines[1]
	rotten.Rot()
	s.Run(3 * time.Minute)
	if copies := rotten.Process.Storage.Inventory; copies.Bad != 1 || copies.Len() != 3 {
		t.Errorf("it found %d bad copies and has %d, want 1 and 3", copies.Bad, copies.Len())
	}
}

// Each newcomer misses its first probes, and so has made a finger of its helper when it becomes a member.
// It loses that one acquaintance at another moment of joining, and can reach nobody else for a while.
func TestANewcomerOutlivesItsOnlyAcquaintance(t *testing.T) {
	s := story(t, shape{Size: 6, Campuses: 1})
	landmark, helper := s.Machines[0], s.Machines[5]
	for known := time.Duration(0); known < 400*time.Millisecond; known += 20 * time.Millisecond {
		m, metAt := s.Add(whole.Spec{Campus: 1}, helper, landmark), peer.Never
		heal := s.Sever(func(from, to *whole.Machine) bool {
			if from == helper && to == m {
				metAt = min(metAt, s.Now())
			}
			switch age := s.Now() - metAt; {
			case from == m && to == helper, from == helper && to == m:
				return age > known
			case from == m:
				return age < 5*time.Second
			default:
				return to == m && age < 100*time.Millisecond
			}
		})
		m.Start()
		if s.Run(whole.RingTime); !m.Serving() {
			t.Fatalf("a newcomer that knew a member for %v is not ready", known)
		}
		m.Destroy()
		heal()
	}
}

// The reader hears from one busy holder alone, so that its poll is still seeking the other members when the
// search's time is up and the transfer then fails.
func TestAGetEndsWhenItsLastTransferFails(t *testing.T) {
	s := story(t, shape{Size: 24, Campuses: 3})
	b := s.NewBlob(blob.MaxSize)
	s.Machines[0].Put(b, func(whole.Answer) {})
	s.Run(time.Minute)
	holder := s.Pick(func(m *whole.Machine) bool { return m.Stores(b) })
	// A source on their own campus would be given up before the time is.
	readers := s.Select(func(m *whole.Machine) bool { return !m.Has(b) && m.Campus != holder.Campus })[:2]
	began := s.Now()
	s.Sever(func(from, to *whole.Machine) bool {
		age := s.Now() - began
		return slices.Contains(readers, to) && (from != holder || age < 300*time.Millisecond || age > 6500*time.Millisecond)
	})
	var answer whole.Answer
	readers[0].Get(b, func(a whole.Answer) { answer = a })
	readers[1].Get(b, func(whole.Answer) {})
	if s.Run(time.Minute); answer.Err == nil || answer.Wait <= 7*time.Second || answer.Wait > 8*time.Second {
		t.Errorf("the get ended after %v with %v, want a failure in its eighth second", answer.Wait, answer.Err)
	}
}

func TestTwoCrashesDoNotBringBackATinyConfiguration(t *testing.T) {
	t.Parallel()
	for victim := 1; victim < 6; victim++ {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			s := story(t, shape{Size: 3, Campuses: 3})
			for range 5 {
				s.newcomer()
			}
			s.Run(10 * time.Second)
			s.Machines[0].Destroy()
			s.Machines[victim].Destroy()
			s.demand(PutsWork, s.Await(30*time.Second, s.checkService))
		})
	}
}
