//go:build !linux

package vfs

import "os"

func whereIs(*os.File) string { return "" }

func mayBeVolume(*os.File, string) bool { return true }

func inodeAt(string) string { return "" }

func readMounts() (mountTable, error) { return parseMounts(""), nil }

// Beneath finds nothing on this system.
func (w *Watchdog) Beneath(string, func(FS) bool) []FS { return nil }

// SeesBeneath reports whether Beneath can find anything.
func SeesBeneath() bool { return false }
