package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/datagram"
	"driftwood/internal/transport/pull"
)

type testNode struct {
	*Transport
	contact peer.Contact
}

type unclosed struct{ io.ReaderAt }

func (unclosed) Close() error { return nil }

// startNode serves stored as a body of the given size, whatever the key. With nil it has nothing.
func startNode(t testing.TB, stored []byte, size int) testNode {
	return startNodeAt(t, netip.MustParseAddr("127.0.0.1"), stored, size)
}

func startNodeAt(t testing.TB, ip netip.Addr, stored []byte, size int) testNode {
	return startNodeWith(t, ip, func(context.Context, blob.Key, traffic.Class) (Body, int64, error) {
		if stored == nil {
			return nil, 0, os.ErrNotExist
		}
		return unclosed{bytes.NewReader(stored)}, int64(size), nil
	})
}

func startNodeWith(t testing.TB, ip netip.Addr, open func(context.Context, blob.Key, traffic.Class) (Body, int64, error)) testNode {
	socket, err := datagram.Listen(netip.AddrPortFrom(ip, 0))
	if err != nil {
		t.Fatal(err)
	}
	transport := New(Config{Socket: socket, Open: open})
	t.Cleanup(func() { socket.Close(); transport.Close() })
	go socket.Serve(func(netip.AddrPort, time.Duration, []byte) {}, transport.Receive)
	return testNode{transport, peer.Contact{Addr: socket.Addr()}}
}

func (n testNode) offer(size int, reader testNode) Source {
	return Source{Contact: n.contact, Ticket: n.Grant(blob.Key{}, int64(size), peer.Identity{Contact: reader.contact, MayStore: true})}
}

func request(size int, sources ...Source) Request {
	arrivals := make(chan Source, len(sources))
	for _, s := range sources {
		arrivals <- s
	}
	close(arrivals)
	return Request{Size: int64(size), Sources: arrivals}
}

func randomBody(size int) []byte {
	body := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(body)
	return body
}

func TestBodiesArriveWhole(t *testing.T) {
	reader := startNode(t, nil, 0)
	for _, size := range []int{0, 1, 100_000, 9 << 20} {
		body := randomBody(size)
		var got bytes.Buffer
		_, err := reader.Fetch(t.Context(), request(size, startNode(t, body, size).offer(size, reader)), &got)
		if err != nil || !bytes.Equal(got.Bytes(), body) {
			t.Errorf("%d bytes: got %d, error %v", size, got.Len(), err)
		}
	}
}

func TestAnotherSourceTakesOver(t *testing.T) {
	const size = 1 << 20
	body, reader := randomBody(size), startNode(t, nil, 0)
	empty, truncated, sound := startNode(t, nil, 0), startNode(t, body[:size/3], size), startNode(t, body, size)
	var got bytes.Buffer
	report, err := reader.Fetch(t.Context(),
		request(size, empty.offer(size, reader), truncated.offer(size, reader), sound.offer(size, reader)), &got)
	if err != nil || !bytes.Equal(got.Bytes(), body) {
		t.Fatalf("got %d bytes, error %v", got.Len(), err)
	}
	var total int64
	for _, share := range report.Shares {
		total += share.Bytes
		if share.Contact == empty.contact && share.Bytes > 0 || share.Contact == sound.contact && share.Fault != pull.NoFault {
			t.Errorf("wrong share: %+v", share)
		}
	}
	if total != size || report.FirstByte <= 0 {
		t.Errorf("wrong report: %+v", report)
	}
}

func TestAForgedTicketGetsNothing(t *testing.T) {
	reader, holder := startNode(t, nil, 0), startNode(t, randomBody(1000), 1000)
	source := holder.offer(1000, reader)
	source.Ticket[len(source.Ticket)/2]++ // in the secret
	_, err := reader.Fetch(t.Context(), request(1000, source), io.Discard)
	if !errors.Is(err, ErrStalled) || holder.Stats().Sent != 0 {
		t.Errorf("error %v, with %d bytes sent", err, holder.Stats().Sent)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestTheCallersFailuresEndAFetch(t *testing.T) {
	const size = 9 << 20
	reader, holder := startNode(t, nil, 0), startNode(t, randomBody(size), size)
	diskFull := errors.New("disk full")
	_, err := reader.Fetch(t.Context(), request(size, holder.offer(size, reader)),
		writerFunc(func([]byte) (int, error) { return 0, diskFull }))
	if !errors.Is(err, diskFull) {
		t.Errorf("a failed write gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := reader.Fetch(ctx, Request{Size: size}, io.Discard); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelling gave %v", err)
	}
}

// Each run comes with a forgery in its middle, and seems to have waited.
func TestAReaderThatIsBehindDecryptsOnOtherGoroutines(t *testing.T) {
	const size = 1 << 20
	socket, err := datagram.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	body, reader := randomBody(size), testNode{New(Config{Socket: socket}), peer.Contact{Addr: socket.Addr()}}
	go socket.Serve(nil, func(from netip.AddrPort, _ time.Duration, d []byte) {
		if len(d) < peer.MaxDatagram {
			reader.Receive(from, 0, d)
			return
		}
		run := bytes.Repeat(d, leastRun/len(d))
		run[int(d[len(d)-1])%4*len(d)+100]++
		reader.ReceiveBatch(behindAfter, run, len(d))
	})
	reader.calls.Add(1) // a lone fetch stays on the socket's goroutine
	var got bytes.Buffer
	wanted := request(size, startNode(t, body, size).offer(size, reader))
	wanted.Prompt = true
	_, err = reader.Fetch(t.Context(), wanted, &got)
	if err != nil || !bytes.Equal(got.Bytes(), body) {
		t.Errorf("got %d bytes, error %v", got.Len(), err)
	}
}

// The writer lets all pieces arrive first, so that the wrong one is taken together with others.
func TestAWrongPieceAmongSeveralCostsOnlyItsSource(t *testing.T) {
	const size = 2 * mostAtOnce * blob.PieceSize
	body, reader := randomBody(size), startNode(t, nil, 0)
	forged := bytes.Clone(body)
	forged[(mostAtOnce+2)*blob.PieceSize]++
	sources := make(chan Source, 2)
	sources <- startNode(t, forged, size).offer(size, reader)
	sound := startNode(t, body, size).offer(size, reader)
	var got bytes.Buffer
	report, err := reader.Fetch(t.Context(), Request{Size: size, Sources: sources}, writerFunc(func(p []byte) (int, error) {
		for reader.Stats().Received < size {
			time.Sleep(time.Millisecond)
		}
		if !bytes.HasPrefix(body[got.Len():], p) {
			sources <- sound
			return 0, blob.ErrWrongPiece
		}
		return got.Write(p)
	}))
	if err != nil || !bytes.Equal(got.Bytes(), body) || report.Shares[0].Fault != pull.Lied || report.Shares[1].Fault != pull.NoFault {
		t.Errorf("got %d bytes, error %v, report %+v", got.Len(), err, report)
	}
}

func TestAnOpeningIsCalledOffWhenItsReaderLeaves(t *testing.T) {
	const size = 1 << 20
	ctx, leave := context.WithCancel(t.Context())
	calledOff := make(chan traffic.Class, 1)
	source := startNodeWith(t, netip.MustParseAddr("127.0.0.1"), func(opening context.Context, _ blob.Key, class traffic.Class) (Body, int64, error) {
		leave()
		select {
		case <-opening.Done():
			calledOff <- class
		case <-t.Context().Done():
		}
		return nil, 0, context.Canceled
	})
	reader := startNode(t, nil, 0)
	r := request(size, source.offer(size, reader))
	r.Class = traffic.ThirdCopy
	if _, err := reader.Fetch(ctx, r, io.Discard); err == nil {
		t.Fatal("the fetch has succeeded")
	}
	select {
	case class := <-calledOff:
		if class != r.Class {
			t.Errorf("it was opened for class %d", class)
		}
	case <-time.After(time.Minute):
		t.Error("the source still waits for its disk")
	}
}
