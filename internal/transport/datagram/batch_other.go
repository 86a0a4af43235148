//go:build !linux

package datagram

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"time"

	"driftwood/internal/peer"
)

// system makes a call for each datagram, and does not say when it came. A write may wait, so a goroutine does those.
type system struct {
	conn   *net.UDPConn
	queue  chan outgoing
	close  func() error
	buffer [maxBatch]byte
}

type outgoing struct {
	to    netip.AddrPort
	bytes []byte
}

func newSystem(conn *net.UDPConn) (*system, error) {
	open, cancel := context.WithCancel(context.Background())
	s := &system{conn: conn, queue: make(chan outgoing, kernelBuffer/peer.MaxDatagram), close: func() error {
		cancel()
		return conn.Close()
	}}
	go func() {
		for {
			select {
			case d := <-s.queue:
				_, _ = conn.WriteToUDPAddrPort(d.bytes, d.to)
			case <-open.Done():
				return
			}
		}
	}()
	return s, nil
}

func (s *system) send(to netip.AddrPort, datagram []byte) {
	select {
	case s.queue <- outgoing{to, bytes.Clone(datagram)}:
	default:
	}
}

func (s *system) sendOffloaded(netip.AddrPort, []byte) bool { return false }

func (s *system) answerFromCalledAddress() {}

func (s *system) read() (batch, error) {
	n, from, err := s.conn.ReadFromUDPAddrPort(s.buffer[:])
	return batch{bytes: s.buffer[:max(n, 0)], size: n, from: from}, err
}

func (s *system) restBy(func() time.Duration) {}
