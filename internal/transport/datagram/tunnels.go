package datagram

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/peer"
)

// A node that hears no UDP reaches others through tunnels to their TCP port of the same number. To them it is a guest behind a NAT.
//
// It takes that way only on positive evidence. After each ping that a tunnel returns, it asks for an echo by UDP, and gives UDP up only if
// many bring none. So peers that are dead, paused or cut off change nothing. Any datagram by UDP ends the tunnels,
// if it comes from where this node has sent one. island.go has the one exception.
const (
	// These start the two datagrams of an echo, whose rest is the tunnel's nonce. The request is also a tunnel's first datagram.
	echoRequest, echoReply = 0x7e, 0x7d
	// witness, alone in a frame, asks for a lab's word and gives it. A lab gives it if it has heard UDP within witnessLife, which is since the asker last did.
	witness, witnessLife = 0x7c, 2 * time.Second

	// suspectAfter is how long nothing may come by UDP, after something was sent, before a tunnel is tried.
	suspectAfter = 3 * time.Second
	// A trial is so many pings, so far apart, each returned within trialTime. No address that took the call has a second within retryAfter.
	trialPings, pingGap, trialTime, retryAfter = 8, 100 * time.Millisecond, 8 * time.Second, 20 * time.Second
	// A tunnel in use looks every echoEvery whether UDP has come back. It is pinged only if nothing has come through it for suspectAfter
	// since something was sent, for no ceiling counts pings, and is dialled anew if that takes over pingTime.
	echoEvery, pingTime = 5 * time.Second, 5 * time.Second
	// An address that took no call may be a lab that is about to start, and the only way in for a node without UDP.
	// So the next datagram calls it again, but no sooner than redialAfter.
	dialTime, redialAfter = 3 * time.Second, time.Second

	// A trial that has returned no ping for so long keeps no other waiting.
	stalledAfter = 5 * pingGap

	// Only the maxTrials tunnels that answer first are pinged on. Beyond the other two, the idlest of the host with the most makes way.
	maxTrials, maxDialled, maxAccepted = 6, 128, 256

	// A frame of three bytes costs as much to judge as a datagram, and anybody can send them. So all callers together are read
	// one small frame in each smallGap, after a burst. Each waits for one turn at a time, so a flood leaves every tunnel its share.
	smallFrame, smallGap, smallBurst = 512, 50 * time.Microsecond, 100 * time.Millisecond
)

type nonce [8]byte

func isWitness(datagram []byte) bool { return len(datagram) == 1 && datagram[0] == witness }

func newStandIn() netip.AddrPort {
	addr := peer.StandIns.Addr().As16()
	rand.Read(addr[8:])
	return netip.AddrPortFrom(netip.AddrFrom16(addr), 1)
}

// called is the addresses that were lately sent to, by their hashes. One may push out another.
type called [1024]atomic.Uint64

var calledSeed = maphash.MakeSeed()

func (c *called) add(addr netip.AddrPort) {
	hash := maphash.Comparable(calledSeed, addr)
	c[hash%uint64(len(c))].Store(hash)
}

func (c *called) has(addr netip.AddrPort) bool {
	hash := maphash.Comparable(calledSeed, addr)
	return c[hash%uint64(len(c))].Load() == hash
}

type tunnels struct {
	socket   *Socket
	listener net.Listener // nil if the port is taken
	deliver  func(from netip.AddrPort, datagram []byte)
	ctx      context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup

	began      time.Time
	silentFrom atomic.Int64 // the first send since UDP was last heard, after began, or zero
	heardAt    atomic.Int64 // when that was, likewise
	open       atomic.Int64 // all the tunnels, for a look without the lock
	pongs      atomic.Int64
	called     called
	island     island

	mu                sync.Mutex
	dialled, accepted map[netip.AddrPort]*tunnel
	bypasses          map[netip.AddrPort]*tunnel
	tried             map[netip.AddrPort]time.Time
	smallAt           time.Time // the last turn that a small frame was given
	hasNoUDP          bool
	isLab             bool // see BeLab
}

// AddTunnels lets datagrams go by TCP where UDP does not pass. Call it before the socket is used.
// After an error this node can still reach others so, but they cannot reach it.
func (s *Socket) AddTunnels() (err error) {
	ts := &tunnels{socket: s, began: time.Now(), dialled: map[netip.AddrPort]*tunnel{}, accepted: map[netip.AddrPort]*tunnel{}, tried: map[netip.AddrPort]time.Time{}}
	ts.heardAt.Store(int64(-witnessLife))
	ts.ctx, ts.stop = context.WithCancel(context.Background())
	ts.island.firstCalls, ts.bypasses = map[netip.AddrPort]time.Time{}, map[netip.AddrPort]*tunnel{}
	s.tunnels = ts
	ts.listener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(ts.ctx, "tcp", s.Addr().String())
	return err
}

// BeLab is for a lab machine on the ring. Labs that all lost UDP together would all turn guest, and forget each other.
// So from now on it gives UDP up only on the word of another lab that still hears some, and gives others that word.
func (s *Socket) BeLab() {
	s.tunnels.mu.Lock()
	defer s.tunnels.mu.Unlock()
	s.tunnels.isLab = true
}

// Pongs counts the pings that tunnels have returned. Each shows that a node is in reach by TCP, long before a datagram goes that way.
func (s *Socket) Pongs() int64 { return s.tunnels.pongs.Load() }

func (ts *tunnels) start(deliver func(from netip.AddrPort, datagram []byte)) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.deliver = deliver; ts.listener != nil {
		ts.workers.Go(ts.accept)
	}
}

func (ts *tunnels) close() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.stop(); ts.listener != nil {
		ts.listener.Close()
	}
}

// route returns the tunnel that leads to an address, if any, and whether to send by UDP.
func (ts *tunnels) route(to netip.AddrPort) (_ *tunnel, byUDP bool) {
	if peer.StandIns.Contains(to.Addr()) {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		return ts.accepted[to], false
	}
	now := time.Now()
	ts.called.add(unmap(to))
	ts.silentFrom.CompareAndSwap(0, int64(now.Sub(ts.began)))
	if ts.open.Load() == 0 && !ts.isSilent(now) && !ts.island.liesBeyond(to) {
		return nil, true
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.dialled[to]
	if t != nil && t.pongs > 0 && t.isPinging && now.Sub(t.pingedAt) > pingTime { // its path has died
		t.close()
		t = nil
	}
	if t == nil && (ts.hasNoUDP || (ts.isSilent(now) || ts.island.hasWaited(now, to)) && ts.mayTry(now, to)) {
		t = ts.dial(to)
	}
	if t == nil || !ts.hasNoUDP {
		return nil, true
	}
	if t.usedAt = now; t.answered.Swap(false) || t.askedAt.IsZero() {
		t.askedAt = now
	} else if now.Sub(t.askedAt) > suspectAfter && !t.isPinging {
		t.pingedAt, t.isPinging = now, true
		t.send(nil)
	}
	if now.Sub(t.echoedAt) > echoEvery {
		t.echoedAt = now
		ts.socket.system.send(to, append([]byte{echoRequest}, t.nonce[:]...))
	}
	return t, t.pongs == 0 // this network may pass UDP again, and no TCP
}

func (ts *tunnels) isSilent(now time.Time) bool {
	from := time.Duration(ts.silentFrom.Load())
	return from != 0 && now.Sub(ts.began)-from > suspectAfter
}

func (ts *tunnels) mayTry(now time.Time, to netip.AddrPort) bool {
	for addr, at := range ts.tried {
		if now.Sub(at) > retryAfter {
			delete(ts.tried, addr)
		}
	}
	if _, lately := ts.tried[to]; lately || len(ts.dialled) >= maxDialled {
		return false
	}
	ts.tried[to] = now
	return true
}

// heard takes note of a datagram that came by UDP, and reports whether it was part of an echo.
func (ts *tunnels) heard(from netip.AddrPort, datagram []byte) (isEcho bool) {
	isEcho = len(datagram) == 1+len(nonce{}) && (datagram[0] == echoRequest || datagram[0] == echoReply)
	isAnswer, isBehindBorder := ts.called.has(from), ts.isNeighbourAlone(from)
	if isAnswer && ts.island.isOn.Load() && !ts.island.isCutOff.Load() {
		ts.island.neighbours.add(from)
	}
	if isBehindBorder && !isEcho {
		return false
	}
	isAnswer = isAnswer && !isBehindBorder
	now := time.Now()
	isBack := isAnswer && (isEcho || ts.isSilent(now))
	if isAnswer {
		ts.heardAt.Store(int64(now.Sub(ts.began)))
		ts.silentFrom.Store(0)
	}
	if !isBack && (!isEcho || ts.open.Load() == 0) {
		return isEcho
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	// A machine with several addresses may send the echo from another.
	for _, t := range ts.dialled {
		isBack = isBack || !isBehindBorder && isEcho && datagram[0] == echoReply && t.nonce == nonce(datagram[1:])
	}
	if isBack {
		ts.hasNoUDP = false
		ts.island.isCutOff.Store(false)
		ts.silentFrom.Store(0)
		clear(ts.tried)
		for _, t := range ts.dialled {
			t.close()
		}
	}
	if isEcho && datagram[0] == echoRequest {
		for _, t := range ts.accepted {
			if t.nonce == nonce(datagram[1:]) && t.pongs > 0 {
				ts.socket.system.send(from, append([]byte{echoReply}, t.nonce[:]...))
				break
			}
		}
	}
	return isEcho
}

// dial runs under the lock. It returns nil before Serve and after Close.
func (ts *tunnels) dial(to netip.AddrPort) *tunnel {
	if ts.deliver == nil || ts.ctx.Err() != nil {
		return nil
	}
	t := newTunnel(ts.ctx, to, to.Addr())
	rand.Read(t.nonce[:])
	request := append([]byte{echoRequest}, t.nonce[:]...)
	t.send(request)
	t.send(nil)
	t.echoedAt = time.Now()
	trial := time.AfterFunc(trialTime, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		if !ts.hasNoUDP || t.pongs == 0 {
			t.close()
		}
	})
	ts.add(ts.dialled, maxDialled, t, func() {
		defer trial.Stop()
		conn := ts.connect(t)
		if conn == nil {
			ts.mu.Lock()
			defer ts.mu.Unlock()
			delete(ts.tried, to)
			return
		}
		t.run(conn, func(datagram []byte) {
			ts.noteAnswer(to)
			if t.answered.Store(true); isWitness(datagram) {
				t.isWitnessed.Store(true)
				return
			} else if len(datagram) > 0 {
				ts.deliver(to, datagram)
				return
			}
			ts.socket.system.send(to, request)
			trial.Reset(trialTime)
			ts.notePong(t)
		})
	})
	return t
}

// connect returns nil if the call is not taken, but no sooner than redialAfter.
func (ts *tunnels) connect(t *tunnel) net.Conn {
	dialer := net.Dialer{Timeout: dialTime, KeepAlive: -1}
	if own := ts.socket.Addr().Addr(); !own.IsUnspecified() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0))
	}
	pause := time.After(redialAfter)
	conn, err := dialer.DialContext(t.ctx, "tcp", t.peer.String())
	if err == nil {
		return conn
	}
	select {
	case <-t.ctx.Done():
	case <-pause:
	}
	return nil
}

func (ts *tunnels) notePong(t *tunnel) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.isPinging, t.pongedAt = false, time.Now()
	t.pongs++
	ts.pongs.Add(1)
	ts.goOn(t)
}

// goOn takes a trial's next step, or looks again soon if enough others are as far. It runs under the lock.
func (ts *tunnels) goOn(t *tunnel) {
	switch {
	case ts.hasNoUDP || t.ctx.Err() != nil:
	case t.pongs > trialPings:
		isSilent := ts.isSilent(time.Now())
		ts.hasNoUDP = (!ts.isLab || t.isWitnessed.Load()) && (isSilent || ts.island.liesBeyond(t.peer))
		ts.island.isCutOff.Store(ts.hasNoUDP && !isSilent)
	case ts.othersAsFarAs(t) < maxTrials:
		if ts.isLab && t.pongs == trialPings {
			t.send([]byte{witness})
		}
		time.AfterFunc(pingGap, func() { t.send(nil) })
	default:
		time.AfterFunc(pingGap, func() {
			ts.mu.Lock()
			defer ts.mu.Unlock()
			ts.goOn(t)
		})
	}
}

// othersAsFarAs counts the trials that have returned as many pings as one, and have not stalled.
func (ts *tunnels) othersAsFarAs(t *tunnel) (count int) {
	for _, other := range ts.dialled {
		if other != t && other.pongs >= t.pongs && time.Since(other.pongedAt) < stalledAfter {
			count++
		}
	}
	return count
}

func (ts *tunnels) accept() {
	for {
		conn, err := ts.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors
			time.Sleep(pingGap)
			continue
		}
		t := newTunnel(ts.ctx, newStandIn(), conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		ts.mu.Lock()
		ts.add(ts.accepted, maxAccepted, t, func() { t.run(conn, func(datagram []byte) { ts.answer(t, datagram) }) })
		ts.mu.Unlock()
	}
}

func (ts *tunnels) answer(t *tunnel, datagram []byte) {
	isRequest := len(datagram) == 1+len(nonce{}) && datagram[0] == echoRequest
	ts.mu.Lock()
	if t.usedAt = time.Now(); isRequest {
		t.nonce, t.pongs = nonce(datagram[1:]), 1
	}
	wait := ts.turnOf(t.usedAt, len(datagram))
	bearsWitness := isWitness(datagram) && ts.isLab && time.Since(ts.began)-time.Duration(ts.heardAt.Load()) < witnessLife
	ts.mu.Unlock()
	if time.Sleep(wait); len(datagram) == 0 || bearsWitness {
		t.send(datagram)
	} else if !isRequest && !isWitness(datagram) {
		ts.deliver(t.peer, datagram)
	}
}

// turnOf runs under the lock, and says how long a caller's frame must wait.
func (ts *tunnels) turnOf(now time.Time, size int) time.Duration {
	if size >= smallFrame {
		return 0
	}
	ts.smallAt = now.Add(max(ts.smallAt.Sub(now), -smallBurst) + smallGap)
	return ts.smallAt.Sub(now)
}

// add runs under the lock. The tunnel is in the table until run returns.
func (ts *tunnels) add(table map[netip.AddrPort]*tunnel, limit int, t *tunnel, run func()) {
	remove := func(t *tunnel) {
		if t.close(); table[t.peer] == t {
			delete(table, t.peer)
			ts.open.Add(-1)
		}
	}
	old := table[t.peer]
	if old == nil && len(table) >= limit {
		counts := map[netip.Addr]int{}
		for _, other := range table {
			counts[other.host]++
		}
		old = slices.MinFunc(slices.Collect(maps.Values(table)), func(a, b *tunnel) int {
			return cmp.Or(counts[b.host]-counts[a.host], a.usedAt.Compare(b.usedAt))
		})
	}
	if old != nil {
		remove(old)
	}
	table[t.peer] = t
	ts.open.Add(1)
	ts.workers.Go(func() {
		run()
		ts.mu.Lock()
		defer ts.mu.Unlock()
		remove(t)
	})
}
