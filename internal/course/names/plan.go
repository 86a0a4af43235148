package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood/client"
)

// A Plan says what a retirement would do. Each list has the newest first.
// An edition whose record is lost has only its name and number.
type Plan struct {
	Name Name // qualified
	// Going leaves out what this member has retired before with its present key. What an earlier key retired is listed,
	// since that key's release has stopped counting, and the next one would free those editions too.
	Going, Staying []Past

	follows uint32 // the number of the newest record
}

// Plan changes nothing. It fails unless its lists are complete, and with client.ErrNotFound if the course has no record.
func (g *Registry) Plan(ctx context.Context, asked Name, which Which) (Plan, error) {
	name, err := g.ownCourse(ctx, asked)
	if err != nil {
		return Plan{}, err
	}
	h, err := g.history(ctx, name)
	if err != nil {
		return Plan{}, err
	}
	past, next := h.past(), draft{key: h.newest.Key, Terms: h.newest.Terms}
	if err := which.edit(&next, h.newest.Edition); err != nil {
		return Plan{}, err
	}
	lost, err := h.lostEditions(next)
	if err != nil {
		return Plan{}, fmt.Errorf("nothing is retired while an edition of %s may be out of sight: %w", name, err)
	}
	if which.Edition != 0 {
		unwanted, err := g.withdrawnWith(ctx, which.Edition, h)
		if err := cmp.Or(err, next.withdraw(unwanted...)); err != nil {
			return Plan{}, err
		}
	}
	past = append(past, lost...)
	slices.SortStableFunc(past, func(a, b Past) int { return cmp.Compare(b.Number, a.Number) })
	plan := Plan{Name: name, follows: h.newest.Number}
	for _, p := range past {
		if next.key != NoFiles && !next.Withdraws(p.Edition) {
			plan.Staying = append(plan.Staying, p)
		} else if !p.Withdrawn || !slices.ContainsFunc(retirementsOf(p.Edition, h.records), func(r record) bool { return r.signer.Key == g.Self.Key }) {
			plan.Going = append(plan.Going, p)
		}
	}
	if len(plan.Staying) == 0 && next.key != NoFiles {
		return Plan{}, errNothingLeft(name)
	}
	return plan, nil
}

// lostEditions returns those whose records are lost, and which a retirement takes by their numbers. Any other doubt is an error.
func (h history) lostEditions(retirement draft) (lost []Past, _ error) {
	for _, doubt := range h.doubts {
		unread, ok := errors.AsType[*unreadRecord](doubt)
		if !ok || !errors.Is(doubt, client.ErrLost) || retirement.key != NoFiles && unread.number >= retirement.first {
			return nil, doubt
		}
		lost = append(lost, h.fateOf(Edition{Name: h.newest.Name, Number: unread.number}))
	}
	if !h.newest.Confirmed {
		return nil, fmt.Errorf("%w: there may be a newer one than %d", client.ErrRetryLater, h.newest.Number)
	}
	return lost, nil
}

// RetireListed is Retire for one who has been shown a Plan. It changes nothing if an edition would go whose number is not listed.
func (g *Registry) RetireListed(ctx context.Context, asked Name, which Which, listed []uint32, holds Condition) (Resolved, error) {
	plan, err := g.Plan(ctx, asked, which)
	if which.All && errors.Is(err, client.ErrNotFound) { // only uploads go
		plan, err = Plan{Name: asked}, nil
	}
	if err != nil {
		return Resolved{}, err
	}
	for _, p := range plan.Going {
		if !slices.Contains(listed, p.Number) {
			return Resolved{}, fmt.Errorf("%w: edition %d of %s would go too, and was not on the list, so nothing was retired: look at the list again", client.ErrPrecondition, p.Number, plan.Name)
		}
	}
	record, err := g.Retire(ctx, plan.Name, which, func(newest Edition) bool { return newest.Number == plan.follows && (holds == nil || holds(newest)) })
	if holds == nil && errors.Is(err, client.ErrPrecondition) {
		err = errOutnumbered
	}
	return record, err
}
