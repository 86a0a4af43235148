package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"text/tabwriter"
	"time"

	"driftwood/internal/doctor"
)

type doctorCommand struct {
	nodeSettings
	// JSON gives scripts a form that they can parse; there is no gain to measure. It is off because people read the plain one.
	// Turn it on in scripts. See journal/decisions/switches.md.
	JSON bool `help:"Print JSON, for scripts."`
}

func (doctorCommand) Help() string {
	return `It takes the same flags, environment and config file as the node, and also works when that will not start.
The exit code is 1 if something must be put right.

Examples:

	driftwood doctor
	driftwood doctor --credential me.credential --data me`
}

func (c doctorCommand) Run(ctx context.Context) error {
	api := netip.AddrPort(c.API)
	if api.Addr().IsUnspecified() {
		api = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), api.Port())
	}
	node := apiFlags{API: api.String(), Token: fromEnvironment("token")}.client()
	findings := doctor.Examine(ctx, doctor.Patient{Credential: c.Credential, DataDir: c.Data, Node: node}, time.Now())
	if err := c.print(findings); err != nil {
		return err
	}
	for _, finding := range findings {
		if finding.Verdict == doctor.Bad {
			return errors.New("not all is well")
		}
	}
	return nil
}

func (c doctorCommand) print(findings []doctor.Finding) error {
	if c.JSON {
		return printJSON(findings)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, f := range findings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", f.Verdict, f.Check, f.Text)
	}
	return table.Flush()
}
