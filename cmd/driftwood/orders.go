package main

import (
	"context"
	"fmt"
	"time"

	"driftwood/client"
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

// openFor opens the authority, to hand its orders to a node.
func openFor(ctx context.Context, dir string, flags apiFlags) (*authority.Authority, client.Status, error) {
	issuer, err := authority.Open(dir)
	if err != nil {
		return nil, client.Status{}, err
	}
	status, err := checkHeard(ctx, issuer, flags)
	return issuer, status, err
}

// checkHeard refuses a node that the authority has revoked, which may not know that itself.
func checkHeard(ctx context.Context, issuer *authority.Authority, flags apiFlags) (client.Status, error) {
	status, err := flags.client().Status(ctx)
	if err != nil {
		return status, err
	}
	id, _ := ring.ParseID(status.ID)
	revoked, err := issuer.HasRevoked(id)
	if revoked {
		err = usageError{fmt.Errorf("the node at %s is revoked, so no order spreads from it: name another with --api", flags.API)}
	}
	return status, err
}

func giveOrder(ctx context.Context, dir string, flags apiFlags, order member.Order) error {
	issuer, status, err := openFor(ctx, dir, flags)
	if err != nil {
		return err
	}
	if order.Kind == member.Revoke && status.ID == order.Node().String() {
		return usageError{fmt.Errorf("%s is the very node to be revoked: hand the order to another with --api", flags.API)}
	}
	if order, err = issuer.Order(order, time.Now()); err != nil {
		return err
	}
	if err := flags.client().SubmitOrder(ctx, order.Marshal()); err != nil {
		return err
	}
	if flags.JSON {
		return printJSON(map[string]string{"order": order.String(), "node": status.ID})
	}
	_, err = fmt.Printf("Node %s has the order %q, and is passing it on.\n", status.ID, order)
	return err
}
