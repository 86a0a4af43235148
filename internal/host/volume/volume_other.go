//go:build !linux

package volume

import (
	"errors"
	"os"
)

// Of is never ok here: each file is synced by itself.
func Of(*os.File) (_ ID, ok bool) { return ID{}, false }

// Sync fails.
func Sync(*os.File) error { return errors.ErrUnsupported }

// CheckWritten fails.
func CheckWritten(*os.File) error { return errors.ErrUnsupported }
