// Package filelock keeps two processes from using one file.
package filelock

import "errors"

// ErrLocked means that another process has the file.
var ErrLocked = errors.New("in use by another process")
