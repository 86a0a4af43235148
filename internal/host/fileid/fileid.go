// Package fileid tells a file from every copy of it, however faithful, by its device, its inode and its birth.
//
// An identity outlasts writes, renames and changes of owner (but see Lasting), and a hard link shares it. It is only to be compared within
// one boot (host.Boot): devices are numbered anew at the next, and the image of a disk keeps inodes and births.
package fileid

import (
	"os"
	"strings"
)

// ID is a file's identity. It is one line of text, and can be stored.
type ID string

// changedAt precedes the time of a file's last change, which stands in on a file system that has no other way to tell
// a file from an earlier one with its inode. There a changed file is taken for a copy.
const changedAt = " changed "

// Lasting is the part of an identity that outlasts writes and changes of owner on every file system.
// It loses nothing for a file that is held open, since no other can have its inode.
func (id ID) Lasting() ID {
	lasting, _, _ := strings.Cut(string(id), changedAt)
	return ID(lasting)
}

// At returns the identity of the file or folder that a path names.
func At(path string) (ID, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return Of(file)
}
