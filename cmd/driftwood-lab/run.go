package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"driftwood/internal/lab/drive"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/scenario"
)

// firstPort is far below the ports that systems hand out by themselves.
const firstPort = "2000"

type runCommand struct {
	Scenario  string   `arg:"" help:"A scenario's file, or one of: ${scenarios}."`
	Out       string   `required:"" help:"Folder for the record."`
	Data      string   `required:"" help:"Folder for the nodes' credentials, disks and logs."`
	Driftwood string   `default:"driftwood" help:"The program under test."`
	Nodes     int      `help:"Nodes on all hosts together, in place of the scenario's."`
	Seed      uint64   `help:"In place of the scenario's."`
	Load      float64  `default:"1" help:"Multiplies the rate of gets in every phase."`
	NodeArg   []string `sep:"none" help:"An argument for every node, as --node-arg=--cache-size=8MiB."`
	NodeEnv   []string `sep:"none" help:"A variable for every node, as GOMAXPROCS=2."`
	Samples   int      `default:"1" help:"Save the counters and profiles of this many lab machines, and as many laptops."`
	// Nice keeps an overloaded run from measuring the lab itself (journal/decisions/cost.md). Its gain was not measured apart from other changes.
	// It is off because real nodes do not run so. Turn it on when the nodes will fill the machine.
	Nice bool `help:"Run the nodes under nice, so that a busy machine still sends and times their load."`

	// Dense lets a host carry hundreds of nodes, since idle threads and separate wake-ups would take most of it (journal/decisions/cost.md).
	// It is off because real nodes do not run so. Turn it on for more than about 20 nodes a core.
	Dense bool `help:"For hundreds of nodes on a host: --nice, one thread for each node, and timers that may be a millisecond late."`

	Gather    string   `group:"Many hosts" help:"At the end leave this host's digest in this folder, and on every twentieth host the profiles. A file named done comes last."`
	Hosts     []string `group:"Many hosts" default:"127.0.0.1" help:"Every host, as NAME or NAME:FIRST-PORT. Each node that ever starts takes two ports."`
	Host      int      `group:"Many hosts" help:"Which of them this is, from 0."`
	Start     int64    `group:"Many hosts" help:"When the run starts, in Unix seconds. Default: now."`
	Authority string   `group:"Many hosts" help:"This host's copy of one authority folder, which has not founded its network. Default: a new one."`
}

func (c *runCommand) Run() error {
	config, err := c.config()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err = drive.Run(ctx, config)
	if c.Gather != "" { // a run that was cut short has something to show too
		err = errors.Join(err, gather(c.Out, c.Gather, c.Host))
	}
	return err
}

func (c *runCommand) config() (config drive.Config, err error) {
	config = drive.Config{Start: time.Unix(c.Start, 0), Host: c.Host, Out: c.Out, Samples: c.Samples}
	switch {
	case c.Host < 0 || c.Host >= len(c.Hosts):
		return config, fmt.Errorf("--host is from 0 to %d", len(c.Hosts)-1)
	case len(c.Hosts) > 1 && (c.Start == 0 || c.Authority == ""):
		return config, errors.New("many hosts need the same --start, and copies of one --authority")
	case c.Gather != "" && filepath.Clean(c.Gather) == filepath.Clean(c.Out):
		return config, errors.New("--gather needs another folder than --out, or the digest would replace the record")
	case c.Start == 0:
		config.Start = time.Now().Add(time.Second).Truncate(time.Second)
	}
	if config.Scenario, err = c.scenario(); err != nil {
		return config, err
	}
	if config.Hosts, err = resolve(c.Hosts); err != nil {
		return config, err
	}
	config.Fleet = fleet.Config{Program: c.Driftwood, Dir: c.Data, Args: c.NodeArg, Env: c.NodeEnv, Nice: c.Nice || c.Dense, Dense: c.Dense}
	config.Fleet.Authority, err = c.authority()
	return config, err
}

func (c *runCommand) scenario() (*scenario.Scenario, error) {
	s, err := scenario.Open(c.Scenario)
	if err != nil {
		return nil, err
	}
	if c.Nodes != 0 {
		s.Fleet.Nodes = c.Nodes
	}
	if c.Seed != 0 {
		s.Seed = c.Seed
	}
	for i := range s.Phases {
		s.Phases[i].Load.Gets *= c.Load
	}
	if s.Fleet.Nodes < len(c.Hosts) {
		return nil, errors.New("there are more hosts than nodes")
	}
	return s, s.Validate()
}

// authority returns the folder that issues credentials, and makes one if none was named.
func (c *runCommand) authority() (string, error) {
	if c.Authority != "" {
		return c.Authority, nil
	}
	dir := filepath.Join(c.Data, "authority")
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	if err := os.MkdirAll(c.Data, 0o755); err != nil {
		return "", err
	}
	if out, err := exec.Command(c.Driftwood, "authority", "init", dir).CombinedOutput(); err != nil {
		return "", fmt.Errorf("authority init: %w: %s", err, out)
	}
	return dir, nil
}

func resolve(hosts []string) ([]netip.AddrPort, error) {
	var all []netip.AddrPort
	for _, host := range hosts {
		if !strings.Contains(host, ":") {
			host = net.JoinHostPort(host, firstPort)
		}
		addr, err := net.ResolveUDPAddr("udp4", host)
		if err != nil {
			return nil, err
		}
		all = append(all, netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port()))
	}
	return all, nil
}
