//go:build !linux && !darwin && !windows

package fetch

import (
	"errors"
	"os"
)

const exchanging, notReplacing = 0, 1

func renameAs(int, *os.Root, string, string) error { return errors.ErrUnsupported }
