//go:build !linux

package vfs

import "os"

func whereIs(*os.File) string { return "" }

func mayBeVolume(*os.File, string) bool { return true }

func isMountPoint(string) (bool, error) { return false, nil }

func mountAt(string) string { return "" }

func mountsBeneath(string) []string { return nil }

func isFUSE(string) bool { return false }
