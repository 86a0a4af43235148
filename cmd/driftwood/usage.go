package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"driftwood/client"
)

type usageCommand struct {
	// All widens the question; there is no gain to measure. It is off because a lecturer wants her own courses. An operator turns it on (journal/decisions/usage-and-quotas.md).
	All bool `help:"List every publisher's total, in place of this one's courses."`
	apiFlags
	retryFlag
}

func (usageCommand) Help() string {
	return `A blob counts once, however many copies it has and however many editions share it. In a network of over 100 keepers the figures come from a sample.

Examples:

	driftwood usage
	driftwood usage --all`
}

func (c usageCommand) Run(ctx context.Context) error {
	pending := askPending(ctx, c.client(), client.PendingQuery{})
	all, err := client.Retry(ctx, c.Retry, func() (client.SpaceUsage, error) { return c.client().Usage(ctx, c.All) })
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(struct {
			client.SpaceUsage
			Pending *client.Pending `json:"about_to_go,omitempty"`
		}{all, pending()})
	}
	remarkOnSample(all)
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, publisher := range all.Publishers {
		for _, course := range publisher.Courses {
			fmt.Fprintf(out, "%s\t%s%s\n", course.Name, bytesOf(course.Bytes), ofWhichRetired(course.RetiredBytes))
		}
		if publisher.OtherBytes > 0 {
			fmt.Fprintf(out, "in no course\t%s\n", bytesOf(publisher.OtherBytes))
		}
		if !c.All {
			publisher.ID = "in all"
		}
		fmt.Fprintf(out, "%s\t%s%s%s\n", publisher.ID, bytesOf(publisher.Bytes), ofQuota(publisher), ofWhichRetired(publisher.RetiredBytes))
	}
	if c.All {
		printUncharged(out, all)
		fmt.Fprintf(out, "room in all\t%s\n", bytesOf(all.RoomBytes))
	}
	err = out.Flush()
	remarkOnPending(os.Stdout, pending())
	return err
}

func bytesOf(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

func ofWhichRetired(bytes int64) string {
	if bytes == 0 {
		return ""
	}
	return " (" + bytesOf(bytes) + " is retired)"
}

func ofQuota(publisher client.PublisherUsage) string {
	if publisher.QuotaBytes == nil {
		return ""
	}
	return " of a quota of " + bytesOf(*publisher.QuotaBytes)
}

func printUncharged(out *tabwriter.Writer, all client.SpaceUsage) {
	if all.UnchargedBytes > 0 {
		fmt.Fprintf(out, "charged to nobody\t%s\n", bytesOf(all.UnchargedBytes))
	}
}

func remarkOnSample(all client.SpaceUsage) {
	if !all.Exact {
		fmt.Fprintf(os.Stderr, "These are estimates, from a sample of the copies on %d of %d keepers.\n", all.Answered, all.Keepers)
	}
}
