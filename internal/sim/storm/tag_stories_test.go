package storm

import (
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/blobs"
)

// Two cuts leave thousands of copies to be checked, and the second hides a new edition from some of the holders.
// See journal/bugs/a-missed-tag-waits-behind-routine-checks.md.
func TestATagThatACutHasHiddenSoonReachesEveryHolder(t *testing.T) {
	known.Issue(t, `of the holders .* and lacks`)
	s := school(t, 12, whole.Spec{})
	c := s.courses[0]
	edition := s.lecture(c, 40)
	s.stocked(10_000)
	first, _ := split(s.Machines, 2)
	s.isolate(first, 30*time.Second)
	s.Run(31 * time.Second)
	s.isolate(s.Machines[9:], time.Minute)
	s.Run(50 * time.Second)
	tagged := 0
	s.Machines[0].Tag(edition, blobs.Aim{Claim: c.nextClaim()}, func(count int) { tagged = count })
	if s.Run(15 * time.Second); tagged == 0 {
		t.Fatal("no blob was tagged")
	}
	s.demand(whole.TagsHold, s.Await(mendTime, s.CheckTags))
}
