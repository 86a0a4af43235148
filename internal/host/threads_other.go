//go:build !linux

package host

// threadLimit is the least that macOS has. Windows has none.
func threadLimit() int { return 2048 }
