package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/course/takedown"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

type takedownCommand struct {
	authorityDir
	Sources []string `arg:"" name:"source" sep:"none" placeholder:"KEY-OR-NAME[/PATH]" help:"Blobs' keys, or files' keys, sha256sums or paths in a course."`
	// AllEditions erases every version of a file in one command; there is no gain to measure. It is off because a hostile publisher can have put anybody's file
	// at that path in an edition that the operator never saw. Turn it on after a look at the versions (journal/decisions/withdrawn-and-displaced.md).
	AllEditions bool `help:"Take down whatever any edition of the course has at that path, withdrawn editions too. Without this, a file that differs between editions is refused, and its versions are listed."`
	// EraseParts takes a file's bytes off the disks, where they could still be read by their keys. That gain was not measured. It is off because it
	// destroys every other file that shares a part (journal/bugs/l1-takedown-erases-others.md). Turn it on only if the bytes themselves must go.
	EraseParts bool `xor:"parts" help:"Also erase the blobs that a large file is made of. Any file of any course that shares one is lost for good, and a hostile publisher can list other people's blobs as its parts."`
	// KeepParts asks for the default, so it gains nothing and nobody need turn it on. It is there for older scripts (journal/bugs/l1-takedown-erases-others.md).
	KeepParts bool `xor:"parts" hidden:""`
	apiFlags
	retryFlag
}

func (takedownCommand) Help() string {
	return `Every node erases it, answers 410 for it, and refuses to store it again. This cannot be undone. All that one command names goes by one order, so name many files at once. A large file is read once, to check its sum. Its parts stay on the disks unless you give --erase-parts. Then give it by its path, which leaves the parts that other files of the course have too.

Examples:

	driftwood authority takedown authority algebra-2027/week-1/lecture.mp4
	driftwood authority takedown authority statistics/marks.csv --all-editions
	driftwood authority takedown authority $SHA256SUM`
}

func (c takedownCommand) Run(ctx context.Context) error {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	if c.Sources, err = c.expand(ctx, fromList(c.Sources)); err != nil {
		return err
	}
	plans, err := c.planAll(ctx, issuer)
	if err != nil {
		return err
	}
	status, err := contact(ctx, issuer, c.apiFlags)
	if err != nil {
		return err
	}
	node, keys := c.client(), takedown.Keys(plans)
	if err := checkRoomForOrders(ctx, node, keys); err != nil {
		return err
	}
	c.explain(plans)
	writ := member.ErasureOf(keys)
	if err := giveFinal(ctx, issuer, node, writ); err != nil {
		return err
	}
	if len(plans) == 1 { // the file's key says more than a list's
		return c.reportOrder(status, member.TakedownOf(plans[0].Key))
	}
	return c.reportOrder(status, writ.Order)
}

// fromList undoes what Windows does to a list of sources: its byte order mark, its line ends, and sums in capitals.
func fromList(lines []string) (sources []string) {
	for _, line := range lines {
		source := strings.Trim(line, "\ufeff\r")
		if key, err := blob.ParseKey(strings.ToLower(strings.TrimSpace(source))); err == nil {
			source = key.String()
		}
		if line != "\r" || len(lines) == 1 {
			sources = append(sources, source)
		}
	}
	return sources
}

// explain tells the operator what goes besides the files, and what stays.
func (c takedownCommand) explain(plans []takedown.Plan) {
	parts, spared, anyCut := 0, 0, false
	for _, plan := range plans {
		parts, spared, anyCut = parts+len(plan.Parts), spared+len(plan.Shared), anyCut || plan.IsCut
		if plan.NoSum != nil {
			fmt.Fprintln(os.Stderr, "driftwood: the same bytes can still be published in another form, until you take down their sha256sum too:", plan.NoSum)
		}
	}
	if parts > 0 {
		fmt.Fprintf(os.Stderr, "Erasing %d parts for good, and with them any other file that has one. Leaving %d that are known to be shared.\n", parts, spared)
	}
	if anyCut && !c.EraseParts {
		fmt.Fprintln(os.Stderr, "Its parts stay, since other files may have them too. Whoever knows a part's key can still read that.")
	}
}

// planAll fails if any source does, so that a command does all or nothing.
func (c takedownCommand) planAll(ctx context.Context, issuer *authority.Authority) ([]takedown.Plan, error) {
	plans := make([]takedown.Plan, len(c.Sources))
	planning, ctx := errgroup.WithContext(ctx)
	planning.SetLimit(callsAtOnce)
	for i, named := range c.Sources {
		planning.Go(func() (err error) {
			if plans[i], err = c.plan(ctx, issuer, named); err != nil {
				err = c.withVersions(ctx, named, err)
			}
			if err != nil && len(c.Sources) > 1 {
				return fmt.Errorf("%s: %w", named, err)
			}
			return err
		})
	}
	if err := planning.Wait(); err != nil {
		return nil, err
	}
	const spared = "an empty file cannot be taken down, since all empty files of all courses are one blob"
	plans = slices.DeleteFunc(plans, func(p takedown.Plan) bool { return p.Key.IsOfNothing() })
	if len(plans) == 0 {
		return nil, usageError{errors.New(spared)}
	} else if len(plans) < len(c.Sources) {
		fmt.Fprintln(os.Stderr, "driftwood: the empty files stay:", spared)
	}
	takedown.Together(plans)
	return plans, nil
}

// plan goes by an earlier one for the same file if parts are to go, so that the command can be repeated.
func (c takedownCommand) plan(ctx context.Context, issuer *authority.Authority, named string) (plan takedown.Plan, err error) {
	flags := courseFlags{c.apiFlags, c.Retry}
	from, err := flags.open(ctx, named)
	if err != nil {
		return takedown.Plan{}, err
	}
	if from.edition != nil && !from.edition.Confirmed {
		return takedown.Plan{}, fmt.Errorf("%w: nothing was taken down, since a newer edition may have another file there; if you mean this edition's, name it as %s/%s",
			client.ErrRetryLater, from.key, from.path)
	}
	subject := from.key.String() + "/" + from.path
	var earlier takedown.Plan
	if c.EraseParts {
		if err := issuer.Plan(subject, &earlier); err != nil || len(earlier.Parts)+len(earlier.Shared) > 0 {
			return earlier, err
		}
	}
	store := flags.store(c.client())
	if plan, err = c.planAfresh(ctx, store, named, from); errors.Is(err, client.ErrGone) && earlier.Key != (blob.Key{}) {
		return earlier, nil // it had no parts
	} else if err != nil {
		return plan, err
	}
	if plan.Key.IsNote() {
		text, _ := c.client().ReadNote(ctx, plan.Key.String()) // planAfresh has said if it cannot be read
		plan.Twins = names.ReservationOf(issuer.Network(), plan.Key, text)
	}
	if from.edition != nil {
		if err := checkUnchanged(ctx, store, issuer.Network(), from, plan.Key); err != nil {
			return plan, fmt.Errorf("nothing was taken down, since this may not be the file that you saw: %w; look at %s/%s, and if you mean that, name it so", err, from.key, from.path)
		}
	}
	if c.EraseParts {
		err = issuer.KeepPlan(subject, plan)
	}
	return plan, err
}

func checkUnchanged(ctx context.Context, store course.Store, network member.Network, from source, file blob.Key) error {
	publisher, err := ring.ParseID(from.edition.Publisher)
	if err != nil {
		return err
	}
	editions, err := names.Editions(ctx, store, network, from.name, publisher)
	if err != nil {
		return err
	}
	return takedown.CheckUnchanged(ctx, store, editions, from.path, file)
}

// planAfresh falls back on a bare key alone: it can be taken down though nobody has it, or can reach it.
func (c takedownCommand) planAfresh(ctx context.Context, store course.Store, named string, from source) (takedown.Plan, error) {
	isBareKey := named == from.key.String() // "KEY/" is what a script makes of a blank line
	planFor := takedown.Alone
	if c.EraseParts {
		planFor = takedown.For
	}
	plan, err := planFor(ctx, store, from.key, from.path)
	switch {
	case plan.IsFolder && !isBareKey:
		return plan, usageError{fmt.Errorf("%s is a folder: name each file in it that must go", named)}
	case plan.IsFolder:
		fmt.Fprintln(os.Stderr, "driftwood: that is a folder's key, so the files in it stay readable by theirs")
	case plan.Unread && !isBareKey: // its publisher may never let it be read, so its key needs no reading
		return plan, fmt.Errorf("nothing was taken down, since the file's sum cannot be checked; to take down its manifest alone, name %s: %w", plan.Key, plan.NoSum)
	case c.EraseParts && (errors.Is(err, client.ErrRetryLater) || errors.Is(err, client.ErrGone)): // once the manifest has gone, nobody can list them
		return plan, fmt.Errorf("nothing was taken down, because its parts cannot be listed: %w", err)
	case err != nil && isBareKey && ctx.Err() == nil:
		if !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrGone) {
			fmt.Fprintln(os.Stderr, "driftwood: only that key is taken down, because it cannot be read:", err)
		}
		return takedown.Plan{Key: from.key}, nil
	}
	return plan, err
}

// checkRoomForOrders bounds what every node must store and every newcomer fetch. A single file's key and sum always have room.
func checkRoomForOrders(ctx context.Context, node *client.Client, keys []blob.Key) error {
	if len(keys) <= 2 {
		return nil
	}
	given, err := node.Orders(ctx)
	if err != nil {
		return err
	}
	all := map[string]bool{}
	for _, order := range given {
		if strings.HasPrefix(order.Text, "takedown ") {
			all[order.Text] = true
		}
	}
	for _, key := range keys {
		all[member.TakedownOf(key).String()] = true
	}
	if len(all) > member.MaxListed {
		return fmt.Errorf("nothing was taken down, since %d more keys would make %d, and the limit is %d: name fewer files, or leave out --erase-parts",
			len(keys), len(all), member.MaxListed)
	}
	return nil
}
