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
	IsEncrypted                  bool // the Key is that of a restricted edition
}

// Revise is Publish for any of a course's files, description and place in the catalogue.
func (g *Registry) Revise(ctx context.Context, asked Name, to Revision) (Resolved, error) {
	return g.apply(ctx, asked, change{setsKey: to.Key != nil, holds: to.If, course: to.Course, edit: func(d *draft) (err error) {
		if to.Key != nil {
			if d.Restricted && !to.IsEncrypted {
				return ErrRestricted
			}
			d.Restricted = to.IsEncrypted
			if d.key == NoFiles { // a withdrawal that was cut short has ended no grant
				d.Grant.Ending = false
			}
			d.key = *to.Key
			d.restore(d.key)
		}
		d.Unlisted = *cmp.Or(to.Unlisted, &d.Unlisted)
		d.About, err = About{*cmp.Or(to.Title, &d.Title), *cmp.Or(to.Lecturer, &d.Lecturer), *cmp.Or(to.Description, &d.Description)}.Tidy()
		return err
	}})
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
// goes back to the last that had others.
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
	editions, doubts := g.inReach(ctx, newest.Name)
	at := slices.IndexFunc(editions, func(e Edition) bool { return e.Number == number })
	if len(doubts) > 0 && (at < 0 || editions[at].Key == newest.Key) {
		return Resolved{}, fmt.Errorf("not every edition of %s is in reach, so publish the files that it should have first: %w", asked, doubts[0])
	}
	if at < 0 {
		return Resolved{}, fmt.Errorf("%d: %w", number, ErrNoSuchEdition)
	}
	unwanted, next := editions[at].Key, newest.Key
	if next == unwanted {
		left := slices.DeleteFunc(editions, func(e Edition) bool { return e.Key == unwanted || newest.Withdraws(e) })
		if len(left) == 0 {
			return Resolved{}, errNothingLeft(asked)
		}
		next = left[0].Key
	}
	c.holds = func(e Edition) bool { return e.ID() == newest.ID() }
	c.edit = func(d *draft) error {
		d.key = next
		return d.withdraw(unwanted)
	}
	edition, err := g.apply(ctx, newest.Name, c)
	if errors.Is(err, client.ErrPrecondition) {
		err = fmt.Errorf("%w: %s has just had a new edition: try again", client.ErrRetryLater, asked)
	}
	return edition, err
}
