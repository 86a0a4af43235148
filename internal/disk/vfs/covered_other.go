//go:build !linux

package vfs

import "os"

func whereIs(*os.File) string { return "" }

func mayBeVolume(*os.File, string) bool { return true }

func isMountPoint(string) (bool, error) { return false, nil }
