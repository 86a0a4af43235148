package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/term"

	"driftwood/internal/dev"
)

// maxDevNodes stops a slip of the finger from starting more processes than a machine can bear.
const maxDevNodes = 1000

type devCommand struct {
	Nodes int      `default:"32" placeholder:"N" help:"How many nodes to run (default ${default})."`
	API   addrPort `default:"${default_api}" placeholder:"IP:PORT" help:"Where the first node serves clients; it is never killed (default ${default})."`
	Dir   string   `type:"path" placeholder:"DIR" help:"Keep the network in this folder, and take it up again next time (default: a temporary one)."`
	Churn float64  `default:"4" placeholder:"PERCENT" help:"The share of nodes that vanishes and is replaced each minute (default ${default})."`
}

func (devCommand) Help() string {
	return `It founds a network, starts each node as a process of its own, puts some blobs, and reads them back while their holders are killed. Then it stays up until Ctrl-C. It needs no root and leaves no process behind.

Examples:

	driftwood dev
	driftwood dev --nodes 100 --churn 20
	driftwood dev --dir ~/driftwood-sandbox --churn 0`
}

func (c devCommand) Validate() error {
	if c.Nodes < 1 || c.Nodes > maxDevNodes {
		return fmt.Errorf("--nodes must be from 1 to %d", maxDevNodes)
	}
	if !(c.Churn >= 0 && c.Churn <= 100) {
		return fmt.Errorf("--churn must be from 0 to 100")
	}
	return nil
}

func (c devCommand) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return dev.Run(ctx, dev.Config{
		Program: program, Nodes: c.Nodes, API: netip.AddrPort(c.API).String(), Dir: c.Dir, Churn: c.Churn,
		Out: os.Stdout, Colour: term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("NO_COLOR") == "",
	})
}
