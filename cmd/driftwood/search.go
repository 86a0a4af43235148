package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"driftwood/client"
)

type searchCommand struct {
	Words []string      `arg:"" optional:"" name:"word" help:"Words of a title, a lecturer's name or a description; or a course's name, or a link."`
	Limit int           `default:"100" placeholder:"COUNT" help:"The most courses to print (default ${default})."`
	Retry time.Duration `default:"1m" placeholder:"TIME" help:"How long to wait while the node fetches the catalogue (default ${default})."`
	apiFlags
}

func (searchCommand) Help() string {
	return `It prints a line for each course that has all the words, the best first, and each with its full name first.
Case, accents and a typo or two do not matter. With no words it lists the newest courses.

If part of the catalogue is out of reach it says so, and exits with 4 if it has found nothing.

Examples:

	driftwood search linear algebra
	driftwood search noether 2027
	driftwood search https://courses.example.edu/#/course/algebra-2027`
}

func (c searchCommand) Run(ctx context.Context) error {
	node, text, giveUp := c.client(), strings.Join(c.Words, " "), time.Now().Add(c.Retry)
	found, err := node.Search(ctx, text, c.Limit)
	for err == nil && found.Updating && time.Now().Before(giveUp) { // the node has waited for seconds before it says so
		found, err = node.Search(ctx, text, c.Limit)
	}
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(found)
	} else {
		err = printCourses(found.Courses, func(e client.Edition) string { return e.Lecturer })
	}
	switch {
	case !found.Complete && found.Total == 0:
		return fmt.Errorf("%w: nothing matches so far, but part of the catalogue is out of reach", client.ErrRetryLater)
	case !found.Complete:
		fmt.Fprintln(os.Stderr, "driftwood: this may be incomplete or out of date, since part of the catalogue is out of reach")
	case found.Total == 0:
		fmt.Fprintln(os.Stderr, "No course matches.")
	}
	if more := found.Total - len(found.Courses); more > 0 {
		fmt.Fprintf(os.Stderr, "About %d more match: add a word, or raise --limit.\n", more)
	}
	return err
}

// printCourses prints a line for each, which ends with a remark.
func printCourses(courses []client.Edition, remark func(client.Edition) string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, e := range courses {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", e.FullName(), e.Time.Local().Format(time.DateOnly), e.Title, remark(e))
	}
	return table.Flush()
}
