package datagram

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/peer"
)

const (
	// maxQueued is the messages that may wait to enter one tunnel. Beyond it datagrams are lost, as at any router.
	// maxBodies outlasts TCP's repair of a loss at 100 Mbit/s, which a transfer would otherwise take for an overflow.
	maxQueued, maxBodies = 64 << 10, 256 << 10
	// Messages go ahead of bodies, which are written maxUnsent at a time. One that has waited for staleAfter is dropped, so that its sender slows down.
	maxUnsent, staleAfter = 4 << 10, 100 * time.Millisecond
	// stallAfter ends a tunnel whose other end takes nothing, and idleAfter one on which it says nothing.
	stallAfter, idleAfter = 10 * time.Second, time.Minute
)

// A tunnel carries datagrams over one TCP connection, each after its length in two bytes. One of no bytes is a ping, which the callee returns.
type tunnel struct {
	peer   netip.AddrPort
	host   netip.Addr // where it really leads
	ctx    context.Context
	close  context.CancelFunc
	queued chan struct{}
	// answered is whether anything has come through since the caller last looked.
	answered atomic.Bool
	// isWitnessed is whether a lab at its other end has said that it hears UDP.
	isWitnessed atomic.Bool

	mu       sync.Mutex
	messages []byte
	bodies   []waiting

	// These are under the lock of its tunnels.
	nonce             nonce
	pongs             int
	usedAt, pingedAt  time.Time
	pongedAt          time.Time
	askedAt, echoedAt time.Time // the first send since it was answered, and the last call for an echo
	isPinging         bool      // its last ping has not been returned
}

type waiting struct {
	frame []byte
	since time.Time
}

func newTunnel(ctx context.Context, peer netip.AddrPort, host netip.Addr) *tunnel {
	t := &tunnel{peer: peer, host: host, queued: make(chan struct{}, 1), usedAt: time.Now()}
	t.ctx, t.close = context.WithCancel(ctx)
	return t
}

// send never waits. A ping is never lost, for its tunnel would be taken for dead.
func (t *tunnel) send(datagram []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	frame := append(binary.BigEndian.AppendUint16(nil, uint16(len(datagram))), datagram...)
	if len(datagram) > 0 && datagram[0] >= firstBulkKind {
		if len(t.bodies) < maxBodies/peer.MaxDatagram {
			t.bodies = append(t.bodies, waiting{frame, time.Now()})
		}
	} else if len(t.messages) < maxQueued || len(datagram) == 0 && len(t.messages) < 2*maxQueued {
		t.messages = append(t.messages, frame...)
	}
	select {
	case t.queued <- struct{}{}:
	default:
	}
}

// run hands on what arrives, until either end closes the tunnel.
func (t *tunnel) run(conn net.Conn, receive func(datagram []byte)) {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer t.close()
	tune(conn.(*net.TCPConn))
	writer.Go(func() { t.write(conn) })
	context.AfterFunc(t.ctx, func() { conn.Close() })
	in, buffer := bufio.NewReader(conn), make([]byte, peer.MaxDatagram)
	for {
		_ = conn.SetReadDeadline(time.Now().Add(idleAfter)) // if it fails, so does the read
		if _, err := io.ReadFull(in, buffer[:2]); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint16(buffer))
		if size > len(buffer) {
			return
		}
		if _, err := io.ReadFull(in, buffer[:size]); err != nil {
			return
		}
		receive(buffer[:size])
	}
}

func (t *tunnel) write(conn net.Conn) {
	defer t.close()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.queued:
		}
		for frames := t.take(); len(frames) > 0; frames = t.take() {
			_ = conn.SetWriteDeadline(time.Now().Add(stallAfter)) // if it fails, so does the write
			if _, err := conn.Write(frames); err != nil {
				return
			}
		}
	}
}

func (t *tunnel) take() (frames []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for frames, t.messages = t.messages, nil; len(t.bodies) > 0 && len(frames) < maxUnsent; t.bodies = t.bodies[1:] {
		if time.Since(t.bodies[0].since) < staleAfter {
			frames = append(frames, t.bodies[0].frame...)
		}
	}
	return frames
}
