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
	IDs         []string `arg:"" optional:"" name:"id" help:"The machines. By default, those that the node reports as missing."`
	Campus      string   `placeholder:"NAME" help:"Name all the members of this campus that may store."`
	TheyAreGone bool     `required:"" help:"Confirm that they are gone for good, and not merely off or cut off."`
	apiFlags
}

func (writeOffCommand) Help() string {
	return `After losing many machines at once, the rest cannot be sure that a key is absent, and answer 503 in
place of 404. This ends that doubt. If the machines were only cut off, a blob that they alone know of
will wrongly be "not found" until they are back.

With no names it takes those that the node reports as missing, now and again five seconds later.
Among thousands of machines a node misses only those around its own place on the ring. Name the rest,
or their campus.

Examples:

	driftwood status     # lists the missing
	driftwood authority write-off ./authority --they-are-gone
	driftwood authority write-off ./authority --they-are-gone --campus north`
}

// lookAgainAfter is how long an order takes to spread. Its traffic can prove one more disk to be an old copy.
const lookAgainAfter = 5 * time.Second

func (c writeOffCommand) Run(ctx context.Context) error {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return err
	}
	node, gone, err := c.order(ctx, issuer, nil)
	if err != nil {
		return err
	}
	if len(gone) > 0 && len(c.IDs) == 0 && c.Campus == "" {
		var more []ring.ID
		select {
		case <-ctx.Done():
		case <-time.After(lookAgainAfter):
			_, more, err = c.order(ctx, issuer, gone)
		}
		if gone = append(gone, more...); err != nil { // the first order stands
			fmt.Fprintln(os.Stderr, "Could not look for more missing machines:", err)
		}
	}
	return c.report(node, gone)
}

// order writes off the machines that the command names, but for those that it has already. It also returns the node's id.
func (c writeOffCommand) order(ctx context.Context, issuer *authority.Authority, already []ring.ID) (string, []ring.ID, error) {
	node := c.client()
	status, err := node.Status(ctx)
	if err != nil {
		return "", nil, err
	}
	gone, err := c.machines(issuer, status)
	if err != nil {
		return "", nil, err
	}
	gone = slices.DeleteFunc(gone, func(id ring.ID) bool { return slices.Contains(already, id) })
	now := time.Now() // one date for all
	for _, order := range member.WriteOffsOf(gone) {
		if order, err = issuer.Order(order, now); err != nil {
			return "", nil, err
		}
		if err := node.SubmitOrder(ctx, order.Marshal()); err != nil {
			return "", nil, err
		}
	}
	return status.ID, gone, nil
}

// machines returns those that the command names, in ring order.
func (c writeOffCommand) machines(issuer *authority.Authority, status client.Status) (ids []ring.ID, err error) {
	named := c.IDs
	if c.Campus != "" {
		if ids, err = issuer.MayStoreOn(c.Campus); err != nil {
			return nil, err
		} else if len(ids) == 0 {
			return nil, usageError{fmt.Errorf("no member on campus %q may store: check its spelling in the authority's members.log", c.Campus)}
		}
	} else if len(named) == 0 {
		named = status.Missing
	}
	for _, text := range named {
		id, err := ring.ParseID(text)
		if err != nil {
			return nil, usageError{err}
		}
		ids = append(ids, id)
	}
	if slices.ContainsFunc(ids, func(id ring.ID) bool { return id.String() == status.ID }) {
		return nil, usageError{errors.New("the node at --api is among those to be written off, and it is not gone: name only machines that are")}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (c writeOffCommand) report(node string, gone []ring.ID) (err error) {
	ids := make([]string, len(gone))
	for i, id := range gone {
		ids[i] = id.String()
	}
	switch {
	case c.JSON:
		return printJSON(map[string]any{"written_off": ids, "node": node})
	case len(ids) == 0:
		_, err = fmt.Printf("Node %s reports no machine as missing, so nothing was written off. Ask another with --api, or name the machines.\n", node)
	default:
		_, err = fmt.Printf("%s\nNode %s has the order to write off these %d, and is passing it on.\n", strings.Join(ids, "\n"), node, len(ids))
	}
	return err
}
