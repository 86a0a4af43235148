// Package files serves published courses over HTTP: their bytes at /files/, and calls under /v1/ to
// list, publish and name them. Its type Courses is also what the WebDAV and Git LFS gateways read from.
package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/catalogue"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/room"
)

// patience rides out the loss of a holder. A player cannot be told to retry once its answer has begun,
// and would sooner stall than stop. Until then the call's own deadline holds.
const patience = 15 * time.Second

// roomPerEntry is about what one entry of a listing takes, on its way from the manifest to the answer.
const roomPerEntry = 1 << 10

// Courses finds published things by key or name, and path.
type Courses struct {
	Store      course.Store
	Library    *course.Library
	Private    bool                 // published pages run no scripts, whatever a reader allows
	MayPublish bool                 // by the node's credential
	Catalogue  *catalogue.Catalogue // or nil
	Scratch    vfs.FS               // where a gateway may hold a large file for a moment, if anywhere

	node      names.Node // or nil
	registry  *names.Registry
	tagger    *course.Tagger
	uploads   *semaphore.Weighted
	stalled   atomic.Pointer[time.Time] // when an upload last ended for want of headway
	renders   *semaphore.Weighted
	window    course.SharedWindow
	addresses *memo.Table[string, manifest.Entry] // the large file to which a path has last led a range
	sniffed   *memo.Table[manifest.Entry, string]
}

// NewCourses reads from the store of config, and signs editions as its member.
func NewCourses(config names.Config) *Courses {
	store := course.Patient(config.Store, patience)
	if config.Node != nil {
		store = course.Outlasting(config.Store, patience, config.Node.WasCutOff)
	}
	library := course.NewLibrary(store)
	tagger := course.NewTagger(library)
	config.Tag = tagger.Tag
	return &Courses{
		Store: store, Library: library, node: config.Node, tagger: tagger, MayPublish: config.Self.MayPublish, registry: names.New(config),
		uploads: semaphore.NewWeighted(uploadRoom), renders: semaphore.NewWeighted(rendersAtOnce), window: course.NewSharedWindow(),
		addresses: memo.New[string, manifest.Entry](rememberedFiles, rememberedFor), sniffed: memo.New[manifest.Entry, string](rememberedFiles, rememberedFor),
	}
}

// Names returns the registry that resolves its names.
func (c *Courses) Names() *names.Registry { return c.registry }

// Found is a file or folder, and the edition that led to it if it was asked for by name.
type Found struct {
	manifest.Entry
	Edition *names.Resolved
	Local   io.ReaderAt // as in course.Reader
	// DefaultType is served if its name gives no content type. Without it, its first bytes decide.
	DefaultType string
	// TagSuffix follows the key in its ETag.
	TagSuffix string

	asked  names.Name
	root   manifest.Entry  // of the edition, or what the key stands for
	path   string          // within that
	held   bool            // its address names the edition too
	begun  *reading        // of what its address was expected to lead to, or nil
	newest *manifest.Entry // the one entry of @editions, and nil for all else

	isOfPage bool // its edition may have been looked up before the request was made
}

// FollowsName reports whether its address may lead elsewhere in another edition.
func (f Found) FollowsName() bool { return f.Edition != nil && !f.held }

// Child returns an entry of a folder, as if it had been found in the same way.
func (f Found) Child(entry manifest.Entry) Found {
	f.Entry = entry
	if f.IsEditions() {
		f.held, f.newest = true, nil
	} else {
		f.path += "/" + entry.Name
	}
	return f
}

// timeless is the earliest date of what is asked for by key, since manifests hold none. Some clients take 1970
// for "unknown", and FAT cannot go back so far.
var timeless = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// Date must change with the bytes, for a client that syncs goes by date and size. With no edition, the key picks a second out of 17 years.
func (f Found) Date() time.Time {
	if f.Edition == nil {
		return timeless.Add(time.Duration(f.Key.Position()>>35) * time.Second)
	}
	return f.Edition.Time
}

// MarkConfirmed says in an answer's header whether the edition is known to be the newest.
func (f Found) MarkConfirmed(w http.ResponseWriter) {
	if f.Edition != nil && !(f.isOfPage && f.Edition.Confirmed) {
		w.Header().Set(client.ConfirmedHeader, strconv.FormatBool(f.Edition.Confirmed))
	}
}

// Find returns what is at path under ref, which is a key, a file's sha256sum, or a course's name.
// If the name was found and the path was not, the result has the Edition beside the error.
func (c *Courses) Find(ctx context.Context, ref, path string) (Found, error) {
	ctx, ref = WithCode(ctx, ref)
	if key, err := blob.ParseKey(ref); err == nil {
		return c.findUnder(ctx, key, path)
	}
	name, err := names.Parse(ref)
	if err != nil {
		return Found{}, err
	}
	edition, err := patiently(ctx, c.registry.Recent, name)
	if err != nil {
		return Found{}, err
	}
	found, err := c.findIn(ctx, edition.Edition, path)
	if errors.Is(err, client.ErrNotFound) && !edition.Confirmed {
		err = fmt.Errorf("%w: edition %d has no %q, but a newer one may be out of reach", client.ErrRetryLater, edition.Number, path)
	} else if refusal, isShut := errors.AsType[restrict.Refusal](err); isShut && !edition.Confirmed {
		err = fmt.Errorf("%w, but in the newest edition in reach, %w", api.ErrUnconfirmed, refusal)
	}
	found.Edition, found.asked = &edition, name
	return found, err
}

// A lookup is one of the registry's ways to resolve a name.
type lookup func(context.Context, names.Name) (names.Resolved, error)

func patiently(ctx context.Context, look lookup, name names.Name) (names.Resolved, error) {
	return client.Retry(ctx, due.Patience(ctx, patience), func() (names.Resolved, error) { return look(ctx, name) })
}

// ErrNoPin is for the gateways whose clients could not carry ?edition= from a listing to its files.
var ErrNoPin = fmt.Errorf("%w: ?edition= works only at /files/: use NAME/@editions/edition-ID/", client.ErrInvalid)

func isKey(ref string) bool {
	ref, _ = names.CutCode(ref)
	_, err := blob.ParseKey(ref)
	return err == nil
}

// findAsked looks in the edition that a request pins by ?edition=. If it pins none, find does the work.
func (c *Courses) findAsked(r *http.Request, find func(ctx context.Context, ref, path string) (Found, error)) (Found, error) {
	ref, path, pins := r.PathValue("ref"), r.PathValue("path"), r.URL.Query()["edition"]
	switch {
	case pins == nil:
		return find(r.Context(), ref, path)
	case len(pins) > 1 || !names.IsID(pins[0]) || isKey(ref):
		return Found{}, fmt.Errorf("%w: ?edition= goes with a course's name, and wants one ID: the edition's number, a hyphen, and the first 12 digits of its key", client.ErrInvalid)
	}
	return c.findInEdition(r.Context(), c.registry.Recent, ref, pins[0], path)
}

// findInEdition returns what is at path in one edition of a course. An earlier one is never confirmed.
func (c *Courses) findInEdition(ctx context.Context, look lookup, ref, id, path string) (Found, error) {
	ctx, ref = WithCode(ctx, ref)
	name, err := names.Parse(ref)
	if err != nil {
		return Found{}, err
	}
	edition, err := patiently(ctx, look, name)
	if err != nil {
		return Found{}, err
	}
	if edition.ID() != id {
		earlier, err := c.registry.Edition(ctx, edition, id)
		if err != nil {
			return Found{}, err
		}
		edition = names.Resolved{Edition: earlier, Terms: edition.Terms}
	}
	found, err := c.findIn(ctx, edition.Edition, path)
	found.Edition, found.asked, found.held = &edition, name, true
	return found, err
}

func (c *Courses) findIn(ctx context.Context, edition names.Edition, path string) (Found, error) {
	return c.findUnder(restrict.UnderName(ctx, edition.Name), edition.Key, path)
}

func (c *Courses) findUnder(ctx context.Context, key blob.Key, path string) (found Found, err error) {
	found.path = path
	if found.root, err = c.Library.Enter(ctx, key); err == nil {
		found.Entry, err = c.Library.Descend(ctx, found.root, path)
	}
	return found, err
}

// List returns the entries of a folder, with room to write an answer about them.
func (c *Courses) List(ctx context.Context, folder Found) (manifest.Folder, error) {
	if folder.IsEditions() {
		return manifest.Folder{*folder.newest}, nil
	}
	entries, _, err := room.Keep(ctx, roomPerEntry, func() (manifest.Folder, error) { return c.Library.List(ctx, folder.Entry) })
	return entries, err
}
