package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"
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

// prepare has the kernel join one sender's datagrams, and stamp their arrival. An old one may refuse.
func prepare(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		})
	}
}

// sendOffloaded reports false if the kernel or the device cannot cut batches up.
func sendOffloaded(conn *net.UDPConn, to netip.AddrPort, datagrams []byte) bool {
	_, _, err := conn.WriteMsgUDPAddrPort(datagrams, cutUp, to)
	return !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EINVAL)
}

func readBatch(conn *net.UDPConn, buffer, control []byte) (batch, error) {
	n, controlSize, _, from, err := conn.ReadMsgUDPAddrPort(buffer, control)
	if err != nil {
		return batch{}, err
	}
	b := batch{bytes: buffer[:n], size: n, from: from}
	for control = control[:controlSize]; len(control) >= unix.CmsgLen(0); {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return batch{}, err
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			b.size = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16:
			// The stamp is by the wall clock, which may have been set since.
			stamp := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
			b.waited = min(max(time.Since(stamp), 0), time.Second)
		}
		control = rest
	}
	return b, nil
}
