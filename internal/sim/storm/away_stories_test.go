package storm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
	"driftwood/internal/verdict"
)

// halfFull is 18 labs on six campuses, whose stores are half full. They have run for long enough to have heard each other.
func halfFull(t *testing.T) (*storm, []*whole.Blob) {
	const labs, count = 18, 1800
	s := storyOf(t, 1, 0, shape{Campuses: 6})
	s.enrol(labs, whole.Spec{AlwaysOn: true, StoreSize: 2 * count * placement.Copies / labs * stockedBlob})
	s.Run(30 * time.Second)
	blobs := s.stocked(count)
	s.Run(time.Minute)
	s.WatchRepair()
	return s, blobs
}

func (s *storm) cutOff(campuses int) (heal func()) {
	return s.Sever(func(from, to *whole.Machine) bool { return from.Campus < campuses != (to.Campus < campuses) })
}

// growth returns what tells the most that any store has grown from now on, as a share of its size.
func (s *storm) growth() func() float64 {
	before := map[*whole.Machine]float64{}
	for _, m := range s.Machines {
		before[m] = m.Fill(0)
	}
	return func() (most float64) {
		for _, m := range s.Members() {
			most = max(most, m.Fill(0)-before[m])
		}
		return most
	}
}

func copiesAre(want int, blobs []*whole.Blob) func() error {
	return func() error {
		if i := slices.IndexFunc(blobs, func(b *whole.Blob) bool { return b.Sound != want }); i >= 0 {
			return fmt.Errorf("%v has %d copies", blobs[i], blobs[i].Sound)
		}
		return nil
	}
}

func TestACutFillsATwentiethOfEachStoreAndItsSurplusGoes(t *testing.T) {
	t.Parallel()
	for name, campuses := range map[string]int{"one uplink": 1, "halves": 3} {
		t.Run(name, func(t *testing.T) {
			s, blobs := halfFull(t)
			busiest := 0.0
			s.WatchUpkeep(func(m *whole.Minute) { busiest = max(busiest, m.Rate()) })
			grown, heal := s.growth(), s.cutOff(campuses)
			s.Run(2 * time.Minute)
			each(s.Machines, kill, start) // which must not renew the twentieth
			s.Run(7 * time.Minute)
			if most := grown(); most < 0.045 || most > 0.055 {
				t.Errorf("a store has grown by %.1f%% of its size", 100*most)
			}
			heal()
			busiest = 0
			if s.demand(SurplusGoes, s.Await(5*time.Minute, copiesAre(placement.Copies, blobs))); busiest > upkeep.Limit {
				t.Errorf("the busiest spends %.0f B/s", busiest)
			}
		})
	}
}

func TestStrandedBlobsWithOneLiveCopyGoFirst(t *testing.T) {
	s, blobs := halfFull(t)
	inside := func(b *whole.Blob) int {
		return len(slices.DeleteFunc(b.Holders(), func(m *whole.Machine) bool { return m.Campus >= 3 }))
	}
	had := map[*whole.Blob]int{}
	for _, b := range blobs {
		had[b] = inside(b)
	}
	s.cutOff(3)
	s.Run(2 * time.Minute)
	var made [placement.Copies + 1]int
	for _, b := range blobs {
		made[had[b]] += inside(b) - had[b]
	}
	if made[1] < 4*made[2] || made[1] == 0 { // there are far more of the second kind
		t.Errorf("new copies, by those that the blob had: %v", made)
	}
}

func TestHealthNamesDarkCampusesAndAWriteOffHasThemReplacedAtOnce(t *testing.T) {
	s, blobs := halfFull(t)
	_, lost := split(s.Machines, 4)
	each(lost, (*whole.Machine).Destroy)
	s.Run(3 * time.Minute)
	short := len(slices.DeleteFunc(slices.Clone(blobs), func(b *whole.Blob) bool { return b.Sound == 0 || b.Sound >= placement.SafeCopies }))
	var report client.Health
	s.Machines[0].Ask(func(now peer.Time) {
		s.Machines[0].Process.Storage.Health.Fleet(now, func(_ peer.Time, sum health.Sum) { report = verdict.On(sum, nil) })
	})
	s.Run(20 * time.Second)
	dark := slices.DeleteFunc(report.Campuses, func(c client.CampusHealth) bool { return !c.Dark })
	finds := func(code string) bool {
		return slices.ContainsFunc(report.Findings, func(f client.Finding) bool { return f.Code == code })
	}
	if short == 0 || report.Blobs.Stranded != int64(short) || len(dark) != 2 || !finds("dark") || !finds("stranded") || finds("few-copies") {
		t.Errorf("%d blobs are stranded, and health says %+v", short, report)
	}
	s.OrderWriteOff()
	s.demand(FullCopies, s.Await(repairTime, safe(slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound == 0 }))))
}

// The stores have had their twentieth by then. The judge of neglect goes on watching.
func TestABlobAtRiskBehindACutIsRepairedBeyondTheTwentieth(t *testing.T) {
	s, blobs := halfFull(t)
	s.cutOff(4)
	s.Run(2 * time.Minute)
	dead := []*whole.Machine{s.onCampus(1)[0], s.onCampus(2)[0]}
	each(dead, (*whole.Machine).Destroy)
	inReach := slices.DeleteFunc(blobs, func(b *whole.Blob) bool {
		return !slices.ContainsFunc(b.Holders(), func(m *whole.Machine) bool { return m.Campus < 4 })
	})
	if safe(inReach)() == nil {
		t.Fatal("no blob is at risk")
	}
	s.demand(FullCopies, s.Await(repairTime, safe(inReach)))
}

func TestLabsThatAreSlowToStartAreAwayForFiveMinutes(t *testing.T) {
	s, blobs := halfFull(t)
	slow := slices.Clone(s.Machines[12:]) // one on each campus
	grown := s.growth()
	each(s.Machines, kill)
	each(s.Machines[:12], start)
	if s.Run(4 * time.Minute); grown() > 0.055 {
		t.Errorf("a store has grown by %.1f%% of its size", 100*grown())
	}
	each(slow, (*whole.Machine).Destroy)
	each(s.Machines[:12], kill, start) // which renews nothing
	s.demand(FullCopies, s.Await(time.Minute+repairTime, safe(slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound == 0 }))))
}

func TestLabsThatComeBackWipedFromADarknessAreNotAway(t *testing.T) {
	s, blobs := halfFull(t)
	_, dark := split(s.Machines, 4)
	each(dark, (*whole.Machine).CutPower)
	s.Run(2 * time.Minute)
	each(dark, wipe, start)
	s.Run(2 * repairTime) // for the judge
	s.demand(FullCopies, safe(slices.DeleteFunc(blobs, func(b *whole.Blob) bool { return b.Sound == 0 }))())
}
