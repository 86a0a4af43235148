package datagram

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// withTunnels returns a socket that answers nothing by itself, and who has sent it what.
// It keeps off 127.0.0.1, where other tests' nodes may still be calling a port's last owner.
func withTunnels(t *testing.T) (*Socket, <-chan heard) {
	for {
		s, err := Listen(netip.MustParseAddrPort("127.92.0.9:0"))
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skip("this machine cannot listen there:", err)
		}
		if err != nil {
			t.Fatal(err)
		}
		if s.AddTunnels() != nil { // that TCP port is another's
			s.Close()
			continue
		}
		log, ended := make(chan heard, 4096), make(chan struct{})
		note := func(from netip.AddrPort, _ time.Duration, datagram []byte) {
			log <- heard{from: from, body: string(datagram)}
		}
		go func() { s.Serve(note, note); close(ended) }()
		t.Cleanup(func() { s.Close(); <-ended })
		return s, log
	}
}

// firewall returns an address that passes TCP on to a socket, and UDP only while it is open.
func firewall(t *testing.T, to *Socket, open *atomic.Bool) netip.AddrPort {
	front, _ := withTunnels(t) // to find a port that is free for both
	addr := front.Addr()
	front.Close()
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	udp, udpErr := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil || udpErr != nil {
		return firewall(t, to, open)
	}
	t.Cleanup(func() { tcp.Close(); udp.Close() })
	go func() {
		for in, err := tcp.Accept(); err == nil; in, err = tcp.Accept() {
			if out, err := net.Dial("tcp", to.Addr().String()); err == nil {
				go func() { io.Copy(out, in); out.Close() }()
				go func() { io.Copy(in, out); in.Close() }()
			}
		}
	}()
	go func() {
		var caller netip.AddrPort
		for buffer := make([]byte, 2000); ; {
			switch n, from, err := udp.ReadFromUDPAddrPort(buffer); {
			case err != nil:
				return
			case !open.Load():
			case from == to.Addr():
				udp.WriteToUDPAddrPort(buffer[:n], caller)
			default:
				caller = from
				udp.WriteToUDPAddrPort(buffer[:n], to.Addr())
			}
		}
	}()
	return addr
}

// sendUntil sends datagrams until one is heard that will do.
func sendUntil(t *testing.T, s *Socket, to netip.AddrPort, log <-chan heard, will func(heard) bool) heard {
	t.Helper()
	for giveUp := time.After(2 * time.Minute); ; {
		select {
		case got := <-log:
			if will(got) {
				return got
			}
		case <-time.After(50 * time.Millisecond):
			s.Send(to, []byte("hello"))
		case <-giveUp:
			t.Fatal("none came")
		}
	}
}

func TestDatagramsGoByTCPOnlyWhileNoUDPPasses(t *testing.T) {
	t.Parallel()
	var open atomic.Bool
	guest, guestLog := withTunnels(t)
	member, memberLog := withTunnels(t)
	front := firewall(t, member, &open)
	tunnelled := sendUntil(t, guest, front, memberLog, func(heard) bool { return true })
	if guest.Pongs() <= trialPings {
		t.Error("it counts only", guest.Pongs(), "pongs")
	}
	member.Send(tunnelled.from, []byte("welcome"))
	if got := sendUntil(t, guest, front, guestLog, func(heard) bool { return true }); got.from != front || got.body != "welcome" {
		t.Errorf("the answer is %+v", got)
	}
	open.Store(true)
	sendUntil(t, guest, front, memberLog, func(got heard) bool { return got.from == front })
}

// The pings of a trial take longer, all together, than any one of them may.
func TestATunnelOpensOverASlowLink(t *testing.T) {
	t.Parallel()
	guest, _ := withTunnels(t)
	far, err := net.Listen("tcp", "127.92.0.9:0")
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	arrived := make(chan heard, 1)
	go func() {
		conn, err := far.Accept()
		if err != nil {
			return
		}
		way := newTunnel(t.Context(), netip.AddrPort{}, netip.Addr{})
		way.run(conn, func(datagram []byte) {
			if len(datagram) == 0 {
				time.AfterFunc(1200*time.Millisecond, func() { way.send(nil) })
			} else if string(datagram) == "hello" && len(arrived) == 0 {
				arrived <- heard{}
			}
		})
	}()
	sendUntil(t, guest, far.Addr().(*net.TCPAddr).AddrPort(), arrived, func(heard) bool { return true })
}

func TestAPeerThatOnlyKeepsSilentIsNotTunnelledTo(t *testing.T) {
	t.Parallel()
	caller, _ := withTunnels(t)
	callee, log := withTunnels(t)
	began := time.Now()
	sendUntil(t, caller, callee.Addr(), log, func(got heard) bool {
		if got.from != caller.Addr() || got.body != "hello" {
			t.Fatalf("got %+v", got)
		}
		return time.Since(began) > 2*suspectAfter
	})
}

func TestStrangersHoldOnlySoManyTunnels(t *testing.T) {
	t.Parallel()
	s, _ := withTunnels(t)
	ended := make(chan bool, 2*maxAccepted)
	for range 2 * maxAccepted {
		conn, err := net.Dial("tcp", s.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go func() { io.Copy(io.Discard, conn); ended <- true }()
	}
	for range maxAccepted {
		select {
		case <-ended:
		case <-time.After(idleAfter / 2):
			t.Fatal("more are kept")
		}
	}
}

// greet calls from an address by TCP, and returns the connection with the address by which the callee knows it.
func greet(t *testing.T, from netip.AddrPort, to *Socket, log <-chan heard) (net.Conn, netip.AddrPort) {
	conn, err := (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(from)}).Dial("tcp", to.Addr().String())
	if err != nil {
		t.Skip("this machine cannot call from there:", err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.Write([]byte("\x00\x02hi"))
	return conn, (<-log).from
}

func TestAStrangersTunnelTakesNobodysAddress(t *testing.T) {
	t.Parallel()
	member, log := withTunnels(t)
	laptop, laptopLog := serve(t, "127.92.0.1:0")
	greet(t, laptop.Addr(), member, log)
	member.Send(laptop.Addr(), []byte("for the laptop"))
	select {
	case <-laptopLog:
	case <-time.After(idleAfter / 2):
		t.Error("the stranger has it")
	}
}

func TestOneStrangerCrowdsNoGuestOut(t *testing.T) {
	t.Parallel()
	member, log := withTunnels(t)
	guest, known := greet(t, netip.MustParseAddrPort("127.92.0.2:0"), member, log)
	for range maxAccepted {
		greet(t, netip.MustParseAddrPort("127.92.0.3:0"), member, log)
	}
	member.Send(known, []byte("still there"))
	if _, err := guest.Read(make([]byte, 1)); err != nil {
		t.Error(err)
	}
}

func TestATunnelWhosePathHasDiedIsDialledAnew(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.92.0.4:0")
	if err != nil {
		t.Skip(err)
	}
	defer listener.Close()
	calls := make(chan heard, 16)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			conn.Write(make([]byte, 2*(trialPings+1))) // it returns the trial's pings, and no more
			calls <- heard{}
		}
	}()
	guest, _ := withTunnels(t)
	to := listener.Addr().(*net.TCPAddr).AddrPort()
	sendUntil(t, guest, to, calls, func(heard) bool { return true })
	began := time.Now()
	if sendUntil(t, guest, to, calls, func(heard) bool { return true }); time.Since(began) > idleAfter*3/4 {
		t.Errorf("only after %v", time.Since(began))
	}
}

// tunnelsWithin reports whether anything that a socket sends gets past a firewall in a while. It calls meanwhile between tries.
func tunnelsWithin(t *testing.T, while time.Duration, s *Socket, meanwhile func()) bool {
	member, log := withTunnels(t)
	return tunnelsToWithin(t, while, s, member, log, meanwhile)
}

func tunnelsToWithin(t *testing.T, while time.Duration, s, member *Socket, log <-chan heard, meanwhile func()) bool {
	front, greeting := firewall(t, member, new(atomic.Bool)), "hello from "+t.Name()
	for began := time.Now(); time.Since(began) < while; {
		meanwhile()
		s.Send(front, []byte(greeting))
		time.Sleep(pingGap)
		for len(log) > 0 {
			if h := <-log; h.body == greeting { // a test beside this one may still be calling the port's last owner
				return true
			}
		}
	}
	return false
}

// Its peer is a lab that hears no UDP either, or is no lab. Else all labs could turn guest.
func TestALabThatHasBeenOnTheRingTriesNoTunnel(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *Socket) func(){
		"a deaf lab": func(_ *testing.T, s *Socket) func() { return s.BeLab },
		"a laptop":   hearsUDP,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab, _ := withTunnels(t)
			other, log := withTunnels(t)
			if lab.BeLab(); tunnelsToWithin(t, 3*suspectAfter, lab, other, log, prepare(t, other)) {
				t.Error("it has")
			}
		})
	}
}

func TestANeighboursUDPKeepsNobodyFromTCP(t *testing.T) {
	t.Parallel()
	guest, _ := withTunnels(t)
	neighbour, _ := withTunnels(t)
	if !tunnelsWithin(t, 2*time.Minute, guest, func() { neighbour.Send(guest.Addr(), []byte("hello")) }) {
		t.Error("it tries no tunnel")
	}
}

// The test above allows for a slow host. This one holds the node to the three seconds of docs/reference/protocol.md.
func TestANeighboursUDPDelaysNoTrialOfTCP(t *testing.T) {
	member, neighbour := netip.MustParseAddrPort("127.92.0.5:1"), netip.MustParseAddrPort("127.92.0.6:1")
	synctest.Test(t, func(t *testing.T) {
		ts := &tunnels{began: time.Now(), tried: map[netip.AddrPort]time.Time{}}
		for range 3*time.Second/pingGap + 2 {
			time.Sleep(pingGap)
			ts.heard(neighbour, []byte("hello"))
			ts.route(member)
		}
		if _, tried := ts.tried[member]; !tried {
			t.Error("it tries no tunnel")
		}
	})
}

// It may be a lab that is about to start.
func TestAnAddressThatTookNoCallIsSoonTriedAgain(t *testing.T) {
	t.Parallel()
	guest, _ := withTunnels(t)
	ts, lab := guest.tunnels, netip.MustParseAddrPort("127.92.0.7:1")
	var first time.Time
	for first.IsZero() {
		guest.Send(lab, []byte("hello"))
		time.Sleep(pingGap)
		ts.mu.Lock()
		if _, tried := ts.tried[lab]; tried {
			first = time.Now()
		}
		ts.mu.Unlock()
	}
	for ts.open.Load() > 0 {
		time.Sleep(pingGap)
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if !ts.mayTry(first.Add(trialTime), lab) {
		t.Error("it is not")
	}
}

// A node that has restarted taps at all its labs at once. The calls to those that have moved hang, and the live one comes last.
func TestTheLastOfManySilentAddressesIsTriedByTCPAtOnce(t *testing.T) {
	ts := &tunnels{dialled: map[netip.AddrPort]*tunnel{}, tried: map[netip.AddrPort]time.Time{}}
	for i := range byte(24) {
		lab := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 92, 1, i}), 1)
		if !ts.mayTry(time.Now(), lab) {
			t.Fatalf("address %d must wait for its trial", i+1)
		}
		ts.dialled[lab] = new(tunnel)
	}
}

// Its labs may start at any moment, so it has no pause between calls but that of a second after a refusal.
func TestAnAddressThatTookNoCallIsTriedAgainByTheNextDatagram(t *testing.T) {
	t.Parallel()
	guest, _ := withTunnels(t)
	ts, lab := guest.tunnels, netip.MustParseAddrPort("127.92.0.8:1")
	for guest.Send(lab, []byte("hello")); ts.open.Load() == 0; guest.Send(lab, []byte("hello")) {
		time.Sleep(pingGap)
	}
	for ts.open.Load() > 0 {
		time.Sleep(pingGap)
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if at, tried := ts.tried[lab]; tried {
		t.Errorf("it must wait for %v", retryAfter-time.Since(at))
	}
}

func TestOnlyAFewOfManyTunnelsThatAnswerAtOnceArePingedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := &tunnels{dialled: map[netip.AddrPort]*tunnel{}}
		for i := range byte(24) {
			lab := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 92, 1, i}), 1)
			ts.dialled[lab] = newTunnel(t.Context(), lab, lab.Addr())
		}
		for _, way := range ts.dialled {
			ts.notePong(way)
		}
		time.Sleep(2 * pingGap)
		pinged := 0
		for _, way := range ts.dialled {
			pinged += min(1, len(way.take()))
		}
		if pinged != maxTrials {
			t.Errorf("%d are", pinged)
		}
	})
}

func TestOtherTunnelsArePingedOnOnceTheFirstFewStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := &tunnels{dialled: map[netip.AddrPort]*tunnel{}}
		var last *tunnel
		for i := range byte(maxTrials + 1) {
			lab := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 92, 1, i}), 1)
			last = newTunnel(t.Context(), lab, lab.Addr())
			ts.dialled[lab] = last
			ts.notePong(last)
		}
		if time.Sleep(time.Second); len(last.take()) == 0 {
			t.Error("it still waits for the others")
		}
	})
}

// Here the neighbour is a peer, which is called and answers.
// onAnIsland returns a stranded socket that keeps talking to a neighbour.
func onAnIsland(t *testing.T) (guest, neighbour *Socket, neighboursLog <-chan heard) {
	guest, _ = withTunnels(t)
	neighbour, neighboursLog = withTunnels(t)
	guest.SetStranded(true)
	var chat sync.WaitGroup
	t.Cleanup(chat.Wait)
	chat.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			guest.Send(neighbour.Addr(), []byte("hello"))
			neighbour.Send(guest.Addr(), []byte("welcome"))
		}
	})
	return guest, neighbour, neighboursLog
}

func TestAnIslandReturnsToUDPOnceNobodyBeyondAnswers(t *testing.T) {
	t.Parallel()
	guest, neighbour, neighboursLog := onAnIsland(t)
	member, log := withTunnels(t)
	sendUntil(t, guest, firewall(t, member, new(atomic.Bool)), log, func(heard) bool { return true })
	sendUntil(t, guest, neighbour.Addr(), neighboursLog, func(got heard) bool { return got.from != guest.Addr() })
	member.Close()
	inARow := 0
	sendUntil(t, guest, neighbour.Addr(), neighboursLog, func(got heard) bool {
		if inARow++; got.from != guest.Addr() {
			inARow = 0
		}
		return inARow > 20
	})
}

func TestAPeerOnTheSameLANKeepsNobodyFromTCP(t *testing.T) {
	t.Parallel()
	var open atomic.Bool
	guest, _, _ := onAnIsland(t)
	member, log := withTunnels(t)
	front := firewall(t, member, &open)
	first := sendUntil(t, guest, front, log, func(heard) bool { return true })

	guest.SetStranded(false) // it now hears labs through the tunnel
	until := time.Now().Add(suspectAfter)
	sendUntil(t, guest, front, log, func(got heard) bool { return got.from == first.from && time.Now().After(until) })
	open.Store(true)
	sendUntil(t, guest, front, log, func(got heard) bool { return got.from == front })
}

func TestOnePeerWithoutUDPTakesNoSoundNodeToTCP(t *testing.T) {
	t.Parallel()
	node, _ := withTunnels(t)
	neighbour, _ := withTunnels(t)
	if tunnelsWithin(t, 3*suspectAfter, node, func() {
		node.Send(neighbour.Addr(), []byte("hello"))
		neighbour.Send(node.Addr(), []byte("welcome"))
	}) {
		t.Error("it has given UDP up")
	}
}

func TestATunnelThatIsAnsweredIsNotPinged(t *testing.T) {
	s, to := new(Socket), netip.MustParseAddrPort("127.92.0.5:1")
	udp, _ := serve(t, "127.0.0.1:0")
	s.system = udp.system
	synctest.Test(t, func(t *testing.T) {
		way := newTunnel(t.Context(), to, to.Addr())
		way.pongs = trialPings + 1
		s.tunnels = &tunnels{socket: s, began: time.Now(), hasNoUDP: true, dialled: map[netip.AddrPort]*tunnel{to: way}}
		s.tunnels.open.Add(1)
		for range 10 {
			if s.Send(to, []byte("m")); string(way.take()) != "\x00\x01m" {
				t.Fatal("it is pinged")
			}
			way.answered.Store(true)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestMessagesOvertakeBodiesAndStaleBodiesAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tunnel := newTunnel(t.Context(), netip.AddrPort{}, netip.Addr{})
		tunnel.send([]byte("\x80stale"))
		time.Sleep(staleAfter)
		tunnel.send([]byte("\x80b"))
		tunnel.send([]byte("m"))
		if got := string(tunnel.take()); got != "\x00\x01m\x00\x02\x80b" {
			t.Errorf("it writes %q", got)
		}
	})
}

func TestTinyFramesAreReadNoFasterThanTheyCanBeJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := &tunnels{deliver: func(netip.AddrPort, []byte) {}}
		takes := func(size int) time.Duration {
			began, way, frame := time.Now(), newTunnel(t.Context(), netip.AddrPort{}, netip.Addr{}), make([]byte, size)
			for range 60_000 {
				ts.answer(way, frame)
			}
			return time.Since(began)
		}
		if bodies, tiny := takes(1000), takes(1); bodies > 0 || tiny < 2*time.Second {
			t.Errorf("bodies take %v, and tiny frames %v", bodies, tiny)
		}
	})
}

// The contract makes such a lab a guest. TestALabThatHasBeenOnTheRingTriesNoTunnel must give way once labs can tell its case from that.
func TestALabThatLosesUDPReachesMembersByTCP(t *testing.T) {
	t.Parallel()
	lab, _ := withTunnels(t)
	other, log := withTunnels(t)
	lab.BeLab()
	other.BeLab()
	if !tunnelsToWithin(t, 9*time.Second, lab, other, log, hearsUDP(t, other)) {
		t.Error("it tries no tunnel")
	}
}

// hearsUDP returns a function that has a socket hear an answer.
func hearsUDP(t *testing.T, s *Socket) func() {
	neighbour, _ := withTunnels(t)
	return func() {
		s.Send(neighbour.Addr(), []byte("hello"))
		neighbour.Send(s.Addr(), []byte("welcome"))
	}
}
