package publish

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"

	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// Path publishes a file, or what is visible of a folder.
func Path(ctx context.Context, store course.Store, path string, options Options) (Result, error) {
	plan, err := NewPlan(ctx, path, VisibleOnly)
	if err != nil {
		return Result{}, err
	}
	return plan.Publish(ctx, store, options)
}

// Publish carries the plan out. It succeeds only with a tree that was on the disk, all of it at one moment, after all but its root had been sent.
func (p *Plan) Publish(ctx context.Context, store course.Store, options Options) (Result, error) {
	p.read = nil
	if options.Secret != nil {
		if err := p.root.checkEncryptable(); err != nil {
			return Result{}, err
		}
	}
	result, err := run(ctx, store, options, func(to *publication) (root manifest.Entry, err error) {
		t := &treeReader{publication: to, plan: p}
		if p.root.isFolder {
			root, err = t.rootFolder()
		} else {
			root, err = t.rootFile()
			err = at(p.root.path, err)
		}
		if err == nil {
			err = to.flush()
		}
		if err != nil {
			return root, err
		}
		return root, p.recheck(to.ctx, make([]byte, rereadSize))
	})
	if err != nil {
		return Result{}, err
	}
	return result, p.CheckUnchanged(ctx)
}

// treeReader adds the items of a plan to a publication.
type treeReader struct {
	*publication
	plan *Plan
}

func (t *treeReader) rootFile() (manifest.Entry, error) {
	f, err := os.Open(t.plan.root.path)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return manifest.Entry{}, err
	}
	if !info.Mode().IsRegular() { // a pipe can be read only once
		return t.file(f, true)
	}
	file, err := t.readFile(f, info, !t.plan.inFolder)
	if err != nil || !t.plan.inFolder {
		return file, err
	}
	return t.folderOf(file, t.plan.rootName)
}

func (t *treeReader) rootFolder() (manifest.Entry, error) {
	dir, err := os.OpenRoot(t.plan.root.path)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer dir.Close()
	entry, _, err := t.readFolder(dir, t.plan.root)
	return entry, err
}

// readFolder adds a folder, and returns with it the most manifest bytes that a walk of it holds at once.
func (t *treeReader) readFolder(dir *os.Root, planned item) (entry manifest.Entry, held int, err error) {
	var folder manifest.Folder
	for _, it := range planned.items {
		child, heldBelow, err := t.readItem(dir, it)
		if err != nil {
			return entry, 0, err
		}
		child.Name = it.name()
		folder, held = append(folder, child), max(held, heldBelow)
	}
	t.path = planned.path
	entry, held, err = t.folder(folder, held)
	return entry, held, at(planned.path, err)
}

func (t *treeReader) readItem(dir *os.Root, it item) (entry manifest.Entry, held int, err error) {
	if it.isFolder {
		inner, err := openFolder(dir, it.name())
		if err != nil {
			return entry, 0, at(it.path, err)
		}
		defer inner.Close()
		return t.readFolder(inner, it)
	}
	f, info, err := openFile(dir, it.name())
	if err != nil {
		return entry, 0, at(it.path, err)
	}
	defer f.Close()
	t.path = it.path
	entry, err = t.readFile(f, info, false)
	if info.Mode()&0o100 != 0 {
		entry.Kind = manifest.KindProgram
	}
	return entry, 0, at(it.path, err)
}

// readFile adds a file, and notes its version. A change that shows in the size or the date fails it at once.
func (t *treeReader) readFile(f *os.File, opened fs.FileInfo, isRoot bool) (manifest.Entry, error) {
	digest := newDigest()
	entry, err := t.file(io.TeeReader(f, digest), isRoot)
	if err != nil {
		return entry, err
	}
	read := versionOf(opened, digest.Sum64())
	t.plan.read = append(t.plan.read, read)
	if entry.Size != read.size {
		return entry, errChanged
	}
	return entry, read.check(f, read.digest)
}

// folder adds a folder's manifest, unless readers would refuse it.
func (p *publication) folder(folder manifest.Folder, heldBelow int) (entry manifest.Entry, held int, err error) {
	body := folder.Encode()
	entry.Kind, held = manifest.KindFolder, heldBelow+len(body)
	entry.Size, entry.Count = folder.Totals()
	if held > manifest.MaxFolderSize || entry.Count > manifest.MaxCount {
		return entry, 0, fmt.Errorf("too many entries (%d here, %d in all): divide the folder, or publish an archive of it", len(folder), entry.Count)
	}
	added, err := p.add(body, 0)
	entry.Key, entry.Secret = added.Key, added.Secret
	return entry, held, err
}
