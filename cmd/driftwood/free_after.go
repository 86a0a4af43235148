package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"driftwood/client"
	"driftwood/internal/course"
	"driftwood/internal/course/census"
	"driftwood/internal/course/retire"
	"driftwood/internal/member"
	"driftwood/internal/storage/placement"
	"driftwood/internal/tag"
)

const (
	oneDay = 24 * time.Hour
	// A wait is at most longestWait. One under prudentWait leaves no time to notice a theft, and may be a slip.
	prudentWait, longestWait = 7 * oneDay, 3650 * oneDay
)

type freeAfterCommand struct {
	authorityDir
	Wait     string   `arg:"" placeholder:"WAIT" help:"Such as 30d, or \"never\" to free nothing."`
	PassOver []string `placeholder:"NAME@ID,..." help:"Go on although these courses cannot be tagged. \"catalogue\" and \"keepers\" stand for those that cannot be found."`
	consentFlag
	apiFlags
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to keep trying any one step (default ${default})."`
}

func (freeAfterCommand) Help() string {
	return `Nothing is deleted until you have given this. It is your word that every machine which may publish or store has been upgraded from v0.3.1.
When it turns freeing on, it first tags the editions of every course, which is slow in a large catalogue. Give it at a lab machine that may publish, which is charged for those tags.
The wait is the time that anybody has to undo a retirement, and it applies to those under way too. For under seven days the command asks first.

Examples:

	driftwood authority free-after ./authority 30d
	driftwood authority free-after ./authority never`
}

func (c freeAfterCommand) Validate() error {
	_, err := parseWait(c.Wait)
	return err
}

// parseWait returns zero for "never".
func parseWait(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(text)
	if days, notDays := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); notDays == nil && strings.HasSuffix(text, "d") {
		wait, err = time.Duration(days)*oneDay, nil
	}
	switch {
	case text == "never":
		return 0, nil
	case err != nil || wait < time.Second || wait > longestWait:
		return 0, fmt.Errorf("%.40q is no wait: want from 1s to 3650d, such as 30d, or \"never\"", text)
	}
	return wait.Truncate(time.Second), nil
}

func (c freeAfterCommand) Run(ctx context.Context) error {
	wait, _ := parseWait(c.Wait) // Validate has passed it
	o, err := openOperator(ctx, c.Dir, c.apiFlags, c.Retry)
	if err != nil {
		return err
	}
	if wait > 0 && wait < prudentWait {
		printPending(os.Stderr, o.pending)
		if err := c.ask(ctx, "Delete what is retired after only "+inWords(int64(wait.Seconds()))+"?"); err != nil {
			return err
		}
	}
	if wait > 0 && o.pending.WaitSeconds == 0 {
		if err := c.tagEverything(ctx, o); err != nil {
			return fmt.Errorf("freeing is still off: %w", err)
		}
	}
	was := time.Duration(o.pending.WaitSeconds) * time.Second
	return o.give(ctx, was > 0 && (wait == 0 || wait > was), func(number uint32) member.Order { return member.WaitOrder(tag.Wait{Number: number, Length: wait}) })
}

func (c freeAfterCommand) tagEverything(ctx context.Context, o operator) error {
	stored, err := o.storedCourses(ctx, true)
	if err != nil {
		return err
	}
	listed, unlisted := census.Listed(ctx, c.client())
	all, unread := stored.Untagged(ctx, course.Patient(course.Remote(c.client()), c.Retry), o.issuer.Network())
	for _, used := range stored.Courses {
		all = append(all, used.Name)
	}
	for _, edition := range listed {
		all = append(all, edition.FullName())
	}
	slices.Sort(all)
	all = slices.Compact(all)
	fmt.Fprintf(os.Stderr, "Tagging the editions of %s.\n", english.Plural(len(all), "course", ""))
	failures := retire.KeepCourses(ctx, c.client(), all, c.Retry)
	if unlisted != nil {
		failures["catalogue"] = unlisted
	}
	if unread != nil {
		failures["keepers"] = unread
	}
	if stored.Silent >= placement.SafeCopies { // so many could have all the records of a course
		failures["keepers"] = fmt.Errorf("%d did not name their courses", stored.Silent)
	}
	maps.DeleteFunc(failures, func(name string, _ error) bool { return slices.Contains(c.PassOver, name) })
	failed := slices.Sorted(maps.Keys(failures))
	if ctx.Err() != nil || len(failed) == 0 {
		return ctx.Err()
	}
	for _, name := range failed {
		if errors.Is(failures[name], client.ErrForbidden) {
			return fmt.Errorf("name a node that may publish with --api: %w", failures[name])
		}
		fmt.Fprintf(os.Stderr, "%s: %s\n", name, explain(failures[name]))
	}
	return fmt.Errorf("%w: not every course was tagged: repeat the command once the machines are back, or add --pass-over %s", client.ErrRetryLater, strings.Join(failed, ","))
}
