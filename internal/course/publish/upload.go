package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// MaxUploaded bounds the files and folders of one upload, whose entries are all held until its end.
const MaxUploaded = 250_000

// An Offer is a file of a folder that lies elsewhere, such as one that was chosen in a browser.
type Offer struct {
	Path string `json:"path"` // from the folder, with slashes
	Size int64  `json:"size"`
	Text []byte `json:"text,omitempty"` // of an ignore file
}

// PlanUpload is NewPlan for such a folder. The plan is for showing: its files are published by Upload.
func PlanUpload(ctx context.Context, offers []Offer) (*Plan, error) {
	var tree offeredTree
	for _, offer := range offers {
		file, err := tree.add(offer.Path)
		if err != nil {
			return nil, err
		}
		file.entry.Size, file.text = offer.Size, offer.Text
	}
	return fill(ctx, &Plan{root: item{isFolder: true}}, &tree.root, nil)
}

// Upload publishes a folder whose files come one after another, in any order. next returns io.EOF after the last.
func Upload(ctx context.Context, store course.Store, next func() (path string, content io.Reader, _ error)) (Result, error) {
	return run(ctx, store, Options{}, func(p *publication) (manifest.Entry, error) {
		var tree offeredTree
		for {
			path, content, err := next()
			if err == io.EOF {
				root, _, err := tree.root.publish(p)
				return root, err
			}
			if err == nil {
				err = tree.receive(p, path, content)
			}
			if err != nil {
				return manifest.Entry{}, err
			}
		}
	})
}

// Join publishes the folder that has the files of several uploads. No path may be in two of them.
func Join(ctx context.Context, store course.Store, uploads []blob.Key) (Result, error) {
	var tree offeredTree
	add := func(path string, entry manifest.Entry) error {
		if entry.IsFolder() {
			return nil
		}
		file, err := tree.add(path)
		if err == nil {
			file.entry = entry
		}
		return err
	}
	library := course.NewLibrary(store)
	for _, key := range uploads {
		root, err := library.Root(ctx, key)
		if err == nil {
			err = library.Walk(ctx, root, add)
		}
		if err != nil {
			return Result{}, err
		}
	}
	return run(ctx, store, Options{}, func(p *publication) (manifest.Entry, error) {
		root, _, err := tree.root.publish(p)
		return root, err
	})
}

type offeredTree struct {
	root  offered
	count int
}

// offered is a file or a folder of an upload. It is its own fs.FileInfo.
type offered struct {
	name  string
	entry manifest.Entry
	text  []byte
	inner map[string]*offered // nil for a file
}

// add makes a file, and the folders that lead to it.
func (t *offeredTree) add(path string) (*offered, error) {
	here, isNew := &t.root, true
	for name := range strings.SplitSeq(path, "/") {
		if isNew && here.inner == nil {
			here.inner = map[string]*offered{}
		}
		if here.inner == nil || name == "" || name == "." || name == ".." {
			return nil, fmt.Errorf("%w: %.300q is no path of a file in this folder", client.ErrInvalid, path)
		}
		isNew = here.inner[name] == nil
		if isNew {
			here.inner[name] = &offered{name: name}
			t.count++
		}
		if t.count > MaxUploaded {
			return nil, fmt.Errorf("%w: an upload takes %d files and folders at most: use `driftwood publish`", client.ErrTooLarge, MaxUploaded)
		}
		here = here.inner[name]
	}
	if !isNew {
		return nil, fmt.Errorf("%w: %.300q comes twice", client.ErrInvalid, path)
	}
	return here, nil
}

func (t *offeredTree) receive(p *publication, path string, content io.Reader) error {
	for depth, name := range strings.Split(path, "/") {
		err := manifest.CheckName(name)
		if depth >= manifest.MaxDepth {
			err = errors.New("its folders nest too deep")
		}
		if err != nil {
			return fmt.Errorf("%w: %.300q: %v", client.ErrInvalid, path, err)
		}
	}
	file, err := t.add(path)
	if err == nil {
		file.entry, err = p.file(content, false)
	}
	return err
}

func (o *offered) publish(p *publication) (_ manifest.Entry, held int, _ error) {
	var folder manifest.Folder
	for _, inner := range o.sorted() {
		entry := inner.entry
		if inner.IsDir() {
			published, heldBelow, err := inner.publish(p)
			if err != nil {
				return entry, 0, err
			}
			entry, held = published, max(held, heldBelow)
		}
		entry.Name = inner.name
		folder = append(folder, entry)
	}
	entry, held, err := p.folder(folder, held)
	if err != nil && p.ctx.Err() == nil { // it was no put that failed
		err = fmt.Errorf("%w: %w", client.ErrTooLarge, err)
	}
	return entry, held, err
}

func (o *offered) sorted() []*offered {
	return slices.SortedFunc(maps.Values(o.inner), func(a, b *offered) int { return strings.Compare(a.name, b.name) })
}

func (o *offered) entries() (entries []fs.DirEntry, _ error) {
	for _, inner := range o.sorted() {
		entries = append(entries, fs.FileInfoToDirEntry(inner))
	}
	return entries, nil
}

func (o *offered) rules(file ignoreFile) (rules, error) {
	if saved := o.inner[IgnoreFile]; saved != nil {
		file.anyCase = []bool{false, true} // nothing says what disk it lies on
		return decodeRules(saved.text, file)
	}
	return nil, nil
}

func (o *offered) enter(name string) (listable, error) {
	if inner := o.inner[name]; inner != nil {
		return inner, nil
	}
	return nil, fs.ErrInvalid
}

func (o *offered) Close() error       { return nil }
func (o *offered) Name() string       { return o.name }
func (o *offered) Size() int64        { return o.entry.Size }
func (o *offered) IsDir() bool        { return o.inner != nil }
func (o *offered) ModTime() time.Time { return time.Time{} }
func (o *offered) Sys() any           { return nil }
func (o *offered) Mode() fs.FileMode {
	if o.IsDir() {
		return fs.ModeDir
	}
	return 0
}
