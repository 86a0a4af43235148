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
		Nodes       int     `default:"60000" help:"Machines that are on at the busiest hour."`
		LabShare    float64 `default:"0.1" help:"The share of them that is always on."`
		LabTB       float64 `default:"1" name:"lab-tb" help:"The store of an always-on machine."`
		CatalogueTB float64 `default:"400" name:"catalogue-tb" help:"One copy of everything."`
		Days        int     `default:"3" help:"Days to measure, after one of warming up."`
		Event       string  `default:"none" enum:"none,campus-hour,campus-lost,crowd" help:"One of ${enum}."`
		Seed        uint64  `default:"1"`
	}
	parser := kong.Parse(&flags, kong.Description("Simulates whether a catalogue fits a fleet, and survives its churn."))
	if flags.Nodes < 100 || flags.Days < 1 || flags.LabShare < 0 || flags.LabShare > 1 {
		parser.Fatalf("give at least 100 nodes and one day, and a lab share from 0 to 1")
	}
	config := capacity.Consortium
	config.Sample = max(config.Sample*flags.Nodes/config.Nodes, 1000)
	config.Nodes, config.LabShare, config.LabDisk, config.Catalogue = flags.Nodes, flags.LabShare, flags.LabTB*1e12, flags.CatalogueTB*1e12
	config.Days, config.Event, config.Seed = flags.Days, capacity.Event(flags.Event), flags.Seed
	result := capacity.Run(config)
	if result.Print(os.Stdout); !result.Holds() {
		os.Exit(1)
	}
}
