package fetch

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

const exchanging, notReplacing = 0, 1

// renameAs renames within one folder. Windows cannot exchange two names.
func renameAs(how int, root *os.Root, from, to string) error {
	if how == exchanging {
		return errors.ErrUnsupported
	}
	source, badSource := windows.UTF16PtrFromString(filepath.Join(root.Name(), from))
	target, badTarget := windows.UTF16PtrFromString(filepath.Join(root.Name(), to))
	if err := errors.Join(badSource, badTarget); err != nil {
		return err
	}
	return windows.MoveFileEx(source, target, 0)
}
