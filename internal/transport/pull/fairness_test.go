package pull

import (
	"fmt"
	"math"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/sim/luck"
)

// cubic is a model of one endless TCP download (RFC 9438). The experiments in package bulk have the real one.
type cubic struct {
	from, to        *node
	window, plateau float64
	cutAt           time.Duration
	sent, acked     int // sequence numbers
	cutBefore       int
	bytes           int
}

func (c *cubic) send() {
	for ; float64(c.sent-c.acked) < c.window; c.sent++ {
		number := c.sent
		c.from.carry(c.to, 1500, func() {
			c.bytes += 1448
			c.to.after(c.from.distance(c.to)/2, func() { c.ack(number) })
		})
	}
}

func (c *cubic) ack(number int) {
	now := c.to.now
	if number > c.acked && number >= c.cutBefore {
		c.plateau, c.window, c.cutAt, c.cutBefore = c.window, max(0.7*c.window, 4), now, c.sent
	}
	curve := c.plateau + 0.4*math.Pow((now-c.cutAt).Seconds()-math.Cbrt(c.plateau*0.3/0.4), 3)
	c.window += min(max(curve-c.window, 0.53), c.window/2) / c.window
	c.acked = number + 1
	c.send()
}

// shareBesideCubic is what a TCP download keeps of a link, while 256 MiB come in bodies of one size, so many at once.
func (n *network) shareBesideCubic(rtt, buffer time.Duration, sources, size, atOnce int) float64 {
	const total = 2 * blob.MaxSize
	reader := n.warm(laptop, 0)
	var holders []*node
	for range sources {
		holders = append(holders, n.warm(laptop, rtt))
	}
	reader.down.depth = buffer
	tcp := &cubic{from: n.add(lab, rtt), to: reader, window: 10, cutAt: n.now}
	tcp.send()
	n.runFor(20*time.Second + time.Duration(n.random.IntN(8000))*ms)
	tcp.bytes = 0
	var transfers []*transfer
	for i := range total/size + atOnce {
		if i >= atOnce {
			transfers[i-atOnce].wait()
		}
		if i < total/size {
			transfers = append(transfers, reader.get(size, holders...))
		}
	}
	return float64(tcp.bytes) / float64(tcp.bytes+total)
}

func TestACubicDownloadKeepsAFairShare(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 3, Of: 20}, luck.DownTo(0.35, `TCP had (0\.[0-4]\d)`)) {
		return
	}
	t.Parallel()
	const whole, part = blob.MaxSize, 2 << 20
	for _, c := range []struct {
		rtt, buffer           time.Duration
		sources, size, atOnce int
	}{
		{10 * ms, 50 * ms, 1, whole, 1}, {40 * ms, 50 * ms, 1, whole, 1}, {40 * ms, 200 * ms, 1, whole, 1},
		{10 * ms, 50 * ms, 3, whole, 1}, {40 * ms, 50 * ms, 3, whole, 1}, {40 * ms, 200 * ms, 3, whole, 1},
		{40 * ms, 20 * ms, 3, whole, 1}, {40 * ms, 50 * ms, 3, part, 8},
	} {
		t.Run(fmt.Sprint(c.rtt, c.buffer, c.sources, c.atOnce), func(t *testing.T) {
			t.Parallel()
			share := newNetwork(1).shareBesideCubic(c.rtt, c.buffer, c.sources, c.size, c.atOnce)
			if share < 0.4 || share > 0.8 {
				t.Errorf("TCP had %.2f", share)
			}
		})
	}
}

func TestACubicDownloadKeepsAFairShareBehindAShallowBuffer(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 5, Of: 40}, luck.DownTo(0.15, `TCP had (\S+)`)) {
		return
	}
	t.Parallel()
	if share := newNetwork(1).shareBesideCubic(40*ms, 5*ms, 3, blob.MaxSize, 1); share < 0.4 {
		t.Errorf("TCP had %.2f of the link", share)
	}
}

// moveToARadio has a laptop download behind a buffer of some depth, and then on a lossy link with a deep one.
// It returns the second download's time, in floors.
func moveToARadio(t *testing.T, seed uint64, before time.Duration, loss float64) float64 {
	const size = 32 << 20
	n := newNetwork(seed)
	reader, source := n.warm(laptop, 0), n.warm(lab, 40*ms)
	reader.down.depth = before
	endsWithin(t, reader.get(size, source), floor(size, 40*ms)*3/2)
	n.runFor(time.Second)
	reader.down.depth, n.loss, n.jitter = 50*ms, loss, 3*ms
	second := reader.get(size, source).wait()
	if !second.whole() {
		t.Fatal("the second download failed")
	}
	return second.took.Seconds() / floor(size, 40*ms).Seconds()
}

func TestALongDownloadDoesNotTakeARadioForAShallowBuffer(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 5, Of: 40, Logs: shares},
		luck.UpTo(5, lateLong), luck.UpTo(1.5, `took (\S+) times the floor`)) {
		return
	}
	t.Parallel()
	for before, most := range map[time.Duration]float64{50 * ms: 1.2, 5 * ms: 1.25} {
		if floors := moveToARadio(t, 1, before, 0.01); floors > most {
			t.Errorf("after a buffer of %v it took %.2f times the floor", before, floors)
		}
	}
}

func TestALongDownloadDoesNotTakeABadRadioForAShallowBuffer(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 5, Of: 40, Logs: shares, Issue: true},
		luck.UpTo(5, lateLong),
		luck.UpTo(2, `took (\S+) times the floor`)) {
		return
	}
	t.Parallel()
	if floors := moveToARadio(t, 1, 5*ms, 0.05); floors > 1.25 {
		t.Errorf("at 5%% loss it took %.2f times the floor", floors)
	}
}
