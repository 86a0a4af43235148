package storm

import (
	"strconv"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
)

// slowLink needs 1.7 s for the lecture, where a laptop's link needs 170 ms.
const slowLink = 10e6 / 8

// slowHallOf also returns a second lecture, of which the campus has no copy either.
func slowHallOf(t *testing.T, labs, students int, student whole.Spec) (h *lectureHall, next *whole.Blob) {
	h = hallOf(t, 0, 0, student)
	next = h.NewBlob(lecture)
	if err := h.answerOf(h.Machines[0].Put, next); err != nil {
		t.Fatal(err)
	}
	h.Run(10 * time.Second)
	h.labs = h.enrol(labs, whole.Spec{AlwaysOn: true, CacheSize: 2})
	student.Reader, student.CacheSize = true, 2
	h.students = h.enrol(students, student)
	return h, next
}

// waitsLog is what a class's reading logs.
const waitsLog = "^waits "

// demandRead has machines get a blob in the same instant, and bounds their waits and the crossings meanwhile.
func (h *lectureHall) demandRead(b *whole.Blob, within time.Duration, crossings float64, readers ...*whole.Machine) {
	h.t.Helper()
	before, waiting := h.crossings(), len(readers)
	var longest time.Duration
	for _, m := range readers {
		m.Get(b, func(a whole.Answer) {
			waiting, longest = waiting-1, max(longest, a.Wait)
			if a.Err != nil {
				h.t.Errorf("after %v: %v", a.Wait, a.Err)
			}
		})
	}
	h.awaitAnswers(&waiting)
	crossed := h.crossings() - before
	h.t.Logf("waits of up to %v, and %.2f crossings", longest, crossed)
	if longest > within {
		h.t.Errorf("a reader waited %v, want %v at most", longest, within)
	}
	if crossed > crossings {
		h.t.Errorf("it crossed %.2f times, want %.2f at most", crossed, crossings)
	}
}

// The home has fetched the first lecture before anybody can know of its link, and needs 1.7 s to pass it on. So that one must cross again.
func TestAHomeWhoseLinkHasBecomeSlowCostsLittleTime(t *testing.T) {
	h := hallOf(t, 1, 1, whole.Spec{})
	h.labs[0].Throttle(slowLink)
	h.demandRead(h.blob, time.Second, 2, h.students[0])
}

func TestAClassAtAHomeWhoseLinkHasBecomeSlowIsServed(t *testing.T) {
	h := hallOf(t, 1, 30, whole.Spec{})
	h.labs[0].Throttle(slowLink)
	h.read(h.students...)
}

func TestAReaderIsServedThoughAllItsHomesAreSlow(t *testing.T) {
	h := hallReading(t, 8<<20, 4, 1, whole.Spec{})
	each(h.labs, func(m *whole.Machine) { m.Throttle(slowLink) })
	h.read(h.students...)
}

func TestAHomeThatHasFetchedTooSlowlyFetchesNoMoreForAWhile(t *testing.T) {
	h, next := slowHallOf(t, 1, 2, whole.Spec{})
	h.labs[0].LimitDownload(slowLink)
	h.demandRead(h.blob, 1200*time.Millisecond, 1.5, h.students[0])
	h.demandRead(next, 400*time.Millisecond, once, h.students[1])
}

func TestAClassLeavesAHomeWhoseSearchIsSlow(t *testing.T) {
	h := hallOf(t, 2, 20, whole.Spec{})
	home := h.home()
	h.Sever(func(from, to *whole.Machine) bool { return from == home && to.Campus != hallCampus })
	h.demandRead(h.blob, 1500*time.Millisecond, once, h.students...)
}

func TestAClassLeavesASlowHomeTogether(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		labs    int
		student whole.Spec
	}{
		"one lab": {labs: 1}, "three labs": {labs: 3}, "guests": {2, whole.Spec{Guest: true}}, "private nodes": {2, whole.Spec{Private: true}},
	} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, c.labs, 30, c.student)
			h.home().Throttle(slowLink)
			h.demandRead(h.blob, 2*time.Second, 1+once, h.students...)
		})
	}
}

func TestASlowLabIsUsedAgainOnceItsLinkIsMended(t *testing.T) {
	h, next := slowHallOf(t, 1, 1, whole.Spec{})
	lab := h.labs[0]
	lab.Throttle(slowLink)
	h.read(h.students[0])
	lab.LimitUpload(1e9 / 8)
	h.Run(2 * time.Minute)
	before := lab.BodyBytesNear
	h.demandRead(next, 300*time.Millisecond, once, h.students[0])
	if sent := lab.BodyBytesNear - before; sent < lecture*9/10 {
		t.Errorf("it has sent %d bytes", sent)
	}
}

func TestASlowLabStillServesACampusThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"members": {}, "guests": {Guest: true}} {
		t.Run(name, func(t *testing.T) {
			h, next := slowHallOf(t, 1, 2, student)
			h.demandRead(next, time.Second, once, h.labs[0])
			h.labs[0].Throttle(slowLink)
			h.demandRead(h.blob, time.Second, 3, h.students...)
			h.cutOff()
			for _, m := range h.students {
				h.demandRead(next, 4*time.Second, 0, m)
			}
		})
	}
}

// Simulated messages pass a machine's queue of bodies, as under fair queueing. So nothing tells this reader beforehand that the fault is its own.
func TestALoneReaderOnASlowLinkBlamesALabOnlyOnce(t *testing.T) {
	h, next := slowHallOf(t, 1, 1, whole.Spec{})
	h.students[0].LimitDownload(slowLink)
	h.demandRead(h.blob, 2*time.Second, 2, h.students[0])
	h.demandRead(next, 2*time.Second, once, h.students[0])
}

func TestAFullUplinkIsBlamedOnNoLab(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 40, Logs: waitsLog},
		luck.UpTo(3, `a reader waited (\S+), want`),
		luck.UpTo(1.5, `it crossed (\S+) times, want`)) {
		return
	}
	h := hallOf(t, 2, 1, whole.Spec{})
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = slowLink
	h.demandRead(h.blob, 2*time.Second, once, h.students[0])
}

// The link needs half a minute for them all.
func TestAGetThatWaitsBehindItsNodesOthersIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, wasFast := range map[string]bool{"a slow link": false, "one that has become slow": true} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 2, 1, whole.Spec{})
			files := h.putFiles(60, 64<<10)
			if wasFast {
				h.read(h.students[0])
			}
			h.students[0].LimitDownload(oneMegabit)
			waiting := len(files)
			for _, file := range files {
				h.students[0].Get(file, func(a whole.Answer) {
					if waiting--; a.Err != nil {
						t.Errorf("after %v: %v", a.Wait, a.Err)
					}
				})
			}
			if h.Run(2 * time.Minute); waiting > 0 {
				t.Errorf("%d gets have no answer", waiting)
			}
		})
	}
}

// Its clients ask for twice what the link carries, without end. To let them all wait would make every one late, and ever later.
func TestANodeThatIsAskedForMoreThanItsLinkCarriesStillAnswers(t *testing.T) {
	h := hallOf(t, 2, 1, whole.Spec{})
	files := h.putFiles(200, 64<<10)
	h.students[0].LimitDownload(oneMegabit)
	waiting := len(files)
	for _, file := range files {
		h.students[0].Get(file, func(a whole.Answer) {
			if waiting--; a.Wait > 15*time.Second {
				t.Errorf("after %v: %v", a.Wait, a.Err)
			}
		})
		h.Run(250 * time.Millisecond)
	}
	h.awaitAnswers(&waiting)
}

func (h *lectureHall) putFiles(count int, size int64) (files []*whole.Blob) {
	for i := range count {
		files = append(files, h.NewBlob(size))
		h.Machines[0].Put(files[i], func(whole.Answer) {})
		h.Run(100 * time.Millisecond)
	}
	h.Run(10 * time.Second)
	return files
}

func TestAHomeThatIsUsedToItsSlowLinkStillDropsAFetchThatNobodyWaitsFor(t *testing.T) {
	h, next := slowHallOf(t, 1, 1, whole.Spec{})
	h.labs[0].LimitDownload(slowLink)
	h.demandRead(next, 3*time.Second, 2, h.labs[0])
	before := h.crossings()
	h.read(h.students[0])
	if crossed := h.crossings() - before; crossed > 1.5 {
		t.Errorf("the lecture crossed %.2f times", crossed)
	}
}

func TestALabWhoseLinkHasBecomeSlowServesItsOwnUser(t *testing.T) {
	h := hallReading(t, 8<<20, 1, 0, whole.Spec{})
	h.labs[0].LimitDownload(slowLink / 2)
	if err := h.answerOf(h.labs[0].Get, h.blob); err != nil {
		t.Error(err)
	}
}

func TestALaptopWhoseLinkHasBecomeSlowServesItsOwnUser(t *testing.T) {
	h := hallOf(t, 1, 1, whole.Spec{})
	h.read(h.students[0])
	h.students[0].LimitDownload(oneMegabit)
	large := h.NewBlob(lecture)
	if err := h.answerOf(h.Machines[0].Put, large); err != nil {
		t.Fatal(err)
	}
	waiting := 1
	h.students[0].Get(large, func(a whole.Answer) {
		if waiting--; a.Err != nil {
			t.Errorf("after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
}

// Only one reader tries the holders, however large the class, and no other home is troubled.
func TestALargeClassOnSlowLinksSharesOneFetch(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"members": {}, "guests": {Guest: true}} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 3, 40, student)
			each(h.students, func(m *whole.Machine) { m.LimitDownload(slowLink) })
			h.demandRead(h.blob, 2*time.Second, 1.3, h.students...)
		})
	}
}

// Their bytes flow, so they leave on the word of the one that has tried the holders.
func TestAFewGuestsLeaveASlowHomeTogether(t *testing.T) {
	h := hallOf(t, 2, 4, whole.Spec{Guest: true})
	h.home().Throttle(2 * slowLink)
	h.demandRead(h.blob, 1200*time.Millisecond, 2.3, h.students...)
}

func TestAClassOnSlowLinksStaysWithItsSoundLab(t *testing.T) {
	h := hallOf(t, 1, 12, whole.Spec{Guest: true})
	each(h.students, func(m *whole.Machine) { m.LimitDownload(slowLink) })
	h.demandRead(h.blob, 3*time.Second, 2, h.students...)
}

func TestAClassOfGuestsBehindAFullUplinkStaysWithItsSoundLab(t *testing.T) {
	h := hallReading(t, 2*lecture, 1, 12, whole.Spec{Guest: true})
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = 2 * slowLink
	h.demandRead(h.blob, 3*time.Second, 2*1.5, h.students...) // crossings count in usual lectures
}

// The holders bring the rest of such a file before a race has run its time, where its share of the lab's link needs many seconds.
func TestAClassThatOpensSeveralSmallFilesLeavesASlowLab(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 9, Of: 40, Issue: true},
		luck.UpTo(5, `the files have crossed (\S+) times`),
		luck.UpTo(10, `after (\S+): <nil>`)) {
		return
	}
	t.Parallel()
	for _, size := range []int64{150_000, 300_000} {
		t.Run(strconv.FormatInt(size, 10), func(t *testing.T) { openBesideASlowLab(t, 4, size) })
	}
}

func TestAClassThatOpensManySmallFilesLeavesASlowLab(t *testing.T) {
	known.Issue(t, `after [0-9.]+s: `)
	openBesideASlowLab(t, 24, 150_000)
}

// openBesideASlowLab has six guests each get so many files at once, while one of their two labs has 2 Mbit/s.
func openBesideASlowLab(t *testing.T, count int, size int64) {
	h := hallOf(t, 0, 0, whole.Spec{})
	files := h.putFiles(count, size)
	h.labs = h.enrol(2, whole.Spec{AlwaysOn: true, CacheSize: 8})
	h.students = h.enrol(6, whole.Spec{Guest: true, Reader: true, CacheSize: 8})
	h.Run(5 * time.Second)
	h.labs[0].Throttle(2 * oneMegabit)
	h.labs[0].LimitDownload(2 * oneMegabit)
	before, waiting := h.BodyBytesInto(hallCampus), len(files)*len(h.students)
	for _, m := range h.students {
		for _, file := range files {
			m.Get(file, func(a whole.Answer) {
				if waiting--; a.Err != nil || a.Wait > 2*time.Second {
					t.Errorf("after %v: %v", a.Wait, a.Err)
				}
			})
		}
	}
	h.awaitAnswers(&waiting)
	// Once for each lab, and once for the reader that races.
	if crossed := h.BodyBytesInto(hallCampus) - before; crossed > 3*size*int64(len(files)) {
		t.Errorf("the files have crossed %.2f times", float64(crossed)/float64(size*int64(len(files))))
	}
}
