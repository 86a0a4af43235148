package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftwood/internal/disk/vfs"
)

// ErrForeign means that a folder has somebody else's files where a node would put its own.
var ErrForeign = errors.New("it is not a node's folder")

// ownNames are what a node writes in its folder, and may replace.
var ownNames = []string{formatFile, "network", "store", "cache", "spool", "editions", "followed", "journal", "orders", "memory.json", "api-token", "monitor-token", "site-takedowns"}

// CheckNotForeign is for a folder that has no format file to speak for it. Other files may be there, such as
// lost+found or a credential, and so may all of a node that has lost just that file.
func CheckNotForeign(fsys vfs.FS) error {
	var names, taken []string
	if err := fsys.List(".", func(name string) { names = append(names, name) }); err != nil {
		return err
	}
	ours := slices.Contains(names, "journal.synced") || slices.Contains(names, "orders.synced")
	for _, dir := range []string{"store", "cache"} {
		_ = fsys.List(dir, func(name string) { // if it can be listed
			_, _, isCopy := ParseCopyName(name)
			ours = ours || isCopy
		})
	}
	for _, name := range names {
		if !ours && slices.Contains(ownNames, strings.TrimSuffix(name, vfs.TempSuffix)) && !replaceable(fsys, name) {
			taken = append(taken, name)
		}
	}
	if slices.Sort(taken); len(taken) > 0 {
		return fmt.Errorf("%w, and a node would write over its %s", ErrForeign, strings.Join(taken, ", "))
	}
	return nil
}

// replaceable reports whether a file or a directory is empty, or is plainly a node's.
func replaceable(fsys vfs.FS, name string) bool {
	empty := true
	if fsys.List(name, func(inside string) { empty = empty && inside == "lost+found" }) == nil {
		return empty
	}
	head, err := vfs.ReadFile(fsys, name, blockSize)
	text := strings.Trim(string(head), "\x00") // as a power cut may leave it
	return err == nil && (text == "" || strings.HasPrefix(text, "drift") || name == "memory.json" && strings.Contains(text, `"uptime"`))
}

// IsSerial reports whether a name is a number, as those of files in the making are.
func IsSerial(name string) bool { return name != "" && strings.Trim(name, "0123456789") == "" }
