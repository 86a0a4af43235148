package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Such readers are no homes, so nobody is left to strike the dead from their rosters.
func TestStudentsOfADeadCampusAreServedInTime(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"guests": {Guest: true}, "private nodes": {Private: true}} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 11, 3, student)
			each(h.labs, (*whole.Machine).CutPower)
			each(h.students, func(m *whole.Machine) { m.CacheSize = 0 })
			for _, pause := range []time.Duration{0, 0, 30 * time.Second} {
				h.Run(pause)
				h.read(h.students...)
			}
		})
	}
}

// A reader that has found its campus dead must still find the one home that is left, or that has come back.
func TestTheLastLiveHomeIsFoundInTime(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"guests": {Guest: true}, "private nodes": {Private: true}} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 8, 1, student)
			reader := h.students[0]
			reader.CacheSize = 0
			h.read(h.labs...)
			for _, last := range h.labs {
				heal := h.Sever(func(from, to *whole.Machine) bool { return from == reader && to.Campus == hallCampus })
				h.read(reader)
				heal()
				h.Run(4 * time.Second)
				isOff := func(m *whole.Machine) bool { return m != last && slices.Contains(h.labs, m) }
				heal = h.Sever(func(from, to *whole.Machine) bool {
					return isOff(from) || isOff(to) || (from.Campus == hallCampus) != (to.Campus == hallCampus)
				})
				h.read(reader)
				heal()
				h.Run(30 * time.Second)
			}
		})
	}
}

func TestAHomeThatWasOnlyLateStillServesItsReader(t *testing.T) {
	h := hallReading(t, 1000, 1, 1, whole.Spec{Guest: true})
	h.students[0].CacheSize = 0
	h.read(h.students...)
	h.cutOff()
	h.labs[0].Process.Pause()
	h.After(500*time.Millisecond, h.labs[0].Process.Resume)
	h.read(h.students...)
}
