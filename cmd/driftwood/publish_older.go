package main

import (
	"context"
	"errors"

	"driftwood/client"
	"driftwood/internal/course/names"
)

// settleAtOlderNode lets an open course be published between an upgrade of the program and the restart of its node.
// Such a node cannot say what a name will mean, so only lookups that are confirmed will do. It confirms no edition whose record it cannot read in full.
func (c publishCommand) settleAtOlderNode(ctx context.Context, self string) (r restricting, _ error) {
	look := func(name string) (client.Edition, error) {
		return client.Retry(ctx, c.Retry, func() (client.Edition, error) { return c.client().Course(ctx, name) })
	}
	edition, err := look(c.Name)
	if name, _ := names.Parse(c.Name); errors.Is(err, client.ErrNotFound) && !name.Qualified {
		edition, err = look(name.Title + "@" + self)
	}
	r.IsNew, r.Newest = errors.Is(err, client.ErrNotFound), edition.Key
	isOpen := edition.Confirmed && !edition.Restricted && (edition.Publisher == self || edition.SharedWith == self)
	if !r.IsNew && !isOpen {
		return r, errOlderNode
	}
	next, _ := c.client().NextTag(ctx, c.Name) // v0.3.1 has no tags
	r.Tag = next.Tag
	return r, nil
}
