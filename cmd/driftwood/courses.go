package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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
	text, _ = names.InLink(text)
	ref, path, _ := strings.Cut(text, "/")
	ref = strings.TrimSpace(ref)
	steps := slices.DeleteFunc(strings.Split(path, "/"), func(step string) bool { return step == "" || step == "." })
	if slices.Contains(steps, "..") {
		return s, usageError{fmt.Errorf(`%q: give the path without ".."`, text)}
	}
	s = source{library: course.NewLibrary(f.store(node)), ref: ref, path: strings.Join(steps, "/")}
	if s.key, err = blob.ParseKey(ref); err == nil {
		_, err = node.Status(ctx) // a node that was never there is not worth waiting for
		return s, err
	}
	if s.name, err = names.Parse(ref); err != nil {
		return s, err
	}
	edition, err := client.Retry(ctx, f.Retry, func() (client.Edition, error) { return node.Course(ctx, ref) })
	if errors.Is(err, client.ErrNotFound) {
		return s, fmt.Errorf("%w: try `driftwood search %s`", err, s.name.Title)
	}
	if err != nil {
		return s, err
	}
	if !edition.Confirmed {
		fmt.Fprintf(os.Stderr, "driftwood: edition %d of %s is unconfirmed: it is the newest in reach, but too few machines answer to rule out a newer one\n", edition.Number, ref)
	}
	s.edition = &edition
	s.key, err = blob.ParseKey(edition.Key)
	return s, err
}
