package storm

import (
	"testing"

	"driftwood/internal/known"
)

// These tests replay storms that show an open bug. Any change of protocol deals a seed anew, so one that begins to pass
// proves no fix: look for the cause that its journal entry gives.

func replay(t *testing.T, seed uint64) {
	t.Helper()
	outcome := Run(seed, 0, nil)
	if outcome.Broken != nil {
		t.Fatalf("seed %d: %v", seed, outcome.Broken)
	}
}

// See journal/bugs/a-doubt-kept-a-proposal-from-being-outbid.md.
func TestALeaderStopsWaitingForALaptopThatTellsOfAProposalFromBehindACut(t *testing.T) {
	t.Parallel()
	known.Issue(t, `leads \d+ partitions in doubt, and 0 that refuse puts`)
	replay(t, 53000238)
}

// See journal/bugs/a-rebooted-laptop-waited-twice-for-its-votes.md.
func TestALaptopThatRebootsJustAfterAWriteOffHasItsVotesInTime(t *testing.T) {
	t.Parallel()
	known.Issue(t, "has no votes")
	replay(t, 53004038)
}
