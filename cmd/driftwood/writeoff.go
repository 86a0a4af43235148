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
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

type writeOffCommand struct {
	authorityDir
	IDs    []string `arg:"" optional:"" name:"id" help:"The machines. By default, those that the node reports as missing."`
	Campus string   `type:"filled" once:"" placeholder:"NAME" help:"Name all the members of this campus that may store."`
	// TheyAreGone lets the command sign, which brings puts back; there is no gain to measure. It must be given each time, since a write-off can end
	// 404s for ever (journal/bugs/w1-write-off-404.md). Give it only if puts, a drain or an upgrade wait for machines that will not return.
	TheyAreGone bool `help:"Confirm that they are gone for good or were restored, and are not merely off or cut off. This can end 404s for ever. Without it, the command only lists who is out of reach."`
	// NotRestored lets the command go by the authority's list of members. It is off because an old list lacks the later keepers,
	// who would deny what is then put (journal/decisions/the-gap-comes-first.md). Give it when the command asks for it, and it is true.
	NotRestored bool `help:"Confirm that the authority's folder lacks no member that may store, as an old backup might. It is needed to bring puts back, once the folder was copied or its machine has rebooted."`
	apiFlags

	campusRuns bool // the network has shown a keeper there that the list of members lacks
}

func (writeOffCommand) Help() string {
	return `After losing many machines at once, the rest wait for them: puts may be refused, and drains and upgrades
may not end. This ends that wait. Give it only then, for it has a price and cannot be undone.

The price: where the machines could have recorded a key by themselves, it leaves a gap for ever. There a
key that nobody knows gets 503 and never 404, and course names are never "confirmed". Gets, puts and
publishing go on. Five keepers that lose two, and spread keepers that lose one campus, have no gap.

Where too few keepers are left, puts come back only if every machine that has ever had the right to
store answers this command, or is named by it. Earlier write-offs do not count. One machine may be left
out, unless no keeper's disk is left at all. Otherwise the command lists those that puts wait for.

If the machines are only cut off and go on running, their side may call blobs "not found" that are put
on this side, until the cut heals.

Machines that were restored from a backup or an image must be written off too, by id, once they run
and before the next vouch. They go on as newcomers, with their copies. First run the command without
--they-are-gone: it lists the campuses and keepers that are out of reach.

With no names it takes those that the node reports as missing or down, now and again five seconds later,
but for any that still answer with their own disks.
Among thousands of machines a node misses only those around its own place on the ring. Name the rest,
or their campus.

Examples:

	driftwood status     # lists the missing
	driftwood authority write-off ./authority --they-are-gone
	driftwood authority write-off ./authority --they-are-gone --campus north
	driftwood authority write-off ./authority --they-are-gone 5c1e09a4b2d37f60     # it was restored`
}

// lookAgainAfter is how long an order takes to spread. The changes that follow can show one more machine to be missing.
const lookAgainAfter = 5 * time.Second

const unrestored = "nothing was written off, since the network's earlier orders could not be given again: %w"

func (c writeOffCommand) Run(ctx context.Context) error {
	if !c.TheyAreGone {
		return c.preview(ctx)
	}
	r, _, err := c.begin(ctx)
	if err != nil {
		return err
	}
	if err := c.awaitView(ctx); err != nil {
		return err
	}
	if err := c.order(ctx, r); err != nil {
		return err
	}
	if len(r.named) > 0 && c.takesMissing() && pause(ctx, lookAgainAfter) == nil {
		if err := c.order(ctx, r); err != nil { // the first order stands
			fmt.Fprintln(os.Stderr, "Could not look for more missing machines:", err)
		}
	}
	var held holdUp
	if len(r.named) == 0 {
		held, err = c.foresee(ctx, r)
	} else if held, err = r.run(ctx); err != nil {
		err = fmt.Errorf("the write-off stands, but puts may go on waiting, so give it again, with the ids %v: %w", r.named, err)
	}
	if err != nil {
		return err
	}
	defer held.print(os.Stderr)
	return c.report(r.nodeID, idStrings(r.named), held)
}

func (c writeOffCommand) begin(ctx context.Context) (*replacement, client.Status, error) {
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	return &replacement{issuer: issuer, node: c.client(), nodeID: status.ID, notRestored: c.NotRestored}, status, err
}

// preview signs nothing.
func (c writeOffCommand) preview(ctx context.Context) error {
	if err := c.rehearse(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "Cannot tell who is out of reach:", err)
	}
	return usageError{errors.New("nothing was written off: if no machine that is out of reach still runs, add --they-are-gone")}
}

// rehearse says who is out of reach, and what puts would wait for after the write-off.
func (c writeOffCommand) rehearse(ctx context.Context) error {
	r, status, err := c.begin(ctx)
	if err != nil {
		return err
	}
	if r.keepers, err = callRoll(ctx, r.node); err != nil {
		return err
	}
	if err := listOutOfReach(os.Stderr, r.issuer, r.keepers); err != nil {
		return err
	}
	named, err := c.machinesOn(ctx, r.issuer, status, r.keepers)
	if err != nil {
		return err
	}
	r.named = c.spare(named, r.keepers)
	if r.date, _, err = nextWriteOff(r.issuer, status); err != nil {
		return err
	}
	held, err := c.foresee(ctx, r)
	if err == nil {
		held.print(os.Stderr)
	}
	if err == nil && len(held.machines) > 0 {
		fmt.Fprintln(os.Stderr, "Guests cannot answer this dry run. Those that run will answer the write-off itself, so do not name them.")
	}
	return err
}

var errNobodyNamed = errors.New("no machine is missing, so name those whose disks were lost or restored, or else all the keepers that now run")

// foresee tells what puts will wait for, and signs nothing.
func (c writeOffCommand) foresee(ctx context.Context, r *replacement) (holdUp, error) {
	v, held, err := r.survey(ctx)
	if len(r.named) == 0 && len(v.Abandoned()) > 0 {
		held.cause = errors.Join(errNobodyNamed, held.cause)
	}
	return held, err
}

func (c writeOffCommand) takesMissing() bool { return len(c.IDs) == 0 && c.Campus == "" }

// awaitView gives a node that has just started, as after a power cut, the time to hear from the others.
func (c writeOffCommand) awaitView(ctx context.Context) error {
	const rounds = 5
	status, err := c.client().Status(ctx)
	if err != nil || !c.takesMissing() || status.Round >= rounds {
		return err
	}
	return pause(ctx, time.Duration(int64(rounds-status.Round)*status.RoundMS)*time.Millisecond)
}

// order writes off the machines that the command names, but for those that it has already, and notes them in r.
func (c writeOffCommand) order(ctx context.Context, r *replacement) error {
	issuer, node, isFirst := r.issuer, r.node, r.named == nil
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	// Bad input is refused before the roll call. But a restored folder may lack a whole campus.
	if _, err := c.machines(issuer, status, client.Roll{}); err != nil && (c.Campus == "" || issuer.IsOriginal()) {
		return err
	}
	roll, rollErr := callRoll(ctx, node)
	gone, err := c.machinesOn(ctx, issuer, status, roll)
	if err != nil {
		return err
	}
	gone = slices.DeleteFunc(gone, func(id ring.ID) bool { return slices.Contains(r.named, id) })
	if len(gone) == 0 && !isFirst {
		return nil
	}
	if r.keepers = roll; isFirst && len(gone) > 0 {
		if err := listOutOfReach(os.Stderr, issuer, roll); err != nil {
			return fmt.Errorf("nothing was written off: %w", err)
		}
	}
	if gone = c.spare(gone, roll); c.takesMissing() && (rollErr != nil || len(gone) == 0) {
		return rollErr
	}
	if roll.Lacking {
		if err := giveFounding(ctx, issuer, node); err != nil {
			return fmt.Errorf(unrestored, err)
		}
	}
	if err := checkTakesOrders(ctx, issuer, node); err != nil {
		return err
	}
	if isFirst {
		if err := giveWriteOffs(ctx, issuer, node); err != nil {
			return fmt.Errorf(unrestored, err)
		}
	}
	date, ordinal, err := nextWriteOff(issuer, status)
	if err != nil {
		return err
	}
	if err := signAll(ctx, issuer, node, member.Numbered(member.WriteOffsOf(gone), ordinal), date); err != nil {
		return fmt.Errorf("the write-off may have been signed, and then takes effect with the next vouch or write-off: %w", err)
	}
	r.named, r.date = append(r.named, gone...), date
	return nil
}

// spare leaves out of the missing those that have answered with their own disks: a machine that is no keeper just now is missed too.
func (c writeOffCommand) spare(ids []ring.ID, roll client.Roll) []ring.ID {
	well := without(roll.Present, roll.Replaced)
	return slices.DeleteFunc(ids, func(id ring.ID) bool { return c.takesMissing() && slices.Contains(well, id.String()) })
}

// nextWriteOff returns a date and an ordinal after those of every earlier write-off. An order does nothing otherwise, and any clock may be wrong.
func nextWriteOff(issuer *authority.Authority, status client.Status) (time.Time, int, error) {
	earlier, err := issuer.WriteOffs()
	dates := []time.Time{time.Now(), status.LastWriteOff.Add(time.Millisecond)}
	var count member.WriteOffCount
	for _, order := range earlier {
		dates = append(dates, order.Time().Add(time.Millisecond))
		count.Add(order)
	}
	return slices.MaxFunc(dates, time.Time.Compare), 1 + max(status.WriteOffs, count.Total()), err
}

// giveWriteOffs gives the earlier ones again, since restored disks may have lost them. It comes before every vouch, which would
// otherwise cover the restored machines that they name, and before every write-off, whose lists no earlier order can reach.
func giveWriteOffs(ctx context.Context, issuer *authority.Authority, node *client.Client) error {
	earlier, err := issuer.WriteOffs()
	for _, order := range earlier {
		if order.Ordinal() == 0 { // it never spoke of a restore, and may have been refused
			continue
		}
		if err := node.SubmitOrder(ctx, order.Marshal()); err != nil {
			return err
		}
	}
	return err
}

// machinesOn is machines, with those keepers of the campus that a restored folder lacks. Only one that runs can tell its campus.
func (c writeOffCommand) machinesOn(ctx context.Context, issuer *authority.Authority, status client.Status, roll client.Roll) ([]ring.ID, error) {
	if c.Campus == "" {
		return c.machines(issuer, status, roll)
	}
	unlisted, err := unlistedOn(roll, issuer)
	if err != nil {
		return nil, err
	} else if len(unlisted) == 0 {
		return c.machines(issuer, status, roll)
	}
	running, _ := client.Retry(ctx, spreadTime, func() ([]client.Peer, error) { return c.client().Keepers(ctx) }) // or else all are reported
	for _, keeper := range running {
		if keeper.Campus == c.Campus && slices.Contains(unlisted, keeper.ID) {
			c.IDs, c.campusRuns = append(slices.Clip(c.IDs), keeper.ID), true
		}
		unlisted = without(unlisted, []string{keeper.ID})
	}
	if unlisted = without(unlisted, c.IDs); len(unlisted) > 0 {
		fmt.Fprintf(os.Stderr, "members.log lacks these keepers, so --campus cannot name them. If they are on that campus, give the write-off again with their ids too:\n  %s\n", strings.Join(unlisted, " "))
	}
	return c.machines(issuer, status, roll)
}

// machines returns those that the command names, in ring order.
func (c writeOffCommand) machines(issuer *authority.Authority, status client.Status, roll client.Roll) (ids []ring.ID, err error) {
	named := c.IDs
	if c.Campus != "" {
		if ids, err = issuer.MayStoreOn(c.Campus); err != nil {
			return nil, err
		} else if len(ids) == 0 && !c.campusRuns {
			return nil, usageError{fmt.Errorf("no member on campus %q may store: check its spelling in the authority's members.log, or if that is an old copy, name the machines by id", c.Campus)}
		}
	} else if len(named) == 0 {
		named = union(status.Missing, roll.Down)
	}
	for _, text := range named {
		id, err := ring.ParseID(text)
		if err != nil {
			return nil, usageError{err}
		}
		ids = append(ids, id)
	}
	// A node whose disk was emptied or restored stands for a machine that is gone.
	well := status.Voting && !slices.Contains(status.Missing, status.ID)
	if well && slices.ContainsFunc(ids, func(id ring.ID) bool { return id.String() == status.ID }) {
		return nil, usageError{errors.New("the node at --api is among those to be written off, and it is not gone: name only machines that are, or if it was restored hand the order to another node")}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (c writeOffCommand) report(node string, ids []string, held holdUp) (err error) {
	switch {
	case c.JSON:
		return printJSON(map[string]any{"written_off": ids, "node": node, "puts_wait": len(held.machines) > 0 || held.cause != nil, "puts_wait_for": held.ids()})
	case len(ids) == 0:
		_, err = fmt.Printf("Node %s misses no machine that is silent or has lost its disk, so nothing was written off. Ask another with --api, or name the machines.\n", node)
	default:
		_, err = fmt.Printf("%s\nNode %s has the order to write off these %d, and is passing it on.\n"+
			"Where they alone may have known a key, absent keys get 503 from now on: `driftwood doctor` tells.\n", strings.Join(ids, "\n"), node, len(ids))
	}
	return err
}
