package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

const (
	// callsAtOnce is for commands that have thousands of orders to give, or of files to look at.
	callsAtOnce = 8
	// spreadPatience lets the longest list leave a node at 1 Mbit/s.
	spreadPatience = 2 * time.Minute
)

// openFor opens the authority, to hand its orders to a node.
func openFor(ctx context.Context, dir string, flags apiFlags) (*authority.Authority, client.Status, error) {
	issuer, err := authority.Open(dir)
	if err != nil {
		return nil, client.Status{}, err
	}
	status, err := contact(ctx, issuer, flags)
	return issuer, status, err
}

// contact begins all dealings of the authority with a node. It gives the node each final order that it lacks,
// for the network may have lost some with its disks, or one may never have arrived. And it ends the revocations that are over.
func contact(ctx context.Context, issuer *authority.Authority, flags apiFlags) (client.Status, error) {
	status, err := checkHeard(ctx, issuer, flags)
	if err != nil {
		return status, err
	}
	if err := giveLacking(ctx, issuer, flags.client()); err != nil {
		return status, fmt.Errorf("cannot see to it that the node has the earlier orders: %w", err)
	}
	return status, nil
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

func giveLacking(ctx context.Context, issuer *authority.Authority, node *client.Client) error {
	final, err := issuer.Final()
	if err != nil || len(final) == 0 {
		return err
	}
	answer, err := node.CompareOrders(ctx, client.OrderNames{Network: issuer.Network().String(), Names: final})
	if err != nil {
		return err
	}
	if err := giveAgain(ctx, issuer, node, final, answer.Names); err != nil || issuer.IsDoor() {
		return err
	}
	return endRevocations(ctx, issuer, node, member.Expiry(answer.Ended))
}

func giveAgain(ctx context.Context, issuer *authority.Authority, node *client.Client, final, lacking []string) error {
	if len(lacking) == 0 {
		return nil
	}
	fmt.Fprintf(os.Stderr, "This node lacks some of the network's earlier orders. Giving it those %d again.\n", len(lacking))
	var giving errgroup.Group
	giving.SetLimit(callsAtOnce)
	for _, name := range lacking {
		if _, isFinal := slices.BinarySearch(final, name); isFinal {
			giving.Go(func() error { return giveKept(ctx, issuer, node, name) })
		}
	}
	return giving.Wait()
}

func giveKept(ctx context.Context, issuer *authority.Authority, node *client.Client, name string) error {
	writ, err := issuer.Kept(name)
	if err != nil {
		return err
	}
	return node.SubmitOrder(ctx, writ.Marshal())
}

var errNotCaughtUp = fmt.Errorf("%w: the node has not caught up with the orders, or is of an earlier version: wait, or name another with --api", client.ErrRetryLater)

// ordersAt returns what the network's orders come to, which a restored folder may not know. It fails at a node that is still catching up.
func ordersAt(ctx context.Context, issuer *authority.Authority, node *client.Client) (client.OrderNames, error) {
	answer, err := node.CompareOrders(ctx, client.OrderNames{Network: issuer.Network().String()})
	if err == nil && answer.Doors == nil { // which a node tells only once it has caught up
		err = errNotCaughtUp
	}
	return answer, err
}

// giveFounding tells a network whose keepers have lost their history that it was founded, if it was.
func giveFounding(ctx context.Context, issuer *authority.Authority, node *client.Client) error {
	err := giveKept(ctx, issuer, node, member.Order{Kind: member.Found}.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkTakesOrders comes before a signature that nothing undoes.
func checkTakesOrders(ctx context.Context, issuer *authority.Authority, node *client.Client) error {
	_, err := roomForOrders(ctx, issuer, node)
	return err
}

// roomForOrders is checkTakesOrders, and says how many. A node that does not tell is left to refuse them.
func roomForOrders(ctx context.Context, issuer *authority.Authority, node *client.Client) (client.OrderRoom, error) {
	answer, err := node.CompareOrders(ctx, client.OrderNames{Network: issuer.Network().String()})
	return *cmp.Or(answer.Room, &client.OrderRoom{Revocations: member.MaxOfKind, Takedowns: member.MaxOfKind}), err
}

// giveFinal signs a revocation or a takedown, and hands it to a node.
func giveFinal(ctx context.Context, issuer *authority.Authority, node *client.Client, writ member.Writ) error {
	room, err := roomForOrders(ctx, issuer, node)
	if err != nil {
		return err
	}
	if writ.Kind == member.Takedown && room.Takedowns == 0 {
		return fmt.Errorf("nothing was taken down, since the nodes have %d separate takedowns, which is the limit", member.MaxOfKind)
	}
	writ, err = issuer.Sign(writ, time.Now())
	if err != nil {
		return err
	}
	err = node.SubmitOrder(ctx, writ.Marshal())
	if err == nil && writ.Kind == member.TakedownList {
		_, err = client.Retry(ctx, spreadPatience, func() (any, error) { return nil, node.AwaitList(ctx, writ.Key().String()) })
	}
	if err != nil {
		return fmt.Errorf("the order is signed and final, but may not have spread: repeat the command, at another node if need be, or the authority's next command will give it: %w", err)
	}
	return nil
}

func (f apiFlags) reportOrder(at client.Status, order fmt.Stringer) error {
	if f.JSON {
		return printJSON(map[string]string{"order": order.String(), "node": at.ID})
	}
	_, err := fmt.Printf("Node %s has the order %q, and is passing it on.\n", at.ID, order)
	return err
}
