package folders

// IsAnothers is false, since on Windows a new file takes its rights from its folder.
func IsAnothers(string) bool { return false }
