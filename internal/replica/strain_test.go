package replica

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
)

// The holders all say no, as when they are full, so every get needs one poll.
func TestPollsThatFindTheBlobLeaveSomeForATimeOfStrain(t *testing.T) {
	b := newBench(nil)
	b.node.Bodies = trickle{b, 1}
	for other := range b.others {
		found := testimony{answer: answer{has: true, offer: Offer{Size: 1}}}
		b.answerWith(other, map[call.Kind]message{kindAsk: answer{}, kindInquire: found, kindReport: report{}})
	}
	b.node.Start(0, Boot{Stable: true})
	get := func(i int) {
		got := Got{Err: errNoSource}
		b.node.Get(b.now, blob.KeyOf([]byte{byte(i)}), func(_ peer.Time, g Got) { got = g })
		if b.run(time.Second); got.Err != nil {
			t.Fatalf("get %d: %v", i, got.Err)
		}
	}
	for i := range 5 * repollBurst {
		get(i)
	}
	b.node.calls.NoteSilence(b.now, 100)
	get(5 * repollBurst)
}

func TestAStandInWithTooLittleRoomRefusesWithoutCallingTheSources(t *testing.T) {
	b, key := newBench(nil), blob.KeyOf(nil)
	b.node.Bodies = nearlyFull{b}
	b.node.names.Add(key)
	b.node.Start(0, Boot{Stable: true})
	b.answerWith(1, nil) // the source is dead
	var got receipt
	o := order{key: key, size: 2, sources: contacts{b.keepers[2].Contact}, standIn: true}
	b.others[0].Call(0, b.keepers[0].Contact, kindStore, encode(o), time.Minute,
		func(_ peer.Time, reply call.Reply) { got, _ = decode[receipt](reply.Body) })
	if b.run(10 * time.Second); got != refusedNoRoom {
		t.Errorf("the order was answered %q", got)
	}
}

type nearlyFull struct{ *bench }

func (nearlyFull) Space() (used, limit int64) { return 99, 100 }
