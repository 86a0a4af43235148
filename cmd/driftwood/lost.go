package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"driftwood/internal/course/damage"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

// warrantLife allows for a large fleet, and for wrong clocks.
const warrantLife = 3 * time.Hour

type lostCommand struct {
	authorityDir
	apiFlags
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to keep trying any one keeper (default ${default})."`
}

func (lostCommand) Help() string {
	return `A key lets any member read a blob, so keepers name the lost ones only on the authority's signature. No order is given, and nothing changes.
To find their courses it reads the manifests of all listed courses, which is slow in a large catalogue.

Examples:

	driftwood authority lost ./authority`
}

func (c lostCommand) Run(ctx context.Context) error {
	losses, err := c.list(ctx)
	if err != nil {
		return err
	}
	var unread error
	if len(losses) > 0 {
		unread = damage.Attribute(ctx, c.client(), losses)
	}
	if unread != nil {
		fmt.Fprintln(os.Stderr, "driftwood: more courses may need these blobs:", explain(unread))
	}
	if c.JSON {
		return printJSON(append([]damage.Loss{}, losses...))
	}
	for _, loss := range losses {
		state := damage.Lost
		if loss.Awaited {
			state = damage.OutOfReach
		}
		fmt.Printf("%s  %s\n", loss.Key, state)
		for _, use := range loss.Uses {
			fmt.Println("   ", use)
		}
	}
	if len(losses) == 0 {
		fmt.Fprintln(os.Stderr, "No blob is lost.")
	}
	return ctx.Err()
}

func (c lostCommand) list(ctx context.Context) ([]damage.Loss, error) {
	issuer, err := authority.Open(c.Dir)
	if err != nil {
		return nil, err
	}
	status, err := c.client().Status(ctx)
	if err != nil {
		return nil, err
	}
	id, err := ring.ParseID(status.ID)
	if err != nil {
		return nil, err
	}
	return damage.List(ctx, c.client(), issuer.Issuer().Warrant(id, time.Now().Add(warrantLife)), c.Retry)
}
