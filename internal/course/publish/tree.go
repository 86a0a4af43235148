package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

var errChanged = errors.New("it changed while it was being published: publish again once nothing writes to it")

// Path publishes a file or a folder. Links inside a folder are left out, so that nothing from outside
// it is published by accident: a publication cannot be taken back.
func Path(ctx context.Context, store course.Store, path string, options Options) (Result, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Result{}, err
	}
	return run(ctx, store, options, func(p *publication) (manifest.Entry, error) {
		if !info.IsDir() {
			f, err := os.Open(path)
			if err != nil {
				return manifest.Entry{}, err
			}
			defer f.Close()
			return p.diskFile(f, true)
		}
		dir, err := os.OpenRoot(path)
		if err != nil {
			return manifest.Entry{}, err
		}
		defer dir.Close()
		root, _, err := p.diskFolder(dir, path, 1)
		return root, err
	})
}

// Measure returns the bytes of content that Path would report to Options.Progress. It fails on a name
// that Path would refuse, which is better known before the first hour of sending than after it.
func Measure(path string) (size int64, err error) {
	root, err := filepath.EvalSymlinks(path)
	if err != nil {
		return 0, err
	}
	err = filepath.WalkDir(root, func(path string, item fs.DirEntry, err error) error {
		if err != nil || leftOut(item) != "" {
			return err
		}
		if err := manifest.CheckName(item.Name()); err != nil && path != root {
			return fmt.Errorf("%q: %w", path, err)
		}
		info, err := item.Info()
		if err == nil && !item.IsDir() {
			size += info.Size()
		}
		return err
	})
	return size, err
}

// leftOut says why an item is not published, if it is not.
func leftOut(item fs.DirEntry) string {
	switch {
	case item.IsDir():
		return ""
	case !item.Type().IsRegular():
		return "a link, or something else that is neither file nor folder"
	case strings.HasPrefix(item.Name(), manifest.ReservedPrefix):
		return "an unfinished download"
	}
	return ""
}

func (p *publication) diskFile(f *os.File, isRoot bool) (manifest.Entry, error) {
	info, err := f.Stat()
	if err != nil {
		return manifest.Entry{}, err
	}
	entry, err := p.file(f, isRoot)
	if err == nil && info.Mode().IsRegular() {
		if now, statErr := f.Stat(); statErr != nil || entry.Size != info.Size() || now.Size() != info.Size() || !now.ModTime().Equal(info.ModTime()) {
			err = fmt.Errorf("%q: %w", f.Name(), cmp.Or(statErr, errChanged))
		}
	}
	if !isRoot && info.Mode()&0o100 != 0 {
		entry.Kind = manifest.KindProgram
	}
	return entry, err
}

// diskFolder adds a folder, and returns with it the most manifest bytes that a walk of it holds at once.
func (p *publication) diskFolder(dir *os.Root, path string, depth int) (entry manifest.Entry, held int, err error) {
	if depth > manifest.MaxDepth {
		return entry, 0, fmt.Errorf("%q: folders may nest %d deep at most", path, manifest.MaxDepth)
	}
	items, err := fs.ReadDir(dir.FS(), ".") // sorted by name, as a manifest is
	if err != nil {
		return entry, 0, fmt.Errorf("%q: %w", path, err)
	}
	var folder manifest.Folder
	for _, item := range items {
		itemPath := filepath.Join(path, item.Name())
		if why := leftOut(item); why != "" {
			p.options.Skipped(itemPath, why)
			continue
		}
		child, heldBelow, err := p.diskItem(dir, itemPath, item, depth)
		if err != nil {
			return entry, 0, err
		}
		child.Name = item.Name()
		folder, held = append(folder, child), max(held, heldBelow)
	}
	if entry, held, err = p.folder(folder, held); err != nil {
		err = fmt.Errorf("%q: %w", path, err)
	}
	return entry, held, err
}

// diskItem adds an item of dir. Others may write there, so it need no longer be what was listed.
func (p *publication) diskItem(dir *os.Root, path string, item fs.DirEntry, depth int) (entry manifest.Entry, held int, err error) {
	if err := manifest.CheckName(item.Name()); err != nil {
		return entry, 0, fmt.Errorf("%q: %w", path, err)
	}
	if strings.HasPrefix(item.Name(), ".") {
		p.options.Hidden(path)
	}
	// An os.Root follows no link that leads out of it. This refuses the others.
	check := func(opened fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if named, err := dir.Lstat(item.Name()); err != nil || !os.SameFile(named, opened) || opened.IsDir() != item.IsDir() || !opened.IsDir() && !opened.Mode().IsRegular() {
			return errChanged
		}
		return nil
	}
	if item.IsDir() {
		inner, err := dir.OpenRoot(item.Name() + "/.") // which, unlike its bare name, does not wait if it has become a pipe
		if err == nil {
			defer inner.Close()
			err = check(inner.Stat("."))
		}
		if err != nil {
			return entry, 0, fmt.Errorf("%q: %w", path, err)
		}
		return p.diskFolder(inner, path, depth+1)
	}
	f, err := dir.OpenFile(item.Name(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		defer f.Close()
		err = check(f.Stat())
	}
	if err != nil {
		return entry, 0, fmt.Errorf("%q: %w", path, err)
	}
	entry, err = p.diskFile(f, false)
	return entry, 0, err
}

// folder adds a folder's manifest, unless readers would refuse it.
func (p *publication) folder(folder manifest.Folder, heldBelow int) (entry manifest.Entry, held int, err error) {
	body := folder.Encode()
	entry.Kind, held = manifest.KindFolder, heldBelow+len(body)
	entry.Size, entry.Count = folder.Totals()
	if held > manifest.MaxFolderSize || entry.Count > manifest.MaxCount {
		return entry, 0, fmt.Errorf("too many entries (%d here, %d in all): divide the folder, or publish an archive of it", len(folder), entry.Count)
	}
	entry.Key, err = p.add(body, 0)
	return entry, held, err
}
