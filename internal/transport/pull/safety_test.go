package pull

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/congestion"
	"driftwood/internal/wire"
)

// TestBodiesSurviveAHostileNetwork loses, repeats, delays and damages datagrams. Every byte that is
// delivered is compared, and no nonce may stand for two different datagrams.
func TestBodiesSurviveAHostileNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		n := newNetwork(seed)
		reader, a, b := n.add(laptop, 0), n.add(laptop, 5*ms), n.add(laptop/4, 30*ms)
		seen := map[string][]byte{}
		n.tamper = func(_, to *node, datagram []byte) int {
			nonce := string(datagram[:headerSize])
			if before, ok := seen[nonce]; ok && !bytes.Equal(before, datagram) || len(datagram) > peer.MaxDatagram {
				t.Fatalf("seed %d: a nonce was used twice, or a datagram has %d bytes", seed, len(datagram))
			}
			seen[nonce] = bytes.Clone(datagram)
			switch n.random.IntN(30) {
			case 0:
				return 0
			case 1:
				return 2
			case 2:
				datagram[n.random.IntN(len(datagram))] ^= 1 << n.random.IntN(8)
			case 3:
				n.after(time.Duration(n.random.IntN(100))*ms, func() { to.receive(datagram) })
				return 0
			}
			return 1
		}
		sizes := []int{1, ChunkSize, ChunkSize + 1, blob.PieceSize, 1 + n.random.IntN(twoMB/2)}
		classes := map[int]traffic.Class{int(seed % 8): traffic.Background}
		var transfers []*transfer
		for i, size := range sizes {
			transfers = append(transfers, reader.start(size, classes[i], []*node{a, b}[:1+seed%2]...))
		}
		for _, tr := range transfers {
			if !tr.wait().whole() {
				t.Errorf("seed %d: got %d of %d bytes", seed, tr.got, tr.size)
			}
		}
		n.runFor(2 * uploadIdle)
		if left := len(a.server.uploads) + len(b.server.uploads) + len(reader.reader.streams); left > 0 {
			t.Errorf("seed %d: %d uploads and streams were left behind", seed, left)
		}
	}
}

func TestAnySingleLossCostsAtMostOneMoreTrip(t *testing.T) {
	t.Parallel()
	const size = 5 * ChunkSize
	for victim := range 8 {
		n := newNetwork(1)
		reader, source := n.add(laptop, 0), n.add(laptop, 40*ms)
		count := 0
		n.tamper = func(_, _ *node, _ []byte) int {
			if count++; count == victim+1 {
				return 0
			}
			return 1
		}
		endsWithin(t, reader.get(size, source), 2*40*ms+30*ms)
	}
}

func TestAHopelessFetchFailsPromptly(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil func(*node)
		limit time.Duration
	}{
		"silence": {func(h *node) { h.gone = true }, 1300 * ms},
		"refusal": {func(h *node) { h.diskBad = true }, 250 * ms},
	} {
		n := newNetwork(1)
		reader, source := n.add(laptop, 0), n.add(laptop, 40*ms)
		n.after(100*ms, func() { c.spoil(source) })
		tr := reader.get(twoMB, source)
		if !tr.wait().Stalled() || tr.took > c.limit || tr.Shares()[0].Fault == NoFault {
			t.Errorf("%s: stalled %v after %v, shares %v", name, tr.Stalled(), tr.took, tr.Shares())
		}
	}
}

func TestASlowCallerHoldsTheFetchBackWithoutFailingIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(lab, 0), n.add(lab, 2*ms)
	tr := reader.get(blob.MaxSize, source)
	tr.paused = true
	n.runFor(5 * time.Second)
	if held := reader.reader.BytesReceived(); held > 6<<20 {
		t.Errorf("%d bytes wait for the caller", held)
	}
	tr.paused = false
	if tr.drain(); !tr.wait().whole() {
		t.Errorf("got only %d bytes", tr.got)
	}
}

func TestReplayedPullsSendNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 10*ms)
	var pulls [][]byte
	n.tamper = func(from, _ *node, datagram []byte) int {
		if from == reader {
			pulls = append(pulls, datagram)
		}
		return 1
	}
	ticket := source.server.Grant(n.now, blob.Key{}, twoMB, reader.contact())
	for range 2 { // a ticket may be used again
		tr := reader.get(twoMB)
		reader.reader.AddSource(n.now, tr.Fetch, Source{Addr: source.addr, Ticket: ticket, RTT: 10 * ms})
		endsWithin(t, tr, time.Second)
		n.runFor(2 * uploadIdle)
	}
	n.bytes = 0
	for _, pull := range pulls {
		source.receive(pull)
	}
	if n.runFor(time.Second); n.bytes > 0 {
		t.Errorf("%d replayed pulls drew %d bytes", len(pulls), n.bytes)
	}
}

func TestATicketServesOnlyItsReadersAddressAndOnlyForAWhile(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, thief, source := n.add(laptop, 0), n.add(laptop, 0), n.add(laptop, 10*ms)
	ticket := source.server.Grant(n.now, blob.Key{}, 1000, reader.contact())
	for _, h := range []*node{thief, reader} {
		tr := h.get(1000)
		h.reader.AddSource(n.now, tr.Fetch, Source{Addr: source.addr, Ticket: ticket, RTT: 10 * ms})
		if tr.wait().got > 0 {
			t.Errorf("%v got the body at %v", h.addr, n.now)
		}
		n.runFor(ticketLife)
	}
}

func TestTheServersTablesAreBounded(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 0)
	for range maxUploads + 10 {
		ticket, _ := parseTicket(source.server.Grant(0, blob.Key{}, blob.MaxSize, n.add(laptop, 0).contact()))
		source.server.Receive(0, 0, sealedPull(ticket, 1, encode(pull{runs: []run{{0, 9000, false}, {0, 9000, false}}})))
	}
	for i := range 2 * maxGrants {
		source.server.Grant(0, blob.Key{}, 1, peer.Identity{Contact: peer.Contact{ID: ring.ID(i), Addr: reader.addr}})
	}
	s := source.server
	if len(s.grants) > maxGrants || len(s.accounts) > maxGrants || len(s.uploads) != maxUploads || s.uploads[0].chunksWaiting > 2*congestion.MaxWindow {
		t.Errorf("%d grants, %d uploads, %d chunks waiting", len(s.grants), len(s.uploads), s.uploads[0].chunksWaiting)
	}
	if s.grants[s.uploads[0].grant.name] == nil {
		t.Error("a grant was forgotten while in use")
	}
}

func TestEndingUploadsAtOnceDoesNotLiftTheirLimit(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 0)
	source.diskTime = time.Minute
	for range 2 * maxUploadsEach {
		ticket, _ := parseTicket(source.server.Grant(n.now, blob.Key{}, 1, peer.Identity{Contact: peer.Contact{Addr: reader.addr}}))
		source.receive(sealedPull(ticket, 1, encode(pull{runs: []run{{0, 1, false}}})))
		source.receive(sealedPull(ticket, 2, encode(pull{done: true})))
		n.runFor(10 * ms)
	}
	if opened := source.server.BytesSent(); opened != maxUploadsEach {
		t.Errorf("%d bodies are being opened, want %d", opened, maxUploadsEach)
	}
	if n.runFor(2 * time.Minute); len(source.server.uploads) > 0 {
		t.Errorf("%d uploads were left behind", len(source.server.uploads))
	}
}

func encode(p pull) (w wire.Writer) {
	p.write(&w)
	return w
}

func sealedPull(t ticket, number uint32, plain []byte) []byte {
	w := wire.Writer(header{kindPull, 1, number}.append(nil))
	w.U64(t.name)
	return new(newSealer(t.secret)).seal(append(w, plain...), pullClear)
}

// FuzzServer plays a stranger, and a reader with a good ticket and bad intentions.
func FuzzServer(f *testing.F) {
	f.Add([]byte(encode(pull{runs: []run{{0, 3, false}}})), []byte(encode(pull{arrived: 2, firstAsk: 2, runs: []run{{2, 9, false}}})))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n := newNetwork(1)
		reader, source := n.add(laptop, 0), n.add(laptop, 0)
		answered := map[string]bool{}
		n.tamper = func(_, _ *node, datagram []byte) int {
			if answered[string(datagram[:headerSize])] && datagram[0] == kindData {
				t.Fatal("an ask was answered twice")
			}
			answered[string(datagram[:headerSize])] = true
			return 0
		}
		ticket, _ := parseTicket(source.server.Grant(0, blob.Key{}, 20*ChunkSize+1, reader.contact()))
		source.receive(first)
		source.receive(sealedPull(ticket, 1, first))
		source.receive(sealedPull(ticket, 2, second))
		n.runFor(time.Second)
	})
}

// FuzzReader plays a stranger, and a source that answers with nonsense.
func FuzzReader(f *testing.F) {
	f.Add(uint8(kindData), uint32(1), data{chunk: 1, bytes: content[:ChunkSize]}.append(nil))
	f.Fuzz(func(t *testing.T, kind uint8, number uint32, plain []byte) {
		r, granted := NewReader(func(netip.AddrPort, []byte) {}, 0), ticket{rate: 1000, pieces: 1}
		fetch := r.Start(0, 2*ChunkSize+1, traffic.Client, func() {})
		r.AddSource(0, fetch, Source{Ticket: granted.bytes(), RTT: ms})
		r.AddSource(0, fetch, Source{Ticket: plain, RTT: ms})
		r.Tick(0)
		r.Receive(ms, 0, plain, peer.MaxDatagram)
		r.Receive(ms, 0, new(newSealer(granted.secret)).seal(append(header{kind, fetch.streams[0].id, number}.append(nil), plain...), headerSize), peer.MaxDatagram)
		for now := ms; r.Deadline() != peer.Never; now += 50 * ms {
			if r.Tick(now); now > 5*time.Second {
				t.Fatal("the fetch neither ends nor stalls")
			}
		}
		if fetch.Take() != nil {
			t.Fatal("one datagram made a block of three chunks")
		}
	})
}

func TestADripDoesNotKeepAFetchAlive(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{200 * ms, 900 * ms} {
		n := newNetwork(1)
		reader, source := n.add(laptop, 0), n.add(laptop, 40*ms)
		var next peer.Time
		n.tamper = func(from, to *node, datagram []byte) int {
			if from != source {
				return 1
			}
			next = max(next+gap, n.now)
			n.after(next-n.now, func() { to.receive(datagram) })
			return 0
		}
		tr := reader.get(twoMB, source)
		if n.runFor(6 * time.Second); !tr.Stalled() {
			t.Errorf("at a datagram every %v, the fetch still runs with %d pieces missing", gap, tr.missing)
		}
	}
}

func TestACrowdOnTheReadersOwnSlowLinkIsNoDrip(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 60*ms)
	reader.reader = NewReader(reader.Send, 100_000)
	var transfers []*transfer
	for range 16 {
		transfers = append(transfers, reader.get(200_000, source))
	}
	for i, tr := range transfers {
		if !tr.wait().whole() {
			t.Errorf("fetch %d was given up after %v", i, tr.took)
		}
	}
}

func TestOneMemberCannotTakeAllOfASourcesUploads(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	greedy, reader, source := n.add(laptop, 0), n.add(laptop, 0), n.add(laptop, 0)
	for range maxUploads {
		atAnyPort := peer.Contact{ID: greedy.contact().ID, Addr: n.add(laptop, 0).addr}
		ticket, _ := parseTicket(source.server.Grant(0, blob.Key{}, 1, peer.Identity{Contact: atAnyPort}))
		source.server.Receive(0, 0, sealedPull(ticket, 1, encode(pull{})))
	}
	if !reader.get(1000, source).wait().whole() {
		t.Error("another member was refused")
	}
}

func TestAFewMembersCannotTakeAllOfASourcesUploads(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(laptop, 0), n.add(laptop, 0)
	for range maxUploads / maxUploadsEach {
		greedy := n.add(laptop, 0)
		for range maxUploadsEach {
			ticket, _ := parseTicket(source.server.Grant(0, blob.Key{}, 1, greedy.contact()))
			source.server.Receive(0, 0, sealedPull(ticket, 1, encode(pull{})))
		}
	}
	if !reader.get(1000, source).wait().whole() {
		t.Error("another member was refused")
	}
}

// Three readers keep as many uploads open as they may, and begin another for each that is refused.
func TestAFewReadersCannotKeepAllOfASourcesBodiesOpen(t *testing.T) {
	t.Parallel()
	const short, most = 224, 256
	n := newNetwork(1)
	source := n.add(laptop, 0)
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
	readers := []*node{n.add(laptop, 0), n.add(laptop, 0), n.add(laptop, 0)}
	tickets := make([]ticket, len(readers)*maxUploadsEach)
	for round := range uint32(6) {
		for i := range tickets {
			if g := s.grants[tickets[i].name]; g == nil || g.closed {
				tickets[i], _ = parseTicket(s.Grant(n.now, blob.Key{}, 20_000, readers[i%len(readers)].contact()))
			}
			source.receive(sealedPull(tickets[i], 1+round, encode(pull{runs: []run{{0, 1, false}}})))
			n.runFor(2 * ms)
		}
		if round > 0 && open() >= most {
			t.Fatalf("%d bodies are open", open())
		}
	}
	if !n.add(laptop, 0).get(1000, source).wait().whole() {
		t.Error("another member was refused")
	}
}

// The time that a datagram has waited is by the wall clock, and is read before this one, so arrivals can seem to go backwards.
func TestArrivalsOutOfTimeDoNotStopAFetch(t *testing.T) {
	t.Parallel()
	n := newNetwork(1)
	reader, source := n.add(lab, 0), n.add(lab, ms)
	tr := reader.get(twoMB, source)
	n.runFor(5 * ms)
	for range 100 {
		tr.streams[0].heard(n.now-time.Second, n.now, 1, 0)
		n.runFor(ms)
	}
	if n.runFor(time.Minute); !tr.whole() {
		t.Errorf("it has %d bytes, and has stalled: %v", tr.got, tr.Stalled())
	}
}
