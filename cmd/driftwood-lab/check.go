package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"driftwood/internal/lab/check"
	"driftwood/internal/lab/record"
)

type checkCommand struct {
	Paths     []string      `arg:"" help:"Records (or their digests) and marks, or folders that hold them."`
	SVG       string        `help:"Write a plot of the waits and faults to this file."`
	JSON      string        `help:"Write the report to this file as well."`
	Timing    bool          `help:"First show where the time went: the hosts' processors, the stages of a get, the tails and the causes of upkeep."`
	ClockSkew time.Duration `default:"100ms" help:"How far two hosts' clocks may differ."`
}

func (c *checkCommand) Run() error {
	run, err := check.Load(c.Paths...)
	if err != nil {
		return err
	}
	report := run.Judge(c.ClockSkew)
	if c.Timing {
		fmt.Println(report.Timing())
	}
	fmt.Print(report)
	text, err := json.MarshalIndent(report, "", "  ")
	if err := errors.Join(err, writeIfNamed(c.JSON, text), writeIfNamed(c.SVG, []byte(report.SVG()))); err != nil {
		return err
	}
	if len(report.Broken()) > 0 {
		return errBroken
	}
	return nil
}

func writeIfNamed(path string, content []byte) error {
	if path == "" {
		return nil
	}
	return os.WriteFile(path, content, 0o644)
}

type digestCommand struct {
	Record string `arg:"" help:"A host's record."`
	Digest string `arg:"" help:"The file to write. Its name should end in .lab too."`
}

func (c *digestCommand) Run() error { return writeDigest(c.Record, c.Digest) }

type markCommand struct {
	What  string        `arg:"" enum:"${marks}" help:"One of: ${enum}. A power cut needs no mark."`
	Out   string        `required:"" help:"A folder that check will be given."`
	At    float64       `help:"When it began, in Unix seconds. Default: now."`
	For   time.Duration `help:"How long it lasted."`
	Hosts []int         `help:"The hosts that were paused or destroyed, or on one side of a cut."`
}

func (c *markCommand) Run() error {
	m := record.Mark{What: c.What, At: time.Now(), For: c.For, Hosts: c.Hosts}
	if c.At != 0 {
		m.At = time.UnixMilli(int64(c.At * 1000))
	}
	return m.Save(c.Out)
}
