package restricted

import (
	"cmp"
	"context"

	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
)

// HaveSameFiles implements names.Envelopes.
func (g *Gateway) HaveSameFiles(ctx context.Context, course names.Name, a, b blob.Key) (bool, error) {
	one, err := g.treeOf(ctx, course, a)
	if err != nil {
		return false, err
	}
	other, err := g.treeOf(ctx, course, b)
	if err != nil {
		return false, err
	}
	if one.Secret == "" && other.Secret != "" { // to restrict files that were public by mistake is not to publish them again
		return false, nil
	}
	return g.isSameTree(ctx, one, other)
}

// treeOf opens an edition as its publisher, if it is encrypted.
func (g *Gateway) treeOf(ctx context.Context, course names.Name, edition blob.Key) (manifest.Entry, error) {
	envelope, err := g.envelope(ctx, edition)
	switch {
	case err == errOpenEdition:
		return g.courses.Library.Root(ctx, edition)
	case err != nil:
		return manifest.Entry{}, err
	}
	return envelope.AsPublisher(ctx, g.reader.Load().Credential, course.String())
}

// isSameTree compares names and the sums of the plaintexts. Most trees differ in size, and then nothing is read.
func (g *Gateway) isSameTree(ctx context.Context, a, b manifest.Entry) (bool, error) {
	switch {
	case a.Name != b.Name || a.Kind != b.Kind || a.Size != b.Size || a.Count != b.Count:
		return false, nil
	case !a.IsFolder():
		return a.Sum == b.Sum, nil
	case a.Key == b.Key:
		return true, nil
	}
	ones, oneErr := g.courses.Library.List(ctx, a)
	others, otherErr := g.courses.Library.List(ctx, b)
	if err := cmp.Or(oneErr, otherErr); err != nil || len(ones) != len(others) {
		return false, err
	}
	for i := range ones {
		if isSame, err := g.isSameTree(ctx, ones[i], others[i]); !isSame {
			return false, err
		}
	}
	return true, nil
}
