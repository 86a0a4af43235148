package storm

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/sim/whole"
)

// goHome puts students 80 ms from their campus, for long enough to forget how near that was.
func (h *lectureHall) goHome(students ...*whole.Machine) {
	for _, m := range students {
		m.Lag = 40 * time.Millisecond
		m.Kill()
		m.Start()
	}
	h.Run(30 * time.Second)
}

func TestAStudentAtHomeReadsFromTheHolders(t *testing.T) {
	h := hallOf(t, 1, 1, whole.Spec{Guest: true})
	h.goHome(h.students...)
	h.read(h.students...)
	if relayed := h.labs[0].BodyBytesNear; relayed > 0 {
		t.Errorf("the campus relayed %d bytes", relayed)
	}
}

func TestAStudentAtHomeTurnsToTheCampusIfTheHoldersAreSilent(t *testing.T) {
	h := hallOf(t, 1, 2, whole.Spec{})
	h.labs[0].CacheSize = 0 // so only the home knows which laptop has the lecture
	h.read(h.students[0])
	h.goHome(h.students[1])
	h.cutOff()
	h.read(h.students[1])
}

func TestAClassAtHomeTurnsToItsCampusOnceTheHoldersAreBusy(t *testing.T) {
	h := hallOf(t, 1, 30, whole.Spec{Guest: true})
	for _, holder := range h.blob.Holders() {
		holder.LimitUpload(100e6 / 8)
	}
	h.goHome(h.students...)
	waiting, slowest := len(h.students), time.Duration(0)
	for _, m := range h.students {
		m.Get(h.blob, func(a whole.Answer) {
			if waiting, slowest = waiting-1, max(slowest, a.Wait); a.Err != nil {
				t.Error(a.Err)
			}
		})
		h.Run(20 * time.Millisecond)
	}
	h.awaitAnswers(&waiting)
	if relayed := h.labs[0].BodyBytesNear / lecture; relayed < 15 || slowest > 2*time.Second {
		t.Errorf("the campus served %d of 30, and the slowest took %v", relayed, slowest)
	}
}

// Each step from a course's name down to a file is such a get. The campus's lab ranks among the holders but came later, which costs one more trip of 80 ms.
func TestAManifestComesInItsOfferAtHome(t *testing.T) {
	h := hallReading(t, 8<<10, 1, 1, whole.Spec{Guest: true})
	h.students[0].CacheSize = 0
	h.goHome(h.students...)
	h.read(h.students...) // to meet a holder
	h.Run(5 * time.Second)
	waiting := 1
	h.students[0].Get(h.blob, func(a whole.Answer) {
		if waiting--; a.Err != nil || a.Wait < 80*time.Millisecond || a.Wait > 200*time.Millisecond {
			t.Errorf("after %v: %v", a.Wait, a.Err)
		}
	})
	h.awaitAnswers(&waiting)
}

// A laptop's own view has 52 keepers.
func TestAStudentAtHomeWhoPlaysALectureLearnsWhereAllItsPartsAre(t *testing.T) {
	h := &lectureHall{storm: storyOf(t, 1, 0, shape{Size: 160, Campuses: hallCampus, AlwaysOn: 1}), t: t}
	var parts []*whole.Blob
	for range 30 {
		parts = append(parts, h.NewBlob(lecture))
		if err := h.answerOf(h.Machines[0].Put, parts[len(parts)-1]); err != nil {
			t.Fatal(err)
		}
	}
	h.labs, h.students = h.enrol(1, whole.Spec{AlwaysOn: true}), h.enrol(1, whole.Spec{Guest: true, Reader: true})
	h.goHome(h.students...)
	h.students[0].Process.Storage.Campus.Fetcher.Forwards = func(blob.Key) bool { return true }
	var relayed []int64
	for _, h.blob = range parts {
		h.read(h.students...)
		relayed = append(relayed, h.labs[0].BodyBytesNear/lecture)
	}
	if relayed[5] == 0 || relayed[29] > relayed[5]+2 {
		t.Errorf("the campus had relayed so many parts after each: %v", relayed)
	}
}
