package restricted

import (
	"context"
	"fmt"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/names"
	"driftwood/internal/course/restrict"
)

var errStillEnclosing = fmt.Errorf("%w: the keys for its readers are still being made: ask again, and that goes on from where it is", client.ErrRetryLater)

// A step is from a course's newest record back to the files of an edition.
type step struct{ record, edition blob.Key }

// An outcome is what the next record is to name.
type outcome struct {
	key    blob.Key
	access names.Access
}

// Follow implements names.Envelopes.
func (g *Gateway) Follow(ctx context.Context, target names.Target, edition blob.Key) (blob.Key, names.Access, error) {
	if edition == target.Key && target.Restricted && !target.IsBehind {
		return edition, target.Access, nil
	}
	envelope, err := g.envelope(ctx, edition)
	if err == errOpenEdition { // from before the restriction, so every member can read it
		target.Access.Files = blob.Key{}
		return edition, target.Access, nil
	} else if err != nil {
		return blob.Key{}, names.Access{}, fmt.Errorf("cannot go back to that edition, so publish its files again: %w", err)
	}
	roster, err := envelope.Roster(ctx, g.reader.Load().Credential, target.Name.String())
	switch {
	case err == nil && roster.Edition == target.Number+1, !target.Restricted && names.IsForGood(err):
		return edition, accessOf(target, envelope, roster), nil
	case !names.IsForGood(err):
		return blob.Key{}, names.Access{}, err
	}
	// A large class takes longer than one call.
	back := step{target.Record, edition}
	isDone, err := g.steps.Await(ctx, back, func(ctx context.Context) error {
		made, err := g.goBack(ctx, target, edition)
		if err == nil {
			g.outcomes.Put(back, made, 1)
		}
		return err
	})
	made, isKnown := g.outcomes.Get(back)
	if err == nil && !(isDone && isKnown) {
		err = errStillEnclosing
	}
	return made.key, made.access, err
}

// goBack gives the files of an earlier edition an envelope for the present readers. That is their own, if it has those.
func (g *Gateway) goBack(ctx context.Context, target names.Target, edition blob.Key) (outcome, error) {
	s, err := g.standingOf(ctx, target)
	if err != nil {
		return outcome{}, err
	}
	next, err := g.plan(ctx, s, client.Restriction{FilesOf: edition.String()})
	if err != nil {
		return outcome{}, err
	}
	key, err := g.put(client.WithTag(ctx, target.Claim.String()), next.top, next.index, next.roster, edition)
	var envelope restrict.Envelope
	if err == nil {
		envelope, err = g.envelope(ctx, key)
	}
	return outcome{key, accessOf(target, envelope, next.roster)}, err
}
