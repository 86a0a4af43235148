// Package fileid tells a file from every copy of it, however faithful, by its device, its inode and its birth.
//
// An identity outlasts writes, renames and changes of owner, and a hard link shares it. It is only to be compared within
// one boot (host.Boot): devices are numbered anew at the next, and the image of a disk keeps inodes and births.
package fileid

import "os"

// ID is a file's identity. It is one line of text, and can be stored.
type ID string

// At returns the identity of the file or folder that a path names.
func At(path string) (ID, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return Of(file)
}
