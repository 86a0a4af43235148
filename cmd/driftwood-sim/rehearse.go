package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"driftwood/internal/lab/scenario"
	"driftwood/internal/sim/rehearsal"
	"driftwood/internal/sim/whole"
)

type rehearseCommand struct {
	Scenario string  `arg:"" help:"The name or the file of one of driftwood-lab's scenarios."`
	Nodes    int     `help:"Size of the fleet, in place of the scenario's."`
	Seed     uint64  `help:"In place of the scenario's."`
	Loss     float64 `default:"0.1" help:"Percent of datagrams lost."`
	Profile  string  `type:"path" placeholder:"FILE" help:"Write a CPU profile."`
}

func (c *rehearseCommand) Run() error { return profiled(c.Profile, c.play) }

func (c *rehearseCommand) play() error {
	s, err := scenario.Open(c.Scenario)
	if err != nil {
		return err
	}
	s.Fleet.Nodes, s.Seed = cmp.Or(c.Nodes, s.Fleet.Nodes), cmp.Or(c.Seed, s.Seed)
	if err := s.Validate(); err != nil {
		return err
	}
	report, err := rehearsal.Play(s, whole.Weather{Loss: c.Loss / 100, Jitter: 2 * time.Millisecond})
	if err != nil {
		return err
	}
	fmt.Print(report)
	if len(report.Broken()) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}
