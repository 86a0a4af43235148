package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"driftwood/internal/peer"
)

// cutUp is the control message that has the kernel, or the network card, cut a batch into datagrams.
var cutUp = func() []byte {
	message := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], peer.MaxDatagram)
	return message
}()

// acceptBatches lets the kernel join one sender's datagrams. An old kernel refuses, and joins none.
func acceptBatches(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) })
	}
}

// sendOffloaded reports false if the kernel or the device cannot cut batches up.
func sendOffloaded(conn *net.UDPConn, to netip.AddrPort, batch []byte) bool {
	_, _, err := conn.WriteMsgUDPAddrPort(batch, cutUp, to)
	return !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EINVAL)
}

// readBatch reads n bytes of datagrams, all but the last of one size.
func readBatch(conn *net.UDPConn, buffer, control []byte) (n, size int, from netip.AddrPort, err error) {
	n, controlSize, _, from, err := conn.ReadMsgUDPAddrPort(buffer, control)
	if controlSize >= unix.CmsgLen(4) { // UDP_GRO is the only kind that was asked for
		return n, int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), from, err
	}
	return n, n, from, err
}
