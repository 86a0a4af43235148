//go:build !linux

package vfs

import (
	"io"
	"os"
)

// A peeker never succeeds here, since the system cannot promise not to wait.
type peeker struct{}

func newPeeker(*os.File) peeker { return peeker{} }

func (peeker) open(string, int64, haste) (io.ReadCloser, bool) { return nil, false }

// askAhead leaves it to the system's own read-ahead.
func askAhead(*os.File, int64, int64) {}
