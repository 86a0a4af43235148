package host

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer wakes one goroutine at a reading of Steady. Go's own timers wake three or four threads each time that they
// are set or fire, which was most of what an idle node cost (journal/decisions/wake-ups.md). This one is the kernel's.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewTimer returns one that is not set.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Timer{file, raw}, nil
}

// Set replaces any earlier setting. Its call is raw for the same reason as Steady's, and fails only after Close.
func (t *Timer) Set(at time.Duration) {
	_ = t.raw.Control(func(fd uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(at, 1)))} // zero would stop it
		unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns true when the timer fires, and false once it is closed.
func (t *Timer) Wait() bool {
	return t.raw.Read(func(fd uintptr) bool {
		var firings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&firings)), unsafe.Sizeof(firings))
		return errno != unix.EAGAIN
	}) == nil
}

// Close ends any Wait.
func (t *Timer) Close() { _ = t.file.Close() }
