package pull

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
)

func TestALostChunkSeldomCostsARelayedGetARoundTrip(t *testing.T) {
	t.Parallel()
	const gets, rtt = 40, 50 * ms
	n := newNetwork(1)
	n.loss = 0.01
	site, holder := n.campus(10*lab), n.add(lab, rtt)
	home, reader := site.add(lab), site.add(laptop)
	home.get(8*twoMB, holder).wait()
	n.bytes = 0
	var times []time.Duration
	for range gets {
		n.runFor(time.Second)
		crossing := home.get(twoMB)
		crossing.ForOthers = true
		crossing.add(holder)
		times = append(times, crossing.relay()(reader).wait().took)
	}
	if slices.Sort(times); times[gets/2] > floor(twoMB, rtt)+rtt/2 {
		t.Errorf("the median is %v, and the floor %v", times[gets/2], floor(twoMB, rtt))
	}
	costsAtMost(t, n, 2*gets*twoMB, 1.09)
}

// Every byte is compared. The sizes end in short pieces, short stripes and short chunks.
func TestChecksMendBodiesOfAnySize(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 40*ms)
	n.loss, n.reorders = 0.03, true
	var checks int
	n.tamper = func(_, _ *node, datagram []byte) int {
		if datagram[0] == kindCheck {
			checks++
		}
		return 1
	}
	for i := range 400 {
		size := []int{1, ChunkSize, ChunkSize + 1, blob.PieceSize, blob.PieceSize + 1, 1 + n.random.IntN(3*blob.PieceSize)}[min(i%8, 5)]
		if tr := reader.get(size, source).wait(); !tr.whole() {
			t.Fatalf("got %d of %d bytes", tr.got, size)
		}
	}
	if checks < 400 {
		t.Errorf("only %d checks were sent", checks)
	}
}

func TestAReleasedSourceIsAskedForNoChecks(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 40*ms)
	n.loss = 0.01
	reader.get(twoMB, source).wait()
	n.runFor(time.Second)
	n.tamper = func(_, _ *node, datagram []byte) int {
		if datagram[0] == kindCheck {
			t.Fatal("it is")
		}
		return 1
	}
	tr, offer := reader.get(twoMB), reader.offerOf(source, twoMB, 40*ms)
	offer.Ticket = offer.Ticket[:len(offer.Ticket)-1] // it has no flags
	reader.reader.AddSource(n.now, tr.Fetch, offer)
	tr.add()
	endsWithin(t, tr, time.Second)
}

// A check takes one datagram of the link, and a stripe of the disk.
func TestAReaderGetsNoMoreChecksThanItsChunksPayFor(t *testing.T) {
	n := newNetwork(1)
	source := n.add(lab, ms)
	ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, 4*blob.PieceSize, n.add(lab, ms).contact()))
	runs := append([]run{{0, pieceChunks, false}}, slices.Repeat([]run{{0, pieceChunks, true}}, 100)...)
	source.receive(sealedPull(ticket, 1, encode(pull{runs: runs})))
	if n.runFor(time.Second); source.server.BytesSent() != blob.PieceSize+ChunkSize {
		t.Errorf("it is sent %d bytes", source.server.BytesSent())
	}
}

// The source needs two milliseconds for each ask, as a busy machine does.
func TestAReaderThatRestsKeepsItsLinkFull(t *testing.T) {
	t.Parallel()
	const size = 4 * twoMB
	n := newNetwork(1)
	site := n.campus(lab)
	home, reader := site.add(lab), site.add(laptop)
	reader.naps, home.starved = true, 2*ms
	endsWithin(t, reader.get(size, home), floor(size, 0)*110/100)
}
