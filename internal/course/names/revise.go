package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
)

// A Revision says in what the next edition differs from the newest. What is nil stays as it is.
type Revision struct {
	Key                          *blob.Key
	Title, Lecturer, Description *string
	Unlisted                     *bool
	If                           Condition
	Course                       Name // if it is set, the name must still mean this Target
	// Follows refuses a Key unless the newest edition has this number, or has that key already.
	Follows *uint32
	// IsUploaded says that the files were stored for this edition, and so may have a wrong guess for their stamp.
	IsUploaded  bool
	IsEncrypted bool // the Key is that of a restricted edition
}

// Revise is Publish for any of a course's files, description and place in the catalogue.
func (g *Registry) Revise(ctx context.Context, asked Name, to Revision) (Resolved, error) {
	var files envelope
	prepare := func(ctx context.Context, t Target) (err error) {
		switch {
		case to.Key == nil:
		case to.Follows != nil && t.Number != *to.Follows && t.Key != *to.Key:
			return fmt.Errorf("%w: the newest edition of %s is %d", client.ErrPrecondition, t.Name, t.Number)
		case t.Restricted && !to.IsEncrypted:
			return ErrRestricted
		default:
			files, err = g.enclose(ctx, t, *to.Key, to.IsEncrypted)
		}
		return err
	}
	return g.apply(ctx, asked, change{setsKey: to.Key != nil, isUploaded: to.IsUploaded, holds: to.If, course: to.Course, prepare: prepare, edit: func(d *draft) (err error) {
		if to.Key != nil {
			d.Restricted = to.IsEncrypted
			if d.key == NoFiles { // a withdrawal that was cut short has ended no grant
				d.Grant.Ending = false
			}
			d.key, d.access = files.key, files.access
			d.restore(d.key)
		}
		d.Unlisted = *cmp.Or(to.Unlisted, &d.Unlisted)
		d.About, err = About{*cmp.Or(to.Title, &d.Title), *cmp.Or(to.Lecturer, &d.Lecturer), *cmp.Or(to.Description, &d.Description)}.Tidy()
		return err
	}})
}

// An envelope is what a record names. That of an open course is only its key.
type envelope struct {
	key    blob.Key
	access Access
}

// enclose returns what the record after a target must name, so as to have an edition's files.
func (g *Registry) enclose(ctx context.Context, t Target, edition blob.Key, isRestricted bool) (e envelope, err error) {
	if !isRestricted || g.Envelopes == nil {
		return envelope{edition, t.Access}, nil
	}
	e.key, e.access, err = g.Envelopes.Follow(ctx, t, edition)
	return e, err
}

// Withdraw ends a course, and all its editions so far. The name stays its owner's, who can publish under it again.
//
// A shared course ends in two editions, as a grant does. So a withdrawal that is refused hides no later edition of the second publisher's.
func (g *Registry) Withdraw(ctx context.Context, asked Name, holds Condition) (Resolved, error) {
	return g.withdraw(ctx, asked, change{holds: holds})
}

func (g *Registry) withdraw(ctx context.Context, asked Name, c change) (Resolved, error) {
	var ended ending
	c.withdraws, c.then, c.edit = true, ended.note, func(d *draft) error {
		d.Grant.Ending = ended.isDue(*d)
		d.key = NoFiles
		return nil
	}
	return g.apply(ctx, asked, c)
}

// WithdrawEdition withdraws an edition, and all others that have the same files. If those are the newest, the course
// goes back to the last that had others. A restricted course keeps its readers, and any seal.
func (g *Registry) WithdrawEdition(ctx context.Context, asked Name, number uint32, holds Condition) (Resolved, error) {
	name, err := g.meant(ctx, asked)
	if err != nil {
		return Resolved{}, err
	}
	return g.withdrawEdition(ctx, name, number, change{holds: holds})
}

func errNothingLeft(name Name) error {
	return fmt.Errorf("%w: %s has no other files to go back to: publish some first, or withdraw or retire the whole course", client.ErrInvalid, name)
}

func (g *Registry) withdrawEdition(ctx context.Context, asked Name, number uint32, c change) (Resolved, error) {
	newest, err := g.Resolve(ctx, asked)
	switch {
	case err != nil:
		return Resolved{}, err
	case newest.InDoubt:
		return Resolved{}, fmt.Errorf("%w: the newest edition of %s may be out of reach; if its record is lost, publish the course again first", client.ErrRetryLater, asked)
	case c.holds != nil && !c.holds(newest.Edition):
		return Resolved{}, fmt.Errorf("%w: the newest edition of %s is %s", client.ErrPrecondition, asked, newest.ID())
	}
	h := history{newest: newest}
	h.records, h.doubts = g.recordsInReach(ctx, newest.Name)
	unwanted, err := g.withdrawnWith(ctx, number, h)
	if len(h.doubts) > 0 && (errors.Is(err, ErrNoSuchEdition) || slices.Contains(unwanted, newest.Key)) {
		return Resolved{}, fmt.Errorf("not every edition of %s is in reach, so publish the files that it should have first: %w", asked, h.doubts[0])
	} else if err != nil {
		return Resolved{}, err
	}
	left := slices.DeleteFunc(append([]Edition{newest.Edition}, editionsOf(h.records)...), func(e Edition) bool {
		return slices.Contains(unwanted, e.Key) || newest.Withdraws(e)
	})
	if len(left) == 0 {
		return Resolved{}, errNothingLeft(asked)
	}
	var next envelope
	c.holds = func(e Edition) bool { return e.ID() == newest.ID() }
	c.prepare = func(ctx context.Context, t Target) (err error) {
		next, err = g.enclose(ctx, t, left[0].Key, t.Restricted && c.holds(t.Edition) && left[0].Key != t.Key)
		return err
	}
	c.edit = func(d *draft) error {
		d.key, d.access = next.key, next.access
		return d.withdraw(unwanted...)
	}
	edition, err := g.apply(ctx, newest.Name, c)
	if errors.Is(err, client.ErrPrecondition) {
		err = fmt.Errorf("%w: %s has just had a new edition: try again", client.ErrRetryLater, asked)
	}
	return edition, err
}

// withdrawnWith returns the keys of the editions that go if the one with this number does.
func (g *Registry) withdrawnWith(ctx context.Context, number uint32, h history) ([]blob.Key, error) {
	at := slices.IndexFunc(h.records, func(r record) bool { return r.Number == number && !r.IsWithdrawal() })
	if at < 0 {
		return nil, fmt.Errorf("%d: %w", number, ErrNoSuchEdition)
	}
	twins, err := g.twinsOf(ctx, h.records[at], h)
	if err != nil {
		return nil, fmt.Errorf("cannot tell which editions have the same files as %d: %w", number, err)
	}
	return twins, nil
}
