// Driftwood-sim runs the protocols' real code on a simulated network, and checks their promises.
// The same flags give the same run on any computer.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"driftwood/internal/sim/fleet"
	"driftwood/internal/sim/network"
	"driftwood/internal/sim/scenario"
)

type commands struct {
	Run   runCommand   `cmd:"" default:"withargs" help:"Play scenarios on the overlay alone (the default)."`
	Plot  plotCommand  `cmd:"" help:"Draw recorded scenarios as SVG, on standard output."`
	Storm stormCommand `cmd:"" help:"Run whole nodes through faults that a seed picks, and judge every answer."`
	Trial trialCommand `cmd:"" help:"Measure whole nodes in one set situation."`

	Rehearse rehearseCommand `cmd:"" help:"Play one of the lab's scenarios on whole nodes, and judge it as the lab does."`
}

type runCommand struct {
	Scenario []string `default:"churn" enum:"${scenarios}" help:"What to play. Several, with commas between, are played in turn on one fleet."`
	Nodes    int      `default:"1000" help:"Size of the fleet."`
	Seed     uint64   `default:"1" help:"Decides everything that is random."`

	Churn    float64       `default:"4" help:"Percent of the fleet that leaves each minute, in the churn scenario."`
	Duration time.Duration `default:"1m" help:"How long churn is measured for."`
	WarmUp   time.Duration `default:"30s" help:"How long the fleet runs before the scenario."`
	Keepers  float64       `default:"10" help:"Percent of the members that are keepers."`
	Guests   float64       `default:"0" help:"Percent of the nodes that are behind a firewall."`
	Campuses int           `default:"40" help:"Number of campuses. The first has a fifth of the nodes."`
	Loss     float64       `default:"1" help:"Percent of datagrams lost."`
	Round    time.Duration `default:"2s" help:"Length of a gossip round."`

	Threads int    `help:"Threads to use, by default one for each core. It does not change the outcome."`
	Record  string `type:"path" placeholder:"FILE" help:"Append the report to FILE, as a line of JSON."`
	Profile string `type:"path" placeholder:"FILE" help:"Write a CPU profile."`
}

func main() {
	var names, about []string
	for _, s := range scenario.All {
		names, about = append(names, s.Name), append(about, fmt.Sprintf("  %-14s %s", s.Name, s.About))
	}
	ctx := kong.Parse(&commands{}, kong.Vars{"scenarios": strings.Join(names, ", ")},
		kong.Description("Simulate Driftwood. The exit code is 1 if a promise is missed. The overlay's scenarios are:\n\n"+strings.Join(about, "\n")))
	ctx.FatalIfErrorf(ctx.Run())
}

func (c *runCommand) Validate() error {
	switch {
	case c.Nodes < 4 || c.Campuses < 2:
		return errors.New("give at least 4 --nodes and 2 --campuses")
	case c.Round < 100*time.Millisecond || c.Duration < time.Second:
		return errors.New("give a --round of at least 100ms and a --duration of at least 1s")
	case min(c.Churn, c.Keepers, c.Guests, c.Loss) < 0 || c.Keepers > 100 || max(c.Guests, c.Loss) >= 100:
		return errors.New("--keepers, --guests and --loss are percentages, and --churn cannot be negative")
	}
	return nil
}

// profiled writes a CPU profile of run, if it is given a path.
func profiled(path string, run func() error) error {
	if path != "" {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return run()
}

func (c *runCommand) Run() error { return profiled(c.Profile, c.play) }

func (c *runCommand) play() error {
	const heapPerNode = 130_000 // with its garbage
	preferHugePages(c.Nodes * heapPerNode)
	rig := scenario.New(c.config())
	rig.EachSecond = append(rig.EachSecond, showProgress(os.Stderr, rig.Now))
	var missed []string
	for _, name := range c.Scenario {
		began := time.Now()
		report, err := rig.Play(name)
		if err != nil {
			return err
		}
		report.Print(os.Stdout)
		fmt.Printf("  took %v\n", time.Since(began).Round(100*time.Millisecond))
		if err := c.record(report); err != nil {
			return err
		}
		missed = append(missed, report.Missed()...)
	}
	if len(missed) > 0 {
		return fmt.Errorf("%s; the same flags replay it", strings.Join(missed, "; "))
	}
	return nil
}

func (c *runCommand) config() scenario.Config {
	conditions := network.Consortium
	conditions.Campuses, conditions.Loss = c.Campuses, c.Loss/100
	return scenario.Config{
		Config: fleet.Config{
			Nodes: c.Nodes, Seed: c.Seed, Network: conditions, Round: c.Round,
			KeeperShare: c.Keepers / 100, GuestShare: c.Guests / 100,
		},
		Churn: c.Churn / 100, WarmUp: c.WarmUp, Duration: c.Duration, Threads: c.Threads,
	}
}

func (c *runCommand) record(report *scenario.Report) error {
	if c.Record == "" {
		return nil
	}
	file, err := os.OpenFile(c.Record, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(report), file.Close())
}
