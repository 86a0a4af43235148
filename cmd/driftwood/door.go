package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
)

type doorCommand struct {
	authorityDir
	Out string `type:"path" placeholder:"DOOR" help:"The folder for the next door key: a new one, or the present door's."`
	// Stolen shuts a thief out; there is no gain to measure. It is off because every reader that a door has admitted must then join again.
	// Turn it on if the server was broken into (journal/decisions/door-keys.md).
	Stolen bool `help:"End all earlier door keys. The readers that they admitted must join again."`
	// NotRestored lets a copy of the root hand out a key with no node in reach; there is no gain to measure. It is off because an old copy
	// would hand out a key again that may have been stolen (journal/decisions/door-keys.md). Give it if this is the latest copy.
	NotRestored bool `help:"Confirm that this folder knows of every door so far. It is needed if the folder was copied or its machine has rebooted, and no node is in reach."`
	apiFlags
}

func (doorCommand) Help() string {
	return `A door key admits only readers, so with one on the server the root can stay offline. A network has 16.
With neither --out nor --stolen the command changes nothing, and says who still needs the root.

Examples:

	driftwood authority door authority --out door
	driftwood authority serve door --join 192.0.2.1:7471
	driftwood authority door authority --out new-door --stolen`
}

// doorReport is what the command prints.
type doorReport struct {
	client.Doors
	Moved int `json:"invitations_moved"`
	// AwaitingRoot are the publishers and keepers whose credentials only the root can renew, and end within a year.
	AwaitingRoot []string `json:"awaiting_root"`
	// Unlisted are the running keepers that members.log lacks, so that it cannot tell when their credentials end.
	Unlisted []string `json:"unlisted,omitempty"`
	firstEnd member.Expiry
}

func (c doorCommand) Run(ctx context.Context) error {
	root, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	heard, unheard := c.askNetwork(ctx, root)
	if err := c.checkWithout(root, unheard); err != nil {
		return err
	}
	var made authority.Handout
	switch {
	case c.Out != "":
		made, err = root.HandOut(c.Out, c.Stolen, heard, time.Now())
	case c.Stolen:
		made.Order, err = root.EndDoors(heard.Doors, time.Now())
	}
	if err != nil {
		return err
	}
	if made.Order.Kind == member.Door && unheard == nil {
		if err := c.client().SubmitOrder(ctx, made.Order.Marshal()); err != nil {
			return fmt.Errorf("the order %q is signed, but may not have spread: give it with `driftwood authority door %s`, at another node if need be: %w", made.Order, c.Dir, err)
		}
	} else if unheard != nil {
		fmt.Fprintln(os.Stderr, "No node was asked or told. Nodes hear of a door from `driftwood authority serve --api`, or from the root's next order.")
	}
	var unlisted []string
	if unheard == nil {
		if unlisted, err = unlistedKeepers(ctx, root, c.client()); err != nil {
			fmt.Fprintln(os.Stderr, "Cannot tell whether members.log lacks some lab machines:", err)
		}
	}
	return c.report(root, heard.Doors, made.Moved, unlisted)
}

// unlistedKeepers joined after the folder's backup. Each comes onto the list as the root renews it.
func unlistedKeepers(ctx context.Context, root *authority.Authority, node *client.Client) ([]string, error) {
	if root.IsOriginal() {
		return nil, nil
	}
	roll, err := callRoll(ctx, node)
	if err != nil {
		return nil, err
	}
	return unlistedOn(client.Roll{Present: roll.Present, Replaced: roll.Replaced}, root)
}

func (c doorCommand) askNetwork(ctx context.Context, root *authority.Authority) (heard authority.Heard, err error) {
	if _, err := contact(ctx, root, c.apiFlags); err != nil {
		return heard, err
	}
	if heard.Doors, err = awaitDoors(ctx, root, c.client()); err != nil {
		return heard, err
	}
	heard.Revoked, err = revokedUnawares(ctx, root, c.client())
	return heard, err
}

// awaitDoors lets a node that has just started catch up.
func awaitDoors(ctx context.Context, root *authority.Authority, node *client.Client) (member.Doors, error) {
	return client.Retry(ctx, spreadTime, func() (member.Doors, error) { return doorsAt(ctx, root, node) })
}

func doorsAt(ctx context.Context, root *authority.Authority, node *client.Client) (member.Doors, error) {
	answer, err := ordersAt(ctx, root, node)
	if err != nil {
		return member.Doors{}, err
	}
	return member.Doors{Latest: answer.Doors.Latest, Ended: answer.Doors.Ended}, nil
}

// checkWithout says whether the command can do without the node that it has failed to ask.
func (c doorCommand) checkWithout(root *authority.Authority, unheard error) error {
	switch {
	case unheard == nil:
		return nil
	case c.Stolen:
		return fmt.Errorf("no key was ended, since a node must pass that order on: %w", unheard)
	case !errors.Is(unheard, client.ErrUnreachable):
		return unheard
	case c.Out != "" && !c.NotRestored && !root.IsUncopied():
		return fmt.Errorf("no door was made, since this folder may be an old copy, and would then hand out a key a second time: ask a node, or add --not-restored: %w", unheard)
	}
	return nil
}

func (c doorCommand) report(root *authority.Authority, heard member.Doors, moved int, unlisted []string) error {
	doors, doorsErr := root.Doors()
	awaiting, firstEnd, err := root.AwaitingRoot(time.Now())
	if err := cmp.Or(doorsErr, err); err != nil {
		return err
	}
	doors = doors.Merge(heard)
	report := doorReport{Doors: client.Doors{Latest: doors.Latest, Ended: doors.Ended}, Moved: moved, AwaitingRoot: []string{}, Unlisted: unlisted, firstEnd: firstEnd}
	for _, id := range awaiting {
		report.AwaitingRoot = append(report.AwaitingRoot, id.String())
	}
	if c.JSON {
		return printJSON(report)
	}
	_, err = fmt.Print(c.inWords(report))
	return err
}

func (c doorCommand) inWords(r doorReport) (text string) {
	if c.Out != "" {
		text = fmt.Sprintf("Door key %d of %d is in %s. Move that folder to the server, and run `driftwood authority serve` on it.\n", r.Latest, member.MaxDoors, c.Out)
	} else {
		text = fmt.Sprintf("Door keys handed out: %d of %d. Ended: %d.\n", r.Latest, member.MaxDoors, r.Ended)
	}
	if c.Stolen {
		text += fmt.Sprintf("The keys up to %d are ended. Their readers need new tokens, and `driftwood join TOKEN --replace`, or to sign in again.\n", r.Ended)
	}
	if r.Moved > 0 {
		text += fmt.Sprintf("Open invitations for readers that have moved there: %d. Once the folder is in place, run `driftwood authority reopen` on it.\n", r.Moved)
	}
	if len(r.Unlisted) > 0 {
		return text + fmt.Sprintf("members.log lacks %d running lab machines, such as %s, so this folder is an old copy, and they may need the root. "+
			"Serve the root's folder until they have asked, unless their credentials came from `authority issue`.\n", len(r.Unlisted), r.Unlisted[0])
	}
	if len(r.AwaitingRoot) == 0 {
		return text + "No member needs the root within a year, so it can stay offline.\n"
	}
	return text + fmt.Sprintf("Lecturers and lab machines that need the root within a year: %d, such as %s. The first of their credentials ends at %v.\n"+
		"Once a door is out, serve the root's folder until they have asked: each then gets ten years.\n", len(r.AwaitingRoot), r.AwaitingRoot[0], r.firstEnd)
}
