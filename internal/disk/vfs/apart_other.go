//go:build !linux

package vfs

import "os"

func mkdirApart(*os.Root, string) {}
