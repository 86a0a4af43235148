// Package files serves published courses over HTTP: their bytes at /files/, and calls under /v1/ to
// list, publish and name them. Its type Courses is also what the WebDAV and Git LFS gateways read from.
package files

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/due"
	"driftwood/internal/room"
)

// patience rides out the loss of a holder. A player cannot be told to retry once its answer has begun,
// and would sooner stall than stop. Until then the call's own deadline holds.
const patience = 15 * time.Second

// roomPerEntry is about what one entry of a listing takes, on its way from the manifest to the answer.
const roomPerEntry = 1 << 10

// Courses finds published things by key or name, and path.
type Courses struct {
	Store   course.Store
	Library *course.Library
	Private bool // published pages run no scripts, whatever a reader allows

	registry *names.Registry
	uploads  *semaphore.Weighted
	window   course.SharedWindow
}

// NewCourses reads from the store of config, and signs editions as its member.
func NewCourses(config names.Config) *Courses {
	store := course.Patient(config.Store, patience)
	return &Courses{
		Store: store, Library: course.NewLibrary(store), registry: names.New(config),
		uploads: semaphore.NewWeighted(uploadRoom), window: course.NewSharedWindow(),
	}
}

// Found is a file or folder, and the edition that led to it if it was asked for by name.
type Found struct {
	manifest.Entry
	Edition *names.Resolved
}

// MarkConfirmed says in an answer's header whether the edition is known to be the newest.
func (f Found) MarkConfirmed(w http.ResponseWriter) {
	if f.Edition != nil {
		w.Header().Set(client.ConfirmedHeader, strconv.FormatBool(f.Edition.Confirmed))
	}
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
	if errors.Is(err, client.ErrNotFound) && found.Edition != nil && !found.Edition.Confirmed {
		err = fmt.Errorf("%w: edition %d has no %q, but a newer one may be out of reach", client.ErrRetryLater, found.Edition.Number, path)
	}
	return found, err
}

// List returns the entries of a folder, with room to write an answer about them.
func (c *Courses) List(ctx context.Context, folder Found) (manifest.Folder, error) {
	entries, _, err := room.Keep(ctx, roomPerEntry, func() (manifest.Folder, error) { return c.Library.List(ctx, folder.Entry) })
	return entries, err
}

func (c *Courses) recentEdition(ctx context.Context, text string) (names.Resolved, error) {
	name, err := names.Parse(text)
	if err != nil {
		return names.Resolved{}, err
	}
	return client.Retry(ctx, due.Patience(ctx, patience), func() (names.Resolved, error) { return c.registry.Recent(ctx, name) })
}
