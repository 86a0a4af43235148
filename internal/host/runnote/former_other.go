//go:build !linux

package runnote

import "os"

// formerIdentity finds none, since here identities are spelled as they always were.
func formerIdentity(*os.File) (string, bool) { return "", false }
