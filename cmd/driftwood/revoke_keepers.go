package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
	"driftwood/internal/storage/rollcall"
	"driftwood/internal/verdict"
)

// A revoked keeper hands nothing over, so keepers go one at a time, each once the others can do without it.

const (
	// revokePatience lets the keepers get over the last revocations.
	revokePatience = 30 * time.Second
	// spreadTime is how long an order takes to reach even the nodes that its rumour has missed.
	spreadTime = 6 * time.Second
)

// keepersAmong returns those of some members that may have copies or votes. The list of members answers for those on it.
// A folder that was restored lacks the later ones, so the network answers for the rest.
func keepersAmong(ctx context.Context, issuer *authority.Authority, node *client.Client, ids []ring.ID, standings map[ring.ID]authority.Standing) (keepers []ring.ID, _ error) {
	var unlisted []string
	for _, id := range ids {
		if standing, isListed := standings[id]; standing.MayStore {
			keepers = append(keepers, id)
		} else if !isListed && !member.IsDoorID(id) {
			unlisted = append(unlisted, id.String())
		}
	}
	if len(unlisted) == 0 {
		return keepers, nil
	}
	roll, err := callRoll(ctx, node)
	if err != nil {
		return nil, err
	}
	offRoll := parseIDs(without(unlisted, everybodyOn(roll)))
	keepers = append(keepers, parseIDs(without(unlisted, idStrings(offRoll)))...)
	if issuer.IsOriginal() { // so those are mistyped
		return keepers, nil
	}
	call := rollcall.New(offRoll, nil, nil) // a machine that drains has left the roll, and may still have last copies
	err = takeStatements(ctx, node, call, offRoll)
	return append(keepers, parseIDs(without(idStrings(offRoll), idStrings(call.Unheard())))...), err
}

func (c revokeCommand) revokeInTurn(ctx context.Context, issuer *authority.Authority, keepers []ring.ID) error {
	if len(keepers) > 1 {
		fmt.Fprintf(os.Stderr, "%d of them may store, and go one at a time, %v apart or more. --now does not wait.\n", len(keepers), spreadTime)
	}
	for _, id := range keepers {
		if err := pause(ctx, timeToSpread(issuer)); err != nil {
			return err
		}
		if err := awaitSafety(ctx, c.client(), id); err != nil {
			return err
		}
		if err := giveFinal(ctx, issuer, c.client(), member.Writ{Order: member.Revocation(id)}); err != nil {
			return err
		}
	}
	return nil
}

// timeToSpread is how long a ruling may still count on a keeper that has just been revoked. A member that the list lacks may have been one.
func timeToSpread(issuer *authority.Authority) (wait time.Duration) {
	earlier, err := issuer.Revocations()
	if err != nil {
		return spreadTime
	}
	for _, order := range earlier {
		left := min(spreadTime-time.Since(order.Time()), spreadTime)
		if left <= wait {
			continue
		}
		standings, _ := issuer.Standings(order.Nodes(), time.Now()) // if the list cannot be read, nobody is on it
		mayHaveStored := func(id ring.ID) bool {
			standing, isListed := standings[id]
			return standing.MayStore || !isListed && !member.IsDoorID(id)
		}
		if slices.ContainsFunc(order.Nodes(), mayHaveStored) {
			wait = left
		}
	}
	return wait
}

// awaitSafety delays a revocation and never prevents it, since the ruling rests on the word of the very member that is to go.
func awaitSafety(ctx context.Context, node *client.Client, id ring.ID) error {
	waiting, cancel := context.WithTimeout(ctx, revokePatience)
	defer cancel()
	for told := false; ; told = true {
		ruling := rulingOn(waiting, node, id)
		if ruling.Safety == client.Safe {
			return nil
		}
		if !told {
			printFindings(os.Stderr, ruling.Findings)
			fmt.Fprintf(os.Stderr, "Waiting up to %v until %v can be spared, and then revoking it. Ctrl-C revokes nobody more, and --now does not wait.\n", revokePatience, id)
		}
		if pause(waiting, askingGap) != nil {
			break
		}
	}
	if ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "It is still not known to be safe. Revoking it all the same: see `driftwood health` afterwards.")
	}
	return context.Cause(ctx)
}

// rulingOn is safe only if somebody says so: the machine, or the other keepers if it does not answer.
func rulingOn(ctx context.Context, node *client.Client, id ring.ID) client.Ruling {
	ruling, _ := node.OkToStop(ctx, client.Outage{Machines: []string{id.String()}}) // with no ruling it is not safe
	if !verdict.IsSilent(ruling) {
		return ruling
	}
	health, err := node.Health(ctx)
	if err == nil && verdict.CanSpareOne(health) {
		return client.Ruling{Safety: client.Safe}
	}
	ruling.Findings = append(ruling.Findings, health.Findings...)
	return ruling
}
