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
	"driftwood/internal/course/census"
	"driftwood/internal/course/names"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/tag"
)

// An operator is the authority, in touch with a node that has told it what is about to be freed.
type operator struct {
	apiFlags
	patience time.Duration
	issuer   *authority.Authority
	status   client.Status
	warrant  []byte
	pending  client.Pending
}

func openOperator(ctx context.Context, dir string, flags apiFlags, patience time.Duration) (o operator, err error) {
	o.apiFlags, o.patience = flags, patience
	if o.issuer, o.status, err = openFor(ctx, dir, flags); err != nil {
		return o, err
	}
	if o.warrant, err = warrantFor(ctx, dir, o.client()); err != nil {
		return o, err
	}
	o.pending, err = client.Retry(ctx, patience, func() (client.Pending, error) {
		return o.client().Pending(ctx, client.PendingQuery{Warranted: client.Warranted{Warrant: o.warrant}})
	})
	return o, err
}

func (o *operator) storedCourses(ctx context.Context, askAll bool) (census.List, error) {
	all, err := client.Retry(ctx, o.patience, func() (client.SpaceUsage, error) { return o.client().UsageByCourse(ctx, o.warrant) })
	if err != nil {
		return census.List{}, err
	}
	return census.Take(ctx, o.client(), o.warrant, all, askAll, o.patience)
}

// give numbers an order above all of its kind that the node has. By then the node has those of the authority too.
func (o *operator) give(ctx context.Context, mayStop bool, numbered func(uint32) member.Order) error {
	order := numbered(o.pending.LastOrder + 1)
	if err := giveFinal(ctx, o.issuer, o.client(), member.Writ{Order: order}); err != nil {
		return err
	}
	if mayStop {
		warnIfCutOff(ctx, o.client())
	}
	return o.reportOrder(o.status, order)
}

type authorityRetireCommand struct {
	authorityDir
	What string `arg:"" type:"filled" placeholder:"NAME@ID-OR-ID" help:"A course's full name, or the id of a member that is revoked."`
	// Undo takes the order back; there is no gain to measure. It is off because the command is there to retire. Turn it on within the wait (journal/decisions/retiring.md).
	Undo bool `help:"Open it again."`
	apiFlags
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to keep trying any one step (default ${default})."`
}

func (authorityRetireCommand) Help() string {
	return `The course is closed at once: nobody opens it by name, or changes it. Its files keep their space, since freeing is off in this version.
An id stands for all the courses of a member that you have revoked, and all that it has put. "driftwood authority courses" gives the full names, and shows what is retired.

Examples:

	driftwood authority retire ./authority algebra-2024@3f9a1c5e7b2d8046
	driftwood authority retire ./authority 3f9a1c5e7b2d8046 --undo`
}

func (c authorityRetireCommand) Validate() error {
	_, err := c.course()
	return err
}

// course has no title if a member is meant.
func (c authorityRetireCommand) course() (tag.Course, error) {
	if id, err := ring.ParseID(strings.ToLower(strings.TrimSpace(c.What))); err == nil && id != 0 {
		return tag.Course{Owner: id}, nil
	}
	name, err := names.Parse(c.What)
	if err == nil && !name.Qualified {
		err = fmt.Errorf("give the full name, %s@ID, as `driftwood authority courses` prints it, or a member's id", name)
	}
	return name.Course(), err
}

func (c authorityRetireCommand) Run(ctx context.Context) error {
	course, _ := c.course() // Validate has passed it
	o, err := openOperator(ctx, c.Dir, c.apiFlags, c.Retry)
	if err != nil {
		return err
	}
	check := o.checkRetirable
	if c.Undo {
		check = o.checkUndoable
	}
	if err := check(ctx, course); err != nil {
		return err
	}
	return o.give(ctx, c.Undo, func(number uint32) member.Order {
		return member.ClosureOrder(tag.Closure{Course: course, Number: number, Undone: c.Undo})
	})
}

// checkRetirable catches a mistyped name, and lists what will go.
func (o *operator) checkRetirable(ctx context.Context, course tag.Course) error {
	if isRevoked, err := o.issuer.HasRevoked(course.Owner); err != nil {
		return err
	} else if course.Title == "" && !isRevoked {
		return usageError{fmt.Errorf("%v is not revoked: revoke it first, or retire its courses one by one", course.Owner)}
	}
	stored, err := o.storedCourses(ctx, false)
	if err != nil {
		return err
	}
	going := slices.DeleteFunc(stored.Courses, func(u client.CourseUsage) bool {
		return u.Name != course.String() && (course.Title != "" || !strings.HasSuffix(u.Name, "@"+course.Owner.String()))
	})
	if len(going) == 0 && course.Title != "" {
		if _, err := o.client().Course(ctx, course.String()); err != nil && !errors.Is(err, client.ErrGone) {
			return fmt.Errorf("nothing was retired: %w", err)
		}
	}
	for _, u := range going {
		fmt.Fprintf(os.Stderr, "Retiring %s, which takes %s.\n", u.Name, bytesOf(u.Bytes))
	}
	if o.pending.OldWaitSeconds > 0 {
		fmt.Fprintf(os.Stderr, "The files %s.\n", fateWhileOff(o.pending))
	} else if o.pending.WaitSeconds == 0 {
		fmt.Fprintln(os.Stderr, "Nothing is deleted, since freeing is off in this version. --undo opens it again.")
	} else {
		fmt.Fprintf(os.Stderr, "The files will be deleted in %s. Until then --undo brings them back.\n", inWords(o.pending.WaitSeconds))
	}
	return nil
}

// checkUndoable only warns if it is too late, since a course whose files are gone must still be opened before it can be published again.
// It fails if the order would stop nothing, while something that may be meant goes on waiting.
func (o *operator) checkUndoable(ctx context.Context, course tag.Course) error {
	const timeToSpread = 60 // seconds
	pending, err := client.Retry(ctx, o.patience, func() (client.Pending, error) {
		return o.client().Pending(ctx, client.PendingQuery{Course: course.String()})
	})
	if err != nil {
		return err
	}
	o.pending.LastOrder = max(o.pending.LastOrder, pending.LastOrder) // a laptop may only now have fetched the orders about that owner
	all := tag.Course{Owner: course.Owner}
	if course != all && slices.ContainsFunc(pending.Retirements, func(r client.Retirement) bool { return r.Name == all.String() }) {
		return usageError{fmt.Errorf("all that %v has stored is retired: undo that by its id, and then retire the other courses one by one", course.Owner)}
	}
	isMeant := func(r client.Retirement) bool { return r.ByOperator && r.Name == course.String() }
	meant := slices.IndexFunc(pending.Retirements, isMeant)
	others := o.pending
	others.Retirements = slices.DeleteFunc(slices.Clone(others.Retirements), func(r client.Retirement) bool {
		isRelated := r.Name == course.String() || (meant < 0 || course == all) && strings.HasSuffix(r.Name, all.String())
		return isMeant(r) || !isRelated
	})
	const remedy = "Your own are undone by their exact names, and an owner's by `driftwood course revert`, `driftwood authority replace` or `driftwood authority revoke`"
	if printPending(os.Stderr, others) {
		if meant < 0 {
			return errors.New("this would stop none of those. " + remedy)
		}
		fmt.Fprintln(os.Stderr, "This stops none of those.", remedy+".")
	}
	if meant < 0 || pending.Retirements[meant].LeftSeconds <= timeToSpread && o.pending.WaitSeconds > 0 {
		fmt.Fprintln(os.Stderr, "No such retirement of yours has over a minute left. Files that were deleted do not come back: run `driftwood check`, and have them published again.")
	}
	return nil
}
