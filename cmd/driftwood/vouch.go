package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
)

type vouchCommand struct {
	authorityDir
	// NoDiskWasRestored lets the command sign, which brings 404s back; that gain was not measured. It must be given each time, since after a restore that would deny
	// acknowledged blobs (journal/bugs/w11-one-campus-restored.md). Give it after a plain power cut.
	NoDiskWasRestored bool `required:"" help:"Confirm that no machine has been started from an image, a snapshot or a backup of its disk."`
	apiFlags
}

func (vouchCommand) Help() string {
	return `Machines cannot tell a power cut from a restore of old disks. Where one campus's restarted machines could
have recorded a key by themselves, that leaves a gap: a key that nobody knows gets 503 in place of 404,
and course names are not "confirmed". This ends that gap. It covers the restarts so far, and no later one.
It names the keepers that do not answer: if those are only cut off, vouch again once they are in reach.
It does not end the gap that a write-off leaves.

If a disk was restored, do not vouch: blobs that were put since its image would wrongly be "not found".

Example:

	driftwood authority vouch ./authority --no-disk-was-restored`
}

func (c vouchCommand) Run(ctx context.Context) error {
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	node := c.client()
	// Just after a power cut some machines do not answer yet, so it calls again until that brings nobody new.
	const mostCalls = 6
	var runs []uint32
	var roll client.Roll
	restored := func(run uint32) bool { return slices.Contains(roll.Restored, run) }
	for range mostCalls {
		if roll, err = callRoll(ctx, node); err != nil {
			return err
		}
		more := slices.DeleteFunc(union(roll.Running, roll.Unvouched), func(run uint32) bool { return restored(run) || slices.Contains(runs, run) })
		if len(more) == 0 {
			break
		}
		runs = append(runs, more...)
		if err := cmp.Or(signAll(ctx, issuer, node, member.NamingRuns(member.Vouch, more), time.Now()), pause(ctx, lookAgainAfter)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(roll.Unvouched, restored) {
		fmt.Fprintln(os.Stderr, "A witness has shown that some machine did start from an old disk. It is not vouched for, and a gap that rests on it stays.")
	}
	silent := slices.DeleteFunc(append([]string{}, roll.Silent...), func(id string) bool {
		return slices.Contains(roll.Present, id) || slices.Contains(roll.Replaced, id)
	})
	slices.Sort(silent)
	if silent = slices.Compact(silent); len(silent) > 0 {
		fmt.Fprintf(os.Stderr, "These keepers did not answer, so their restarts may not be covered, nor those of any others beyond the same cut. Vouch again once they are in reach: %s\n", strings.Join(silent, " "))
	}
	if c.JSON {
		return printJSON(map[string]any{"vouched": len(runs), "silent": silent, "node": status.ID})
	}
	_, err = fmt.Printf("Node %s has the order that vouches for the restarts so far of the machines in reach, and is passing it on.\n", status.ID)
	return err
}

// callRoll goes round the ring, and returns the runs of the keepers that answered, even if it fails on the way.
func callRoll(ctx context.Context, node *client.Client) (roll client.Roll, err error) {
	const patience = 30 * time.Second // for views to lose the dead
	for from := uint16(0); ; {
		page, err := client.Retry(ctx, patience, func() (client.Roll, error) { return node.CallRoll(ctx, from) })
		roll.Running, roll.Lacking = union(roll.Running, page.Running), roll.Lacking || page.Lacking
		roll.Present, roll.Replaced = append(roll.Present, page.Present...), append(roll.Replaced, page.Replaced...)
		roll.Silent = append(roll.Silent, page.Silent...)
		roll.Unvouched, roll.Restored = append(roll.Unvouched, page.Unvouched...), append(roll.Restored, page.Restored...)
		if err != nil || page.Next <= from {
			return roll, err
		}
		from = page.Next
	}
}

// signAll signs some orders with one date, and hands them to a node.
func signAll(ctx context.Context, issuer *authority.Authority, node *client.Client, orders []member.Order, date time.Time) error {
	for _, order := range orders {
		order, err := issuer.Order(order, date)
		if err != nil {
			return err
		}
		if err := node.SubmitOrder(ctx, order.Marshal()); err != nil {
			return err
		}
	}
	return nil
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
