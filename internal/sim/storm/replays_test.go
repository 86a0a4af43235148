package storm

import "testing"

// These tests replay storms that have shown an open bug. A change of protocol deals a seed anew,
// so that one passes proves no fix: look for the cause that the journal entry gives.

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

// See journal/bugs/a-doubt-kept-a-proposal-from-being-outbid.md.
func TestOnlyAGapWaitsForAVouchOnceEveryMachineIsBack(t *testing.T) {
	t.Parallel()
	replay(t, 55000352)
}
