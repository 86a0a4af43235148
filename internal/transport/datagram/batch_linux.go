package datagram

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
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

// system makes raw system calls, which Go's scheduler is not told of. They never block, and each ordinary
// one wakes the scheduler's monitor thread, which costs an idle node more than its datagrams do (journal/decisions/cost.md).
type system struct {
	socket  *os.File
	raw     syscall.RawConn
	bell    *bell
	family  uint16
	buffer  [maxBatch]byte
	control [128]byte
	called  *calledAddresses // nil without AnswerFromCalledAddress
}

// newSystem has the kernel join one sender's datagrams, and stamp their arrival. An old one may refuse.
func newSystem(conn *net.UDPConn) (*system, error) {
	socket, bell, err := detach(conn)
	if err != nil {
		return nil, err
	}
	raw, _ := socket.SyscallConn() // fails only for a nil file
	s := &system{socket: socket, bell: bell, raw: raw, family: unix.AF_INET6}
	if conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is4() {
		s.family = unix.AF_INET
	}
	return s, raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
	})
}

func (s *system) restBy(rest func() time.Duration) { s.bell.rest = rest }

func (s *system) close() error { return errors.Join(s.bell.file.Close(), s.socket.Close()) }

func (s *system) send(to netip.AddrPort, datagram []byte) { _ = s.write(to, datagram, nil) }

// sendOffloaded reports false if the kernel or the device would not cut this batch up, or the route
// needs its datagrams in fragments.
func (s *system) sendOffloaded(to netip.AddrPort, datagrams []byte) bool {
	err := s.write(to, datagrams, cutUp)
	return !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EMSGSIZE)
}

func (s *system) write(to netip.AddrPort, bytes, control []byte) error {
	if s.called != nil {
		control = s.called.withSource(to, control)
	}
	m := newMessage(bytes, control)
	if !m.addr.set(s.family, to) {
		return unix.EAFNOSUPPORT
	}
	err := s.raw.Control(func(fd uintptr) { m.call(unix.SYS_SENDMSG, fd) }) // unlike Write, it does not wait for room
	return cmp.Or(err, m.err)
}

// message is what sendmsg and recvmsg take, and what came of it.
type message struct {
	header unix.Msghdr
	data   unix.Iovec
	addr   sockaddr
	size   int
	err    error
}

func newMessage(bytes, control []byte) *message {
	m := &message{data: unix.Iovec{Base: unsafe.SliceData(bytes)}}
	m.data.SetLen(len(bytes))
	m.header = unix.Msghdr{Name: &m.addr[0], Namelen: uint32(len(m.addr)), Iov: &m.data, Iovlen: 1, Control: unsafe.SliceData(control)}
	m.header.SetControllen(len(control))
	return m
}

// call reports false if the socket is not ready.
func (m *message) call(number, fd uintptr) bool {
	size, _, errno := unix.RawSyscall(number, fd, uintptr(unsafe.Pointer(&m.header)), 0)
	if errno == 0 {
		m.size = int(size)
	} else if errno != unix.EAGAIN {
		m.err = errno
	}
	return errno != unix.EAGAIN
}

// read's bytes are valid until the next.
func (s *system) read() (batch, error) {
	m, err := s.receive()
	if err != nil {
		return batch{}, err
	}
	b := batch{bytes: s.buffer[:m.size], size: m.size, from: m.addr.get()}
	for control := s.control[:m.header.Controllen]; len(control) >= unix.CmsgLen(0); {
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
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			s.called.note(b.from, netip.AddrFrom4([4]byte(data[4:])))
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			s.called.note(b.from, netip.AddrFrom16([16]byte(data)))
		}
		control = rest
	}
	if len(b.bytes) == peer.MaxDatagram && b.bytes[0] >= firstBulkKind {
		s.bell.noteSingle(time.Now().Add(-b.waited))
	}
	return b, nil
}

func (s *system) receive() (*message, error) {
	m := newMessage(s.buffer[:], s.control[:])
	var ready bool
	try := func(fd uintptr) { ready = m.call(unix.SYS_RECVMSG, fd) }
	for {
		err := s.raw.Control(try)
		if ready {
			return m, m.err
		}
		if err == nil {
			err = s.bell.wait()
		}
		if err != nil {
			return nil, net.ErrClosed
		}
	}
}
