package storage

import (
	"encoding/binary"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
)

// flood has a member bring notes for a day, as fast as its quota allows, and returns how many were taken.
func (h *host) flood(member ring.ID, quota budget.Quota) int {
	before := h.Index.Len()
	for range 24 {
		for taken := true; taken; {
			key := blob.LabelFor("flood").FirstKey(member)
			binary.BigEndian.PutUint32(key[28:], uint32(h.Index.Len()))
			_, taken = h.Index.Learn(h.now, member, quota, keyindex.Record{Key: key, Proof: "signed"})
		}
		h.now += time.Hour
	}
	return h.Index.Len() - before
}

func TestAPublishersShareOfTheIndexIsNotRenewedByARestart(t *testing.T) {
	h := newBench().hosts[0]
	first := h.flood(77, budget.Writes)
	h.load()
	if again := h.flood(77, budget.Writes); again > first/1000 {
		t.Errorf("it brought %d notes, and %d more after a restart", first, again)
	}
	for _, quota := range []budget.Quota{budget.Writes, budget.Hearsay} {
		if _, ok := h.Index.Learn(h.now, 78, quota, keyindex.Record{Key: blob.KeyOf([]byte{byte(quota)})}); !ok {
			t.Errorf("there is no room for another member's record, by quota %d", quota)
		}
	}
}

func TestKeepersShareRecordsAgainOnceAMemberThatFilledTheirIndexesIsRevoked(t *testing.T) {
	known.Issue(t, "takes no record from another keeper")
	h := newBench().hosts[0]
	h.flood(77, budget.Hearsay)
	h.Revoke(h.now, 77, h.env.Wall(h.now))
	if _, ok := h.Index.Learn(h.now, 78, budget.Hearsay, keyindex.Record{Key: blob.KeyOf(nil)}); !ok {
		t.Error("it takes no record from another keeper")
	}
}

// Repair goes on moving copies, and a get must still find them.
func TestAFullIndexStillLearnsWhereItsBlobsAre(t *testing.T) {
	h, key := newBench().hosts[0], blob.KeyOf(nil)
	h.Index.Learn(h.now, 78, budget.Writes, keyindex.Record{Key: key})
	h.flood(77, budget.Hearsay)
	moved := keyindex.Record{Key: key, Location: keyindex.NewLocation(2, []ring.ID{1, 2, 3})}
	if _, ok := h.Index.Learn(h.now, 79, budget.Hearsay, keyindex.Record{Key: blob.KeyOf([]byte("new"))}, moved); ok {
		t.Error("it claims to have taken a key for which it has no room")
	}
	if record, _ := h.Index.Get(key); record != moved {
		t.Errorf("it still has %v", record.Location)
	}
}

func TestAnIndexGrowsWithTheMachinesMemoryAndSaysWhenItIsNearlyFull(t *testing.T) {
	h := newBench().hosts[0]
	if h.Index.FitTo(1 << 30); h.Index.IsNearlyFull() {
		t.Error("an empty index is nearly full")
	}
	least := h.flood(77, budget.Hearsay)
	if !h.Index.IsNearlyFull() {
		t.Errorf("it takes no more than %d notes, and does not say so", least)
	}
	if h.Index.FitTo(4 << 30); h.Index.IsNearlyFull() {
		t.Error("it is nearly full in four times the memory")
	}
	if more := h.flood(78, budget.Hearsay); more < least*9/10 {
		t.Errorf("it took %d notes, and %d more in four times the memory", least, more)
	}
}
