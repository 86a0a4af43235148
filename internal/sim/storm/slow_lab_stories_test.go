package storm

import (
	"fmt"
	"testing"
	"time"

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
	if longest > within || crossed > crossings {
		h.t.Errorf("want %v and %.2f crossings at most", within, crossings)
	}
}

// The home has fetched the first lecture before anybody can know of its link, and needs 1.7 s to pass it on. So that one must cross again.
func TestAHomeWhoseLinkHasBecomeSlowCostsLittleTime(t *testing.T) {
	h, next := slowHallOf(t, 1, 1, whole.Spec{})
	h.labs[0].Throttle(slowLink)
	h.demandRead(h.blob, 400*time.Millisecond, 2, h.students[0])
	h.Run(time.Minute)
	h.demandRead(next, 300*time.Millisecond, once, h.students[0])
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
			h.demandRead(h.blob, time.Second, 1+once, h.students...)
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

func TestAClassOnSlowLinksOfItsOwnBlamesNoLab(t *testing.T) {
	h := hallOf(t, 2, 12, whole.Spec{})
	each(h.students, func(m *whole.Machine) { m.LimitDownload(slowLink) })
	h.demandRead(h.blob, 2*time.Second, once, h.students...)
}

// Simulated messages pass a machine's queue of bodies, as under fair queueing. So nothing tells this reader beforehand that the fault is its own.
func TestALoneReaderOnASlowLinkBlamesALabOnlyOnce(t *testing.T) {
	h, next := slowHallOf(t, 1, 1, whole.Spec{})
	h.students[0].LimitDownload(slowLink)
	h.demandRead(h.blob, 2*time.Second, 2, h.students[0])
	h.demandRead(next, 2*time.Second, once, h.students[0])
}

func TestAFullUplinkIsBlamedOnNoLab(t *testing.T) {
	h := hallOf(t, 2, 1, whole.Spec{})
	h.Uplinks = make([]whole.Uplinks, hallCampus+1)
	h.Uplinks[hallCampus].In.Rate = slowLink
	h.demandRead(h.blob, 2*time.Second, once, h.students[0])
}

// A home asks one holder at first. Each has its turn at being slow, and the home reads the lecture twice.
func TestASlowHolderOnAnotherCampusCostsLittleTime(t *testing.T) {
	t.Parallel()
	for which := range 4 {
		t.Run(fmt.Sprint(which), func(t *testing.T) {
			h := hallOf(t, 1, 1, whole.Spec{})
			h.labs[0].CacheSize, h.students[0].CacheSize = 0, 0
			h.blob.Holders()[which].Throttle(slowLink)
			h.demandRead(h.blob, 400*time.Millisecond, once, h.students[0])
			h.Run(10 * time.Second)
			h.demandRead(h.blob, 250*time.Millisecond, once, h.students[0])
		})
	}
}
