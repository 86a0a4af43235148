package localnet

import "syscall"

// ownProcessGroup keeps a console's Ctrl-C from the node, so that it is its parent that ends it.
func ownProcessGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
