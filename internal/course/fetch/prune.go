package fetch

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"driftwood/internal/blob"
)

// prune removes what fetches of other editions wrote, and this edition lacks. It comes last, so a fetch that fails removes nothing.
func (j *job) prune() error {
	var replaced []source
	dropped, othersHave := receipt{}, receipt{}
	for s, r := range j.ledger.earlier {
		if j.replaces(s, r) {
			replaced = append(replaced, s)
			maps.Copy(dropped, r)
		} else {
			maps.Copy(othersHave, r)
		}
	}
	maps.DeleteFunc(dropped, func(w written, _ bool) bool { return j.ledger.current[w] || othersHave[w] })
	byPath := map[string][]written{} // interrupted fetches leave several versions of a path
	for w := range dropped {
		byPath[w.path] = append(byPath[w.path], w)
	}
	for _, path := range innermostFirst(byPath) {
		j.dropPartial(path)
		_, isGone := j.goneFiles.Load(path) // so what is there is another edition's
		switch spelled, inEdition := j.names.find(path); {
		case j.isLeftOut(spelled), inEdition && spelled != path:
			for _, w := range byPath[path] {
				j.ledger.note(written{spelled, w.sum})
			}
		case !inEdition, isGone:
			if err := j.remove(path, byPath[path]); err != nil {
				return err
			}
		}
	}
	if err := j.ledger.settle(replaced); err != nil {
		j.notify(Unrecorded, ".")
	}
	return nil
}

// replaces reports whether an earlier fetch was of another edition of what is fetched now.
// Courses are told by their names. A key has none, so the trees themselves are compared.
func (j *job) replaces(earlier source, wrote receipt) bool {
	switch own := j.ledger.own; {
	case earlier == own, len(wrote) == 0:
		return true
	case earlier.part() != own.part(), earlier.isCourse() && own.isCourse():
		return false
	case j.livesOn(wrote):
		return true
	}
	j.notify(Mixed, ".")
	return false
}

// livesOn reports whether this tree carries on an earlier one: it has some file's very bytes, and half of it by path or by bytes,
// both in number and in size. So a few corrections replace no course, and neither a licence nor a README makes two datasets one.
func (j *job) livesOn(earlier receipt) bool {
	const block = 4096 // the least that a file weighs, so that the lengths of tiny ones decide nothing
	paths, sums := map[string]bool{}, map[blob.Key]bool{}
	for w := range j.ledger.current {
		paths[w.path], sums[w.sum] = true, true
	}
	delete(sums, blob.KeyOf(nil))
	var sharesBytes bool
	var files, size int64 // what lives on, less what does not
	for w := range earlier {
		info, err := j.root.Lstat(w.path)
		if err != nil || w.isFolder() {
			continue
		}
		sharesBytes = sharesBytes || sums[w.sum]
		weight := max(info.Size(), block)
		if sums[w.sum] || paths[w.path] {
			files, size = files+1, size+weight
		} else {
			files, size = files-1, size-weight
		}
	}
	return sharesBytes && files >= 0 && size >= 0
}

// nameStrays tells what an edition's folders hold besides its own.
func (j *job) nameStrays(folders []string) {
	for _, folder := range folders {
		entries, _ := fs.ReadDir(j.root.FS(), filepath.ToSlash(folder)) // its sync will fail too
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			_, inEdition := j.names.find(path)
			if !inEdition {
				j.notify(Stray, path)
			}
		}
	}
}

// remove removes what is at path if it is one of these versions. A folder goes only if it is empty.
func (j *job) remove(path string, versions []written) error {
	info, err := j.root.Lstat(path)
	switch {
	case err != nil || j.isBehindLink(path): // the reader has moved it
		return nil
	case info.IsDir() && slices.ContainsFunc(versions, written.isFolder):
		if inside, _ := fs.ReadDir(j.root.FS(), filepath.ToSlash(path)); len(inside) == 0 && j.mayBeStale {
			return j.checkMayChange(path)
		}
		_ = j.root.Remove(path)
		return nil
	case !info.Mode().IsRegular():
		return nil
	}
	sum, ok := j.sumOf(path, info)
	if !ok || !slices.Contains(versions, written{path, sum}) {
		j.notify(Changed, path)
		return nil
	}
	if err := j.checkMayChange(path); err != nil {
		return err
	}
	if err := j.discard(path, info); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot remove what this edition lacks: %w", err)
	}
	j.notify(Removed, path)
	return nil
}

func (j *job) isBehindLink(path string) bool {
	for folder := filepath.Dir(path); folder != "."; folder = filepath.Dir(folder) {
		if info, err := j.root.Lstat(folder); err != nil || !info.IsDir() {
			return true
		}
	}
	return false
}

// dissolve prunes a folder whose name a file is about to take, and reports whether nothing is left of it.
func (j *job) dissolve(folder string) bool {
	versions := map[string][]written{}
	for w := range j.ledger.earlier[j.ledger.own] {
		if w.path == folder || strings.HasPrefix(w.path, folder+string(filepath.Separator)) {
			versions[w.path] = append(versions[w.path], w)
		}
	}
	for _, path := range innermostFirst(versions) {
		if path != folder { // that name's part is the new file's
			j.dropPartial(path)
		}
		_ = j.remove(path, versions[path]) // what stays is set aside with the folder
	}
	return !exists(j.root.FS(), folder)
}

func innermostFirst(byPath map[string][]written) []string {
	return slices.SortedFunc(maps.Keys(byPath), func(a, b string) int { return strings.Compare(b, a) })
}
