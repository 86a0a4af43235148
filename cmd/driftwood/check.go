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
	return `It names each file that lacks three copies of some part, and then exits with 1. It fetches no file: the holders hash their copies.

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
		_, err = fmt.Printf("It is sound: every blob of it (%d in all) has three copies or more, which were read and checked just now.\n", report.Hashed)
	default:
		for _, path := range slices.Sorted(maps.Keys(report.Damaged)) {
			_, err = fmt.Printf("%-18s  %s\n", report.Damaged[path], path)
		}
	}
	if err == nil && len(report.Damaged) > 0 {
		return errors.New("not all of it is sound: publishing it again mends what is lost, and `driftwood health` tells why copies are missing")
	}
	return err
}
