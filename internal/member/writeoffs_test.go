package member

import (
	"testing"
	"time"

	"driftwood/internal/ring"
)

func TestEachWriteOffRaisesTheCountWhateverWasForgotten(t *testing.T) {
	issuer := NewIssuer()
	var count WriteOffCount
	for i, c := range []struct{ ordinal, want int }{{0, 1}, {5, 5}, {2, 6}} { // none; after some that this node missed; by a restored authority
		named := 0
		for _, order := range Numbered(WriteOffsOf(make([]ring.ID, 250)), c.ordinal) {
			heard, ok := issuer.Network().ParseOrder(issuer.Order(order, time.UnixMilli(int64(i))).Marshal())
			if !ok {
				t.Fatal("the order does not fit a message")
			}
			named += len(heard.Nodes())
			count.Add(heard)
		}
		if count.Total() != c.want || named != 250 {
			t.Errorf("%+v: the count is %d, and %d are named", c, count.Total(), named)
		}
	}
}
