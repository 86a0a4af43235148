//go:build unix

package localtest

import (
	"syscall"
	"testing"

	"driftwood/internal/localnet"
)

// Freeze stops a node's process, as a sleep would, until wake is called.
func Freeze(_ testing.TB, node *localnet.Node) (wake func()) {
	_ = node.Process.Signal(syscall.SIGSTOP) // these fail only if it has ended, which its network reports
	return func() { _ = node.Process.Signal(syscall.SIGCONT) }
}
