package datagram

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const napTime = 2 * time.Millisecond

func TestABatchThatTheKernelWillNotCutUpArrivesAllTheSame(t *testing.T) {
	sender, _ := serve(t, "127.0.0.1:0")
	var refused error
	err := sender.system.raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) // offload needs checksums
	})
	if err := errors.Join(err, refused); err != nil {
		t.Skip("this kernel cannot go without checksums:", err)
	}
	checkABatchFrom(t, sender)
}

func TestOneBadDestinationDoesNotEndOffloadForTheRest(t *testing.T) {
	sender, _ := serve(t, "127.0.0.1:0")
	if !offloads(t, sender) {
		t.Skip("this kernel has no offload")
	}
	sender.SendBatch(netip.MustParseAddrPort("127.0.0.1:0"), []byte(strings.Join(threeDatagrams, "")))
	if !offloads(t, sender) {
		t.Error("after a batch to port 0, batches leave one datagram at a time")
	}
}

// offloads rests on loopback's handing an offloaded batch over in one read, and joining no others.
func offloads(t *testing.T, sender *Socket) bool {
	receiver, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sent := []byte(strings.Join(threeDatagrams, ""))
	sender.SendBatch(receiver.Addr(), sent)
	got, err := receiver.system.read()
	if err != nil {
		t.Fatal(err)
	}
	return len(got.bytes) == len(sent)
}

// Loopback never lets a UDP socket's buffer fill, so a stream that nobody reads stands in for it.
func TestAFullBufferHoldsUpNoSender(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	stream, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	raw, err := stream.SyscallConn()
	if err := errors.Join(err, stream.SetWriteBuffer(4096)); err != nil {
		t.Fatal(err)
	}
	sender, sent := &Socket{system: &system{raw: raw, family: unix.AF_INET}}, make(chan struct{})
	go func() {
		defer close(sent)
		for range 20_000 {
			sender.Send(netip.MustParseAddrPort("127.0.0.1:9"), []byte(threeDatagrams[0]))
		}
	}()
	select {
	case <-sent:
	case <-time.After(time.Minute):
		t.Error("Send waits for room")
	}
}

func TestAReaderWakesAgainAfterAStreamHasEnded(t *testing.T) {
	sender, _ := serve(t, "127.0.0.1:0")
	receiver, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	bell := receiver.system.bell
	bell.rest = func() time.Duration { return napTime }
	for i := range 2 * streamReads {
		bell.noteSingle(time.Unix(0, int64(i)*100_000))
	}
	if err := bell.wait(); err != nil || !bell.muted {
		t.Fatalf("it took no nap: %v", err)
	}
	time.AfterFunc(10*napTime, func() { sender.Send(receiver.Addr(), []byte("a message")) })
	if got, err := receiver.system.read(); string(got.bytes) != "a message" {
		t.Errorf("got %q, %v", got.bytes, err)
	}
}
