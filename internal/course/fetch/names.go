package fetch

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"driftwood/internal/course/manifest"
)

// errUnfitName fails one file or folder of a tree, and not the rest.
var errUnfitName = errors.New("this disk cannot hold that name")

// blameName explains the failure to make an entry from, or in, the path that it needs.
// Some disks answer a name that they refuse with "no such file".
func (j *job) blameName(err error, needed string) error {
	if isNameError(err) || errors.Is(err, fs.ErrNotExist) && exists(j.root.FS(), needed) {
		return fmt.Errorf("%w (%v)", errUnfitName, err)
	}
	return err
}

func exists(disk fs.FS, path string) bool {
	_, err := fs.Lstat(disk, filepath.ToSlash(path))
	return err == nil
}

// nameIndex holds an edition's paths, and tells which of them the disk takes for one, as many do Makefile and makefile.
// It asks the disk only about names that fold alike.
type nameIndex struct {
	disk     fs.FS
	alike    map[foldedName][]string
	listings map[string]map[string]bool // by folder, as last read
}

type foldedName struct{ folder, name string }

func fold(path string) foldedName {
	return foldedName{filepath.Dir(path), manifest.Fold(filepath.Base(path))}
}

func newNameIndex(disk fs.FS) *nameIndex {
	return &nameIndex{disk, map[foldedName][]string{}, map[string]map[string]bool{}}
}

// add returns the earlier paths that some disk would take for this one.
func (n *nameIndex) add(path string) (twins []string) {
	folded := fold(path)
	twins = n.alike[folded]
	n.alike[folded] = append(twins, path)
	return twins
}

// find returns a path on the disk as the edition spells it, as far as the edition has it.
func (n *nameIndex) find(path string) (spelled string, inEdition bool) {
	if folder := filepath.Dir(path); folder != "." {
		folder, _ = n.find(folder)
		path = filepath.Join(folder, filepath.Base(path))
	}
	twins := n.alike[fold(path)]
	if slices.Contains(twins, path) {
		return path, true
	}
	return n.sameAs(path, twins)
}

// sameAs returns the twin that is one entry with path on this disk, or else path. Two names are one if both can be
// opened but not both are listed. Inode numbers would not tell: some drivers give each spelling its own.
func (n *nameIndex) sameAs(path string, twins []string) (string, bool) {
	for _, twin := range twins {
		if exists(n.disk, path) && exists(n.disk, twin) && !n.listsBoth(path, twin) {
			return twin, true
		}
	}
	return path, false
}

func (n *nameIndex) listsBoth(a, b string) bool {
	folder := filepath.Dir(a)
	hasBoth := func() bool { return n.listings[folder][filepath.Base(a)] && n.listings[folder][filepath.Base(b)] }
	if !hasBoth() {
		entries, _ := fs.ReadDir(n.disk, filepath.ToSlash(folder)) // in doubt they are one, so nothing is overwritten or removed
		n.listings[folder] = map[string]bool{}
		for _, entry := range entries {
			n.listings[folder][entry.Name()] = true
		}
	}
	return hasBoth()
}
