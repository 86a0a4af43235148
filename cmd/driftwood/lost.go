package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"driftwood/internal/blob"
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
		if len(loss.Uses) == 0 {
			fmt.Println("   ", originOf(loss.Key))
		}
	}
	if len(losses) == 0 {
		fmt.Fprintln(os.Stderr, "No blob is lost.")
	} else {
		fmt.Fprintln(os.Stderr, "Have each of these courses published again. What is still lost after that counts until you take its key down: `driftwood authority takedown DIR KEY`.")
	}
	return ctx.Err()
}

// originOf says what can be said of a blob that no listed course needs.
func originOf(text string) string {
	key, _ := blob.ParseKey(text) // the node has written it
	if key.IsNote() {
		return fmt.Sprintf("a note of the member %v, for the catalogue or a course that is not listed: have that member publish again", key.Author())
	}
	return "in no listed course"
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
