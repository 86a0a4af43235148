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
