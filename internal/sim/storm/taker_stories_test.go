package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

func TestRecordsAreBroughtAgainIfTheirTakerDiesJustAfterAVouch(t *testing.T) {
	university(t, 9, 3, func(t *testing.T, s *storm) {
		blobs := s.restoreAllButADrainedLab(false)
		labs := s.Machines[:9]
		knows := func(m *whole.Machine) bool {
			if !m.Running() {
				return false
			}
			_, known := m.Process.Storage.Index.Locate(blobs[0].Key)
			return known
		}
		former := s.Machines[9]
		pause(former)
		s.Run(30 * time.Second)
		if slices.ContainsFunc(labs, knows) {
			t.Skip("a lab has the record before the vouch")
		}
		s.Machines[0].Process.Vouch()
		resume(former)
		for began := s.Now(); !slices.ContainsFunc(labs, knows); s.Run(time.Millisecond) {
			if s.Now()-began > time.Minute {
				t.Fatal("nothing is brought")
			}
		}
		taker := labs[slices.IndexFunc(labs, knows)]
		s.Run(150 * time.Millisecond)
		others := slices.DeleteFunc(slices.Clone(labs), func(m *whole.Machine) bool { return m == taker })
		taker.Destroy()
		s.Run(3 * time.Minute)
		if !slices.ContainsFunc(others, knows) {
			t.Error("no lab has the record, though the former keeper runs and has it")
		}
		s.denyNothing(t, others, blobs)
	})
}
