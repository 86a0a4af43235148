package main

import (
	"context"
	"fmt"
	"os"
	"path"

	"github.com/dustin/go-humanize"

	"driftwood/internal/course/fetch"
)

type fetchCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A key, a file's sha256sum or a course's name, and perhaps a path inside."`
	Output string `short:"o" placeholder:"DEST" help:"Where to put it (default: here, under its own name)."`
	courseFlags
}

func (fetchCommand) Help() string {
	return `A file gets its name only once it is whole and verified. After an interruption, run the same command again: it keeps what has arrived. Files in DEST that differ are replaced, and others are left alone.

Examples:

	driftwood fetch algebra-2027
	driftwood fetch algebra-2027/week-1/lecture.mp4 -o ~/Videos/
	driftwood fetch $SHA256SUM -o dataset.tar`
}

func (c fetchCommand) Run(ctx context.Context) error {
	from, err := c.open(ctx, c.Source)
	if err != nil {
		return err
	}
	if c.Output == "" {
		c.Output = path.Base(c.Source)
	}
	bar := newProgressBar("fetch")
	result, err := fetch.Key(ctx, from.library, from.key, from.path, c.Output, bar)
	bar.End()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: run the same command to go on from here", context.Cause(ctx))
	}
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"key": result.Root.Key.String(), "path": result.Path, "size": result.Root.Size, "received": result.Received})
	}
	if bar.Visible() {
		summary := fmt.Sprintf("Fetched %s into %s", humanize.Bytes(uint64(result.Root.Size)), result.Path)
		if reused := result.Root.Size - result.Received; reused > 0 {
			summary += fmt.Sprintf("; %s of it was there already", humanize.Bytes(uint64(reused)))
		}
		fmt.Fprintln(os.Stderr, summary+".")
	}
	return nil
}
