package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/ring"
)

type revokeCommand struct {
	authorityDir
	NodeIDs []string `arg:"" optional:"" name:"node-id" sep:"none" help:"The members to expel, as \"driftwood status\" and DIR/members.log show them."`
	From    string   `placeholder:"FILE" help:"Also expel those in this file: a list of ids, a CSV file with one in each row, or lines of members.log. - is standard input."`
	Person  string   `once:"" placeholder:"NAME" help:"Expel somebody who has signed in: all their machines, and they can sign in no more. \"driftwood authority people\" lists the names."`
	Door    string   `placeholder:"HOST:PORT" help:"With --person: the door's server, or its folder. By default it is the folder that \"driftwood authority door\" made, if that is still there."`
	// Now gains up to revokePatience. It is off because keepers that are revoked in quick succession can leave a permanent gap.
	// Turn it on for a member that is doing harm (journal/bugs/revoking-keepers-in-quick-succession.md).
	Now bool `help:"Expel it at once, even if the other keepers cannot yet do without it."`
	apiFlags
}

func (revokeCommand) Help() string {
	return `No node talks to it again, and the copies that it held are made anew elsewhere. This cannot be undone.
For a lecturer who has lost a laptop or has left, use "driftwood authority replace" instead: nobody can change the courses of a revoked id.
The command leaves a few seconds between two keepers. Until ok-to-stop calls it safe to lose the machine it waits, for half a minute at most,
and then expels the member all the same. So to retire a lab machine, drain it first.
Name many members in one command: their orders then spread many times as fast.

Examples:

	driftwood authority revoke authority 5c1e09a4b2d37f60
	driftwood authority revoke authority --from graduates.csv
	driftwood authority revoke authority --person ada --door driftwood.example.edu:7472`
}

func (c revokeCommand) Run(ctx context.Context) error {
	if c.Person != "" || c.Door != "" {
		return c.revokePerson(ctx)
	}
	ids, err := c.members()
	if err != nil {
		return usageError{fmt.Errorf("nobody was revoked: %w", err)}
	}
	issuer, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	return c.expel(ctx, issuer, status, ids)
}

// expel hands its orders to the node that has this status.
func (c revokeCommand) expel(ctx context.Context, issuer *authority.Authority, status client.Status, ids []ring.ID) error {
	if slices.ContainsFunc(ids, func(id ring.ID) bool { return id.String() == status.ID }) {
		return usageError{fmt.Errorf("%s is the very node to be revoked: hand the order to another with --api", c.API)}
	}
	all, standings, unlisted := whoGoes(ctx, issuer, c.client(), ids)
	warnOfCourses(ids, standings)
	if err := c.revoke(ctx, issuer, all, standings); err != nil {
		return err
	}
	if slices.ContainsFunc(ids, func(id ring.ID) bool { return standings[id].MayPublish }) {
		warnIfFreeingCutOff(ctx, c.client())
	}
	// The orders go first. They harm nobody if an id is wrong, and a restored authority lacks its later members.
	unknown := slices.DeleteFunc(slices.Clone(ids), func(id ring.ID) bool { _, isListed := standings[id]; return isListed })
	switch {
	case unlisted != nil:
		return fmt.Errorf("the order %q is given, but cannot be checked against the list of members: %w", expulsion(ids), unlisted)
	case len(unknown) == 1:
		return fmt.Errorf("members.log has no %s, so check that id: it is revoked all the same, in case the authority's folder was restored from before it joined", unknown[0])
	case len(unknown) > 1:
		return fmt.Errorf("members.log lacks %d of the ids, such as %s, so check the list: all are revoked all the same, in case the authority's folder was restored from before they joined",
			len(unknown), unknown[0])
	}
	return c.reportOrder(status, expulsion(ids))
}

// whoGoes returns all the ids of some members, and what the root knows of them. It has no list of a door's readers,
// nor can it know when their certificates end, so those revocations never do.
func whoGoes(ctx context.Context, issuer *authority.Authority, node *client.Client, ids []ring.ID) ([]ring.ID, map[ring.ID]authority.Standing, error) {
	known, unread := issuer.Doors()
	heard, _ := doorsAt(ctx, issuer, node) // a folder that was restored may know of none
	hasDoor := unread != nil || known.Merge(heard).Latest > 0
	if hasDoor {
		ids = issuer.WithAliases(ids)
	}
	standings, unlisted := issuer.Standings(ids, time.Now())
	for _, id := range ids {
		if _, isListed := standings[id]; !isListed && hasDoor && member.IsDoorID(id) {
			standings[id] = authority.Standing{}
		}
	}
	return ids, standings, unlisted
}

func warnOfCourses(ids []ring.ID, standings map[ring.ID]authority.Standing) {
	if at := slices.IndexFunc(ids, func(id ring.ID) bool { return standings[id].MayPublish }); at >= 0 {
		fmt.Fprintf(os.Stderr, "%v may publish. Any courses of its own still open, but searches find only those that an assistant publishes too. "+
			"To pass a lecturer's courses on, use `driftwood authority replace` in place of this command.\n", ids[at])
	}
}

// An expulsion is what one command orders.
type expulsion []ring.ID

func (e expulsion) String() string {
	if len(e) == 1 {
		return member.Revocation(e[0]).String()
	}
	return fmt.Sprintf("revoke %d members", len(e))
}

// members returns those that the command names, each once.
func (c revokeCommand) members() (ids []ring.ID, err error) {
	if c.From != "" {
		if ids, err = readIDs(c.From); err != nil {
			return nil, err
		}
	}
	for _, arg := range c.NodeIDs {
		found, err := idsOn(arg)
		if err != nil {
			return nil, err
		}
		ids = append(ids, found...)
	}
	if len(ids) == 0 {
		return nil, errors.New("give the members' ids, a file of them with --from, or a --person")
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// revoke leaves out those who are revoked already, so that a command can be repeated. Keepers go last, and one at a time.
func (c revokeCommand) revoke(ctx context.Context, issuer *authority.Authority, ids []ring.ID, standings map[ring.ID]authority.Standing) error {
	revoked, err := issuer.Revoked()
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id ring.ID) bool { return revoked[id] })
	node := c.client()
	room, err := roomForOrders(ctx, issuer, node)
	if err != nil {
		return err
	}
	if len(ids) > room.Revocations {
		return fmt.Errorf("nobody was revoked, since at most %d members can be revoked at one time, which leaves room for %d more and not for %d: a reader counts until its credential would have expired",
			member.MaxOfKind, room.Revocations, len(ids))
	}
	var keepers []ring.ID
	if !c.Now {
		if keepers, err = keepersAmong(ctx, issuer, node, ids, standings); err != nil {
			return fmt.Errorf("nobody was revoked, since keepers must go one at a time, and the network cannot tell who they are: try again, or add --now: %w", err)
		}
	}
	others := slices.DeleteFunc(ids, func(id ring.ID) bool { return slices.Contains(keepers, id) })
	for _, order := range authority.RevocationsOf(others, standings) {
		if err := giveFinal(ctx, issuer, node, member.Writ{Order: order}); err != nil {
			return err
		}
	}
	return c.revokeInTurn(ctx, issuer, keepers)
}

// endRevocations has the nodes drop the revocations of readers whose credentials have expired by a time. The node's peers say
// that it has passed, and this machine's clock must agree, since the order also ends every other reader's credential up to then.
func endRevocations(ctx context.Context, issuer *authority.Authority, node *client.Client, end member.Expiry) error {
	if !end.Passed(time.Now()) {
		return nil
	}
	lacked, err := revokedUnawares(ctx, issuer, node)
	if err != nil {
		return err
	}
	if len(lacked) > 0 { // A folder that was restored without a revocation goes on renewing that member.
		fmt.Fprintf(os.Stderr, "The network has revocations that this folder lacks, such as that of %s. Revoke all that GET /v1/orders lists again: until then none ends.\n", lacked[0])
		return nil
	}
	lapse, err := issuer.Lapse(end, time.Now())
	if err != nil {
		return err
	}
	return node.SubmitOrder(ctx, lapse.Marshal())
}

// learnRevocations keeps a door from renewing a member that the root has revoked, or giving out its id again.
// The list may be long, so it is read only if the room for revocations has changed. The result is that room.
func learnRevocations(ctx context.Context, door *authority.Authority, node *client.Client, before int) (int, error) {
	room, err := roomForOrders(ctx, door, node)
	if err != nil || room.Revocations == before {
		return before, err
	}
	lacked, err := revokedUnawares(ctx, door, node)
	if err := cmp.Or(err, door.NoteRevoked(lacked)); err != nil {
		return before, err
	}
	return room.Revocations, nil
}

// revokedUnawares returns the members whose revocations the node has, and the authority's folder lacks.
func revokedUnawares(ctx context.Context, issuer *authority.Authority, node *client.Client) (ids []ring.ID, _ error) {
	revoked, err := issuer.Revoked()
	if err != nil {
		return nil, err
	}
	given, err := node.Orders(ctx)
	for _, order := range given {
		if id, err := ring.ParseID(strings.TrimPrefix(order.Text, "revoke ")); err == nil && !revoked[id] {
			ids = append(ids, id)
		}
	}
	return ids, err
}
