package pull

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
)

// A burst is gets at once on a link of 1 Mbit/s, which needs 22 s for them all.
type burst struct {
	gets   int
	buffer time.Duration
	near   bool // the source is a home, which is soon given up
}

func (c burst) check(t *testing.T, seed uint64) {
	const rate, bytes = 1e6, 40 * 64 << 10
	n := newNetwork(seed)
	reader, source := n.add(rate, 0), n.add(lab, 40*ms)
	reader.up.depth, reader.down.depth = c.buffer, c.buffer
	from := Source{ID: source.contact().ID, Addr: source.addr}
	if c.near {
		source.rtt, from.Near, from.Patience = ms, true, 200*ms
	}
	var gets []*transfer
	for range c.gets {
		get := reader.get(bytes / c.gets)
		from.Ticket = source.server.Grant(n.now, blob.Key{}, get.size, reader.contact())
		reader.reader.AddSource(n.now, get.Fetch, from)
		get.add()
		gets = append(gets, get)
		n.runFor(ms)
	}
	var early, failed int
	for _, get := range gets {
		if !get.wait().whole() {
			failed++
		} else if get.took < 7*time.Second {
			early++
		}
	}
	if early < c.gets/8 || failed > 0 || n.now > wireTime(bytes, rate)*5/4 {
		t.Errorf("%+v, seed %d: %d were whole within 7 s, %d were given up, and the last ended after %v", c, seed, early, failed, n.now)
	}
}

// The smallest buffer holds five datagrams.
func TestABurstOfGetsOnASlowLinkIsServedInTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for _, gets := range []int{4, 40} {
			for _, buffer := range []time.Duration{50 * ms, 200 * ms, time.Second} {
				burst{gets, buffer, true}.check(t, seed)
				burst{gets, buffer, false}.check(t, seed)
			}
		}
	}
}

func TestABurstSoonGivesUpASourceThatHasDied(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{2e6, 10e6, 20e6} {
		for diesAfter := 200 * ms; diesAfter < 500*ms; diesAfter += 30 * ms {
			n := newNetwork(1)
			reader, source := n.add(rate, 0), n.add(lab, ms)
			reader.down.depth = 200 * ms
			var gets []*transfer
			for range 32 {
				get := reader.get(64 << 10)
				ticket := source.server.Grant(n.now, blob.Key{}, get.size, reader.contact())
				reader.reader.AddSource(n.now, get.Fetch, Source{ID: source.contact().ID, Addr: source.addr, Ticket: ticket, Near: true, Patience: 200 * ms})
				get.add()
				gets = append(gets, get)
			}
			n.runFor(diesAfter)
			source.gone = true
			n.runUntil(func() bool { return slices.ContainsFunc(gets, (*transfer).Stalled) })
			if took := n.now - diesAfter; took > 700*ms {
				t.Errorf("at %.0f Mbit/s, the first get is given up after %v", rate/1e6, took)
			}
		}
	}
}
