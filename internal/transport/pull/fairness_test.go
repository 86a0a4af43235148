package pull

import (
	"fmt"
	"math"
	"testing"
	"time"

	"driftwood/internal/blob"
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
			c.to.after((c.from.rtt+c.to.rtt)/2, func() { c.ack(number) })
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

func TestACubicDownloadKeepsAFairShare(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rtt, buffer time.Duration
		sources     int
	}{{10 * ms, 50 * ms, 1}, {40 * ms, 50 * ms, 1}, {40 * ms, 50 * ms, 3}, {40 * ms, 200 * ms, 1}} {
		t.Run(fmt.Sprint(c.rtt, c.buffer, c.sources), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(1)
			reader := n.warm(laptop, 0)
			var sources []*node
			for range c.sources {
				sources = append(sources, n.warm(laptop, c.rtt))
			}
			reader.down.depth = c.buffer
			tcp := &cubic{from: n.add(lab, c.rtt), to: reader, window: 10, cutAt: n.now}
			tcp.send()
			n.runFor(20 * time.Second)
			tcp.bytes = 0
			for range 2 {
				reader.get(blob.MaxSize, sources...).wait()
			}
			share := float64(tcp.bytes) / float64(tcp.bytes+2*blob.MaxSize)
			t.Logf("TCP had %.2f", share)
			// Each source may count for as much as a connection of its own, and a little more.
			if share < 0.8/float64(1+c.sources) || share > 0.8 {
				t.Errorf("TCP had %.2f of the link", share)
			}
		})
	}
}
