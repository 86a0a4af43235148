package fleet

import (
	"errors"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// dieWithLab leaves no orphans when the lab is killed, which also makes killing
// the lab a rehearsal of a power cut. A group of its own keeps Ctrl-C for the lab.
func dieWithLab(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// startWithLazyTimers lets the kernel put the process's wake-ups off by a millisecond, to join those of others.
// A process inherits that from the thread that starts it.
func startWithLazyTimers(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)) // zero restores the default
}
