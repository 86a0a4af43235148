// Package takedown works out which keys the authority must take down so that a file is not served.
// The file's publisher may be hostile, and a takedown is for good. So whatever a manifest only names is left alone unless the operator asks.
package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
)

// Plan is the keys of one file.
type Plan struct {
	Sum   []blob.Key // of a file that was cut, if its bytes were seen to have it
	Parts []blob.Key
	Key   blob.Key   // of its manifest, or of the whole of a small file
	Twins []blob.Key // of other notes with the same text

	IsCut    bool
	IsFolder bool // then Key is only the list of its entries
	Shared   []SharedPart
	NoSum    error `json:"-"` // why the sum of a file that was cut is left
	Unread   bool  // it is left because the file could not be read just now
}

// A SharedPart is one that other files of the tree have too.
type SharedPart struct {
	Key  blob.Key
	With []blob.Key // those files
}

// Together lets a shared part go after all, if every file that has it is among the plans.
func Together(plans []Plan) {
	goes := map[blob.Key]bool{}
	for _, p := range plans {
		goes[p.Key] = true
	}
	for i, p := range plans {
		plans[i].Shared = nil
		for _, part := range p.Shared {
			if slices.ContainsFunc(part.With, func(file blob.Key) bool { return !goes[file] }) {
				plans[i].Shared = append(plans[i].Shared, part)
			} else {
				plans[i].Parts = append(plans[i].Parts, part.Key)
			}
		}
	}
}

// Keys returns each key of some plans once, but for that of an empty file. Those that stop readers come before the parts, and so reach the nodes first.
func Keys(plans []Plan) []blob.Key {
	var files, parts []blob.Key
	for _, p := range plans {
		files = append(append(append(files, p.Sum...), p.Key), p.Twins...)
		parts = append(parts, p.Parts...)
	}
	var keys []blob.Key
	seen := map[blob.Key]bool{}
	for _, key := range append(files, parts...) {
		if !seen[key] && !key.IsOfNothing() {
			keys, seen[key] = append(keys, key), true
		}
	}
	return keys
}

// Alone plans the takedown of what is at path under root, which may also be a file's sha256sum. It erases no other blob.
func Alone(ctx context.Context, store course.Store, root blob.Key, path string) (Plan, error) {
	return plan(ctx, store, root, path, false)
}

// For plans the takedown of a file with its parts, but for those that other files under root have too.
func For(ctx context.Context, store course.Store, root blob.Key, path string) (Plan, error) {
	return plan(ctx, store, root, path, true)
}

func plan(ctx context.Context, store course.Store, root blob.Key, path string, withParts bool) (Plan, error) {
	library := course.NewLibrary(heedless{store})
	tree, err := library.Open(ctx, root)
	if err != nil {
		return Plan{}, err
	}
	file, err := library.Descend(ctx, tree, path)
	if err == nil && !file.IsFolder() && tree.IsFolder() {
		err = checkEntry(ctx, library, file)
	}
	if err != nil {
		return Plan{}, err
	}
	p := Plan{Key: file.Key, IsCut: file.IsCut(), IsFolder: file.IsFolder()}
	if !p.IsCut {
		return p, nil
	}
	if withParts {
		if p.Parts, p.Shared, err = ownParts(ctx, library, tree, file); err != nil {
			return Plan{}, err
		}
	}
	// A manifest can state any sum. Even a true one can be the key of a blob which its publisher would like to see erased.
	if root != file.Sum {
		p.NoSum = library.Prove(ctx, file)
		if p.Unread = errors.Is(p.NoSum, client.ErrRetryLater); p.NoSum == nil && !withParts {
			p.NoSum = checkNoBlob(ctx, store, file)
		}
	}
	if p.NoSum == nil {
		p.Sum = []blob.Key{file.Sum}
	}
	return p, ctx.Err()
}

// CheckUnchanged fails unless each edition is seen to have key at path, or nothing. Its publisher may have swapped the two since the operator looked.
func CheckUnchanged(ctx context.Context, store course.Store, editions []names.Edition, path string, key blob.Key) error {
	library := course.NewLibrary(heedless{store})
	hasSameBytes := twinsOf(ctx, library, key)
	for _, edition := range editions {
		file, isThere, err := entryAt(ctx, library, edition.Key, path)
		switch {
		case err != nil:
			return fmt.Errorf("edition %d cannot be read: %v", edition.Number, err)
		case isThere && file.Key != key && !hasSameBytes(file):
			return fmt.Errorf("edition %d has another file there (%s/%s)", edition.Number, edition.Key, path)
		}
	}
	return nil
}

// twinsOf recognises the other manifests of a large file, as an earlier program cut it. Any manifest can state any sum, so both must prove theirs.
func twinsOf(ctx context.Context, library *course.Library, key blob.Key) func(manifest.Entry) bool {
	file, err := library.Open(ctx, key)
	return func(other manifest.Entry) bool {
		return err == nil && file.IsCut() && other.IsCut() && other.Sum == file.Sum && library.Prove(ctx, file) == nil && library.Prove(ctx, other) == nil
	}
}

// A Version is what some editions of a course have at one path.
type Version struct {
	Edition client.Edition // the newest that has it
	Unread  error          // why nobody can say whether that has anything there
	// Nameless says that the whole edition is one file, which may be the one at that path in other editions.
	Nameless bool
}

// Versions returns each different thing that the editions have at path, and the editions of which that cannot be told.
func Versions(ctx context.Context, store course.Store, editions []client.Edition, path string) (versions []Version) {
	library, seen := course.NewLibrary(heedless{store}), map[blob.Key]bool{}
	for _, edition := range editions {
		root, _ := blob.ParseKey(edition.Key) // the node has written it
		switch file, isThere, err := entryAt(ctx, library, root, path); {
		case err != nil:
			versions = append(versions, Version{Edition: edition, Unread: err})
		case !isThere && !seen[root] && isOneFile(ctx, library, root):
			versions, seen[root] = append(versions, Version{Edition: edition, Nameless: true}), true
		case isThere && !seen[file.Key]:
			versions, seen[file.Key] = append(versions, Version{Edition: edition}), true
		}
	}
	return versions
}

// isOneFile takes a root that has just been opened.
func isOneFile(ctx context.Context, library *course.Library, root blob.Key) bool {
	entry, err := library.Open(ctx, root)
	return err != nil || !entry.IsFolder()
}

func entryAt(ctx context.Context, library *course.Library, root blob.Key, path string) (_ manifest.Entry, isThere bool, _ error) {
	entry, err := library.Open(ctx, root)
	if err != nil {
		return entry, false, err
	}
	if entry, err = library.Descend(ctx, entry, path); errors.Is(err, course.ErrNoSuchPath) {
		return entry, false, nil
	}
	return entry, err == nil, err
}

// checkEntry makes sure that the key which a folder gives for a file is that file's, and not a note's or another folder's.
func checkEntry(ctx context.Context, library *course.Library, file manifest.Entry) (err error) {
	if file.IsCut() {
		for _, err = range library.Spans(ctx, file, file.Size) { // from its end, so only the manifest is read
		}
	} else {
		var body []byte
		if body, err = library.Read(ctx, course.Span{Key: file.Key, Size: file.Size}); manifest.Is(body) {
			err = errors.New("its bytes are a manifest, perhaps of another course")
		}
	}
	if err == nil || errors.Is(err, client.ErrGone) {
		return nil
	}
	return fmt.Errorf("cannot tell that %s is the file %q, so take it down by that key if you are sure: %w", file.Key, file.Name, err)
}

func checkNoBlob(ctx context.Context, store course.Store, file manifest.Entry) error {
	if file.Size > blob.MaxSize {
		return nil
	}
	switch _, err := store.Get(ctx, file.Sum, 0); {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrGone):
		return nil
	case errors.Is(err, client.ErrGap) && file.Size > manifest.MaxPartSize: // nobody in reach knows such a blob, and it is no course's small file or part
		return nil
	case err == nil, errors.Is(err, client.ErrTooLarge):
		return fmt.Errorf("the sum %s is also the key of a blob, which may be somebody else's", file.Sum)
	default:
		return fmt.Errorf("the sum %s may also be the key of a blob: %w", file.Sum, err)
	}
}

// ownParts returns the parts of file that no other file in tree has. A note is never a part, whatever a manifest says.
func ownParts(ctx context.Context, library *course.Library, tree, file manifest.Entry) (parts []blob.Key, shared []SharedPart, err error) {
	others, err := partsOfOthers(ctx, library, tree, file)
	if err != nil {
		return nil, nil, err
	}
	seen := map[blob.Key]bool{}
	for span, err := range library.Spans(ctx, file, 0) {
		switch {
		case err != nil:
			return nil, nil, err
		case seen[span.Key], span.Key.IsNote():
		case others[span.Key] != nil:
			shared = append(shared, SharedPart{span.Key, others[span.Key]})
		default:
			parts = append(parts, span.Key)
		}
		seen[span.Key] = true
	}
	return parts, shared, nil
}

// partsOfOthers returns the parts of the files in tree that differ from file, each with those files.
func partsOfOthers(ctx context.Context, library *course.Library, tree, file manifest.Entry) (map[blob.Key][]blob.Key, error) {
	parts := map[blob.Key][]blob.Key{}
	return parts, library.WalkAround(ctx, tree, func(string) {}, func(path string, other manifest.Entry) error {
		if other.IsFolder() || other.Sum == file.Sum {
			return nil
		}
		for span, err := range library.Spans(ctx, other, 0) {
			if errors.Is(err, client.ErrGone) {
				break
			} else if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			parts[span.Key] = slices.Compact(append(parts[span.Key], other.Key))
		}
		return nil
	})
}

// heedless reads the manifest of a file whose sum is down already, so that its parts can follow.
type heedless struct{ course.Store }

func (heedless) TakenDown(context.Context, blob.Key) (bool, error) { return false, nil }
