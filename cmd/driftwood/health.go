package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"

	"driftwood/client"
)

type healthCommand struct {
	apiFlags
	retryFlag
}

func (healthCommand) Help() string {
	return `Any node can tell, since it asks all the keepers. The figures may be half a minute old.
The exit code is 0 if all is well, and 1 if not.

Examples:

	driftwood health
	driftwood health --json | jq .blobs.lost`
}

func (c healthCommand) Run(ctx context.Context) error {
	pending := askPending(ctx, c.client(), client.PendingQuery{})
	health, err := client.Retry(ctx, c.Retry, func() (client.Health, error) { return c.client().Health(ctx) })
	switch {
	case errors.Is(err, client.ErrRetryLater):
		return fmt.Errorf("the keepers do not answer: %v", err)
	case err != nil:
		return err
	case c.JSON:
		err = printJSON(struct {
			client.Health
			Pending *client.Pending `json:"about_to_go,omitempty"`
		}{health, pending()})
	default:
		err = printHealth(health)
		printWaiting(pending())
	}
	if err == nil && health.Verdict != client.Well {
		return errors.New("not all is well")
	}
	return err
}

func printHealth(h client.Health) error {
	if h.Verdict == client.Well {
		fmt.Println("All is well.")
	}
	printFindings(os.Stdout, h.Findings)
	if len(h.Campuses) == 0 {
		return nil
	}
	b := h.Blobs
	fmt.Printf("\nBlobs: %d. With three copies or more: %d, two: %d, one: %d, none: %d.\n", b.Total, b.ThreeOrMore, b.TwoCopies, b.OneCopy, b.Lost)
	if b.Freed > 0 {
		fmt.Printf("Retired and freed, which is no loss: %d more.\n", b.Freed)
	}
	fmt.Println()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CAMPUS\tKEEPERS\tDOWN\tCLOSED\tUSED\tFREE\tVERSIONS")
	for _, c := range h.Campuses {
		var versions []string
		for _, version := range slices.Sorted(maps.Keys(c.Versions)) {
			versions = append(versions, fmt.Sprintf("%s (%d)", version, c.Versions[version]))
		}
		free := byteSize(max(0, c.LimitBytes-c.UsedBytes))
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%v\t%v\t%s\n", c.Name, c.Keepers, c.Down, c.Closed, byteSize(c.UsedBytes), free, strings.Join(versions, ", "))
	}
	fmt.Fprintf(table, "\nAbout %d machines run in all. The figures are up to %.0f s old, and cover %.4g%% of keys.\n", h.Population, h.AgeSeconds, 100*(1-h.Missed))
	return table.Flush()
}

// printWaiting makes no finding of retirements, since they are routine.
func printWaiting(pending *client.Pending) {
	if pending != nil && pending.OldWaitSeconds > 0 {
		fmt.Printf("\nA wait is still signed, so retired files %s.\n", fateWhileOff(*pending))
	} else if pending != nil && pending.Waiting > 0 {
		fmt.Printf("\n%s waiting, and nothing is deleted while freeing is off. `driftwood authority courses` lists them.\n", english.Plural(pending.Waiting, "retirement is", "retirements are"))
	}
	remarkOnPending(os.Stdout, pending)
}

func printFindings(out io.Writer, findings []client.Finding) {
	for _, f := range findings {
		fmt.Fprintf(out, "%s  %s\n         %s\n", strings.ToUpper(string(f.Verdict)), f.Text, f.Advice)
		for ids := range slices.Chunk(f.Machines, idsPerLine) {
			fmt.Fprintln(out, "        ", strings.Join(ids, " "))
		}
	}
}
