package node

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"driftwood/internal/transport/bulk"
	"driftwood/internal/transport/datagram"
)

// inboxSize rides out a few thousand handshakes' worth of delay. Beyond it datagrams are dropped,
// as the network might have.
const inboxSize = 2048

// staleAfter is how long a message may wait in the inbox. A caller gives up after about a second, for both
// ways, so a node that works through an older backlog is busy and of use to nobody (journal/overload.md).
const staleAfter = 500 * time.Millisecond

// sockets is all that a node has open to other nodes.
type sockets struct {
	main    *datagram.Socket
	probe   *net.UDPConn // never read: it only knocks at others' firewalls
	bulk    *bulk.Transport
	dropped atomic.Int64
}

func listen(addr netip.AddrPort, transfers bulk.Config) (_ *sockets, err error) {
	s := new(sockets)
	if s.probe, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr.Addr(), 0))); err != nil {
		return nil, err
	}
	if s.main, err = datagram.Listen(addr); err != nil {
		return nil, errors.Join(err, s.probe.Close())
	}
	transfers.Socket = s.main
	s.bulk = bulk.New(transfers)
	return s, nil
}

func (s *sockets) sendProbe(to netip.AddrPort, datagram []byte) {
	_, _ = s.probe.WriteToUDPAddrPort(datagram, to) // as good as lost
}

// serve runs until close. Messages are handled on a goroutine of their own, so that bodies keep
// flowing while the layers check a signature or wait for their lock.
func (s *sockets) serve(receive datagram.Handler) {
	inbox := make(chan *arrival, inboxSize)
	go func() {
		defer close(inbox)
		s.main.Serve(func(from netip.AddrPort, datagram []byte) {
			select {
			case inbox <- &arrival{from, bytes.Clone(datagram), time.Now()}:
			default:
				s.dropped.Add(1)
			}
		}, s.bulk.Receive)
	}()
	s.drain(inbox, time.Since, receive)
}

type arrival struct {
	from     netip.AddrPort
	datagram []byte
	at       time.Time
}

// drain hands on what is still fresh, until the inbox is closed.
func (s *sockets) drain(inbox <-chan *arrival, since func(time.Time) time.Duration, receive datagram.Handler) {
	for a := range inbox {
		if since(a.at) > staleAfter {
			s.dropped.Add(1)
		} else {
			receive(a.from, a.datagram)
		}
	}
}

func (s *sockets) close() error {
	s.bulk.Close()
	return errors.Join(s.main.Close(), s.probe.Close())
}
