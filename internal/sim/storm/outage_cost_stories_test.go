package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Each such get used to ask every lab of its campus four times, and every home and keeper of its key.
func TestAGetCostsLittleWhileEveryLabIsDown(t *testing.T) {
	const labs, students, rounds, mostEach = 40, 10, 5, 33
	h := hallOf(t, labs, students, whole.Spec{})
	spent := func() (datagrams int64) {
		for _, cause := range []whole.Cause{whole.Asks, whole.QuorumReads} {
			datagrams += h.Profile[cause].Datagrams
		}
		return datagrams
	}
	before := spent()
	each(h.Select(func(m *whole.Machine) bool { return m.AlwaysOn }), kill)
	for range rounds {
		for _, m := range h.students {
			m.Get(h.NewBlob(smallBlob), func(whole.Answer) {})
		}
		h.Run(2 * time.Second)
	}
	took := (spent() - before) / (students * rounds)
	if t.Logf("a get took %d datagrams", took); took > mostEach {
		t.Errorf("that is over %d", mostEach)
	}
}

func TestAGetOutlastsARestartOfEveryLab(t *testing.T) {
	const labs, students, absence = 10, 10, 2 * time.Second
	h := hallReading(t, smallBlob, labs, students, whole.Spec{})
	all := h.Select(func(m *whole.Machine) bool { return m.AlwaysOn })
	each(all, kill)
	h.After(absence, func() { each(all, (*whole.Machine).Start) })
	served := 0
	for _, m := range h.students {
		m.Get(h.blob, func(a whole.Answer) {
			if a.Err == nil {
				served++
			}
		})
		h.Run(absence / students)
	}
	if h.Run(10 * time.Second); served < students {
		t.Errorf("%d of %d gets were served", served, students)
	}
}
