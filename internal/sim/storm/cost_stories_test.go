//go:build unported

package storm

import (
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

func TestAPutTellsAFewKeepersAndTheRestHearWithoutAMerge(t *testing.T) {
	s := story(t, shape{Size: 60, Campuses: 5})
	s.Run(2 * time.Minute)
	b := s.NewBlob(smallBlob)
	knowing := func() int {
		return len(s.Select(func(m *whole.Machine) bool { return m.Process.Replica.Stats().Names > 0 }))
	}
	atAck := 0
	s.Pick(member).Put(b, func(whole.Answer) { atAck = knowing() })
	s.Run(2 * time.Second)
	if window := len(s.windowOf(b)); atAck == 0 || atAck == window || knowing() != window {
		t.Errorf("of %d keepers, %d knew the name when it was acknowledged, and %d do now", window, atAck, knowing())
	}
}
