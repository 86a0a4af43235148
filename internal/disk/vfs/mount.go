package vfs

import (
	"errors"
	"path/filepath"
	"slices"
)

// ErrUnmounted means that a path leads to the bare mount point of a disk. What was written there would be hidden when the disk comes back.
var ErrUnmounted = errors.New("its disk has been unmounted: mount that again, or restart the node to do without it")

// A Mount is the place at which a directory's disk was mounted. The zero value is for one that cannot go, or is not known.
type Mount struct {
	// NeedsEmptyPoint is true of FUSE, whose second version is not mounted over any file.
	NeedsEmptyPoint bool

	path    string
	beneath []string // the mounts of other folders that it hid at that very place, as mountAt names them
}

// MountOf returns the Mount of a directory as it is now.
func MountOf(fsys FS, dir string) Mount {
	o, isReal := Watch(fsys).FS.(osFS)
	if !isReal || o.place == "" {
		return Mount{}
	}
	for path := filepath.Join(o.place, dir); path != filepath.Dir(path); path = filepath.Dir(path) {
		if mounted, _ := isMountPoint(path); mounted {
			return Mount{isFUSE(path), path, mountsBeneath(path)}
		}
	}
	return Mount{}
}

// Check returns nil if some disk is still mounted there, ErrUnmounted if none is, and another error if it cannot tell.
func (m Mount) Check() error {
	if m.path == "" {
		return nil
	}
	if mounted, err := isMountPoint(m.path); mounted && !m.showsWhatItHid() || UnlessAbsent(err) != nil {
		return err
	}
	return ErrUnmounted
}

func (m Mount) showsWhatItHid() bool {
	return len(m.beneath) > 0 && slices.Contains(m.beneath, mountAt(m.path))
}
