package storage

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
)

// accusations fails the test if a host says of anybody that it misbehaves, and lists those whom it finds to bring too much.
func (h *host) accusations(t *testing.T) *[]ring.ID {
	var noted []ring.ID
	h.env.Budget.Offence = func(id ring.ID, what string) { t.Errorf("%v is accused: %s", id, what) }
	h.env.Budget.Excess = func(id ring.ID, _ string) { noted = append(noted, id) }
	return &noted
}

// A publisher has given one keeper records that no other has. That keeper has all but used up what it may pass on.
func TestAKeeperIsNotAccusedOfAPublishersRecords(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	giver, taker := b.hosts[0], b.hosts[1]
	noted := taker.accusations(t)
	taker.env.Budget.Charge(b.now, giver.self.ID, budget.Hearsay, 1<<20)
	record := keyindex.Record{Key: blob.KeyOf(nil), Location: keyindex.NewLocation(1, []ring.ID{1})}
	giver.Index.Learn(b.now, 77, budget.Writes, record)
	giver.env.Calls.Tell(b.now, taker.self.Contact, rpc.Relay, keyindex.Records{record})
	if b.run(time.Second); !slices.Contains(*noted, giver.self.ID) {
		t.Error("the log does not say that the quota is used up")
	}
}

// One liar among the sources of a body has its reader suspect them all.
func TestAReaderIsNotAccusedOfSuspectingSoundCopies(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	reader, holder := b.hosts[0], b.hosts[1]
	noted := holder.accusations(t)
	for i := range byte(20) {
		reader.env.Calls.Tell(b.now, holder.self.Contact, rpc.Suspect, rpc.Key{i})
	}
	if b.run(time.Second); !slices.Contains(*noted, reader.self.ID) {
		t.Error("the log does not say that the quota is used up")
	}
}

func TestAPublisherOfManyRecordsIsNotedByTheKeeperThatTookThem(t *testing.T) {
	h := newBench().hosts[0]
	noted := h.accusations(t)
	for i := range uint32(6000) { // each counts as 17
		key := blob.LabelFor("flood").FirstKey(77)
		binary.BigEndian.PutUint32(key[28:], i)
		h.Index.Learn(h.now, 77, budget.Writes, keyindex.Record{Key: key, Proof: "signed"})
	}
	if !slices.Equal(*noted, []ring.ID{77}) {
		t.Errorf("the log names %v", *noted)
	}
}
