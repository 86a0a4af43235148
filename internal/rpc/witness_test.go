package rpc

import (
	"testing"

	"driftwood/internal/known"
	"driftwood/internal/ring"
)

// diskOf is the stamp of a disk's last run. The higher its number, the later that was.
func diskOf(number uint32) sighting {
	return sighting{stamp: append(Mark{Run: number, Synced: 1, Life: number}.Text(), make([]byte, SealSize)...)}
}

// holdsAfter reports whether a witness that has seen so many disks of one keeper, and has restarted, still has the stamp of one of them.
func holdsAfter(disks, wanted uint32) bool {
	var w, restarted Witness
	for number := range disks {
		w.hold(1, append(held{diskOf(number + 1)}, w.of(1)...))
	}
	restarted.Load(w.Unsaved())
	return len(restarted.of(1).but(wanted)) < len(restarted.of(1))
}

func TestAWitnessKeepsTheStampsOfADozenDisksAndAlwaysTheFirst(t *testing.T) {
	if !holdsAfter(12, 2) || !holdsAfter(100, 1) {
		t.Error("it has dropped the proof")
	}
}

func TestAWitnessKeepsTheStampOfASecondDiskThroughElevenMore(t *testing.T) {
	known.Issue(t, "it has dropped the proof")
	if !holdsAfter(13, 2) {
		t.Error("it has dropped the proof")
	}
}

func TestAWitnessKeepsAStampThroughThoseOfTwoThousandOtherKeepers(t *testing.T) {
	known.Issue(t, "it has dropped the proof")
	var w Witness
	for id := range ring.ID(2*maxWitnessed + 1) {
		w.hold(id, held{diskOf(1)})
	}
	if w.of(0) == nil {
		t.Error("it has dropped the proof")
	}
}
