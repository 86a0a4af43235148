package datagram

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A body streams if streamReads of single datagrams come at 12 to 250 Mbit/s. A faster one could overflow a small buffer in a nap.
	streamReads, fastestStream, slowestStream = 16, 600 * time.Microsecond, 13 * time.Millisecond
)

// A bell wakes a socket's reader. Go's own poller cannot be told to ignore a socket for a while, so it watches the bell instead.
type bell struct {
	file   *os.File // an epoll instance
	raw    syscall.RawConn
	socket int
	rest   func() time.Duration // see Socket.Rest

	reads     int // of a body's datagrams, since the first of them came
	since     time.Time
	streaming bool
	muted     bool
	heard     bool // since the last nap
}

// detach takes a socket away from Go's poller, and closes conn.
func detach(conn *net.UDPConn) (*os.File, *bell, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, nil, err
	}
	b := new(bell)
	failed := raw.Control(func(fd uintptr) { b.socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(failed, err); err != nil {
		return nil, nil, err
	}
	blocks := unix.SetNonblock(b.socket, false) // or NewFile would hand it to the poller again
	socket := os.NewFile(uintptr(b.socket), "udp")
	err = errors.Join(blocks, unix.SetNonblock(b.socket, true), b.open())
	if err != nil {
		return nil, nil, errors.Join(err, socket.Close(), b.file.Close())
	}
	return socket, b, nil
}

func (b *bell) open() error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	failed := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, b.socket, &unix.EpollEvent{Events: unix.EPOLLIN}))
	b.file = os.NewFile(uintptr(fd), "epoll")
	b.raw, err = b.file.SyscallConn()
	return cmp.Or(failed, err)
}

// noteSingle notes a body's datagram that came alone.
func (b *bell) noteSingle(arrived time.Time) {
	b.reads, b.heard = b.reads+1, true
	if b.reads == streamReads {
		span := arrived.Sub(b.since)
		b.reads, b.since, b.streaming = 0, arrived, fastestStream < span && span < slowestStream
	}
}

// wait is for a reader that has found the socket empty. It returns when there may be more, and fails once the bell is closed.
func (b *bell) wait() error {
	nap := b.streaming && b.heard && b.rest != nil
	b.heard = false
	if nap != b.muted {
		b.mute(nap)
	}
	if nap {
		time.Sleep(b.rest())
		return nil
	}
	return b.raw.Read(rung)
}

func rung(fd uintptr) bool {
	var event unix.EpollEvent
	events, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return events != 0
}

func (b *bell) mute(muted bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if muted {
		event.Events = 0
	}
	b.muted = muted
	_ = b.raw.Control(func(fd uintptr) { _ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, b.socket, &event) }) // which fails only once closed
}
