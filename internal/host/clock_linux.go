package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Steady reads a clock that never goes back and, unlike Go's own, runs on while the machine sleeps:
// a laptop that wakes must see that all it knew is hours old.
func Steady() time.Duration {
	var now unix.Timespec
	// Raw, because an ordinary call wakes the scheduler's monitor thread (journal/decisions/cost.md). It cannot fail.
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
