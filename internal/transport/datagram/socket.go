// Package datagram is a node's one UDP socket. Everything shares it, so that one hole in a NAT
// serves both the messages and the bodies that they announce. Where no UDP passes, it sends the same datagrams through tunnels.
package datagram

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/peer"
)

const (
	// firstBulkKind divides the values of a datagram's first byte between its two users.
	firstBulkKind = 0x80
	// kernelBuffer rides out a 30 ms pause of the process at 1 Gbit/s. The system may grant less.
	kernelBuffer = 4 << 20
	// maxBatch is the most that one read can bring.
	maxBatch = 1 << 16
)

// A Handler takes a datagram, which is only valid during the call. It must not block for long: nothing else is
// read meanwhile. It is told how long the datagram waited in this machine, or zero if the system does not say,
// which tells a busy machine from a busy network.
type Handler func(from netip.AddrPort, waited time.Duration, datagram []byte)

// A BulkHandler is a Handler for datagrams that lie end to end, all but the last of one size.
type BulkHandler func(waited time.Duration, datagrams []byte, size int)

// A batch is what one read brings: datagrams from one sender, all but the last of one size.
type batch struct {
	bytes  []byte
	size   int
	from   netip.AddrPort
	waited time.Duration
}

// leadingBulk is how many bytes at the start are datagrams of bulk, of which all but the last are full.
func (b batch) leadingBulk() (n int) {
	for b.size == peer.MaxDatagram && n < len(b.bytes) && b.bytes[n] >= firstBulkKind {
		n = min(n+b.size, len(b.bytes))
	}
	return n
}

// Socket may be used from several goroutines.
type Socket struct {
	conn    *net.UDPConn
	system  *system
	tunnels *tunnels // nil without AddTunnels
	// Runs, if it is set before Serve, takes runs of bulk datagrams in one call.
	Runs BulkHandler
	// Rest, likewise, says for how long the socket may be left alone while a body streams in, whose every datagram would else wake the process.
	// Only Linux does that.
	Rest func() time.Duration
}

// Listen binds addr. An unspecified address takes both IPv4 and IPv6, and port 0 takes any.
func Listen(addr netip.AddrPort) (*Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	// Smaller buffers cost speed, not correctness.
	_ = conn.SetReadBuffer(kernelBuffer)
	_ = conn.SetWriteBuffer(kernelBuffer)
	system, err := newSystem(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &Socket{conn: conn, system: system}, nil
}

// AnswerFromCalledAddress has a socket that is bound to all of a machine's addresses send to each peer from the one
// that the peer last called, since its firewall lets in no other. Only Linux does so. Call it before the socket is used.
func (s *Socket) AnswerFromCalledAddress() {
	if s.Addr().Addr().IsUnspecified() {
		s.system.answerFromCalledAddress()
	}
}

// Addr is the address that was bound.
func (s *Socket) Addr() netip.AddrPort { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

// Send reports no error: to the protocols, a datagram that could not leave is one more that was lost.
// So is one that finds the buffer full. Send never waits, for its caller may hold the node's lock.
func (s *Socket) Send(to netip.AddrPort, datagram []byte) {
	t, byUDP := s.route(to)
	if t != nil {
		t.send(datagram)
	}
	if byUDP {
		s.system.send(to, datagram)
	}
}

func (s *Socket) route(to netip.AddrPort) (_ *tunnel, byUDP bool) {
	if s.tunnels == nil {
		return nil, !peer.StandIns.Contains(to.Addr())
	}
	return s.tunnels.route(to)
}

// SendBatch sends datagrams that lie end to end, all but the last of them peer.MaxDatagram long.
// On Linux that is one system call.
func (s *Socket) SendBatch(to netip.AddrPort, datagrams []byte) {
	// A refusal is not remembered. It may be of this destination or its route alone, and costs only one call more.
	if t, byUDP := s.route(to); t == nil && byUDP && s.system.sendOffloaded(to, datagrams) {
		return
	}
	for datagram := range slices.Chunk(datagrams, peer.MaxDatagram) {
		s.Send(to, datagram)
	}
}

// Serve hands each datagram to link if its first byte is under 0x80, and else to bulk.
// It returns once the socket is closed. Each tunnel calls them from a goroutine of its own.
func (s *Socket) Serve(link, bulk Handler) {
	deliver := func(from netip.AddrPort, waited time.Duration, datagram []byte) {
		if datagram[0] < firstBulkKind {
			link(from, waited, datagram)
		} else {
			bulk(from, waited, datagram)
		}
	}
	if s.tunnels != nil {
		s.tunnels.start(func(from netip.AddrPort, datagram []byte) { deliver(from, 0, datagram) })
		defer s.tunnels.workers.Wait()
	}
	s.system.restBy(s.Rest)
	for {
		b, err := s.system.read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Windows reports here what became of an earlier datagram, which is no reason to stop.
		if err != nil || b.size == 0 || b.size > peer.MaxDatagram || peer.StandIns.Contains(b.from.Addr()) {
			continue
		}
		if n := b.leadingBulk(); n > b.size && s.Runs != nil {
			if s.tunnels != nil {
				s.tunnels.heard(unmap(b.from), b.bytes[:b.size])
			}
			s.Runs(b.waited, b.bytes[:n], b.size)
			b.bytes = b.bytes[n:]
		}
		for datagram := range slices.Chunk(b.bytes, b.size) {
			if s.tunnels == nil || !s.tunnels.heard(unmap(b.from), datagram) {
				deliver(unmap(b.from), b.waited, datagram)
			}
		}
	}
}

// Close makes Serve return.
func (s *Socket) Close() error {
	if s.tunnels != nil {
		s.tunnels.close()
	}
	return s.system.close()
}

// unmap gives an IPv4 peer one spelling, whichever kind of socket heard it.
func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
