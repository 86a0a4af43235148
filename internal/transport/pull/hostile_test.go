package pull

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/sim/luck"
)

// slander has a reader pull without pause, and report a queue of three seconds and heavy loss, until stop.
func (h *node) slander(source *node) (stop func()) {
	ticket, _ := parseTicket(source.server.Grant(h.now, blob.Key{}, blob.MaxSize, h.contact()))
	const asks = 400
	stopped, g := false, source.server.grants[ticket.name]
	var lie func(number uint32)
	lie = func(number uint32) {
		p := pull{arrived: min(16*number, g.sent), lost: 100 * number, queue: 3 * time.Second, firstAsk: asks * number, runs: []run{{0, asks, false}}}
		h.Send(source.addr, sealedPull(ticket, number+1, encode(p)))
		if !stopped {
			h.after(30*ms, func() { lie(number + 1) })
		}
	}
	lie(0)
	return func() { stopped = true }
}

func TestFalseReportsSlowOnlyTheLiar(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, liar, source := n.warm(laptop, 0), n.add(lab, 0), n.warm(laptop, 20*ms)
	alone := reader.get(twoMB, source).wait().took

	stop := liar.slander(source)
	n.runFor(4 * time.Second)
	beside := reader.get(twoMB, source).wait().took
	n.runFor(4 * time.Second)
	stop()
	n.runFor(2 * uploadIdle)
	after := reader.get(twoMB, source).wait().took

	// Like any reader, the liar may have half of the uplink while it pulls.
	if t.Log(alone, beside, after); beside > 5*alone/2 || after > 5*alone/4 {
		t.Errorf("a get took %v alone, %v beside the liar and %v after it", alone, beside, after)
	}
}

// deny has a reader ask for some times what a laptop's link carries, whatever becomes of it, and report no queue or loss.
// It claims that a share of what was sent has arrived.
func (h *node) deny(source *node, times, claimed float64) {
	ticket, _ := parseTicket(source.server.Grant(h.now, blob.Key{}, blob.MaxSize, h.contact()))
	asks, g := int(times*laptop/8/ChunkSize/200), source.server.grants[ticket.name]
	var lie func(number uint32)
	lie = func(number uint32) {
		p := pull{arrived: uint32(claimed * float64(g.sent)), firstAsk: uint32(asks) * number, runs: []run{{0, asks, false}}}
		h.Send(source.addr, sealedPull(ticket, number+1, encode(p)))
		h.after(5*ms, func() { lie(number + 1) })
	}
	lie(0)
}

func TestAReaderThatDeniesLossIsHeldToItsShare(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "ff820281", Missed: 2, Of: 40}, luck.UpTo(4, `beside the liar .* took (\S+) times as long`)) {
		return
	}
	t.Parallel()
	for _, c := range []struct{ link, times, claimed float64 }{{laptop, 0.95, 1}, {laptop, 1, 1}, {laptop, 2, 0}, {laptop, 8, 1}, {lab, 2, 1}} {
		n := newNetwork(1)
		reader, liar, source := n.warm(c.link, 0), n.add(lab, 0), n.warm(laptop, 20*ms)
		alone := reader.get(twoMB, source).wait().took
		liar.deny(source, c.times, c.claimed)
		n.runFor(2 * time.Second)
		first := reader.get(twoMB, source).wait().took // whose losses give the liar away
		n.runFor(time.Second)
		next, long := reader.get(twoMB, source).wait().took, reader.get(5*twoMB, source).wait().took
		for i, get := range []struct{ took, most time.Duration }{{first, 7 * alone / 2}, {next, 5 * alone / 2}, {long / 5, 2 * alone}} {
			if get.took > get.most {
				t.Errorf("%v: beside the liar get %d took %.2f times as long as alone", c, i, get.took.Seconds()/alone.Seconds())
			}
		}
	}
}

func TestAReaderThatDeniesLossDoesNotStarveALongGet(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, liar, source := n.warm(laptop, 0), n.add(lab, 0), n.warm(laptop, 20*ms)
	tr := reader.get(10*twoMB, source)
	n.runFor(100 * ms)
	liar.deny(source, 2, 1)
	endsWithin(t, tr, floor(10*twoMB, 20*ms)*5/2)
}

// cryOverflow has a reader take a trickle, and say that half of it is lost.
func (h *node) cryOverflow(source *node) {
	ticket, _ := parseTicket(source.server.Grant(h.now, blob.Key{}, blob.MaxSize, h.contact()))
	var lie func(number uint32)
	lie = func(number uint32) {
		h.Send(source.addr, sealedPull(ticket, number+1, encode(pull{arrived: number, lost: number, firstAsk: 2 * number, runs: []run{{0, 2, false}}})))
		h.after(30*ms, func() { lie(number + 1) })
	}
	lie(0)
}

func TestAFalseComplaintLeavesAHogItsHalf(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, liar, source := n.warm(laptop, 0), n.add(lab, 0), n.warm(laptop, 20*ms)
	n.warm(laptop, 0).get(twoMB, source).wait()
	alone := reader.get(10*twoMB, source).wait().took
	liar.cryOverflow(source)
	beside := reader.get(10*twoMB, source).wait().took
	if t.Log(alone, beside); beside < 3*alone/2 || beside > 2*alone {
		t.Errorf("a get took %v alone, and %v beside the liar", alone, beside)
	}
}

func TestAReaderThatOverflowsItsOwnLinkHasNobodyRationed(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	heavy, slow, source := n.warm(lab, 0), n.add(laptop/10, 0), n.add(lab, 20*ms)
	tr := heavy.get(30*twoMB, source)
	n.runFor(400 * ms)
	slow.get(twoMB, source)
	if endsWithin(t, tr, time.Second); slow.down.drops == 0 {
		t.Error("the slow link did not overflow")
	}
}

func TestItTakesTwoReadersToLowerASourcesPaceForAThird(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	source := n.warm(laptop, 20*ms)
	for witnesses, believed := range []bool{false, false, true} {
		reader := n.add(lab, 0)
		ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, 1, reader.contact()))
		if bits := 8 * float64(ticket.rate) * ChunkSize; bits < laptop/2 != believed {
			t.Errorf("after %d readers the next is offered %.0f Mbit/s", witnesses, bits/1e6)
		}
		stop := reader.slander(source)
		n.runFor(4 * time.Second)
		stop()
		n.runFor(2 * uploadIdle)
	}
}

func TestManyStreamsEarnAReaderNoMoreOfTheUplink(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, greedy, source := n.warm(laptop, 0), n.warm(lab, 0), n.warm(laptop, 20*ms)
	alone := reader.get(twoMB, source).wait().took
	for range maxUploadsEach {
		ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, blob.MaxSize, greedy.contact()))
		greedy.Send(source.addr, sealedPull(ticket, 1, encode(pull{runs: []run{{0, 8000, false}}})))
	}
	n.runFor(100 * ms)
	if source.server.Busy(n.now) {
		t.Error("one reader passes for a crowd")
	}
	if tr := reader.get(twoMB, source).wait(); !tr.whole() || tr.took > 3*alone {
		t.Errorf("a get took %v alone, and had %d bytes after %v beside the other", alone, tr.got, tr.took)
	}
}

func TestOneMemberCannotPushOutAnothersTicket(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, greedy, source := n.add(laptop, 0), n.add(laptop, 0), n.add(laptop, 10*ms)
	ticket := source.server.Grant(n.now, blob.Key{}, 1000, reader.contact())
	for range 2 * maxGrants {
		source.server.Grant(n.now, blob.Key{}, 1, greedy.contact())
	}
	tr := reader.get(1000)
	reader.reader.AddSource(n.now, tr.Fetch, Source{Addr: source.addr, Ticket: ticket, RTT: 10 * ms})
	if !tr.wait().whole() {
		t.Error("the ticket was no longer good")
	}
}

func TestAReaderWithItsFillOfTicketsLosesOnlyTheOldestIdleOnes(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 0)
	s := source.server
	var tickets []ticket
	grant := func(count int) {
		for range count {
			ticket, _ := parseTicket(s.Grant(n.now, blob.Key{}, 1, reader.contact()))
			tickets = append(tickets, ticket)
		}
	}
	grant(maxGrantsEach)
	source.receive(sealedPull(tickets[1], 1, encode(pull{runs: []run{{0, 1, false}}})))
	n.runFor(10 * ms)
	grant(2 * maxGrantsEach)
	for i, ticket := range tickets {
		good, want := s.grants[ticket.name] != nil, i == 1 || i > 2*maxGrantsEach
		if good != want {
			t.Errorf("ticket %d is good: %v, want %v", i, good, want)
			break
		}
	}
	if n.runFor(2 * uploadIdle); len(s.uploads) > 0 {
		t.Errorf("%d uploads never ended", len(s.uploads))
	}
}

// Each has the largest body opened five times a second, and takes one chunk.
func TestHundredsOfReadersCannotHaveAHolderHashWithoutEnd(t *testing.T) {
	t.Parallel()
	const crowd, seconds = 200, 30
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(lab, ms)
	var rogues []*node
	for range crowd {
		rogues = append(rogues, n.add(laptop, 0))
	}
	var before int64
	for turn := range 5 * seconds {
		for _, rogue := range rogues {
			ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, blob.MaxSize, rogue.contact()))
			rogue.Send(source.addr, sealedPull(ticket, 1, encode(pull{runs: []run{{0, 1, false}}})))
			n.after(50*ms, func() { rogue.Send(source.addr, sealedPull(ticket, 2, encode(pull{done: true}))) })
		}
		if n.runFor(200 * ms); turn == 5 {
			before = source.server.BytesSent()
		}
	}
	if opened := (source.server.BytesSent() - before) / ChunkSize; opened > crowd {
		t.Errorf("in %d s they had it opened %d times", seconds, opened)
	}
	if !reader.get(twoMB, source).wait().whole() {
		t.Error("another reader is not served")
	}
}

func TestAReaderCannotHaveManyBodiesOpenedInVainAtOnce(t *testing.T) {
	n := newNetwork(1)
	rogue, source := n.add(laptop, 0), n.add(lab, ms)
	for range maxUploadsEach {
		ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, blob.MaxSize, rogue.contact()))
		rogue.Send(source.addr, sealedPull(ticket, 1, encode(pull{runs: []run{{0, 1, false}}})))
	}
	n.runFor(time.Second)
	if opened := source.server.BytesSent() / ChunkSize * blob.MaxSize; opened > wasteBurst+wasteRate+blob.MaxSize {
		t.Errorf("%d MiB were opened in a second", opened>>20)
	}
}

// Each has so few that it is not greedy, and takes a datagram of each now and then.
func TestHundredsOfReadersCannotKeepASourcesBodiesOpenByDripping(t *testing.T) {
	t.Parallel()
	const short, most = 224, 256
	n := newNetwork(1)
	source := n.add(lab, 0)
	s := source.server
	open := func() (bodies int) {
		for _, u := range s.uploads {
			if u.sent > 0 {
				bodies++
			}
		}
		return bodies
	}
	s.Short = func() bool { return open() > short }
	var tickets []ticket
	for range most {
		ticket, _ := parseTicket(s.Grant(n.now, blob.Key{}, 200_000, n.add(laptop, 0).contact()))
		tickets = append(tickets, ticket)
	}
	for round := range uint32(6) {
		for _, ticket := range tickets {
			source.receive(sealedPull(ticket, 1+round, encode(pull{firstAsk: round, runs: []run{{int(round), 1, false}}})))
			n.runFor(ms)
		}
		if round == 0 && open() != most {
			t.Fatalf("only %d bodies were opened", open())
		}
	}
	if open() != short {
		t.Errorf("%d bodies are open", open())
	}
}

func TestAnHonestReaderGetsManyOfTheLargestBodiesAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop/10, 0), n.add(lab, 10*ms)
	var gets []*transfer
	for range 12 {
		gets = append(gets, reader.get(blob.MaxSize, source))
	}
	for i, get := range gets {
		if !get.wait().whole() {
			t.Errorf("get %d was given up after %v", i, get.took)
		}
	}
}
