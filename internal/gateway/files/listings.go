package files

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// A listing for programs names only paths whose bytes never change. So no copy can mix editions, whoever makes it.
//
//	NAME/PATH                        a file of the newest edition: it can be read, and is in no listing
//	NAME/@editions/                  lists one entry, the newest edition
//	NAME/@editions/edition-ID/PATH   a file or folder of that edition, for ever
//
// The last two shadow what a course itself has at such a path. That is found inside the edition's folder, like all else.

// LastingPath is the path under the course's name at which f will always be. For @editions it is that of the one entry.
func (f Found) LastingPath() string { return path.Join(names.EditionPrefix+f.Edition.ID(), f.path) }

// IsEditions reports whether f is NAME/@editions/.
func (f Found) IsEditions() bool { return f.newest != nil }

// Newest returns the one entry of @editions, and any other f as it is.
func (f Found) Newest() Found {
	if f.IsEditions() {
		return f.Child(*f.newest)
	}
	return f
}

// FindAddress is Find for the paths of /files/, /dav/ and /s3/, which may lead through @editions.
func (c *Courses) FindAddress(ctx context.Context, ref, at string) (Found, error) {
	id, rest, isInEdition := names.EditionIn(at)
	switch {
	case isKey(ref):
		return c.Find(ctx, ref, at)
	case isInEdition:
		return c.findInEdition(ctx, c.registry.Recent, ref, id, rest)
	case strings.TrimSuffix(at, "/") != names.EditionsFolder:
		return c.Find(ctx, ref, at)
	}
	found, err := c.Find(ctx, ref, "")
	if err != nil {
		return found, err
	}
	newest := found.Entry
	newest.Name = path.Base(found.LastingPath())
	found.Entry = manifest.Entry{Name: names.EditionsFolder, Kind: manifest.KindFolder, Key: newest.Key, Size: newest.Size, Count: newest.Count + 1}
	found.newest = &newest
	return found, nil
}

// CheckListable comes before every listing for a program, which may delete what the listing lacks.
// An edition that is not known to be the newest is listed only to those who name it.
func (c *Courses) CheckListable(r *http.Request, folder Found) error {
	if !folder.FollowsName() {
		return nil
	}
	if !folder.IsEditions() {
		return refuseFor(r, folder.asked, names.EditionsFolder+"/", "this folder changes with each edition, so a copy of it could mix two")
	}
	switch edition := c.lookAgain(r.Context(), folder); {
	case edition.InDoubt:
		return fmt.Errorf("%w: an edition newer than %d may be out of reach: try again, or use %s/%s/", client.ErrRetryLater, edition.Number, folder.asked, folder.LastingPath())
	case edition.GapMayHideNewer:
		return refuseFor(r, folder.asked, folder.LastingPath()+"/", fmt.Sprintf("a gap may hide an edition newer than %d, which a copy would undo", edition.Number))
	}
	return nil
}

// refuseFor returns a 428 that gives another path under the name. Many clients show only the status line, so that has it too.
func refuseFor(r *http.Request, asked names.Name, better, why string) error {
	name := asked.String()
	if _, code := names.CutCode(cmp.Or(r.PathValue("ref"), r.PathValue("bucket"))); code != "" { // which the other address needs too
		name += "~" + string(code)
	}
	api.SetReason(r, fmt.Sprintf("Use %s/%s instead", name, better))
	return api.Errorf(client.ErrNeedsCondition, "%s: use %s/%s instead", why, name, better)
}

// lookAgain returns the same edition, with what a patient lookup can say of it. It comes before a refusal for doubt,
// since Find hardly waits for the network if the course is whole on this machine.
func (c *Courses) lookAgain(ctx context.Context, f Found) *names.Resolved {
	if f.Edition.InDoubt && c.registry.Follower.Kept(f.Edition.Name).Record != nil {
		if again, err := c.registry.Resolve(ctx, f.asked); err == nil && again.Record == f.Edition.Record {
			return &again
		}
	}
	return f.Edition
}
