//go:build !linux

package fetch

import (
	"errors"
	"os"

	"driftwood/internal/course"
)

func beginWriteback(*os.File, course.Span) {}

// Other systems sync each file by itself.

func diskOf(*os.File) (_ diskID, ok bool) { return diskID{}, false }
func syncDisk(*os.File) error             { return errors.ErrUnsupported }
func checkWritten(*os.File) error         { return errors.ErrUnsupported }
