package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// Each view used to follow any other's word on a peer's address, so that they never agreed.
func TestViewsSettleOnOneOfTwoAddresses(t *testing.T) {
	const labs, most = 50, 2000 // B/s
	s := story(t, shape{Campuses: 5})
	s.HasIPv6 = true
	for i := range labs {
		s.enrol(1, whole.Spec{AlwaysOn: true, JoinsByIPv6: i%2 == 1})
		s.Run(time.Second)
	}
	s.Run(2 * time.Minute)
	var bytes int64
	each(s.Machines, func(m *whole.Machine) { bytes -= m.WireBytes })
	s.Run(time.Minute)
	each(s.Machines, func(m *whole.Machine) { bytes += m.WireBytes })
	if rate := bytes / labs / 60; rate > most {
		t.Errorf("an idle lab takes %d B/s", rate)
	}
}
