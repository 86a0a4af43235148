package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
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
	if err := give(ctx, issuer, flags.client(), order); err != nil {
		return err
	}
	if flags.JSON {
		return printJSON(map[string]string{"order": order.String(), "node": status.ID})
	}
	_, err = fmt.Printf("Node %s has the order %q, and is passing it on.\n", status.ID, order)
	return err
}

// give signs a revocation or a takedown, and hands it to a node.
func give(ctx context.Context, issuer *authority.Authority, node *client.Client, order member.Order) error {
	return issuer.Give(order, time.Now(), func(order member.Order) (bool, error) {
		err := node.SubmitOrder(ctx, order.Marshal())
		return errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrUnauthorized), err
	})
}

// restoreOrders gives those of the authority's orders again that the network has lost with its disks, or with their restore.
// Only if some keepers lack their history is the founding among them, or a revocation that may never have arrived.
func restoreOrders(ctx context.Context, issuer *authority.Authority, node *client.Client, founding bool) error {
	standing, err := issuer.Standing()
	standing = slices.DeleteFunc(standing, func(o member.Order) bool { return o.Kind == member.Found && !founding })
	if err != nil || len(standing) == 0 {
		return err
	}
	known, err := node.Orders(ctx)
	if err != nil && !errors.Is(err, client.ErrRetryLater) { // with no list it is given them all, which does no harm
		return err
	}
	has := map[string]bool{}
	for _, order := range known {
		has[order.Text] = true
	}
	var lost []member.Order
	for _, order := range standing {
		known := has[order.String()]
		if order.IsTakedown() {
			known = !slices.ContainsFunc(order.Keys(), func(key blob.Key) bool { return !has[member.TakedownOf(key).String()] })
		}
		switch {
		case known:
			if err := issuer.NoteGiven(order); err != nil {
				return err
			}
		case issuer.WasGiven(order), founding && !order.IsTakedown():
			lost = append(lost, order)
		case !founding: // or else it has been said
			fmt.Fprintf(os.Stderr, "This node may lack the order %q, which was signed but may have been refused. If you still mean it, give it again.\n", order)
		}
	}
	if len(lost) > 0 {
		fmt.Fprintf(os.Stderr, "This node may lack some of the network's earlier orders. Giving it those %d again.\n", len(lost))
	}
	for _, order := range lost {
		if err := node.SubmitOrder(ctx, order.Marshal()); err != nil {
			return err
		}
	}
	return nil
}
