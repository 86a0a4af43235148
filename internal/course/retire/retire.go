// Package retire gives up the space of a course's withdrawn editions, and of its uploads that failed. docs/design/space.md has the argument.
//
//  1. The registry commits a retirement, as record m.
//  2. Every blob of every edition that stays is tagged m+1.
//  3. Only then is a release signed, which says that the course's stamps below m+1 are dead.
//
// It may stop after any step, and begin again with a new record.
package retire

import (
	"context"
	"errors"
	"fmt"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
	"driftwood/internal/tag"
)

// A Releaser signs and spreads that a course's stamps below some number are dead. It may be repeated.
type Releaser func(ctx context.Context, course tag.Course, below tag.Stamp) (client.Released, error)

// A Retirer takes the second and third steps.
type Retirer struct {
	names   *names.Registry
	library *course.Library
	release Releaser
	jobs    *course.Jobs[tag.Claim]
}

// New returns one for the retirements that a registry commits.
func New(registry *names.Registry, library *course.Library, release Releaser) *Retirer {
	return &Retirer{registry, library, release, course.NewJobs[tag.Claim]()}
}

// Finish reports whether a retirement is released. If there is no error either, the work goes on, and a later call joins it.
func (r *Retirer) Finish(ctx context.Context, name names.Name, record uint32) (isReleased bool, _ error) {
	claim := tag.Claim{Course: name.Course(), Stamp: tag.After(record)}
	return r.jobs.Await(ctx, claim, func(ctx context.Context) error {
		staying, err := r.names.Staying(ctx, name, record)
		if err == nil {
			err = Keep(ctx, r.library.Tagging(claim, course.Whole), staying.Editions)
		}
		if err == nil {
			err = r.keepRoster(ctx, staying, claim)
		}
		if _, ok := errors.AsType[*course.Damage](err); ok {
			return fmt.Errorf("nothing is released while an edition that stays is not whole, so mend it or retire it too: %w", err)
		} else if err != nil {
			return err
		}
		_, err = r.release(ctx, claim.Course, claim.Stamp)
		return err
	})
}

// keepRoster tags what a restricted course's next edition takes its readers from, but none of that edition's files.
// If that is gone already, the publisher is asked for the readers anyway.
func (r *Retirer) keepRoster(ctx context.Context, staying names.Remains, claim tag.Claim) (err error) {
	var keys []blob.Key
	if staying.Roster != (blob.Key{}) {
		keys = append(keys, staying.Roster)
	} else if staying.MadeLast != (blob.Key{}) {
		keys, err = restrict.RosterBlobs(ctx, r.library, staying.MadeLast)
	}
	if err == nil {
		err = r.library.Tagging(claim, course.AsItIs).TagBlobs(ctx, keys)
	}
	if !names.IsForGood(err) {
		return fmt.Errorf("nothing is released until the list of its readers has been kept: %w", err)
	}
	return context.Cause(ctx)
}

// Keep tags the files of some editions.
func Keep(ctx context.Context, tagging *course.Tagging, editions []names.Edition) error {
	done := map[blob.Key]bool{}
	for _, e := range editions {
		if done[e.Key] {
			continue
		}
		if err := tagging.Tag(ctx, e.Key); err != nil {
			return fmt.Errorf("in edition %d of %s, %w", e.Number, e.Name, err)
		}
		done[e.Key] = true
	}
	return nil
}
