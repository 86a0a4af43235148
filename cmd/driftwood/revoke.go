package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

const (
	// revokePatience lets the keepers get over the last revocations.
	revokePatience = 30 * time.Second
	// spreadTime is how long an order takes to reach even the nodes that its rumour has missed.
	spreadTime = 6 * time.Second
	// rulingPatience is short, as the member that is to go need not answer.
	rulingPatience = 2 * time.Second
)

type revokeCommand struct {
	authorityDir
	NodeID string `arg:"" name:"node-id" help:"The member to expel, as \"driftwood status\" and DIR/members.log show it."`
	// Now gains up to revokePatience. It is off because keepers that are revoked in quick succession can leave a permanent gap.
	// Turn it on for a member that is doing harm (journal/bugs/revoking-keepers-in-quick-succession.md).
	Now bool `help:"Expel it at once, even if the other keepers cannot yet do without it."`
	apiFlags
}

func (revokeCommand) Help() string {
	return `No node talks to it again, and the copies that it held are made anew elsewhere. This cannot be undone.
The command leaves a few seconds between two keepers. While ok-to-stop calls it unsafe to lose the machine it waits, for half a minute at most,
and then expels the member all the same. So to retire a lab machine, drain it first.`
}

func (c revokeCommand) Run(ctx context.Context) error {
	id, err := ring.ParseID(c.NodeID)
	if err != nil {
		return usageError{err}
	}
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	if status.ID == id.String() {
		return usageError{fmt.Errorf("%s is the very node to be revoked: hand the order to another with --api", c.API)}
	}
	if !c.Now {
		if err := pause(ctx, timeToSpread(issuer, id)); err != nil {
			return err
		}
		if err := c.awaitSafety(ctx, id); err != nil {
			return err
		}
	}
	order := member.Revocation(id)
	if err := giveFinal(ctx, issuer, c.client(), member.Writ{Order: order}); err != nil {
		return err
	}
	// The order goes first. It harms nobody if the id is wrong, and a restored authority lacks its later members.
	switch admitted, err := issuer.HasAdmitted(id); {
	case err != nil:
		return fmt.Errorf("%s is revoked, but that id cannot be checked against the list of members: %w", id, err)
	case !admitted:
		return fmt.Errorf("members.log has no %s, so check that id: it is revoked all the same, in case the authority's folder was restored from before it joined", id)
	}
	return c.reportOrder(status, order)
}

// timeToSpread is how long a ruling on a keeper may still count on another that has just been revoked.
func timeToSpread(issuer *authority.Authority, id ring.ID) (wait time.Duration) {
	byCampus, unlisted := issuer.MayStore()
	earlier, unread := issuer.Revocations()
	if unlisted != nil || unread != nil {
		return spreadTime
	}
	keepers := slices.Concat(slices.Collect(maps.Values(byCampus))...)
	for _, order := range earlier {
		if left := spreadTime - time.Since(order.Time()); left > wait && slices.Contains(keepers, order.Node()) && slices.Contains(keepers, id) {
			wait = min(left, spreadTime)
		}
	}
	return wait
}

// awaitSafety delays a revocation and never prevents it, since the ruling rests on the word of the very member that is to go.
func (c revokeCommand) awaitSafety(ctx context.Context, id ring.ID) error {
	for began, told := time.Now(), false; ; told = true {
		asking, cancel := context.WithTimeout(ctx, rulingPatience)
		ruling, _ := c.client().OkToStop(asking, client.Outage{Machines: []string{id.String()}}) // with no ruling it is neither safe nor unsafe
		cancel()
		switch {
		case ruling.Safety == client.Safe, ruling.Safety != client.Unsafe && !told:
			return nil
		case time.Since(began) >= revokePatience:
			fmt.Fprintln(os.Stderr, "It is still not safe. Revoking it all the same: see `driftwood health` afterwards.")
			return nil
		case !told:
			printFindings(os.Stderr, ruling.Findings)
			fmt.Fprintf(os.Stderr, "Waiting up to %v for that to pass, and then revoking it. Ctrl-C revokes nobody, and --now does not wait.\n", revokePatience)
		}
		if err := pause(ctx, askingGap); err != nil {
			return err
		}
	}
}
