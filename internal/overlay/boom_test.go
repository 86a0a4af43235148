package overlay_test

import (
	"fmt"
	"testing"
	"time"
)

// The first nodes are spared only while a boom lasts and is large, so each must notice both by itself.
func TestNodesNoticeALargeBoomAndItsEnd(t *testing.T) {
	t.Parallel()
	for nodes, isLarge := range map[int]bool{25: false, 300: true} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			w := newWorld(t, 0, 0)
			w.Start(w.NewMember(), nil, nil)
			for range nodes - 1 {
				w.join(w.NewNode())
			}
			w.Run(30 * time.Second)
			if noticed := w.thronged(); (noticed > nodes/2) != isLarge {
				t.Errorf("%d of %d nodes take it for a large boom", noticed, nodes)
			}
			if w.Run(3 * time.Minute); w.thronged() > 0 {
				t.Errorf("for %d nodes it has not ended", w.thronged())
			}
		})
	}
}

func (w world) thronged() (count int) {
	for _, n := range w.Running() {
		if n.Overlay.IsThronged(w.Now()) {
			count++
		}
	}
	return count
}
