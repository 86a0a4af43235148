package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/names"
	"driftwood/internal/course/takedown"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/orders"
	"driftwood/internal/ring"
)

type takedownCommand struct {
	authorityDir
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A blob's key, or a file's key, sha256sum or path in a course."`
	// EraseParts takes a file's bytes off the disks, where they could still be read by their keys. That gain was not measured. It is off because it
	// destroys every other file that shares a part (journal/bugs/l1-takedown-erases-others.md). Turn it on only if the bytes themselves must go.
	EraseParts bool `xor:"parts" help:"Also erase the blobs that a large file is made of. Any file of any course that shares one is lost for good, and a hostile publisher can list other people's blobs as its parts."`
	// KeepParts asks for the default, so it gains nothing and nobody need turn it on. It is there for older scripts (journal/bugs/l1-takedown-erases-others.md).
	KeepParts bool `xor:"parts" hidden:""`
	apiFlags
	retryFlag
}

func (takedownCommand) Help() string {
	return `Every node erases it, answers 410 for it, and refuses to store it again. This cannot be undone. A large file is read once, to check its sum. Its parts stay on the disks unless you give --erase-parts. Then give it by its path, which leaves the parts that other files of the course have too.

Examples:

	driftwood authority takedown authority algebra-2027/week-1/lecture.mp4
	driftwood authority takedown authority $SHA256SUM`
}

// How many parts' takedowns leave a node at once, and then at the pace of upkeep, with some to spare.
const partsInSeconds, partsInAMinute = 200, 600

func (c takedownCommand) Run(ctx context.Context) error {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	plan, err := c.plan(ctx, issuer)
	if err != nil {
		return err
	}
	if _, err := checkHeard(ctx, issuer, c.apiFlags); err != nil {
		return err
	}
	node := c.client()
	if err := checkRoomForOrders(ctx, node, len(plan.Parts)); err != nil {
		return err
	}
	if len(plan.Parts) > 0 {
		fmt.Fprintf(os.Stderr, "Erasing %d parts for good, and with them any other file that has one. Leaving %d that are known to be shared.\n", len(plan.Parts), plan.Spared)
	}
	for _, order := range slices.Concat(member.TakedownsOf(plan.Sum), member.TakedownsOf(plan.Parts)) {
		if err := give(ctx, issuer, node, order); err != nil {
			return err
		}
	}
	if len(plan.Parts) > partsInSeconds {
		fmt.Fprintf(os.Stderr, "Keep this node running for %d minutes, until the others have all the orders. If it stops, repeat the command at another.\n", 2+len(plan.Parts)/partsInAMinute)
	}
	if plan.IsCut && !c.EraseParts {
		fmt.Fprintln(os.Stderr, "Its parts stay, since other files may have them too. Whoever knows a part's key can still read that.")
	}
	if plan.NoSum != nil {
		fmt.Fprintln(os.Stderr, "driftwood: the same bytes can still be published in another form, until you take down their sha256sum too:", plan.NoSum)
	}
	return giveOrder(ctx, c.Dir, c.apiFlags, member.TakedownOf(plan.Key))
}

// plan goes by an earlier one for the same file if parts are to go, so that the command can be repeated.
func (c takedownCommand) plan(ctx context.Context, issuer *authority.Authority) (plan takedown.Plan, err error) {
	flags := courseFlags{c.apiFlags, c.Retry}
	from, err := flags.open(ctx, c.Source)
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
		if err := issuer.Plan(subject, &earlier); err != nil || len(earlier.Parts) > 0 {
			return earlier, err
		}
	}
	store := flags.store(c.client())
	if plan, err = c.planAfresh(ctx, store, from); errors.Is(err, client.ErrGone) && earlier.Key != (blob.Key{}) {
		return earlier, nil // it had no parts
	} else if err != nil {
		return plan, err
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
func (c takedownCommand) planAfresh(ctx context.Context, store course.Store, from source) (takedown.Plan, error) {
	isBareKey := from.edition == nil && from.path == ""
	planFor := takedown.Alone
	if c.EraseParts {
		planFor = takedown.For
	}
	plan, err := planFor(ctx, store, from.key, from.path)
	switch {
	case plan.IsFolder && !isBareKey:
		return plan, usageError{fmt.Errorf("%s is a folder: name each file in it that must go", c.Source)}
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

// checkRoomForOrders keeps half of every node's book of orders free of parts, for revocations above all.
func checkRoomForOrders(ctx context.Context, node *client.Client, parts int) error {
	if parts == 0 {
		return nil
	}
	given, err := node.Orders(ctx)
	if err == nil && len(given)+parts > orders.MaxOrders/2 {
		err = fmt.Errorf("the nodes have no room for an order for each of the file's %d parts: leave out --erase-parts", parts)
	}
	return err
}
