package follows_test

import (
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/vfs"
)

func TestALabMachineNamesNoCourseThatWasWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		claims := blob.LabelFor(blob.ExclusivePrefix + "course/algebra")
		l := newLaptop(t, vfs.NewMem(1<<30))
		l.publish(l.network.AddSmallFile("notes", "week 1"))
		l.follow("algebra")
		time.Sleep(time.Minute)
		proofs := l.follower.Proofs(claims)
		if len(proofs) != 1 {
			t.Fatalf("it has %d claims", len(proofs))
		}
		for key := range proofs {
			if body, _ := l.follower.Open(t.Context(), key); body != nil {
				t.Error("the claim passes for a blob")
			}
		}

		if _, err := l.lecturer.Withdraw(t.Context(), names.Name{Title: "algebra"}, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		l.restart(l.disk)
		if proofs := l.follower.Proofs(claims); len(proofs) > 0 {
			t.Errorf("it still names %v", proofs)
		}
	})
}
