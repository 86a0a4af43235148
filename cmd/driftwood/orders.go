package main

import (
	"context"
	"fmt"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

type revokeCommand struct {
	authorityDir
	NodeID string `arg:"" name:"node-id" help:"The member to expel, as \"driftwood status\" and DIR/members.log show it."`
	apiFlags
}

func (revokeCommand) Help() string {
	return "No node talks to it again, and the copies that it held are made anew elsewhere. This cannot be undone."
}

func (c revokeCommand) Run(ctx context.Context) error {
	id, err := ring.ParseID(c.NodeID)
	if err != nil {
		return usageError{err}
	}
	return giveOrder(ctx, c.Dir, c.apiFlags, member.Revocation(id))
}

func giveOrder(ctx context.Context, dir string, flags apiFlags, order member.Order) error {
	issuer, err := authority.Open(dir)
	if err != nil {
		return err
	}
	node := flags.client()
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	if order.Kind == member.Revoke && status.ID == order.Node().String() {
		return usageError{fmt.Errorf("%s is the very node to be revoked: hand the order to another with --api", flags.API)}
	}
	if order, err = issuer.Order(order, time.Now()); err != nil {
		return err
	}
	if err := node.SubmitOrder(ctx, order.Marshal()); err != nil {
		return err
	}
	if flags.JSON {
		return printJSON(map[string]string{"order": order.String(), "node": status.ID})
	}
	_, err = fmt.Printf("Node %s has the order %q, and is passing it on.\n", status.ID, order)
	return err
}
