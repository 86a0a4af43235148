package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

type replaceCommand struct {
	authorityDir
	ID       string        `arg:"" type:"pasted" name:"id" help:"The lecturer's id. It follows the @ in the full name of each of their courses."`
	Out      string        `required:"" type:"path" placeholder:"FILE" help:"Where to write the new credential. No file is overwritten."`
	Campus   string        `placeholder:"NAME" help:"Where the new machine is. By default the campus stays."`
	ValidFor time.Duration `placeholder:"DURATION" help:"End the membership after this long. By default it keeps its end, unless that has passed."`
	apiFlags
}

func (replaceCommand) Help() string {
	return `For a lost laptop, or to take over the courses of one who has left. The courses keep their names, links, editions and followers.
The old key can no longer connect or publish, and the new one may not store. Do not revoke the id, since that ends it for good.

Example:

	driftwood authority replace authority 5c1e09a4b2d37f60 --out ada.credential`
}

func (c replaceCommand) Run(ctx context.Context) error {
	id, err := ring.ParseID(c.ID)
	if err != nil {
		return usageError{err}
	}
	root, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	if status.ID == id.String() {
		return usageError{fmt.Errorf("%s is the very node whose key is to go: hand the order to another with --api", c.API)}
	}
	heard, err := keysReplaced(ctx, root, c.client(), id)
	if err != nil {
		return err
	}
	old, err := c.termsOf(root, id)
	if err != nil {
		return err
	}
	if err := keyfile.Vacate(c.Out, root.Network()); err != nil {
		return err
	}
	credential, order, err := root.Rekey(id, old.Campus, old.Expires, heard)
	if err != nil {
		return err
	}
	credential.Join = membersNear(status)
	if err := keyfile.SaveNew(c.Out, credential); err != nil { // before the old key ends
		return err
	}
	if err := giveFinal(ctx, root, c.client(), member.Writ{Order: order}); err != nil {
		return fmt.Errorf("%s is written, but the old key may still work: %w", c.Out, err)
	}
	fmt.Fprintf(os.Stderr, "Send %s as you would a password. On the new machine: driftwood join FILE\n", c.Out)
	if old.MayStore {
		fmt.Fprintln(os.Stderr, "The old key had the right to store, and the new one has not. If `driftwood health` counts that machine as down, write it off.")
	}
	warnIfFreeingCutOff(ctx, c.client())
	return c.reportOrder(status, order)
}

// termsOf returns a publisher's rights so far, with the campus and the end that its new credential is to have.
func (c replaceCommand) termsOf(root *authority.Authority, id ring.ID) (member.Terms, error) {
	entries, err := root.Entries()
	entry, isListed := entries[id]
	switch {
	case err != nil:
		return member.Terms{}, err
	case isListed && !entry.MayPublish, !isListed && member.IsDoorID(id):
		return member.Terms{}, usageError{fmt.Errorf("%v may not publish, so nothing depends on its id: revoke it, and admit the machine anew", id)}
	case !isListed && c.Campus == "":
		return member.Terms{}, usageError{fmt.Errorf("members.log has no %v, so check that id: if this folder was restored from before it joined, add --campus", id)}
	}
	terms := entry.Terms
	terms.Campus = cmp.Or(c.Campus, terms.Campus)
	if c.ValidFor != 0 {
		terms.Expires = member.ExpiryAt(time.Now().Add(c.ValidFor))
	} else if terms.Expires, err = root.EndOf(id, entry); terms.Expires.Passed(time.Now()) {
		terms.Expires = member.NeverExpires
	}
	return terms, err
}

// keysReplaced returns the highest number that the network has for a member's keys, which a restored folder may lack.
func keysReplaced(ctx context.Context, root *authority.Authority, node *client.Client, id ring.ID) (highest uint32, _ error) {
	if _, err := awaitDoors(ctx, root, node); err != nil {
		return 0, err
	}
	orders, err := node.Orders(ctx)
	for _, order := range orders {
		if order.Text == member.Revocation(id).String() {
			return 0, errors.New("that id has been revoked, which no new key undoes: its courses still open, and a successor must publish them anew")
		}
		var number uint32
		if _, err := fmt.Sscanf(order.Text, "rekey "+id.String()+" number %d", &number); err == nil {
			highest = max(highest, number)
		}
	}
	return highest, err
}

// membersNear names a node and its neighbours, so that a credential that no server has handed out needs no --join.
func membersNear(status client.Status) (join []netip.AddrPort) {
	for _, p := range slices.Concat([]client.Peer{status.Peer}, status.Successors, status.Predecessors) {
		if addr, err := netip.ParseAddrPort(p.Addr); err == nil && !addr.Addr().IsUnspecified() && !slices.Contains(join, addr) && len(join) < member.MaxJoin {
			join = append(join, addr)
		}
	}
	return join
}
