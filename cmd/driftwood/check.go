package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"driftwood/client"
	"driftwood/internal/course/damage"
)

type checkCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A course, or a file or folder."`
	apiFlags
	retryFlag
}

func (checkCommand) Help() string {
	return `It names each file that lacks three copies of some part, or that is retired, and then exits with 1. It fetches no file: the holders hash their copies. Of a course it also checks the signed record, and gives the dates of its retirements.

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
	if err != nil {
		return from.doubt(err)
	}
	var pending *client.Pending
	if from.edition != nil {
		report.CheckRecords(ctx, c.client(), *from.edition)
		pending = askPending(ctx, c.client(), client.PendingQuery{Course: from.edition.FullName()})()
	}
	switch {
	case c.JSON:
		err = printJSON(struct {
			damage.Report
			Pending *client.Pending `json:"about_to_go,omitempty"`
		}{report, pending})
	case len(report.Damaged) == 0:
		_, err = fmt.Printf("It is sound: every blob of it (%d in all) has three copies or more, which were read and checked just now.\n", report.Hashed)
	default:
		for _, path := range slices.Sorted(maps.Keys(report.Damaged)) {
			_, err = fmt.Printf("%-18s  %s\n", report.Damaged[path], path)
		}
	}
	if !c.JSON && from.edition != nil {
		remarkOnPending(os.Stdout, pending)
	}
	if checkNotDoomed(from.edition, pending) != nil { // a retirement may have come during the check
		if newest, err := c.client().Course(ctx, from.edition.FullName()); err == nil {
			from.edition = &newest
		}
	}
	return cmp.Or(err, checkNotDoomed(from.edition, pending), checkSound(report))
}

func checkSound(report damage.Report) error {
	isHarm := func(state damage.State) bool { return state != damage.Freed && state != damage.Retired }
	switch {
	case len(report.Damaged) == 0:
		return nil
	case slices.ContainsFunc(slices.Collect(maps.Values(report.Damaged)), isHarm):
		return errors.New("not all of it is sound: publishing it again mends what is lost, and `driftwood health` tells why copies are missing")
	case slices.Contains(slices.Collect(maps.Values(report.Damaged)), damage.Retired):
		return errors.New("some of it was retired, so nothing holds on to it: to keep it, revert to it or publish it again")
	}
	return errors.New("some of it was retired, and has been freed: publishing it again brings it back")
}

// checkNotDoomed finds a release that no retirement accounts for. Only that can reach the editions that stand.
func checkNotDoomed(newest *client.Edition, pending *client.Pending) error {
	if pending == nil || !newest.Confirmed {
		return nil
	}
	for _, r := range pending.Retirements {
		if r.Below > newest.LastRetirement+1 {
			return errors.New("its space was given up, though no edition says so: unless that edition's record was lost or taken down, the owner's credential is stolen, so have the operator run `driftwood authority replace` now")
		}
	}
	return nil
}
