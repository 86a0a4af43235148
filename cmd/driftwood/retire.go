package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"driftwood/client"
	"driftwood/internal/course/names"
)

type courseRetireCommand struct {
	namedCourse
	Before  uint32 `xor:"what" required:"" once:"" placeholder:"NUMBER" help:"Retire the editions with lower numbers."`
	Edition uint32 `xor:"what" required:"" once:"" placeholder:"NUMBER" help:"Retire this edition, and any other with the same files."`
	// All says that the course itself is meant; there is no gain to measure. It is off so that a forgotten number ends no course.
	// Turn it on when a course is over. See journal/decisions/retiring.md.
	All bool `xor:"what" required:"" help:"Retire the whole course."`
	consentFlag
}

// consentFlag is embedded by the commands that lead to deletions.
type consentFlag struct {
	// Yes is for scripts; there is no gain to measure. It is off because a slip deletes files. Turn it on once you have seen what would go (journal/decisions/retiring.md).
	Yes bool `help:"Do not ask."`
}

// ask returns nil if the user says yes.
func (f consentFlag) ask(ctx context.Context, question string) error {
	if f.Yes {
		return nil
	}
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // an end is a no
		answered <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case answer := <-answered:
		if answer == "y" || answer == "yes" {
			return nil
		}
	}
	fmt.Fprintln(os.Stderr)
	return errors.New("nothing was changed: answer y, or give --yes")
}

func (courseRetireCommand) Help() string {
	return `It lists what will go, and asks. The editions are withdrawn at once. Their files keep their space, since freeing is off in this version.
"driftwood course revert" brings one back.
Editions that were withdrawn before go too, and so do uploads that failed. It is safe to interrupt and to repeat.

Examples:

	driftwood course retire algebra-2027 --before 12
	driftwood course retire algebra-2024 --all`
}

func (c courseRetireCommand) Validate() error {
	if c.which() == (client.Retiring{}) {
		return errors.New("give --all, or an edition's number with --before or --edition: they count from 1")
	}
	return nil
}

func (c courseRetireCommand) which() client.Retiring {
	return client.Retiring{All: c.All, Before: c.Before, Edition: c.Edition}
}

type retirement struct {
	client.RetirementPlan
	Edition     client.Edition `json:"edition"` // the record of it
	WaitSeconds int64          `json:"wait_seconds"`
	pending     client.Pending
}

func (c courseRetireCommand) Run(ctx context.Context) (err error) {
	ctx, node, done := explainingWaits(ctx), c.client(), retirement{}
	if done.RetirementPlan, err = c.plan(ctx, node); err != nil {
		return err
	}
	pending, err := client.Retry(ctx, c.Retry, func() (client.Pending, error) { return node.Pending(ctx, client.PendingQuery{Course: done.Course}) })
	if err != nil {
		return err
	}
	done.WaitSeconds, done.pending = pending.WaitSeconds, pending
	done.printPlan()
	if err := c.ask(ctx, "Retire them?"); err != nil {
		return err
	}
	if done.Edition, err = client.Retry(ctx, c.Retry, func() (client.Edition, error) { return node.RetireAsPlanned(ctx, done.RetirementPlan, c.which()) }); err != nil {
		return unlessOlderNode(err)
	}
	for release := (client.RetirementProgress{}); !release.Released; {
		if release, err = client.Retry(ctx, c.Retry, func() (client.RetirementProgress, error) { return node.Release(ctx, done.Edition) }); err != nil {
			return fmt.Errorf("they are withdrawn, but the command must be repeated to give up their files: %w", err)
		}
	}
	if remarkOnCatalogue(done.Edition); c.JSON {
		return printJSON(done)
	}
	return done.print()
}

// plan takes a name with no edition for a mistake, unless uploads were made for it. The node then holds to the empty list.
func (c courseRetireCommand) plan(ctx context.Context, node *client.Client) (client.RetirementPlan, error) {
	plan, absent := client.Retry(ctx, c.Retry, func() (client.RetirementPlan, error) { return node.PlanRetirement(ctx, c.Name, c.which()) })
	if !c.All || !errors.Is(absent, client.ErrNotFound) {
		return plan, absent
	}
	usage, err := client.Retry(ctx, c.Retry, func() (client.SpaceUsage, error) { return node.Usage(ctx, false) })
	if err != nil {
		return plan, err
	}
	own := usage.Publishers[0]
	name, _ := names.Parse(c.Name) // AfterApply has passed it
	plan = client.RetirementPlan{Course: name.Title + "@" + own.ID, Going: []client.Edition{}, Staying: []client.Edition{}}
	isOwn := !name.Qualified || name.String() == plan.Course
	if isOwn && (!usage.Exact && name.Qualified || slices.ContainsFunc(own.Courses, func(u client.CourseUsage) bool { return u.Name == plan.Course })) {
		return plan, nil
	}
	return plan, absent
}

func (r retirement) printPlan() {
	out := bufio.NewWriter(os.Stderr)
	defer out.Flush()
	if len(r.Going) == 0 {
		fmt.Fprintf(out, "%s has no such edition left to retire. This gives up what failed uploads, or an interrupted retirement, have left.\n", r.Course)
	} else {
		fmt.Fprintf(out, "These editions of %s will go:\n", r.Course)
	}
	for _, e := range r.Going {
		fmt.Fprintln(out, describeEdition(e))
	}
	switch {
	case len(r.Going) == 0:
	case len(r.Staying) == 0:
		fmt.Fprintln(out, "No edition stays, so students can no longer open the course.")
	case !r.Going[0].Withdrawn && r.Going[0].Number > r.Staying[0].Number:
		fmt.Fprintf(out, "Students will get the files of edition %d.\n", r.Staying[0].Number)
	default:
		fmt.Fprintf(out, "Students keep the files of edition %d.\n", r.Staying[0].Number)
	}
}

func (r retirement) print() error {
	when := "Their files will be deleted in " + inWords(r.WaitSeconds) + "."
	if r.pending.OldWaitSeconds > 0 {
		when = "Their files " + fateWhileOff(r.pending) + "."
	} else if r.WaitSeconds == 0 {
		when = "Their files keep their space while freeing is off."
	}
	if len(r.Going) > 0 && r.Going[0].Key != "" {
		when += fmt.Sprintf(" Meanwhile `driftwood course revert %s %d` brings that one back.", r.Edition.Name, r.Going[0].Number)
	}
	_, err := fmt.Println("Retired.", when)
	return err
}
