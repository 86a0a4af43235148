package storm

import "testing"

// These tests replay storms that showed an open bug at 80059352. Changes of protocol have since dealt their seeds anew,
// so that they pass proves no fix: look for the cause that the journal entry gives.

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
	replay(t, 53000238)
}

// See journal/bugs/a-rebooted-laptop-waited-twice-for-its-votes.md.
func TestALaptopThatRebootsJustAfterAWriteOffHasItsVotesInTime(t *testing.T) {
	t.Parallel()
	replay(t, 53004038)
}
