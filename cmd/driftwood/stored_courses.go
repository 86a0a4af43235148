package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"driftwood/client"
	"driftwood/internal/course/census"
)

type storedCoursesCommand struct {
	authorityDir
	apiFlags
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to keep trying any one keeper (default ${default})."`
}

func (storedCoursesCommand) Help() string {
	return `It lists unlisted and withdrawn courses too, those of revoked owners, and uploads that never became an edition. No order is given, and nothing changes.
A course that was last published by v0.3.1 has no tags, so its blobs are among those that are charged to nobody.

Examples:

	driftwood authority courses ./authority`
}

func (c storedCoursesCommand) Run(ctx context.Context) error {
	warrant, err := warrantFor(ctx, c.Dir, c.client())
	if err != nil {
		return err
	}
	all, err := client.Retry(ctx, c.Retry, func() (client.SpaceUsage, error) { return c.client().UsageByCourse(ctx, warrant) })
	if err != nil {
		return err
	}
	pending := askPending(ctx, c.client(), client.PendingQuery{Warranted: client.Warranted{Warrant: warrant}})
	list, err := census.Take(ctx, c.client(), warrant, all, false, c.Retry)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(struct {
			census.List
			Pending *client.Pending `json:"about_to_go,omitempty"`
		}{list, pending()})
	}
	if remarkOnSample(all); list.Silent > 0 {
		fmt.Fprintf(os.Stderr, "%d keepers did not answer, so a small course may be missing.\n", list.Silent)
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, course := range list.Courses {
		size := bytesOf(course.Bytes) + ofWhichRetired(course.RetiredBytes)
		if course.Bytes == 0 {
			size = "too small for the sample"
		}
		fmt.Fprintf(out, "%s\t%s\n", course.Name, size)
	}
	printUncharged(out, all)
	err = out.Flush()
	remarkOnPending(os.Stdout, pending())
	return err
}
