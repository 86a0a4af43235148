package orders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftwood/internal/member"
)

func (f *fleet) awaitCount(t *testing.T, want int) {
	t.Helper()
	began := f.now
	for slices.Min(f.counts()) < want {
		if f.run(10 * time.Second); f.now-began >= time.Hour {
			f.nodes[0].bytes = 0
			f.run(time.Minute)
			t.Fatalf("after an hour the nodes have %v of %d orders, and the first spends %d B/s on them", f.counts(), want, f.nodes[0].bytes/60)
		}
	}
	t.Log("all agree after", f.now-began)
}

// A file's parts are taken down at one node, a hundred a second. Meanwhile a member is expelled at another.
func TestOrdersGivenAtTwoNodesReachAll(t *testing.T) {
	for _, c := range []struct{ before, after int }{{400, 1}, {1000, 500}, {1500, 1500}} {
		t.Run(fmt.Sprint(c.before, "+", c.after), func(t *testing.T) {
			f := newFleet(6)
			for i, order := range takedowns(0, c.before+c.after) {
				if i == c.before {
					f.nodes[1].Submit(f.now, issuer.Order(member.Revocation(7), time.UnixMilli(int64(i))))
				}
				if f.nodes[0].Submit(f.now, order); i%10 == 0 {
					f.run(100 * time.Millisecond)
				}
			}
			f.awaitCount(t, c.before+c.after+1)
		})
	}
}

// A member is expelled on one side of a cut. The takedowns that are given on the other side are both older and newer.
func TestAnOrderFromAcrossACutReachesAll(t *testing.T) {
	for _, newer := range []int{600, 2100} {
		t.Run(fmt.Sprint(newer), func(t *testing.T) {
			const older = 3000
			f := newFleet(6)
			f.restoreEverywhere(takedowns(0, older))
			for _, n := range f.nodes[:3] {
				n.Restore(f.now, issuer.Order(member.Revocation(7), time.UnixMilli(older)))
			}
			for _, order := range takedowns(older+1, newer) {
				for _, n := range f.nodes[3:] {
					n.Restore(f.now, order)
				}
			}
			f.awaitCount(t, older+newer+1)
		})
	}
}
