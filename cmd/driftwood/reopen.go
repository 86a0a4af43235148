package main

import (
	"context"
	"errors"
	"time"

	"driftwood/internal/course/follow"
	"driftwood/internal/course/names"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/disk/vfs"
)

// editionsPatience bounds the wait for a former disk that hangs.
const editionsPatience = 20 * time.Second

// formerFolder is what the gateways kept in the last opening of the data folder. The zero value is none.
type formerFolder struct {
	data  vfs.FS
	names *names.Registry
}

// handOver brings the editions that were served, and the courses that are followed, to the next opening, before that serves any.
func (f *formerFolder) handOver(data vfs.FS, registry *names.Registry) error {
	last := *f
	if *f = (formerFolder{data, registry}); last.data == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), editionsPatience) // a node that is stopping does it too
	defer cancel()
	from := vfs.Watch(last.data)
	return errors.Join(registry.Inherit(ctx, last.names), from.Do(func() error { return pinned.Carry(from, data, follow.IsAhead) }))
}
