//go:build !linux

package fetch

import (
	"os"

	"driftwood/internal/course"
)

func beginWriteback(*os.File, course.Span) {}
