package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"driftwood/internal/host/folders"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
)

type peopleCommand struct {
	doorDir
	Name string `arg:"" optional:"" help:"Show only this person: a login name, a subject, or the id of the person or of a machine."`
	// JSON gives scripts a form that they can parse; there is no gain to measure. It is off because people read the plain one.
	// Turn it on in scripts. See journal/decisions/switches.md.
	JSON bool `help:"Print JSON, for scripts."`
}

func (peopleCommand) Help() string {
	return `Prints a line for each machine on which somebody has signed in. To expel one, run "driftwood authority revoke" with --person.

Examples:

	driftwood authority people door
	driftwood authority people door ada`
}

// A personsMachine is one line of the list.
type personsMachine struct {
	Name      string    `json:"name"`
	Campus    string    `json:"campus"`
	Node      string    `json:"node"`
	State     string    `json:"state"`
	LastLogin time.Time `json:"last_login"`
	Ends      time.Time `json:"ends"`
	Person    string    `json:"person"`
	Issuer    string    `json:"issuer"`
	Subject   string    `json:"subject"`
}

func (c peopleCommand) Run() error {
	door, err := c.open()
	if err != nil {
		return err
	}
	lines, err := c.lines(door)
	switch {
	case err != nil:
		return err
	case c.Name != "" && len(lines) == 0:
		return fmt.Errorf("nobody called %q has signed in at this door: leave the name out to list all who have", c.Name)
	case c.JSON:
		return printJSON(lines)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tCAMPUS\tNODE\tSTATE\tLAST LOGIN\tENDS\tPERSON")
	for _, l := range lines {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", l.Name, l.Campus, l.Node, l.State, l.LastLogin.Format(time.DateOnly), l.Ends.Format(time.DateOnly), l.Person)
	}
	return table.Flush()
}

func (c peopleCommand) lines(door *authority.Authority) ([]personsMachine, error) {
	people, peopleErr := door.People()
	revoked, err := door.Revoked()
	lines := []personsMachine{}
	for _, p := range people {
		if c.Name != "" && !p.IsCalled(c.Name) {
			continue
		}
		isBarred, err := door.IsBarred(p.ID)
		if err != nil {
			return nil, err
		}
		for _, m := range p.Machines {
			lines = append(lines, personsMachine{p.Name, p.Campus, m.ID.String(), machineState(m, isBarred || revoked[m.ID]), m.At, m.Ends(), p.ID, p.Issuer, p.Subject})
		}
	}
	return lines, cmp.Or(peopleErr, err)
}

func machineState(m authority.Machine, isRevoked bool) string {
	switch {
	case isRevoked:
		return "revoked"
	case m.SignedOut:
		return "signed-out"
	case !m.Ends().After(time.Now()):
		return "lapsed"
	}
	return "member"
}

// revokePerson bars them first, so that no machine is admitted after the door has named them.
func (c revokeCommand) revokePerson(ctx context.Context) error {
	if c.From != "" || len(c.NodeIDs) > 0 || c.Person == "" {
		return usageError{errors.New("nobody was revoked: give either --person, with --door if need be, or ids")}
	}
	root, status, err := openFor(ctx, c.Dir, c.apiFlags)
	if err != nil {
		return err
	}
	bar, err := c.bar(ctx, root)
	if err == nil {
		err = root.KeepBar(bar)
	}
	if err != nil {
		return fmt.Errorf("nobody was revoked: %w", err)
	}
	fmt.Fprintf(os.Stderr, "%q, person %s, can sign in no more. Machines to revoke: %d.\n", bar.Name, bar.Person, len(bar.Machines))
	if len(bar.Machines) == 0 {
		return nil
	}
	return c.expel(ctx, root, status, bar.Machines)
}

func (c revokeCommand) bar(ctx context.Context, root *authority.Authority) (authority.Bar, error) {
	where := cmp.Or(c.Door, root.LastDoor())
	if info, err := os.Stat(where); err == nil && info.IsDir() {
		if folders.IsAnothers(where) {
			return authority.Bar{}, usageError{fmt.Errorf("%s is another account's, whose server could not read what root writes there: name the server with --door HOST:PORT", where)}
		}
		door, err := doorDir{where}.open()
		if err != nil {
			return authority.Bar{}, err
		}
		if door.Network() != root.Network() {
			return authority.Bar{}, fmt.Errorf("%s is a door of another network", where)
		}
		bar, err := door.Bar(c.Person, time.Now())
		if err != nil {
			err = fmt.Errorf("%w (that is by the folder %s: name the server with --door HOST:PORT)", err, where)
		}
		return bar, err
	}
	if checkServerFlag("--door", where) != nil {
		return authority.Bar{}, usageError{errors.New("only the door knows a person's machines: name its server with --door HOST:PORT, or its folder")}
	}
	known, err := root.Doors()
	if err != nil {
		return authority.Bar{}, err
	}
	heard, _ := doorsAt(ctx, root, c.client()) // a folder that was restored may know of none
	return enrol.Bar(ctx, root.Signer(), known.Merge(heard), where, c.Person)
}
