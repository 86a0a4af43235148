package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
)

// courseFlags are embedded by the commands that work on files and courses.
type courseFlags struct {
	apiFlags
	Retry time.Duration `default:"5m" placeholder:"TIME" help:"How long to keep trying for any one part (default ${default})."`
}

func (f courseFlags) store(node *client.Client) course.Store {
	return course.Unhurried(course.Remote(node), f.Retry)
}

// source is KEY-OR-NAME[/PATH], resolved.
type source struct {
	library *course.Library
	ref     string
	key     blob.Key
	path    string
	name    names.Name
	edition *client.Edition // if it was a name
}

// doubt turns "not found" into "retry later" if a newer edition may have the path.
func (s source) doubt(err error) error {
	if errors.Is(err, client.ErrNotFound) && s.edition != nil && !s.edition.Confirmed {
		return fmt.Errorf("%w: %v, but a newer one may be out of reach", client.ErrRetryLater, err)
	}
	return err
}

func (f courseFlags) open(ctx context.Context, text string) (s source, err error) {
	node := f.client()
	ref, err := names.ParseRef(text)
	if err != nil {
		return s, err
	}
	s = source{library: course.NewLibrary(f.store(node)), ref: ref.Top, key: ref.Key, path: ref.Path, name: ref.Name}
	s.library.Unlock = f.unlockThrough(node, ref.Code)
	switch {
	case !ref.HasName():
		s.library.Kept = func(key blob.Key) blob.Key { return followedRoot(ctx, node, key) }
		_, err = node.Status(ctx) // a node that was never there is not worth waiting for
		return s, err
	case ref.Edition != "":
		s.key, err = client.Retry(ctx, f.Retry, func() (blob.Key, error) { return pinnedKey(ctx, node, ref) })
		return s, err
	}
	edition, err := client.Retry(ctx, f.Retry, func() (client.Edition, error) { return node.Course(ctx, ref.Top) })
	if errors.Is(err, client.ErrNotFound) {
		return s, fmt.Errorf("%w: try `driftwood search %s`", err, s.name.Title)
	}
	if err != nil {
		return s, err
	}
	if !edition.Confirmed {
		remarkOnDoubt(edition.Number, ref.Top)
	}
	s.edition = &edition
	s.key, err = blob.ParseKey(edition.Key)
	return s, err
}

func remarkOnDoubt(edition uint32, name string) {
	fmt.Fprintf(os.Stderr, "driftwood: edition %d of %s is unconfirmed: it is the newest in reach, but too few machines answer to rule out a newer one\n", edition, name)
}

// followedRoot asks the node what it keeps under a key or a sha256sum. If it does not say, the network will.
func followedRoot(ctx context.Context, node *client.Client, key blob.Key) blob.Key {
	if followed, _ := node.Following(ctx, key.String()); followed.Whole != nil {
		key, _ = blob.ParseKey(followed.Whole.Key) // the node has written it
	}
	return key
}

// pinnedKey returns the key of the edition that a link is pinned to.
func pinnedKey(ctx context.Context, node *client.Client, ref names.Ref) (blob.Key, error) {
	list, err := node.Editions(ctx, ref.Top)
	if err != nil {
		return blob.Key{}, err
	}
	for _, e := range list.Editions {
		if key, _ := blob.ParseKey(e.Key); (names.Edition{Number: e.Number, Key: key}).ID() == ref.Edition {
			return key, nil
		}
	}
	return blob.Key{}, notAmong(list, ref.Top, ref.Edition)
}

// notAmong explains why a course's list lacks an edition.
func notAmong(list client.Editions, name string, edition any) error {
	if !list.Complete {
		return fmt.Errorf("%w: no edition %v of %s is in reach", client.ErrRetryLater, edition, name)
	}
	return fmt.Errorf("%w: %s has no edition %v, or has withdrawn it", client.ErrNotFound, name, edition)
}
