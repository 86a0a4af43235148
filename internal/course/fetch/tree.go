package fetch

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/course/manifest"
)

// tree fetches a folder into the job's root.
func (j *job) tree(top manifest.Entry, from source, outer outerCopy, options Options) error {
	j.isTree, j.prunes = true, !options.KeepRemoved
	if options.Receipts != "" {
		opened, err := options.Receipts.open(j.root, from)
		if err != nil {
			j.notify(Unrecorded, ".")
		} else {
			j.ledger = opened
			opened.outer = outer
			defer opened.close()
		}
	}
	var folders []string
	gone := func(path string) { j.notify(TakenDown, filepath.FromSlash(path)) } // the edition lacks it, so it is pruned
	err := j.library.WalkAround(j.ctx, top, gone, func(path string, entry manifest.Entry) error {
		path = filepath.FromSlash(path)
		if entry.IsFolder() {
			folders = append(folders, path)
		}
		return j.visit(path, entry)
	})
	err = cmp.Or(j.window.Close(err), j.group.settle())
	if err == nil && j.prunes {
		err = j.prune()
	}
	j.ledger.tellOuter(err == nil && j.prunes)
	if err != nil {
		j.ledger.abandon()
		return err
	}
	folders = slices.DeleteFunc(folders, j.isLeftOut)
	if j.prunes && j.lacksReceipt.Load() {
		j.nameStrays(folders)
	}
	var syncs errgroup.Group
	syncs.SetLimit(foldersAtOnce)
	for _, folder := range folders {
		syncs.Go(func() error {
			j.sweep(folder)
			return syncFolder(j.root, folder)
		})
	}
	return syncs.Wait()
}

// foldersAtOnce are synced side by side, so that they share the disk's flushes.
const foldersAtOnce = 32

// visit makes a folder or starts on a file, unless the disk has no place for its name.
func (j *job) visit(path string, entry manifest.Entry) (err error) {
	if j.isLeftOut(path) {
		return nil
	}
	if _, err := filepath.Localize(filepath.ToSlash(path)); err != nil {
		j.leaveOut(UnfitName, path)
		return nil
	}
	if twins := j.names.add(path); len(twins) > 0 {
		if err := cmp.Or(j.window.Wait(), j.group.settle()); err != nil { // only once they are there can the disk show whether it tells them apart
			return err
		}
		if _, clashes := j.names.sameAs(path, twins); clashes {
			j.leaveOut(NameClash, path)
			return nil
		}
	}
	if entry.IsFolder() {
		j.announce(path, entry)
		err = j.folder(path)
	} else {
		err = j.file(path, entry)
	}
	return j.skipIfUnfit(path, err)
}

// skipIfUnfit lets the rest of a tree go on after errUnfitName. It returns any other error.
func (j *job) skipIfUnfit(path string, err error) error {
	if j.isTree && errors.Is(err, errUnfitName) {
		j.leaveOut(UnfitName, path)
		return nil
	}
	return err
}

func (j *job) leaveOut(why Notice, path string) {
	j.leftOut.Store(path, why)
	j.missing.Add(1)
	j.notify(why, path)
}

// isLeftOut reports whether path is left out, or lies in a folder that is.
func (j *job) isLeftOut(path string) bool {
	for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], filepath.Separator) {
		if _, found := j.leftOut.Load(path[:end]); found {
			return true
		}
	}
	return false
}
