package fetch

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// syncFolder cannot be done through an os.Root here. A power cut may then undo a rename, which the next fetch makes good.
func syncFolder(*os.Root, string) error { return nil }

// These are left to the folder's access list.
func isAnothers(_, _ os.FileInfo) bool { return false }
func hasOtherNames(os.FileInfo) bool   { return false }

func isNameError(err error) bool {
	return errors.Is(err, windows.ERROR_INVALID_NAME) || errors.Is(err, windows.ERROR_FILENAME_EXCED_RANGE)
}

// openLock opens a file that stands for the folder, which cannot be locked itself.
func openLock(root *os.Root) (*os.File, error) {
	name, err := copyName(root.Name())
	if err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(os.TempDir(), "driftwood-"+name+".lock"), os.O_RDWR|os.O_CREATE, 0o600)
}
