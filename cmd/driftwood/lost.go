package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"driftwood/client"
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
	out := bufio.NewWriter(os.Stdout)
	for _, loss := range losses {
		state := damage.Lost
		if loss.Awaited {
			state = damage.OutOfReach
		}
		fmt.Fprintf(out, "%s  %s\n", loss.Key, state)
		for _, use := range loss.Uses {
			fmt.Fprintln(out, "   ", use)
		}
		if len(loss.Uses) == 0 {
			fmt.Fprintln(out, "   ", originOf(loss.Key))
		}
	}
	err = out.Flush()
	if len(losses) == 0 {
		fmt.Fprintln(os.Stderr, "No blob is lost.")
	} else {
		fmt.Fprintln(os.Stderr, lostAdvice)
	}
	return cmp.Or(err, ctx.Err())
}

const lostAdvice = `Bring back the machines and disks that are away, and have each of these courses published again.
A takedown stops a key from being counted, but erases any copy that turns up, and bars those bytes for good.
So give one only for a file that is lost and that nobody has, and never for a note or for what is out of reach.`

// originOf says what can be said of a blob that no listed course needs.
func originOf(text string) string {
	key, _ := blob.ParseKey(text) // the node has written it
	if key.IsClaim() {
		return fmt.Sprintf("the claim of the member %v to a course's name: have that member publish again, and do not take that down, or the name is lost", key.Author())
	}
	if key.IsNote() {
		return fmt.Sprintf("a note of the member %v, for the catalogue, a large file or a course that is not listed: have that member publish again, and do not take that down", key.Author())
	}
	return "in no listed course"
}

func (c lostCommand) list(ctx context.Context) ([]damage.Loss, error) {
	warrant, err := warrantFor(ctx, c.Dir, c.client())
	if err != nil {
		return nil, err
	}
	return damage.List(ctx, c.client(), warrant, c.Retry)
}

// warrantFor has the authority let a node ask what only the operator may.
func warrantFor(ctx context.Context, dir string, node *client.Client) ([]byte, error) {
	issuer, err := authority.Open(dir)
	if err != nil {
		return nil, err
	}
	status, err := node.Status(ctx)
	if err != nil {
		return nil, err
	}
	id, err := ring.ParseID(status.ID)
	return issuer.Issuer().Warrant(id, time.Now().Add(warrantLife)), err
}
