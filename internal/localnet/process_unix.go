//go:build unix

package localnet

import "syscall"

// ownProcessGroup keeps a terminal's Ctrl-C from the node, so that it is its parent that ends it. It
// also covers a node that is stopped and so cannot see its pipe close: an orphaned group gets SIGHUP.
func ownProcessGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
