package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"text/tabwriter"

	"driftwood/client"
)

type whereCommand struct {
	Key keyArg `arg:"" help:"The blob's SHA-256."`
	apiFlags
	retryFlag
}

func (whereCommand) Help() string {
	return `Examples:

	driftwood where $KEY
	driftwood where $KEY --json | jq -r '.holders[].campus'`
}

func (c whereCommand) Run(ctx context.Context) error {
	node := c.client()
	placement, err := client.Retry(ctx, c.Retry, func() (client.Placement, error) { return node.Where(ctx, string(c.Key)) })
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(placement)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tCAMPUS\tADDRESS\tALWAYS ON")
	for _, holder := range placement.Holders {
		stable := "no"
		if holder.Stable {
			stable = "yes"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", holder.ID, cmp.Or(holder.Campus, "?"), holder.Addr, stable)
	}
	return table.Flush()
}
