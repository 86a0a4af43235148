package pull

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/luck"
	"driftwood/internal/traffic"
)

// A queuedDisk is a source that reads each body only after a wait.
type queuedDisk struct {
	*node
	wait time.Duration
}

func (d queuedDisk) Transmit(u *Upload, batch Batch) {
	if u.sent > int64(batch.Size) {
		d.node.Transmit(u, batch)
		return
	}
	d.after(d.wait-time.Duration(d.random.Int64N(int64(d.wait/4+1))), func() { d.node.Transmit(u, batch) })
}

// slowestBeside is the p99 of 45 gets a second, which fill three quarters of a lab's link, from six sources with such disks.
func slowestBeside(wait, rtt time.Duration) time.Duration {
	n := newNetwork(1)
	reader, sources := n.warm(lab, rtt), []*node{}
	for i := range 6 {
		s := n.add(lab, 0)
		s.server = NewServer(queuedDisk{s, wait}, rand.NewChaCha8([32]byte{1, byte(i)}), 0)
		s.server.Locate(onSite, true)
		sources = append(sources, s)
	}
	var gets []*transfer
	for range 300 {
		n.runFor(time.Duration(n.random.ExpFloat64() / 45 * float64(time.Second)))
		get, from := reader.start(2_000_000, traffic.Client), sources[n.random.IntN(len(sources))]
		offer := reader.offerOf(from, get.size, reader.offerTime(from))
		offer.Wait = wait
		reader.reader.AddSource(n.now, get.Fetch, offer)
		get.add()
		gets = append(gets, get)
	}
	var took []time.Duration
	for _, get := range gets {
		if took = append(took, get.wait().took); !get.whole() {
			took[len(took)-1] = time.Hour
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100]
}

func TestSourcesThatWaitForTheirDisksLeaveTheLinkToThoseThatAreSending(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "b0df8154", Missed: 4, Of: 40}, luck.UpTo(3, `the slowest take (\S+),`)) {
		return
	}
	t.Parallel()
	for _, rtt := range []time.Duration{ms / 5, 30 * ms} {
		t.Run(fmt.Sprint(rtt), func(t *testing.T) {
			t.Parallel()
			const wait = 700 * ms
			prompt, waiting := slowestBeside(0, rtt), slowestBeside(wait, rtt)
			if waiting > prompt+wait+300*ms {
				t.Errorf("the slowest take %v, and %v from prompt disks", waiting, prompt)
			}
		})
	}
}
