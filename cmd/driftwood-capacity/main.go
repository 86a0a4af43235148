// Driftwood-capacity simulates days of a fleet's storage, to see whether a catalogue fits and survives.
// It exits with 1 if it does not. See docs/capacity.md.
package main

import (
	"os"

	"github.com/alecthomas/kong"

	"driftwood/internal/sim/capacity"
)

func main() {
	var flags struct {
		Nodes    int     `default:"60000" help:"Machines that are on at the busiest hour."`
		LabShare float64 `default:"0.1" help:"The share of them that are lab machines."`
		Campuses int     `default:"40" help:"The first has a fifth of the machines, and is the one that events befall."`
		LabTB    float64 `default:"1" name:"lab-tb" help:"The store of a lab machine."`
		// These three choose another world, and gain only an answer about it; there is no gain to measure. They are off so that runs compare with
		// the usual one. Turn one on to study that case, as journal/decisions/placement.md does with Unequal and journal/decisions/capacity.md with Nights.
		// See journal/decisions/switches.md.
		Unequal     bool    `help:"Make the stores from a quarter of that to twice as much."`
		Nights      bool    `help:"Switch half the campuses off for 13 hours every night."`
		Calm        bool    `help:"Have no machine fail by itself, so that all that moves is the event's doing."`
		CatalogueTB float64 `default:"400" name:"catalogue-tb" help:"One copy of everything."`
		Sample      int     `help:"Blobs that stand for it. The default is 35 for each machine."`
		Days        int     `default:"3" help:"Days to measure, after one of warming up."`
		Event       string  `default:"none" enum:"none,campus-minutes,campus-hour,campus-lost,crowd" help:"One of ${enum}."`
		Seed        uint64  `default:"1"`
	}
	parser := kong.Parse(&flags, kong.Description("Simulates whether a catalogue fits a fleet, and survives its churn."))
	if flags.Nodes < 100 || flags.Campuses < 2 || flags.Days < 1 || flags.LabShare < 0 || flags.LabShare > 1 || flags.LabTB <= 0 || flags.CatalogueTB <= 0 {
		parser.Fatalf("give at least 100 nodes, two campuses and one day, a lab share from 0 to 1, and sizes above 0")
	}
	if flags.Sample <= 0 {
		flags.Sample = capacity.Consortium.Sample * flags.Nodes / capacity.Consortium.Nodes
	}
	result := capacity.Run(capacity.Config{
		Nodes: flags.Nodes, LabShare: flags.LabShare, Campuses: flags.Campuses, LabDisk: flags.LabTB * 1e12,
		Unequal: flags.Unequal, Nights: flags.Nights, Calm: flags.Calm, Catalogue: flags.CatalogueTB * 1e12,
		Sample: flags.Sample, Days: flags.Days, Event: capacity.Event(flags.Event), Seed: flags.Seed,
	})
	if result.Print(os.Stdout); !result.Holds() {
		os.Exit(1)
	}
}
