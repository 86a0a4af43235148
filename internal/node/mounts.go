package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"driftwood/internal/disk"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
)

// A node remembers, outside its data folder, how many disks are mounted on the way to it.
// With fewer, the folder is only a mount point. With more, a new folder covers the one that has the copies.

// coversFile marks a data folder that covers the node's former one, which no process has been able to read since.
const coversFile = "covers"

// recallMounts finds out whether the folder lacks its disk or covers another, and notes the disks that it has for the next start.
// With holdsFormer, this process has the former folder open.
func (f *folder) recallMounts(config Config, holdsFormer bool) error {
	f.mountsFile = config.MountsFile
	if _, err := os.Stat(config.SpareMountsFile); err == nil {
		f.mountsFile = config.SpareMountsFile
	}
	last, unnoted := os.ReadFile(f.mountsFile)
	var err error
	if _, unused := vfs.Identify(f.fs, journalFile); f.mount.Exceeds(string(last)) && errors.Is(unused, fs.ErrNotExist) && !holdsFormer && !f.reaches(string(last)) {
		err = vfs.WriteFile(f.fs, coversFile, nil)
	}
	f.covers.Store(!vfs.SeesBeneath())
	f.reviewCover()
	f.mount = f.mount.Expecting(string(last))
	if f.diskless = f.mount.Check() != nil; f.check() != nil || err != nil {
		return err
	}
	if now := f.mount.FullRecord(); now != string(last) {
		if err = writeAt(f.mountsFile, now); err != nil && config.SpareMountsFile != "" {
			f.mountsFile = config.SpareMountsFile
			err = writeAt(f.mountsFile, now)
		}
		f.isFirst = err == nil && errors.Is(unnoted, fs.ErrNotExist)
	}
	if mark := f.mount.Record(); mark != disk.ReadMounts(f.fs, vfs.MountMark) {
		return errors.Join(err, vfs.WriteFile(f.fs, vfs.MountMark, []byte(mark)))
	} else if mark == "" { // no disk will be forgotten
		return nil
	}
	return err
}

// reaches reports whether the store's look beneath has shown all the copies of the folder that had so many disks.
func (f *folder) reaches(record string) bool {
	if vfs.SeesBeneath() {
		return true
	}
	former := f.mount.Former(record)
	if former == nil {
		return false
	}
	_, hadNoVolume := vfs.Identify(former, store.MountsFile)
	return errors.Is(hadNoVolume, fs.ErrNotExist) && store.CheckFolder(former) == nil
}

func writeAt(file, text string) error {
	dir, err := vfs.OS(filepath.Dir(file))
	if err != nil {
		return err
	}
	return vfs.WriteFile(dir, filepath.Base(file), []byte(text))
}

// reviewCover takes note if coversFile is gone.
func (f *folder) reviewCover() {
	if f.covers.Load() {
		_, err := vfs.Identify(f.fs, coversFile)
		f.covers.Store(!errors.Is(err, fs.ErrNotExist))
	}
}
