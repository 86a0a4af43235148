// Driftwood-lab puts real node processes under load and faults, records every
// answer, and checks the record against docs/promises.md. See docs/testing.md.
package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// The exit codes.
const (
	exitBroken  = 1 // a promise did not hold
	exitTrouble = 2 // the lab could not do its work
)

var errBroken = errors.New("a promise was broken")

type commands struct {
	Run    runCommand    `cmd:"" help:"Play this host's share of a scenario and record it. Run it again to resume after a power cut."`
	Check  checkCommand  `cmd:"" help:"Merge the records of a run and judge each promise. Exits 1 if one was broken."`
	Digest digestCommand `cmd:"" help:"Shrink a host's record, to gather it from many hosts."`
	Mark   markCommand   `cmd:"" help:"Tell the checker of a fault that was injected from outside."`
}

func main() {
	err := kong.Parse(new(commands),
		kong.Name("driftwood-lab"),
		kong.Description("Load, faults and an independent check for a fleet of Driftwood nodes."),
		kong.Vars{
			"scenarios": strings.Join(scenario.Names(), ", "),
			"marks":     strings.Join([]string{record.MarkCut, record.MarkPause, record.MarkDestroy, record.MarkNote}, ","),
		},
		kong.Exit(func(code int) { os.Exit(min(code, 1) * exitTrouble) }),
	).Run()
	switch {
	case errors.Is(err, errBroken):
		os.Exit(exitBroken)
	case err != nil:
		fmt.Fprintln(os.Stderr, "driftwood-lab:", err)
		os.Exit(exitTrouble)
	}
}
