package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"driftwood/client"
)

// idsPerLine fit in 80 columns.
const idsPerLine = 4

type statusCommand struct{ apiFlags }

func (statusCommand) Help() string {
	return `Examples:

	driftwood status
	driftwood status --json | jq '.successors[0]'`
}

func (c statusCommand) Run(ctx context.Context) error {
	status, err := c.client().Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(status)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "node\t%s at %s, on campus %s\n", status.ID, status.Addr, status.Campus)
	if login := status.Login; login != nil {
		fmt.Fprintf(table, "login\t%s\n", describeLogin(*login))
	}
	fmt.Fprintf(table, "state\t%s\n", describeState(status))
	fmt.Fprintf(table, "network\tabout %d nodes, after %d rounds of gossip\n", status.Population, status.Round)
	if len(status.Successors) > 0 {
		fmt.Fprintf(table, "successor\t%s at %s\n", status.Successors[0].ID, status.Successors[0].Addr)
	}
	for ids := range slices.Chunk(status.Missing, idsPerLine) {
		fmt.Fprintf(table, "missing\t%s\n", strings.Join(ids, " "))
	}
	fmt.Fprintf(table, "store\t%s\n", describeUsage(status.Store))
	fmt.Fprintf(table, "cache\t%s\n", describeUsage(status.Cache))
	read := status.Read
	fmt.Fprintf(table, "read\t%v from this machine, %v from this campus, %v from elsewhere\n", byteSize(read.Machine), byteSize(read.Campus), byteSize(read.Elsewhere))
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	return table.Flush()
}

func describeLogin(login client.Login) string {
	if login.State == client.LoginLapsed || login.State == client.LoginRevoked {
		return login.Name + ", " + login.State
	}
	return login.Name + ", until " + login.Until.Local().Format(time.DateOnly)
}

func describeState(status client.Status) string {
	switch {
	case status.Login != nil && status.Login.State == client.LoginLapsed:
		return "no longer a member, until you sign in again"
	case !status.Ready:
		return "still looking for its place on the ring"
	case status.CatchingUp:
		return "still fetching the authority's orders"
	case status.Draining:
		return "ready, and handing its durable copies over"
	case status.Resting != "":
		return "ready, but " + status.Resting + ", so it neither stores nor serves for others"
	case status.Guest:
		return "ready, as a guest: others cannot dial it, so it keeps no durable copies"
	case status.Night == "spared":
		return "ready; it closes at night, so it leaves durable copies to the machines that stay on"
	case status.Night == "handing-over":
		return "ready, and handing its votes over before it closes"
	case status.Night == "handed-over":
		return "ready, and can be switched off: it has handed its votes over until it opens again"
	case status.Keeper:
		return "ready, and keeps durable copies"
	}
	return "ready, and leaves durable copies to steadier nodes"
}

func describeUsage(usage client.Usage) string {
	return fmt.Sprintf("%d blobs, %v of %v", usage.Blobs, byteSize(usage.Bytes), byteSize(usage.Limit))
}
