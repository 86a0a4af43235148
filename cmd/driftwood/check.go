package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"driftwood/internal/course/damage"
)

type checkCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A course, or a file or folder."`
	apiFlags
	retryFlag
}

func (checkCommand) Help() string {
	return `It names each file that lacks three copies of some part, and then exits with 1. It fetches no file.
Through a node that may publish, the holders hash their copies. Otherwise their word is taken.

Examples:

	driftwood check algebra-2027
	driftwood check algebra-2027/week-1`
}

func (c checkCommand) Run(ctx context.Context) error {
	from, err := courseFlags{c.apiFlags, c.Retry}.open(ctx, c.Source)
	if err != nil {
		return err
	}
	report, err := damage.Check(ctx, c.client(), from.key, from.path)
	switch {
	case err != nil:
		return from.doubt(err)
	case c.JSON:
		err = printJSON(report)
	case len(report.Damaged) == 0:
		basis := "by their holders' word"
		if report.Hashed == report.Blobs {
			basis = "which were read and checked just now"
		}
		fmt.Printf("It is sound: every blob of it (%d in all) has three copies or more, %s.\n", report.Blobs, basis)
	default:
		for _, path := range slices.Sorted(maps.Keys(report.Damaged)) {
			fmt.Printf("%-18s  %s\n", report.Damaged[path], path)
		}
	}
	if err == nil && len(report.Damaged) > 0 {
		return errors.New("not all of it is sound: publishing it again mends what is lost, and `driftwood health` tells why copies are missing")
	}
	return err
}
