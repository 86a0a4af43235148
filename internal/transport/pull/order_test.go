package pull

import (
	"bytes"
	"slices"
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

// A home is a laptop on a slow link with a deep buffer, far from its campus.
type home struct {
	*node
	claim blob.Claim
}

func newHome(seed uint64, rate float64) home {
	h := home{newNetwork(seed).add(rate, 80*ms), blob.Claim{Size: 40 * blob.BlockSize}}
	h.down.depth, h.site = 300*ms, &campus{id: onSite, trunk: queue{rate: lab, depth: 50 * ms}}
	return h
}

// begin is for the steps from one to the body's end.
func (h home) begin(from int) *Fetch {
	var order []blob.Cut
	for step := from; step < blob.Steps(h.claim.Size); step++ {
		order = append(order, h.claim.CutOf(step))
	}
	f := h.reader.StartInOrder(h.now, blob.ChainSize(h.claim.Size), 0, order, traffic.Client, func() {})
	f.Away = true
	return f
}

// play is begin with a new lab for a source.
func (h home) play(from int, isOnCampus bool) *Fetch {
	f, source := h.begin(from), h.add(lab, 0)
	if isOnCampus {
		source.site = h.site
	}
	(&transfer{Fetch: f, at: h.node}).addFor(blob.ChainSize(h.claim.Size), source)
	return f
}

// await returns how long a fetch's first steps have taken.
func (h home) await(f *Fetch, steps int) time.Duration {
	for range steps {
		if h.runUntil(func() bool { return f.Ready() || f.Stalled() }); f.Take() == nil {
			return time.Hour
		}
	}
	return h.now - f.began
}

func TestNoSeekFloodsAHomesLinkOnceItsRateIsKnown(t *testing.T) {
	for seed := range uint64(40) {
		h := newHome(seed, 1e6)
		for seek := range 4 {
			f := h.play(10, seek%2 == int(seed%2))
			h.runFor(3 * time.Second)
			h.reader.Stop(h.now, f)
			if h.runFor(time.Second); seek > 0 && h.down.drops > 5 {
				t.Errorf("seed %d: seek %d lost %d datagrams", seed, seek, h.down.drops)
			}
			h.down.drops = 0
		}
	}
}

func TestTheNextPartTakesLittleOfAFullLinkFromTheOneThatPlays(t *testing.T) {
	for seed := range uint64(40) {
		h := newHome(seed, 4e6)
		h.gossips = true
		playing := h.play(blob.Steps(h.claim.Size)-20, false)
		h.runFor(400 * ms)
		next := h.play(0, false)
		h.runUntil(func() bool { return playing.missing == 0 })
		if early := next.pieces - next.missing; early > 1 {
			t.Errorf("seed %d: %d steps of the next part came first", seed, early)
		}
	}
}

// A new node does not know its link, so its first source floods it. The offers' times are unknown, true, or have met a queue.
func TestMoreSourcesHardlyHoldUpAHomesFirstLecture(t *testing.T) {
	const steps = 14
	var waits []time.Duration
	for seed := range uint64(100) {
		h := newHome(seed, 1e6)
		f := h.begin(0)
		for range 3 {
			source := h.add(lab, time.Duration(h.random.IntN(50))*ms)
			h.reader.AddSource(h.now, f, h.offerOf(source, blob.ChainSize(h.claim.Size), time.Duration(h.random.IntN(3))*h.offerTime(source)))
			(&transfer{Fetch: f, at: h.node}).add()
			h.runFor(time.Duration(h.random.IntN(100)) * ms)
		}
		waits = append(waits, h.await(f, steps))
	}
	slices.Sort(waits)
	if floor := wireTime(steps*blob.StepSize, 1e6); waits[95] > floor*4/3 {
		t.Errorf("the median is %v and the p95 %v, for a floor of %v", waits[50], waits[95], floor)
	}
}

func TestASlowFirstSourceDoesNotKeepALectureToItself(t *testing.T) {
	for seed := range uint64(40) {
		h := newHome(seed, 20e6)
		f, slow := h.begin(0), h.add(1e6, 0)
		slow.up.depth = 300 * ms
		(&transfer{Fetch: f, at: h.node}).addFor(blob.ChainSize(h.claim.Size), slow)
		h.runFor(10 * ms)
		(&transfer{Fetch: f, at: h.node}).addFor(blob.ChainSize(h.claim.Size), h.add(lab, 20*ms))
		if took := h.await(f, 16); took > 1500*ms {
			t.Errorf("seed %d: two seconds of a lecture took %v", seed, took)
		}
	}
}
