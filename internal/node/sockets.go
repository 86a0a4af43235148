package node

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"driftwood/internal/admission"
	"driftwood/internal/link"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/transport/bulk"
	"driftwood/internal/transport/datagram"
)

// sockets is all that a node has open to other nodes.
type sockets struct {
	main    *datagram.Socket
	probe   *datagram.Socket // never read: it only knocks at others' firewalls
	bulk    *bulk.Transport
	dropped atomic.Int64
}

func listen(addr netip.AddrPort, transfers bulk.Config) (_ *sockets, err error) {
	s := new(sockets)
	if s.probe, err = datagram.Listen(netip.AddrPortFrom(addr.Addr(), 0)); err != nil {
		return nil, err
	}
	if s.main, err = datagram.Listen(addr); err != nil {
		return nil, errors.Join(err, s.probe.Close())
	}
	transfers.Socket = s.main
	s.bulk = bulk.New(transfers)
	s.main.Runs, s.main.Rest = s.bulk.ReceiveBatch, s.bulk.Rest
	return s, nil
}

// unhurried is the longest that a datagram waits for a node that keeps up.
const unhurried = time.Millisecond

// serve runs until close. While the node keeps up, a message is handled where it is read, which wakes no other thread.
// Otherwise another goroutine does that, so that bodies keep flowing while the layers check a signature or wait for their lock.
func (s *sockets) serve(receive receiver, tryReceive func(netip.AddrPort, time.Duration, []byte) bool) {
	inbox := newInbox()
	go func() {
		defer inbox.close()
		s.main.Serve(func(from netip.AddrPort, waited time.Duration, datagram []byte) {
			keepingUp := waited > 0 && waited < unhurried && inbox.unhandled.Load() == 0
			if keepingUp && tryReceive(from, waited, datagram) {
				return
			}
			if !inbox.put(&arrival{from, bytes.Clone(datagram), time.Now().Add(-waited)}) {
				s.dropped.Add(1)
			}
		}, s.bulk.Receive)
	}()
	s.drain(inbox, time.Since, receive)
}

// An inbox queues hellos apart. One costs a hundred times what another datagram does, and a member can
// make any number, so peers that have a session must not wait behind them.
type inbox struct {
	hellos, others chan *arrival
	unhandled      atomic.Int32
}

func newInbox() *inbox {
	return &inbox{hellos: make(chan *arrival, admission.InboxSize), others: make(chan *arrival, admission.InboxSize)}
}

func (b *inbox) put(a *arrival) bool {
	queue := b.others
	if link.IsHello(a.datagram) {
		queue = b.hellos
	}
	b.unhandled.Add(1)
	select {
	case queue <- a:
		return true
	default:
		b.unhandled.Add(-1)
		return false
	}
}

// take picks either queue by lot if both have something. It returns nil once the inbox is closed.
func (b *inbox) take() (a *arrival) {
	select {
	case a = <-b.hellos:
	case a = <-b.others:
	}
	return a
}

func (b *inbox) close() { close(b.others) }

type receiver func(from netip.AddrPort, waited time.Duration, datagram []byte)

type arrival struct {
	from     netip.AddrPort
	datagram []byte
	at       time.Time
}

// drain hands on what is still fresh, with the time that it has waited, until the inbox is closed.
func (s *sockets) drain(inbox *inbox, since func(time.Time) time.Duration, receive receiver) {
	for a := inbox.take(); a != nil; a = inbox.take() {
		if waited := since(a.at); admission.IsStale(a.datagram, waited) {
			s.dropped.Add(1)
		} else {
			receive(a.from, waited, a.datagram)
		}
		inbox.unhandled.Add(-1)
	}
}

func (s *sockets) close() error {
	s.bulk.Close()
	return errors.Join(s.main.Close(), s.probe.Close())
}

// steerTunnels says when the socket may give UDP up. Keepers that all turned guest at once would forget each other.
// So a lab on the ring does so only beside another that keeps it, and no other keeper does so beside a peer unless it has lost most of the rest.
func (h *housekeeper) steerTunnels() {
	overlay, storage := h.core.Overlay, h.core.Storage
	if h.config.AlwaysOn && overlay.Ready() && !overlay.Guest() {
		h.sockets.main.BeLab()
	}
	keepsNothing := storage.Index.Empty() && h.folder.store.Empty()
	h.sockets.main.SetStranded(!overlay.Self().Stable && isStranded(overlay.Keepers().List, keepsNothing, storage.LostTouch))
}

func isStranded(keepers []peer.Info, keepsNothing bool, missing func() []ring.ID) bool {
	hearsLab := slices.ContainsFunc(keepers, func(k peer.Info) bool { return k.Stable })
	return !hearsLab && (keepsNothing || len(missing()) > len(keepers))
}
