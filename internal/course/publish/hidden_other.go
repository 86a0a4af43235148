//go:build !windows && !darwin

package publish

import "io/fs"

// isMarkedHidden is false where only its name can hide a file.
func isMarkedHidden(fs.FileInfo) bool { return false }
