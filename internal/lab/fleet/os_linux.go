package fleet

import (
	"os/exec"
	"syscall"
)

// dieWithLab leaves no orphans when the lab is killed, which also makes killing
// the lab a rehearsal of a power cut. A group of its own keeps Ctrl-C for the lab.
func dieWithLab(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
