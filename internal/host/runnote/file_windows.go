package runnote

import "os"

// isAnothers is false, since here the run folder is always one that the operator has chosen.
func isAnothers(os.FileInfo) bool { return false }
