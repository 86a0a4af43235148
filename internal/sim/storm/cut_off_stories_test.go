package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
)

func TestACutOffCampusFindsWhatALabCachedWhileTheHomeWasOff(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"laptops": {}, "private nodes": {Private: true}} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 4, 2, student)
			home := h.home()
			home.Kill()
			h.Run(20 * time.Second)
			h.read(h.students[0])
			h.students[0].CutPower()
			home.Start()
			h.Run(45 * time.Second)
			h.cutOff()
			h.Run(20 * time.Second)
			h.read(h.students[1])
		})
	}
}

func TestALargeCampusThatIsCutOffFindsWhatALabFollows(t *testing.T) { readFromAFollower(t, false) }

func TestALargeCampusFindsWhatALabFollowsAfterTheHomeHasRestarted(t *testing.T) {
	known.Issue(t, "readers were served in time")
	readFromAFollower(t, true)
}

// readFromAFollower has the campus's only copy on a lab that is none of the key's homes, last among 4,000 that it follows.
func readFromAFollower(t *testing.T, homeRestarts bool) {
	h := hallOf(t, 12, 1, whole.Spec{})
	homes := h.students[0].Process.Overlay.Homes(h.blob.Key.Position())
	follower := h.labs[slices.IndexFunc(h.labs, func(m *whole.Machine) bool {
		return !slices.ContainsFunc(homes, func(home peer.Info) bool { return home.ID == m.ID })
	})]
	h.home().CacheSize = 0
	h.read(follower)
	follower.Process.Storage.Campus.Followed = func() []blob.Key { return append(make([]blob.Key, 3999), h.blob.Key) }
	restart := func() { each([]*whole.Machine{h.home()}, kill, start) }
	restart() // so that it knows of the copy only by the follower's notice
	h.Run(30 * time.Second)
	if homeRestarts {
		restart()
	}
	h.Run(time.Minute)
	h.cutOff()
	h.read(h.students[0])
}
