package storage

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// The emptied keeper has all but used up what each of the others may tell it, as a long catch-up does.
func TestNoQuotaSlowsATrueCatchUpOrBlamesItsSource(t *testing.T) {
	const count = 200 * keyset.MaxKeys
	b := newBench()
	b.run(10 * time.Second)
	var page keyindex.Records
	for i := range uint64(count) {
		key := blob.KeyOf(binary.BigEndian.AppendUint64(nil, i))
		if page = append(page, keyindex.Record{Key: key, Location: keyindex.NewLocation(1, []ring.ID{1})}); page.Full() {
			for _, h := range b.hosts {
				h.Index.Learn(b.now, 0, budget.Writes, page...)
			}
			page = nil
		}
	}
	emptied := b.hosts[2]
	emptied.journal = nil
	emptied.start(Boot{})
	emptied.env.Budget.Offence = func(id ring.ID, what string) { t.Errorf("%v is accused: %s", id, what) }
	emptied.env.Budget.Excess = emptied.env.Budget.Offence
	for _, h := range b.hosts {
		emptied.env.Budget.Charge(b.now, h.self.ID, budget.Hearsay, emptied.env.Budget.Left(b.now, h.self.ID, budget.Hearsay)-1000)
	}
	if b.run(20 * time.Second); emptied.Index.Len() != count {
		t.Errorf("it has %d of %d records", emptied.Index.Len(), count)
	}
}

func TestANoteWhosePutWasRefusedIsNotRelayedForEver(t *testing.T) {
	for name, kind := range map[string]rpc.Kind{"by its keepers": rpc.Relay, "by a holder off its list": rpc.Publish} {
		t.Run(name, func(t *testing.T) {
			b := newBench()
			b.run(10 * time.Second)
			key := blob.NoteKey(blob.NewNote(blob.LabelFor("x"), b.hosts[0].self.ID, 1, []byte("x")))
			var holder *host
			b.hosts[0].Blobs.Put(b.now, key, 1, true, func(_ peer.Time, _ []ring.ID, err error) {
				if err == nil {
					t.Error("the put was taken without witnesses")
				}
				for _, h := range b.hosts {
					if h.store[key] {
						holder = h
					}
				}
			})
			b.run(time.Minute)
			holder.Role.Resting = kind == rpc.Publish
			b.run(20 * time.Minute)
			b.tap = func(_, _ *host, frame []byte) []byte {
				if frame[0] == byte(kind) {
					t.Fatal("it is still sent")
				}
				return frame
			}
			b.run(5 * time.Minute)
		})
	}
}

// A note's put writes its record to all of its keepers, and the proof is most of that.
func TestANotesProofIsNeverRelayed(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	note := keyindex.Record{Key: blob.LabelFor("x").FirstKey(1), Location: keyindex.NewLocation(1, []ring.ID{7}), Proof: "signed"}
	for _, h := range b.hosts {
		h.Index.Learn(b.now, 7, budget.Writes, note)
	}
	relays := 0
	b.tap = func(_, _ *host, frame []byte) []byte {
		if frame[0] == byte(rpc.Relay) {
			if relays++; bytes.Contains(frame, []byte(note.Proof)) {
				t.Error("a relay has the proof")
			}
		}
		return frame
	}
	b.hosts[0].relay.Announce(note, 3)
	if b.run(10 * time.Second); relays > 0 {
		t.Errorf("its put has brought %d relays", relays)
	}
	note.Location = keyindex.NewLocation(2, []ring.ID{8})
	b.hosts[0].relay.Send(note)
	b.run(10 * time.Second)
	if got, _ := b.hosts[1].Index.Get(note.Key); got != note {
		t.Errorf("after it has moved, a keeper has %v", got)
	}
}

func TestMergingAHistoryWithoutItsKeysStopsTheNode(t *testing.T) {
	b := newBench()
	b.run(10 * time.Second)
	taker, giver := b.hosts[0], b.hosts[1]
	giver.Index.Learn(b.now, 0, budget.Writes, keyindex.Record{Key: blob.KeyOf(nil)})
	defer func() {
		if recover() == nil {
			t.Error("it went on")
		}
	}()
	theirs := partition.Run[keyindex.State]{Span: partition.Everything, Value: keyindex.State{History: quorum.History{}}}
	taker.Index.Merge(partition.Everything, giver.Index.Digest(ring.Whole, keyset.KeysAlone), theirs)
}
