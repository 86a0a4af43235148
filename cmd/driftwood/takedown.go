package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/course/takedown"
	"driftwood/internal/member"
	"driftwood/internal/orders"
)

type takedownCommand struct {
	authorityDir
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A blob's key, or a file's key, sha256sum or path in a course."`
	// EraseParts takes a file's bytes off the disks, where they could still be read by their keys. That gain was not measured. It is off because it
	// destroys every other file that shares a part (journal/l1-takedown-erases-others.md). Turn it on only if the bytes themselves must go.
	EraseParts bool `xor:"parts" help:"Also erase the blobs that a large file is made of. Any file of any course that shares one is lost for good, and a hostile publisher can list other people's blobs as its parts."`
	// KeepParts asks for the default, so it gains nothing and nobody need turn it on. It is there for older scripts (journal/l1-takedown-erases-others.md).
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

func (c takedownCommand) Run(ctx context.Context) error {
	issuer, _, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	plan, err := c.plan(ctx)
	if err != nil {
		return err
	}
	node := c.client()
	if err := checkRoomForOrders(ctx, node, len(plan.Parts)); err != nil {
		return err
	}
	if len(plan.Parts) > 0 {
		fmt.Fprintf(os.Stderr, "Erasing %d parts for good, and with them any other file that has one. Leaving %d that are known to be shared.\n", len(plan.Parts), plan.Spared)
	}
	for _, key := range slices.Concat(plan.Sum, plan.Parts) {
		order, err := issuer.Order(member.TakedownOf(key), time.Now())
		if err == nil {
			err = node.SubmitOrder(ctx, order.Marshal())
		}
		if err != nil {
			return err
		}
	}
	if plan.IsCut && !c.EraseParts {
		fmt.Fprintln(os.Stderr, "Its parts stay, since other files may have them too. Whoever knows a part's key can still read that.")
	}
	if plan.NoSum != nil {
		fmt.Fprintln(os.Stderr, "driftwood: the same bytes can still be published in another form, until you take down their sha256sum too:", plan.NoSum)
	}
	return giveOrder(ctx, c.Dir, c.apiFlags, member.TakedownOf(plan.Key))
}

// plan falls back on a bare key alone: it can be taken down though nobody has it, or can reach it.
func (c takedownCommand) plan(ctx context.Context) (takedown.Plan, error) {
	flags := courseFlags{c.apiFlags, c.Retry}
	from, err := flags.open(ctx, c.Source)
	if err != nil {
		return takedown.Plan{}, err
	}
	if from.edition != nil && !from.edition.Confirmed {
		return takedown.Plan{}, fmt.Errorf("%w: nothing was taken down, since a newer edition may have another file there; if you mean this edition's, name it as %s/%s",
			client.ErrRetryLater, from.key, from.path)
	}
	isBareKey := from.edition == nil && from.path == ""
	planFor := takedown.Alone
	if c.EraseParts {
		planFor = takedown.For
	}
	plan, err := planFor(ctx, flags.store(c.client()), from.key, from.path)
	switch {
	case plan.IsFolder && !isBareKey:
		return plan, usageError{fmt.Errorf("%s is a folder: name each file in it that must go", c.Source)}
	case plan.IsFolder:
		fmt.Fprintln(os.Stderr, "driftwood: that is a folder's key, so the files in it stay readable by theirs")
	case plan.Unread && !isBareKey: // its publisher may never let it be read, so its key needs no reading
		return plan, fmt.Errorf("nothing was taken down, since the file's sum cannot be checked; to take down its manifest alone, name %s: %w", plan.Key, plan.NoSum)
	case c.EraseParts && errors.Is(err, client.ErrRetryLater): // once the manifest has gone, nobody can list them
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
