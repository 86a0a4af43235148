// Package takedown works out which keys the authority must take down so that no part of a file is served.
package takedown

import (
	"context"
	"errors"
	"fmt"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
)

// Plan is the keys of one file. Take them down in the order of the fields: the sum stops readers at
// once, and the manifest is needed to go on after an interruption.
type Plan struct {
	Sum      []blob.Key // of a file that was cut, if its bytes were seen to have it
	Parts    []blob.Key
	Key      blob.Key // of its manifest, or of the whole of a small file
	Spared   int      // parts that other files of the tree have too
	IsFolder bool     // then Key is only the list of its entries
}

// For plans the takedown of what is at path under root, which may also be a file's sha256sum.
func For(ctx context.Context, store course.Store, root blob.Key, path string) (Plan, error) {
	library := course.NewLibrary(heedless{store})
	tree, err := library.Open(ctx, root)
	if err != nil {
		return Plan{}, err
	}
	file, err := library.Descend(ctx, tree, path)
	if err != nil || file.IsFolder() || !file.IsCut() {
		return Plan{Key: file.Key, IsFolder: file.IsFolder()}, err
	}
	plan := Plan{Key: file.Key}
	others, err := partsOfOthers(ctx, library, tree, file)
	if err != nil {
		return Plan{}, err
	}
	seen := map[blob.Key]bool{}
	for span, err := range library.Spans(ctx, file, 0) {
		switch {
		case err != nil:
			return Plan{}, err
		case seen[span.Key]:
		case others[span.Key]:
			plan.Spared++
		default:
			plan.Parts = append(plan.Parts, span.Key)
		}
		seen[span.Key] = true
	}
	// A manifest can state any sum, such as that of a blob which its publisher would like to see erased.
	if root == file.Sum || hasItsSum(ctx, library, file) {
		plan.Sum = []blob.Key{file.Sum}
	}
	return plan, nil
}

func hasItsSum(ctx context.Context, library *course.Library, file manifest.Entry) bool {
	reader := library.NewReader(ctx, file)
	defer reader.Close()
	return course.CheckSum(reader, file.Sum) == nil
}

// partsOfOthers returns the parts of the files in tree that differ from file.
func partsOfOthers(ctx context.Context, library *course.Library, tree, file manifest.Entry) (map[blob.Key]bool, error) {
	parts := map[blob.Key]bool{}
	return parts, library.Walk(ctx, tree, func(path string, other manifest.Entry) error {
		if other.IsFolder() || other.Sum == file.Sum {
			return nil
		}
		for span, err := range library.Spans(ctx, other, 0) {
			if errors.Is(err, client.ErrGone) {
				break
			} else if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			parts[span.Key] = true
		}
		return nil
	})
}

// heedless reads the manifest of a file whose sum is down already, so that its parts can follow.
type heedless struct{ course.Store }

func (heedless) TakenDown(context.Context, blob.Key) (bool, error) { return false, nil }
