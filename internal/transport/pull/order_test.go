package pull

import (
	"bytes"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/traffic"
)

func TestCutsComeInTheirOrderThroughLossAndFromSeveralSources(t *testing.T) {
	for seed := range uint64(20) {
		claim := blob.Claim{Size: 12*blob.BlockSize + int64(seed)*3001}
		order, size := []blob.Cut{claim.LinksCut()}, blob.ChainSize(claim.Size)
		for step := int(seed % 5); step < blob.Steps(claim.Size); step++ {
			order = append(order, claim.CutOf(step))
		}
		n := newNetwork(seed)
		reader := n.add(4e6, 40*time.Millisecond)
		reader.loss = 0.03
		f := reader.reader.StartInOrder(n.now, size, 0, order, traffic.Client, func() {})
		(&transfer{Fetch: f, at: reader}).addFor(size, n.add(1e8, 0), n.add(1e8, 0), n.add(1e8, 0))
		for _, cut := range order {
			n.runUntil(func() bool { return f.Ready() || f.Stalled() })
			piece := f.Take()
			if want := content[newLayout(size).offsetOf(cut.Place):][cut.From:cut.To]; piece == nil || piece.Cut != cut || !bytes.Equal(piece.Bytes(), want) {
				t.Fatalf("seed %d: %+v has not come right", seed, cut)
			}
		}
	}
}

// addFor is add for a chain of that size.
func (t *transfer) addFor(size int64, sources ...*node) {
	for _, s := range sources {
		t.at.reader.AddSource(t.at.now, t.Fetch, t.at.offerOf(s, size, t.at.offerTime(s)))
	}
	t.add()
}

func TestASeekGoesBeforeWhatWasPlayingAndTheNextPartDoesNot(t *testing.T) {
	claim, n := blob.Claim{Size: 40 * blob.BlockSize}, newNetwork(1)
	reader, source := n.add(4e6, 40*time.Millisecond), n.add(1e8, 0)
	play := func(from int) *Fetch {
		var order []blob.Cut
		for step := from; step < blob.Steps(claim.Size); step++ {
			order = append(order, claim.CutOf(step))
		}
		f := reader.reader.StartInOrder(n.now, blob.ChainSize(claim.Size), 0, order, traffic.Client, func() {})
		(&transfer{Fetch: f, at: reader}).addFor(blob.ChainSize(claim.Size), source)
		return f
	}
	playing, seek, next := play(60), play(30), play(0)
	n.runUntil(func() bool { return playing.missing == 0 || seek.missing == 0 || next.missing == 0 })
	if seek.missing > 0 {
		t.Errorf("the seek lacks %d steps, what was playing %d, and the next part %d", seek.missing, playing.missing, next.missing)
	}
}
