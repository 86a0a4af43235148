package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/storage/rollcall"
)

type vouchCommand struct {
	authorityDir
	// NoDiskWasRestored lets the command sign, which brings puts and 404s back. It must be given each time, since after a restore that would deny
	// acknowledged blobs (journal/bugs/w11-one-campus-restored.md). Give it after a plain power cut.
	NoDiskWasRestored bool `required:"" xor:"word" help:"Confirm that no machine has been started from an image, a snapshot or a backup of its disk, but for those that have been written off since."`
	// Standing spares the operator every later vouch. It is off because a restore could then turn acknowledged blobs into 404s.
	// Turn it on where all keepers close at night, and no disk is ever restored (journal/decisions/the-run-note.md).
	Standing bool `xor:"span" help:"Vouch for all later reboots too. Only for a network whose disks are never restored or cloned."`
	// Withdraw is the undoing of Standing, and gains nothing else. It is off because the command is there to vouch. Give it before a restore (the same entry).
	Withdraw bool `required:"" xor:"word,span" help:"End every standing vouch, and vouch for nothing."`
	apiFlags
}

func (vouchCommand) Help() string {
	return `A machine cannot tell a reboot from the restore of an old disk, so after either it has no vote until the others have taken it in again.
If too many reboot at once, absent keys get 503 in place of 404, course names are not "confirmed", and puts may be refused.
This gives their votes back to those that have rebooted so far. It names the keepers that do not answer: vouch again once they are back.
It does not end the gap that a write-off leaves.

If a disk was restored, write that machine off first. Otherwise blobs that were put since its image would wrongly be "not found".
The command refuses if a machine in reach can prove such a restore, but often none can.

Examples:

	driftwood authority vouch ./authority --no-disk-was-restored
	driftwood authority vouch ./authority --no-disk-was-restored --standing
	driftwood authority vouch ./authority --withdraw`
}

func (c vouchCommand) Run(ctx context.Context) error {
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	if c.Withdraw {
		return c.withdraw(ctx, issuer, status)
	}
	if err := giveWriteOffs(ctx, issuer, c.client()); err != nil {
		return fmt.Errorf("nothing was vouched for, since the node may lack an earlier write-off: %w", err)
	}
	if c.Standing {
		return c.stand(ctx, issuer, status)
	}
	runs, roll, err := vouchForReboots(ctx, issuer, c.client())
	if err != nil {
		return err
	}
	if len(roll.Silent) > 0 { // keepers know only those near them, so the authority's list must tell who else is beyond the cut
		if err := listOutOfReach(os.Stderr, issuer, roll); err != nil {
			return fmt.Errorf("the vouch stands, but some keepers did not answer: %w", err)
		}
		fmt.Fprintf(os.Stderr, "Their reboots may not be covered. Vouch again once these keepers are in reach: %s\n", strings.Join(roll.Silent, " "))
	}
	if c.JSON {
		return printJSON(map[string]any{"vouched": len(runs), "silent": roll.Silent, "node": status.ID})
	}
	_, err = fmt.Printf("Node %s has the order that vouches for the reboots so far of the machines in reach, and is passing it on.\n", status.ID)
	return err
}

// vouchForReboots returns the runs that it has named, and the last roll.
// Just after a power cut some do not answer yet, so it calls the roll again until that brings nobody new.
func vouchForReboots(ctx context.Context, issuer *authority.Authority, node *client.Client) (runs []uint32, roll client.Roll, err error) {
	const mostCalls = 6
	var met []uint32
	for range mostCalls {
		if roll, err = callRoll(ctx, node); err != nil {
			return nil, roll, err
		}
		more := without(roll.Unvouched, runs)
		if len(more) == 0 && len(without(roll.Running, met)) == 0 {
			break
		}
		if err := refuseRestored(ctx, issuer, node, roll, more, len(runs) == 0); err != nil {
			return nil, roll, err
		}
		runs, met = union(runs, more), union(met, roll.Running)
		if err := signAll(ctx, issuer, node, member.NamingRuns(member.Vouch, more), time.Now()); err != nil {
			return nil, roll, err
		}
		if err := pause(ctx, lookAgainAfter); err != nil {
			return nil, roll, err
		}
	}
	return runs, roll, nil
}

// refuseRestored fails if some machine in reach can prove that a vouch for one of these runs would be untrue.
// It asks the keepers, and then as many others as it can in a time that leaves the vouch its deadline.
func refuseRestored(ctx context.Context, issuer *authority.Authority, node *client.Client, keepers client.Roll, runs []uint32, isFirst bool) error {
	const bringingTime = 3 * time.Second
	if len(runs) == 0 {
		return nil
	}
	byCampus, err := issuer.MayStore()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	gone, err := writtenOff(issuer)
	if err != nil {
		return err
	}
	call := rollcall.New(slices.Concat(slices.Collect(maps.Values(byCampus))...), nil, gone)
	if err := takeStatements(ctx, node, call, parseIDs(union(keepers.Present, keepers.Replaced))); err != nil {
		return err
	}
	silent := parseIDs(keepers.Silent)
	others := func() []ring.ID {
		return slices.DeleteFunc(call.Unheard(), func(id ring.ID) bool { return gone[id] != 0 || slices.Contains(silent, id) })
	}
	wanted := func() []ring.ID { // the rest are asked too, but not waited for
		if len(others()) == 0 {
			return nil
		}
		return call.Unheard()
	}
	briefly, cancel := context.WithTimeout(ctx, rollcall.GuestsTime)
	defer cancel()
	if isFirst && len(others()) > 0 { // the summons also has former keepers bring their records, which takes them a moment
		err = errors.Join(summon(briefly, issuer, node, call, rollcall.GuestsTime, wanted), pause(briefly, bringingTime))
	}
	err = errors.Join(err, takeStatements(briefly, node, call, call.Unheard()))
	if err != nil && briefly.Err() == nil {
		return err
	}
	suspects := call.Restored(runs)
	if err := takeStatements(ctx, node, call, suspects); err != nil {
		return err
	}
	proved := slices.DeleteFunc(call.Restored(runs), func(id ring.ID) bool { return !slices.Contains(suspects, id) })
	if restored := strings.Join(idStrings(proved), " "); restored != "" {
		return fmt.Errorf("the vouch is refused, since some disks are older than what their machines have told others: "+
			"first write those off, with `driftwood authority write-off DIR --they-are-gone %s`", restored)
	}
	return nil
}

func (c vouchCommand) stand(ctx context.Context, issuer *authority.Authority, status client.Status) error {
	if err := signAll(ctx, issuer, c.client(), []member.Order{{Kind: member.StandingVouch}}, time.Now()); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"standing": true, "node": status.ID})
	}
	_, err := fmt.Printf("Node %s has the order that vouches for every reboot until it is withdrawn, and is passing it on.\n", status.ID)
	return err
}

// withdraw goes by the node's orders as well as the authority's, since either may have been restored.
func (c vouchCommand) withdraw(ctx context.Context, issuer *authority.Authority, status client.Status) error {
	signed, err := issuer.StandingVouches()
	if err != nil {
		return err
	}
	var orders []member.Order
	for _, name := range union(signed, status.StandingVouches) {
		orders = append(orders, member.WithdrawalOf(name))
	}
	err = signAll(ctx, issuer, c.client(), orders, time.Now())
	switch {
	case err != nil:
	case c.JSON:
		err = printJSON(map[string]any{"withdrawn": len(orders), "node": status.ID})
	case len(orders) == 0:
		_, err = fmt.Printf("Neither the authority nor node %s knows of a standing vouch.\n", status.ID)
	default:
		_, err = fmt.Printf("Node %s has the order that withdraws the standing vouch, and is passing it on. An image that was taken while it stood still holds it.\n", status.ID)
	}
	return err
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

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
