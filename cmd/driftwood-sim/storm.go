package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"driftwood/internal/sim/storm"
)

type stormCommand struct {
	Seed      uint64 `default:"1" help:"The first seed. A seed picks the fleet and its faults."`
	Seeds     int    `default:"1" help:"How many seeds to play. One alone tells its whole story."`
	Threads   int    `help:"Seeds to play at a time, by default one for each core."`
	MaxEvents uint64 `help:"Give a single seed up after so many simulated events."`
	Digests   bool   `help:"With --seeds, print a checksum of the datagrams of each. A change that only moves code leaves them all as they were."`
	Profile   string `type:"path" placeholder:"FILE" help:"Write a CPU profile."`
}

func (c *stormCommand) Validate() error {
	if c.Seeds < 1 || c.Threads < 0 {
		return errors.New("give at least 1 for --seeds and --threads")
	}
	if c.Seeds > 1 && c.MaxEvents > 0 {
		return errors.New("--max-events is for a single seed: leave it out, or --seeds")
	}
	return nil
}

func (c *stormCommand) Run() error { return profiled(c.Profile, c.play) }

func (c *stormCommand) play() error {
	if c.Seeds == 1 {
		return storm.Run(c.Seed, c.MaxEvents, os.Stdout).Err()
	}
	debug.SetGCPercent(800) // a seed's heap is a few megabytes, and collecting it took a third of the time
	summary := storm.Sweep(c.Seed, c.Seeds, cmp.Or(c.Threads, runtime.GOMAXPROCS(0)), os.Stderr)
	if c.Digests {
		summary.PrintDigests(os.Stdout)
	}
	summary.Print(os.Stdout)
	if len(summary.Failures) > 0 {
		return fmt.Errorf("a promise was broken: replay it with `driftwood-sim storm --seed %d`", summary.Failures[0].Seed)
	}
	return nil
}
