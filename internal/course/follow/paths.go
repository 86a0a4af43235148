package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// maxPaths is more than anybody picks by hand.
const maxPaths = 256

// paths are the files and folders of a course that are followed, in order, and none within another. With none, all of it is.
type paths []string

// splitRef parts a course's name or key from the path that may follow it.
func splitRef(ref string) (top, path string, err error) {
	top, path, _ = strings.Cut(ref, "/")
	steps := strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	for _, step := range steps {
		if err := manifest.CheckName(step); err != nil {
			return "", "", fmt.Errorf("%w: %.300q is no path in a course: %w", client.ErrInvalid, path, err)
		}
	}
	return top, strings.Join(steps, "/"), nil
}

func isWithin(path, folder string) bool {
	return folder == "" || path == folder || strings.HasPrefix(path, folder+"/")
}

func only(path string) paths {
	if path == "" {
		return nil
	}
	return paths{path}
}

func (p paths) with(path string) paths {
	if p == nil || slices.ContainsFunc(p, func(folder string) bool { return isWithin(path, folder) }) {
		return p
	}
	others := slices.DeleteFunc(slices.Clone(p), func(other string) bool { return isWithin(other, path) })
	return slices.Sorted(slices.Values(append(others, only(path)...)))
}

// without returns none if no other path is left. It cannot take a path out of a folder that is followed.
func (p paths) without(path string) (paths, error) {
	others := slices.DeleteFunc(slices.Clone(p), func(other string) bool { return isWithin(other, path) })
	if path != "" && len(others) == len(p) {
		return nil, fmt.Errorf("%w: this node does not follow %.300q by itself: `driftwood following` lists what it does", client.ErrNotFound, path)
	}
	return others, nil
}

// check refuses a path that an edition lacks, which is likely to be mistyped.
func (c Config) check(ctx context.Context, e edition, path string) error {
	if path == "" {
		return nil
	}
	library := course.NewLibrary(c.Store)
	library.Unlock = c.Unlock
	root, err := library.Enter(ctx, e.Key)
	if err == nil {
		_, err = library.Descend(ctx, root, path)
	}
	if errors.Is(err, course.ErrNoSuchPath) && !e.confirmed && !e.isKey() {
		return fmt.Errorf("%w: edition %d has no %q, but a newer one may be out of reach", client.ErrRetryLater, e.Number, path)
	}
	return err
}

// tops returns the entries beneath which everything is followed. The folders that lead to them join the plan.
func (p *plan) tops(ctx context.Context, e edition) (tops []manifest.Entry, _ error) {
	root, err := p.manifests.Root(ctx, e.Key)
	if err != nil || e.Paths == nil {
		return []manifest.Entry{root}, err
	}
	if root, err = p.manifests.Enter(ctx, e.Key); err != nil { // and so does the opener of a restricted course
		return nil, err
	}
	for _, path := range e.Paths {
		switch entry, err := p.manifests.Descend(ctx, root, path); {
		case err == nil:
			tops = append(tops, entry)
		case errors.Is(err, course.ErrNoSuchPath): // a later edition may have it again
			p.absent = append(p.absent, path)
		case p.unlessTakenDown(err) != nil:
			return nil, err
		}
	}
	return tops, nil
}
