// Package files serves published courses over HTTP: their bytes at /files/, and calls under /v1/ to
// list, publish and name them. Its type Courses is also what the WebDAV and Git LFS gateways read from.
package files

import (
	"context"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/course/names"
	"driftwood/internal/member"
)

const (
	// patience rides out the loss of a holder. A player cannot be told to retry once its answer has
	// begun, and would sooner stall than stop.
	patience = 15 * time.Second
	// editionLifetime is how stale a name may be at /files/ and /dav/. It spares a burst of range
	// requests, or the listing of a tree, three listings of notes apiece.
	editionLifetime    = 2 * time.Second
	rememberedEditions = 1024
)

// Courses finds published things by key or name, and path.
type Courses struct {
	Store   course.Store
	Library *course.Library

	registry *names.Registry
	editions *memo.Table[names.Name, names.Edition]
}

// NewCourses reads from store, and signs editions as self.
func NewCourses(store course.Store, self member.Credential) *Courses {
	store = course.Patient(store, patience)
	return &Courses{
		Store:    store,
		Library:  course.NewLibrary(store),
		registry: names.New(store, self),
		editions: memo.New[names.Name, names.Edition](rememberedEditions, editionLifetime),
	}
}

// Found is a file or folder, and the edition that led to it if it was asked for by name.
type Found struct {
	manifest.Entry
	Edition *names.Edition
}

// Find returns what is at path under ref, which is a key, a file's sha256sum, or a course's name.
func (c *Courses) Find(ctx context.Context, ref, path string) (found Found, err error) {
	key, err := blob.ParseKey(ref)
	if err != nil {
		edition, err := c.recentEdition(ctx, ref)
		if err != nil {
			return Found{}, err
		}
		key, found.Edition = edition.Key, &edition
	}
	root, err := c.Library.Open(ctx, key)
	if err != nil {
		return Found{}, err
	}
	found.Entry, err = c.Library.Descend(ctx, root, path)
	return found, err
}

func (c *Courses) recentEdition(ctx context.Context, text string) (names.Edition, error) {
	name, err := names.Parse(text)
	if err != nil {
		return names.Edition{}, err
	}
	if edition, ok := c.editions.Get(name); ok {
		return edition, nil
	}
	edition, err := c.registry.Resolve(ctx, name)
	if err == nil {
		c.editions.Put(name, edition, 1)
	}
	return edition, err
}
