package storm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/placement"
)

const lecture = 2 << 20

// A lectureHall is a campus that joined after a lecture was put, and so has no copy of it.
type lectureHall struct {
	*storm
	t              *testing.T
	blob           *whole.Blob
	labs, students []*whole.Machine
}

const hallCampus = 4

func hallOf(t *testing.T, labs, students int, student whole.Spec) *lectureHall {
	return hallReading(t, lecture, labs, students, student)
}

func hallReading(t *testing.T, size int64, labs, students int, student whole.Spec) *lectureHall {
	h := &lectureHall{storm: storyOf(t, 1, 0, shape{Size: 16, Campuses: hallCampus, AlwaysOn: 1}), t: t}
	h.blob = h.NewBlob(size)
	if err := h.answerOf(h.Machines[0].Put, h.blob); err != nil {
		t.Fatal(err)
	}
	h.Run(10 * time.Second) // for the fourth copy
	h.labs = h.enrol(labs, whole.Spec{AlwaysOn: true, CacheSize: 2})
	student.Reader, student.CacheSize = true, 2
	h.students = h.enrol(students, student)
	return h
}

func (h *lectureHall) enrol(count int, spec whole.Spec) (machines []*whole.Machine) {
	spec.Campus = hallCampus
	for range count {
		m := h.Add(spec, h.Machines[0], h.Pick(member))
		m.Start()
		machines = append(machines, m)
		h.Run(50 * time.Millisecond)
	}
	h.Run(20 * time.Second)
	return machines
}

// read has machines get the lecture in the same instant, and demands that all are served within two seconds.
func (h *lectureHall) read(readers ...*whole.Machine) {
	h.t.Helper()
	var waits []time.Duration
	for _, m := range readers {
		m.Get(h.blob, func(a whole.Answer) {
			if a.Err == nil {
				waits = append(waits, a.Wait)
			}
		})
	}
	h.Run(2 * time.Second)
	if len(waits) < len(readers) {
		h.t.Fatalf("%d of %d readers were served in time", len(waits), len(readers))
	}
	h.t.Logf("waits from %v to %v, and %.2f crossings", waits[0], slices.Max(waits), h.crossings())
}

// awaitHomes gives the students forty rounds from their start to hear of a home. A guest hears of a lone lab only by gossip.
func (h *lectureHall) awaitHomes() {
	h.demand(OneRing, h.Await(whole.RingTime-20*time.Second, func() error {
		if slices.ContainsFunc(h.students, func(m *whole.Machine) bool { return h.homeOf(m, h.blob) == nil }) {
			return errors.New("a student knows no home")
		}
		return nil
	}))
}

func (h *lectureHall) crossings() float64 { return float64(h.BodyBytesInto(hallCampus)) / lecture }

func (h *lectureHall) demandCrossings(most float64) {
	h.t.Helper()
	if crossings := h.crossings(); crossings < 1 || crossings > most {
		h.t.Errorf("the lecture crossed %.2f times, want 1 to %.2f", crossings, most)
	}
}

func (h *lectureHall) home() *whole.Machine { return h.homeOf(h.students[0], h.blob) }

func (h *lectureHall) studentsBut(m *whole.Machine) []*whole.Machine {
	return slices.DeleteFunc(slices.Clone(h.students), func(other *whole.Machine) bool { return other == m })
}

func (h *lectureHall) cutOff() {
	h.Sever(func(from, to *whole.Machine) bool { return (from.Campus == hallCampus) != (to.Campus == hallCampus) })
}

const once = 1.15

func TestAClassSharesOneFetch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		labs    int
		student whole.Spec
	}{
		"one lab": {labs: 1}, "many labs": {labs: 11}, "no lab": {},
		"guests": {1, whole.Spec{Guest: true}}, "private nodes": {1, whole.Spec{Private: true}},
	} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, c.labs, 30, c.student)
			h.awaitHomes()
			h.read(h.students[:25]...)
			h.read(h.students[25:]...)
			h.demandCrossings(once)
		})
	}
}

// Alone, the home would need five seconds.
func TestAHallOutgrowsItsHomesLink(t *testing.T) {
	h := hallOf(t, 1, 30, whole.Spec{})
	h.labs[0].LimitUpload(100e6 / 8)
	h.read(h.students...)
	h.demandCrossings(once)
}

func TestOtherLabsHelpWithReadersThatCannotServeEachOther(t *testing.T) {
	h := hallOf(t, 6, 30, whole.Spec{Private: true})
	h.home().LimitUpload(200e6 / 8)
	h.read(h.students...)
	h.demandCrossings(once)
}

func TestReadersAgreeOnTheNextHome(t *testing.T) {
	t.Parallel()
	// A fresh start would make 1.5 crossings, or 2 with a liar, which finishes its own fetch.
	mishaps := map[string]struct {
		strike    func(*whole.Machine)
		crossings float64
	}{
		"dies": {(*whole.Machine).CutPower, 1.4},
		"lies": {func(m *whole.Machine) { m.Conduct = whole.Garbles }, 1.99},
	}
	for campus, labs := range map[string]int{"no lab": 0, "one lab": 1, "three labs": 3} {
		for name, mishap := range mishaps {
			t.Run(campus+", it "+name, func(t *testing.T) {
				h := hallOf(t, labs, 30, whole.Spec{})
				home := h.home()
				home.LimitDownload(100e6 / 8)
				var midway func()
				midway = func() {
					if h.crossings() < 0.5 {
						h.After(time.Millisecond, midway)
					} else {
						mishap.strike(home)
					}
				}
				midway()
				h.read(h.studentsBut(home)...)
				h.demandCrossings(mishap.crossings)
			})
		}
	}
}

func TestABlobCrossesAgainIfItsOnlyCopyIsOnABadLink(t *testing.T) {
	t.Parallel()
	for name, labs := range map[string]int{"no lab": 0, "one lab": 1} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, labs, 10, whole.Spec{})
			each(h.labs, func(m *whole.Machine) { m.CacheSize = 0 })
			h.read(h.students[0])
			h.students[0].LimitUpload(1e6 / 8)
			h.Run(10 * time.Second)
			h.read(h.students[1:]...)
			h.demandCrossings(2 * once)
		})
	}
}

func TestAClassLeavesAHomeThatDrips(t *testing.T) {
	h := hallOf(t, 2, 20, whole.Spec{})
	h.home().Conduct, h.Punctual = whole.Drips, true
	waiting := len(h.students)
	for _, m := range h.students {
		m.Get(h.blob, func(a whole.Answer) {
			if waiting--; a.Err != nil {
				t.Errorf("after %v: %v", a.Wait, a.Err)
			}
		})
	}
	h.awaitAnswers(&waiting)
}

func TestACampusThatIsCutOffServesWhatItsLaptopsHave(t *testing.T) {
	h := hallOf(t, 1, 6, whole.Spec{})
	h.labs[0].CacheSize = 0
	h.read(h.students[:3]...)
	h.cutOff()
	h.students[1].CutPower()
	h.students[2].CutPower()
	h.Run(time.Minute)
	h.read(h.students[3])

	h.labs[0].CutPower() // and with it, the list of who has the lecture
	h.Run(time.Minute)
	h.read(h.students[4:]...)
}

// hallWithCopies has three laptops read the lecture in turn, and their lab drop it.
func hallWithCopies(t *testing.T) *lectureHall {
	h := hallOf(t, 1, 4, whole.Spec{})
	h.labs[0].CacheSize = 0
	each(h.students[:3], func(m *whole.Machine) { h.read(m) })
	h.Run(10 * time.Second)
	return h
}

// The times are simulated. One laptop needs 170 ms to send the lecture, and a silent one is given up after 200.
func (h *lectureHall) readWithin(m *whole.Machine, most time.Duration) {
	h.t.Helper()
	waiting := 1
	m.Get(h.blob, func(a whole.Answer) {
		waiting--
		if a.Err != nil || a.Wait > most {
			h.t.Errorf("after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
	h.demandCrossings(once)
}

// A home asks one holder at first, so each takes its turn to be slow.
func TestASlowHolderOnAnotherCampusCostsLittleTime(t *testing.T) {
	known.Issue(t, `after \S+s: <nil>`)
	for slow := range placement.Copies {
		t.Run(fmt.Sprint("holder ", slow), func(t *testing.T) {
			h := hallOf(t, 1, 1, whole.Spec{})
			h.blob.Holders()[slow].Throttle(10_000_000 / 8)
			h.readWithin(h.students[0], 400*time.Millisecond)
		})
	}
}

func TestALenderThatHasLeftCostsNoTime(t *testing.T) {
	h := hallWithCopies(t)
	h.students[2].CutPower()
	h.readWithin(h.students[3], 300*time.Millisecond)
}

func TestTheOnlyLenderIsSoonFoundToHaveLeft(t *testing.T) {
	h := hallOf(t, 1, 2, whole.Spec{})
	h.labs[0].CacheSize = 0
	h.read(h.students[0])
	h.Run(10 * time.Second)
	h.students[0].CutPower()
	before := h.crossings()
	h.students[1].Get(h.blob, func(whole.Answer) {})
	h.Run(290 * time.Millisecond)
	if h.crossings() == before {
		t.Error("the home is still waiting for it")
	}
}

func TestAClassBehindAFullUplinkIsRefusedInTimeAndServedWhenItRetries(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 9, Of: 40, Logs: waitsLog, Issue: true},
		luck.UpTo(6.5, `the lecture crossed ([1-9]\S*) times`),
		luck.UpTo(90, `after (\S+): <nil>`)) {
		return
	}
	h := hallOf(t, 1, 6, whole.Spec{})
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = lecture / 16
	waiting := len(h.students) + len(h.labs)
	for _, m := range slices.Concat(h.students, h.labs) {
		m.Get(h.blob, func(a whole.Answer) {
			waiting--
			if a.Wait > 11*time.Second {
				t.Errorf("after %v: %v", a.Wait, a.Err)
			}
		})
	}
	h.awaitAnswers(&waiting)
	h.Run(8 * time.Second)
	h.read(h.students...)
	h.demandCrossings(once)
}

// The test before this one must give way once a relayed get can wait for bytes that flow.
func TestAGetWhoseBytesFlowThroughAFullUplinkIsNotRefused(t *testing.T) {
	known.Issue(t, "it is refused after")
	h := hallOf(t, 1, 6, whole.Spec{})
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = lecture / 16
	waiting := 1
	h.students[0].Get(h.blob, func(a whole.Answer) {
		if waiting--; a.Err != nil {
			t.Errorf("it is refused after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
}

func TestALabDrawsOnSeveralLaptopsAtOnce(t *testing.T) {
	h := hallWithCopies(t)
	h.readWithin(h.labs[0], 120*time.Millisecond)
}

func (h *lectureHall) readPastARottenHome() {
	h.read(h.students[0])
	h.Run(10 * time.Second)
	h.home().RotCache()
	h.cutOff()
	h.read(h.students[1:]...)
}

func TestAHomeWhoseCopyHasRottedFindsALaptopsCopy(t *testing.T) {
	hallOf(t, 2, 6, whole.Spec{}).readPastARottenHome()
}

// A body that comes with the home's answer gives its reader no seat, and the reader says no more.
func TestAHomeWhoseTinyCopyHasRottedFindsALaptopsCopy(t *testing.T) {
	hallReading(t, 1024, 2, 6, whole.Spec{}).readPastARottenHome()
}

// The first few take longer, since the home can still afford second opinions and quorum reads.
func TestGetsBehindACutAreSoonRefusedWithinTwoSeconds(t *testing.T) {
	h := hallOf(t, 1, 12, whole.Spec{})
	h.cutOff()
	for i, m := range h.students {
		waiting := 1
		m.Get(h.blob, func(a whole.Answer) {
			waiting--
			if a.Err == nil || i >= len(h.students)/2 && a.Wait > 2*time.Second {
				t.Errorf("after %v: %v", a.Wait, a.Err)
			}
		})
		h.awaitAnswers(&waiting)
	}
}

func TestAReaderIsServedWhenOnlyItsHomeIsCutOff(t *testing.T) {
	h := hallOf(t, 1, 3, whole.Spec{})
	h.Sever(func(from, to *whole.Machine) bool { return from == h.labs[0] && to.Campus != hallCampus })
	if err := h.answerOf(h.students[0].Get, h.blob); err != nil {
		t.Error(err)
	}
}

func TestAHomeLendsNothingThatItKnowsToBeTakenDown(t *testing.T) {
	h := hallOf(t, 1, 3, whole.Spec{})
	h.read(h.students[0])
	late := h.students[1]
	late.DeafToOrders = true
	h.labs[0].Process.TakeDown(h.blob)
	h.demand(whole.TakedownsHold, h.Await(whole.RingTime, func() error {
		if h.Pick(func(m *whole.Machine) bool { return m != late && !m.HasTakedown(h.blob) }) != nil {
			return errors.New("the order has not spread")
		}
		return nil
	}))
	if h.answerOf(late.Get, h.blob) == nil {
		t.Error("a reader that lacks the order was served")
	}
}

func TestAClassIsToldThatABlobDoesNotExist(t *testing.T) {
	h := hallOf(t, 1, 5, whole.Spec{})
	for _, readers := range [][]*whole.Machine{h.students[:1], slices.Concat(h.students, h.labs)} {
		absent, waiting := h.NewBlob(lecture), len(readers)
		for _, m := range readers {
			m.Get(absent, func(a whole.Answer) {
				if waiting--; !errors.Is(a.Err, env.ErrNotFound) {
					t.Errorf("one of %d readers was told: %v", len(readers), a.Err)
				}
			})
		}
		h.awaitAnswers(&waiting)
	}
}

// The student is its own home. Its link has just proved fast, so it is not what the bytes need their time on.
func TestAGetThatCrossesAChokedUplinkByItselfIsAnsweredInTime(t *testing.T) {
	h := hallOf(t, 0, 2, whole.Spec{})
	second := h.NewBlob(lecture)
	student := h.homeOf(h.students[0], second)
	if err := h.answerOf(h.Machines[0].Put, second); err != nil {
		t.Fatal(err)
	}
	h.read(student)
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = lecture / 30
	waiting := 1
	student.Get(second, func(a whole.Answer) {
		if waiting--; a.Wait > 12*time.Second {
			t.Errorf("after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
}
