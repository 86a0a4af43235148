package orders

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/known"
	"driftwood/internal/member"
)

func TestSmallTakedownsOvertakeALargeOne(t *testing.T) {
	for seed := range uint64(2) {
		f := amidTakedowns(seed)
		var small []member.Order
		for i := range 5 {
			small = append(small, f.sign(member.TakedownOf(blob.Key{1, 2, 3, byte(i)})))
			f.nodes[0].Submit(f.now, small[i])
			f.run(100 * time.Millisecond)
		}
		for i := range 3 {
			f.nodes[0].Submit(f.now, f.sign(member.Revocation(100+f.nodes[i].id)))
			f.run(100 * time.Millisecond)
		}
		t.Log("took", f.await(t, 5*time.Second, func(n *node) bool {
			return !slices.ContainsFunc(small, func(o member.Order) bool { return !n.book.has(o) })
		}))
	}
}

func TestThousandsOfTakedownsReachEveryNodeInSeconds(t *testing.T) {
	known.Issue(t, "seconds after the last takedown")
	if f := amidTakedowns(0); slices.Min(f.counts()) < f.nodes[0].Len() {
		t.Errorf("15 seconds after the last takedown the nodes have %v of them", f.counts())
	}
}

func TestNodesThatReturnTogetherServeNothingThatWasTakenDown(t *testing.T) {
	known.Issue(t, "would serve a blob that is down")
	f := newFleet(20)
	away := f.nodes[2:]
	for _, n := range away {
		n.asleep = true
	}
	var keys []blob.Key
	for i := range 1000 {
		keys = append(keys, blob.KeyOf([]byte{byte(i), byte(i >> 8)}))
		f.nodes[0].Submit(f.now, f.sign(member.TakedownOf(keys[i])))
		f.step()
	}
	f.run(time.Minute)
	for _, n := range away {
		n.asleep = false
		n.start(false)
	}
	for range 20 * time.Second / step {
		f.step()
		for _, n := range away {
			for _, key := range keys[:200] {
				if n.InformedOf(f.now, key) && !slices.ContainsFunc(n.obeyed, func(o member.Order) bool { return o.Key() == key }) {
					t.Fatalf("node %v would serve a blob that is down", n.id)
				}
			}
		}
	}
}
