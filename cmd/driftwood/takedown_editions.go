package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/names"
	"driftwood/internal/course/takedown"
)

// A withdrawal erases nothing, so a takedown by name must reach what the name no longer leads to.

// versions returns what the editions of a course have had at a path, and whether those are all its editions.
func (c takedownCommand) versions(ctx context.Context, ref names.Ref) (_ []takedown.Version, complete bool, _ error) {
	node := c.client()
	history, err := client.Retry(ctx, c.Retry, func() (client.Editions, error) { return node.History(ctx, ref.Top) })
	if err != nil {
		return nil, false, err
	}
	versions := takedown.Versions(ctx, courseFlags{c.apiFlags, c.Retry}.store(node), history.Editions, ref.Path)
	return slices.DeleteFunc(versions, func(v takedown.Version) bool {
		isFreed := errors.Is(v.Unread, client.ErrFreed)
		if isFreed {
			fmt.Fprintf(os.Stderr, "Edition %d was retired and freed. If anything else has its file, take that down by its sha256sum.\n", v.Edition.Number)
		}
		return isFreed
	}), history.Complete, nil
}

func describeVersions(versions []takedown.Version, at string) string {
	var described []string
	for _, v := range versions {
		source, facts := path.Join(v.Edition.Key, at), fmt.Sprint("edition ", v.Edition.Number)
		if v.Nameless {
			source, facts = v.Edition.Key, facts+", a single file with no name"
		}
		if v.Edition.Withdrawn {
			facts += ", withdrawn"
		}
		if v.Unread != nil {
			facts += fmt.Sprint(", cannot be read: ", v.Unread)
		}
		described = append(described, fmt.Sprintf("%s (%s)", source, facts))
	}
	return strings.Join(described, ", ")
}

// withVersions adds to a refusal what the operator may have meant, if the source has a course's name.
func (c takedownCommand) withVersions(ctx context.Context, named string, refusal error) error {
	ref, _ := names.ParseRef(named) // if that fails, the refusal says why
	if !ref.HasName() || errors.Is(refusal, client.ErrRetryLater) {
		return refusal
	}
	versions, _, _ := c.versions(ctx, ref) // the refusal stands without them
	if len(versions) == 0 || len(versions) == 1 && !versions[0].Edition.Withdrawn && !errors.Is(refusal, client.ErrNotFound) {
		return refusal
	}
	return fmt.Errorf("%w; to erase what its editions have had there, name each file, or give its path with --all-editions: %s", refusal, describeVersions(versions, ref.Path))
}

// expand puts KEY/PATH for each version in the place of a course's file, if all editions are meant. It fails unless it has them all.
func (c takedownCommand) expand(ctx context.Context, sources []string) (expanded []string, _ error) {
	if !c.AllEditions {
		return sources, nil
	}
	for _, named := range sources {
		ref, err := names.ParseRef(named)
		if err != nil {
			return nil, err
		}
		if !ref.HasName() || ref.Edition != "" {
			return nil, usageError{fmt.Errorf("%.200s is in one edition only: with --all-editions give NAME/PATH", named)}
		}
		versions, complete, err := c.versions(ctx, ref)
		if err != nil {
			return nil, err
		}
		for _, v := range versions {
			complete = complete && !client.MayPass(v.Unread)
			expanded = append(expanded, v.Edition.Key+"/"+ref.Path)
		}
		switch listed := describeVersions(versions, ref.Path); {
		case !complete:
			return nil, fmt.Errorf("%w: nothing was taken down, since not every edition of %s can be read; leave out --all-editions, and name those that can: %s", client.ErrRetryLater, ref.Top, listed)
		case slices.ContainsFunc(versions, func(v takedown.Version) bool { return v.Nameless || v.Unread != nil }):
			return nil, fmt.Errorf("nothing was taken down, since an edition of %s may or may not have that file; leave out --all-editions, and name those that must go: %s", ref.Top, listed)
		case len(versions) == 0:
			return nil, fmt.Errorf("%w: no edition of %s has %q", client.ErrNotFound, ref.Top, ref.Path)
		default:
			fmt.Fprintf(os.Stderr, "The versions of %s are %s\n", named, listed)
		}
	}
	return expanded, nil
}
