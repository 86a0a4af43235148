package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"driftwood/internal/course/manifest"
)

// A Plan is what would be published from a path. Making it reads no file but the ignore files, so whatever is
// wrong with a name is known before the first hour of sending.
type Plan struct {
	Files int64
	Size  int64
	// LeftOut is what will not be published. A folder stands for all that is in it.
	LeftOut []Remark
	// Unportable is what will be published under a name that some readers' disks cannot hold.
	Unportable []Remark
	// Unmatched is the lines of ignore files that matched nothing.
	Unmatched []Remark

	root      item
	selection Selection
	rootName  string // of a regular file that is planned by itself
	inFolder  bool
	read      []version // of its regular files, in order, as Publish found them
}

// Remark is something to tell the publisher about a path on its disk.
type Remark struct {
	Path string `json:"path"`
	Why  string `json:"why"`
}

// Selection says what is published besides what the ignore files decide.
type Selection bool

// The selections.
const (
	VisibleOnly Selection = false
	HiddenToo   Selection = true
)

// item is a file or folder of a plan.
type item struct {
	path     string
	isFolder bool
	items    []item // in the order of their names, as in a manifest
}

func (i item) name() string { return filepath.Base(i.path) }

// Paths yields the files that would be published.
func (p *Plan) Paths() iter.Seq[string] {
	return func(yield func(string) bool) { p.root.eachFile(yield) }
}

func (i item) eachFile(yield func(string) bool) (more bool) {
	for _, inner := range i.items {
		if !inner.eachFile(yield) {
			return false
		}
	}
	return i.isFolder || yield(i.path)
}

// NewPlan lists a file or a folder. A publication cannot be taken back, so links inside a folder are always
// left out, and hidden files unless they are asked for.
func NewPlan(ctx context.Context, path string, selection Selection) (*Plan, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	plan := &Plan{root: item{path: path, isFolder: info.IsDir()}, selection: selection}
	above, err := rulesAround(path, info)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		plan.Files, plan.Size = 1, info.Size()
		if info.Mode().IsRegular() {
			plan.rootName = info.Name()
		}
		return plan, nil
	}
	dir, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return fill(ctx, plan, diskFolder{dir}, above)
}

// KeepName has a file that is planned by itself published in a folder, since only a folder holds names. A pipe has none to keep.
func (p *Plan) KeepName() error {
	if p.inFolder = p.rootName != ""; !p.inFolder {
		return nil
	}
	check := planner{Plan: p}
	check.checkName(p.root, map[string]string{})
	return errors.Join(check.badNames...)
}

// IsFolder reports whether the planned path is a folder's.
func (p *Plan) IsFolder() bool { return p.root.isFolder }

func fill(ctx context.Context, plan *Plan, root listable, above rules) (_ *Plan, err error) {
	p := planner{Plan: plan, ctx: ctx, rules: slices.Clone(above)}
	plan.root.items, err = p.list(root, place{path: plan.root.path, rules: above})
	if err != nil {
		return nil, err
	}
	if n := len(p.badNames); n > 0 {
		const named = 20
		return nil, fmt.Errorf("%w: rename what has such a name (%d in all), or list it in %s", errors.Join(p.badNames[:min(n, named)]...), n, IgnoreFile)
	}
	plan.Unmatched, err = p.rules.unmatched()
	return plan, err
}

type planner struct {
	*Plan
	ctx      context.Context
	badNames []error
	rules    rules // of every ignore file so far
}

// listable is a folder to plan from.
type listable interface {
	entries() ([]fs.DirEntry, error) // in the order of their names
	rules(ignoreFile) (rules, error)
	enter(name string) (listable, error)
	Close() error
}

type diskFolder struct{ *os.Root }

func (d diskFolder) entries() ([]fs.DirEntry, error)      { return fs.ReadDir(d.FS(), ".") }
func (d diskFolder) rules(file ignoreFile) (rules, error) { return readRules(d.Root, file) }
func (d diskFolder) enter(name string) (listable, error) {
	inner, err := openFolder(d.Root, name)
	return diskFolder{inner}, err
}

// place is a folder that is being listed.
type place struct {
	path     string // on the disk
	fromRoot string // with a slash after each name
	rules    rules
}

func (p *planner) list(dir listable, here place) (items []item, _ error) {
	if strings.Count(here.fromRoot, "/") >= manifest.MaxDepth {
		return nil, fmt.Errorf("%q: folders may nest %d deep at most", here.path, manifest.MaxDepth)
	}
	entries, err := dir.entries()
	if err := cmp.Or(context.Cause(p.ctx), err); err != nil {
		return nil, at(here.path, err)
	}
	file := ignoreFile{path: filepath.Join(here.path, IgnoreFile), folder: here.fromRoot}
	own, err := dir.rules(file)
	if err != nil {
		return nil, at(file.path, err)
	}
	here.rules, p.rules = slices.Concat(here.rules, own), append(p.rules, own...)
	folded := make(map[string]string, len(entries))
	for _, entry := range entries {
		it := item{path: filepath.Join(here.path, entry.Name()), isFolder: entry.IsDir()}
		if own == nil && entry.Name() != IgnoreFile && misnamedIgnoreFile.MatchString(entry.Name()) {
			return nil, errMisnamed(it.path)
		}
		info, err := entry.Info()
		if err != nil {
			return nil, at(it.path, changedIfGone(err))
		}
		if why := p.whyLeftOut(here, info); why != "" {
			p.LeftOut = append(p.LeftOut, Remark{it.path, why})
			continue
		}
		p.checkName(it, folded)
		if it.isFolder {
			it.items, err = p.listInner(dir, place{it.path, here.fromRoot + entry.Name() + "/", here.rules})
		} else {
			p.Files, p.Size = p.Files+1, p.Size+info.Size()
		}
		if err != nil {
			return nil, err
		}
		items = append(items, it)
	}
	return items, nil
}

func (p *planner) listInner(parent listable, inner place) ([]item, error) {
	dir, err := parent.enter(filepath.Base(inner.path))
	if err != nil {
		return nil, at(inner.path, err)
	}
	defer dir.Close()
	return p.list(dir, inner)
}

// WhyHidden is the Remark on what HiddenToo would have published.
const WhyHidden = "it is hidden"

// hiddenName matches a leading dot, what a fetch has set aside, and what Windows, Office and a Mac's archives hide by marks that a copy loses.
var hiddenName = regexp.MustCompile(`(?i)^(\.|~\$|(thumbs\.db|desktop\.ini|\$recycle\.bin|system volume information|__macosx)$)|\.~\d+~$`)

// whyLeftOut returns "" for what is published.
func (p *planner) whyLeftOut(here place, info fs.FileInfo) string {
	name := info.Name()
	rule := here.rules.decide(here.fromRoot+name, info.IsDir())
	switch {
	case rule != nil && !rule.letsIn:
		return "it is listed in " + IgnoreFile
	case !info.IsDir() && !info.Mode().IsRegular():
		return "a link, or something else that is neither file nor folder"
	case strings.HasPrefix(name, manifest.ReservedPrefix):
		return "an unfinished download"
	case name == "Icon\r":
		return "a Mac's icon for the folder"
	case p.selection == HiddenToo || rule.asksForHidden():
		return ""
	case hiddenName.MatchString(name) || info.Sys() != nil && isMarkedHidden(info):
		return WhyHidden
	}
	return ""
}

// checkName notes what is wrong with an item's name. folded has the earlier names of its folder, by manifest.Fold.
func (p *planner) checkName(it item, folded map[string]string) {
	name := it.name()
	if err := manifest.CheckName(name); err != nil {
		p.badNames = append(p.badNames, at(it.path, err))
		return
	}
	why, fold := manifest.Unportable(name), manifest.Fold(name)
	if twin, taken := folded[fold]; taken {
		why = fmt.Sprintf("a disk that ignores case, as on Windows and macOS, may take it for %q", twin)
	}
	folded[fold] = name
	if why != "" {
		p.Unportable = append(p.Unportable, Remark{it.path, why})
	}
}
