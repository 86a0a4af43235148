//go:build !linux

package vfs

import (
	"io"
	"os"
)

// A peeker never succeeds here, since the system cannot promise not to wait.
type peeker struct{}

func newPeeker(*os.File) peeker { return peeker{} }

func (peeker) open(string) (io.ReadCloser, bool) { return nil, false }
