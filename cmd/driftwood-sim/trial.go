package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"driftwood/internal/sim/trial"
)

type trialCommand struct {
	Name     string  `arg:"" help:"Which trial."`
	Nodes    int     `default:"200" help:"Size of the fleet."`
	AlwaysOn float64 `default:"20" help:"Percent of the nodes that are always on."`
	Blobs    int     `default:"1000" help:"Blobs of 2 MB to put first."`
	Copies   int     `help:"In place of --blobs, start with full stores: so many copies of 2 MB on each keeper, such as 400."`
	Campuses int     `help:"How many campuses, from 5 to 40. Few make large ones. By default there is one for every 15 nodes."`
	Crowd    float64 `default:"13.3" help:"Size of a crowd of newcomers, in percent of the nodes."`
	Loss     float64 `default:"1" help:"Percent of the datagrams that are lost."`
	Seed     uint64  `default:"1" help:"Decides everything that is random."`
	Profile  string  `type:"path" placeholder:"FILE" help:"Write a CPU profile."`
}

func (c *trialCommand) Help() string {
	var lines []string
	for _, t := range trial.All {
		lines = append(lines, fmt.Sprintf("  %-16s %s", t.Name, t.About))
	}
	return strings.Join(lines, "\n")
}

func (c *trialCommand) Validate() error {
	if c.Nodes < 10 || c.Blobs < 2 || c.AlwaysOn < 0 || c.AlwaysOn > 100 {
		return errors.New("give at least 10 --nodes and 2 --blobs, and a percentage for --always-on")
	}
	if c.Copies < 0 || c.Campuses != 0 && (c.Campuses < trial.LeastCampuses || c.Campuses > trial.MostCampuses) {
		return fmt.Errorf("give no negative --copies, and from %d to %d --campuses", trial.LeastCampuses, trial.MostCampuses)
	}
	if c.Loss <= 0 || c.Loss >= 100 {
		return errors.New("give a --loss above 0 and below 100")
	}
	return nil
}

func (c *trialCommand) Run() error { return profiled(c.Profile, c.play) }

func (c *trialCommand) play() error {
	const heapPerNode = 500_000 // with its garbage
	preferHugePages(c.Nodes * heapPerNode)
	for _, t := range trial.All {
		if t.Name == c.Name {
			return t.Run(trial.Config{
				Nodes: c.Nodes, AlwaysOn: c.AlwaysOn / 100, Blobs: c.Blobs, Copies: c.Copies, Campuses: c.Campuses,
				Crowd: c.Crowd / 100, Lost: c.Loss / 100, Seed: c.Seed,
			}, os.Stdout)
		}
	}
	return fmt.Errorf("there is no trial %q; choose one of:\n%s", c.Name, c.Help())
}
