package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/publish"
)

// material is what publish was given: a plan for a path, or else standard input.
type material struct {
	plan    *publish.Plan
	remarks remarks
}

func (c publishCommand) prepare(ctx context.Context) (material, error) {
	if c.Path == "-" {
		return material{}, nil
	}
	plan, err := publish.NewPlan(ctx, c.Path, publish.Selection(c.Hidden))
	if err == nil && c.Name != "" {
		err = plan.KeepName()
	}
	if err != nil {
		return material{}, err
	}
	return material{plan: plan, remarks: remarks{plan.LeftOut, plan.Unportable, plan.Unmatched}}, nil
}

// cameToNothing reports whether it was a folder with no file beneath it, or a file with no bytes. A pipe shows that only once it is read.
func (m material) cameToNothing(root manifest.Entry) bool {
	if m.plan != nil && m.plan.IsFolder() {
		return m.plan.Files == 0
	}
	return root.Size == 0
}

func (m material) send(ctx context.Context, store course.Store, earlier []blob.Key, secret []byte) (publish.Result, error) {
	bar := newProgressBar("publish")
	defer bar.End()
	options := publish.Options{Earlier: earlier, Progress: bar.Advance, Secret: secret}
	if m.plan == nil {
		bar.Begin(0)
		return publish.Stream(ctx, store, "", os.Stdin, options)
	}
	bar.Begin(m.plan.Size)
	return m.plan.Publish(ctx, store, options)
}

// checkUnchanged fails if what was sent is no longer what is on the disk.
func (m material) checkUnchanged(ctx context.Context) error {
	if m.plan == nil {
		return nil
	}
	return m.plan.CheckUnchanged(ctx)
}

// remarks are what a publisher is told before anything is sent.
type remarks struct {
	LeftOut    []publish.Remark `json:"left_out,omitempty"`
	Unportable []publish.Remark `json:"unportable,omitempty"`
	Unmatched  []publish.Remark `json:"unmatched,omitempty"`
}

func (r remarks) print() {
	for _, left := range r.LeftOut {
		if left.Why == publish.WhyHidden {
			left.Why += " (see --hidden)"
		}
		fmt.Fprintf(os.Stderr, "driftwood: left out %q: %s\n", left.Path, left.Why)
	}
	for _, name := range r.Unportable {
		fmt.Fprintf(os.Stderr, "driftwood: warning: some readers cannot fetch %q unless you rename it: %s\n", name.Path, name.Why)
	}
	for _, line := range r.Unmatched {
		fmt.Fprintf(os.Stderr, "driftwood: warning: %q: %s\n", line.Path, line.Why)
	}
}

// list is the whole of a dry run.
func (c publishCommand) list(plan *publish.Plan, said remarks) error {
	if c.JSON {
		return printJSON(struct {
			Files []string `json:"files"`
			Size  int64    `json:"size"`
			remarks
		}{slices.AppendSeq([]string{}, plan.Paths()), plan.Size, said})
	}
	out := bufio.NewWriter(os.Stdout)
	for path := range plan.Paths() {
		fmt.Fprintln(out, path)
	}
	err := out.Flush()
	fmt.Fprintf(os.Stderr, "Would publish %s, %s in all. Nothing was sent.\n", english.Plural(int(plan.Files), "file", ""), humanize.Bytes(uint64(plan.Size)))
	return err
}
