package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"sync"

	"github.com/dustin/go-humanize"

	"driftwood/internal/course/fetch"
)

type fetchCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A key, a file's sha256sum or a course's name, and perhaps a path inside."`
	Output string `short:"o" placeholder:"DEST" help:"Where to put it (default: here, under its own name)."`
	courseFlags
}

func (fetchCommand) Help() string {
	return `A file gets its name only once it is whole and verified. After an interruption, run the same command again: it keeps what has arrived. Files in DEST that differ are replaced, and others are left alone. One that you made or changed is kept beside its place, as NAME.~1~. It names each hidden or executable file that it writes, and each file that it leaves out because it was taken down.

Examples:

	driftwood fetch algebra-2027
	driftwood fetch algebra-2027/week-1/lecture.mp4 -o ~/Videos/
	driftwood fetch $SHA256SUM -o dataset.tar`
}

func (c fetchCommand) Validate() error {
	if c.Output == "-" {
		return errors.New("fetch cannot write to standard output: name a file, or read /files/ with curl")
	}
	return nil
}

func (c fetchCommand) Run(ctx context.Context) error {
	from, err := c.open(ctx, c.Source)
	if err != nil {
		return err
	}
	if c.Output == "" {
		c.Output = path.Base(path.Clean(c.Source))
	} else if c.Output, err = withoutDotDot(c.Output); err != nil {
		return err
	}
	bar := &fetchProgress{progressBar: newProgressBar("fetch"), notices: map[fetch.Notice][]string{}}
	result, err := fetch.Key(ctx, from.library, from.key, from.path, c.Output, bar)
	bar.End()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: run the same command to go on from here", context.Cause(ctx))
	}
	if err != nil {
		return from.doubt(err)
	}
	if c.JSON {
		report := map[string]any{"key": result.Root.Key.String(), "path": result.Path, "size": result.Root.Size, "received": result.Received}
		if from.edition != nil {
			report["confirmed"] = from.edition.Confirmed
		}
		for notice, paths := range bar.notices {
			report[string(notice)] = paths
		}
		return printJSON(report)
	}
	if bar.Visible() {
		summary := fmt.Sprintf("Fetched %s into %s", humanize.Bytes(uint64(result.Root.Size)), result.Path)
		if reused := result.Root.Size - result.Received; reused > 0 && bar.notices[fetch.TakenDown] == nil {
			summary += fmt.Sprintf("; %s of it was there already", humanize.Bytes(uint64(reused)))
		}
		fmt.Fprintln(os.Stderr, summary+".")
	}
	return nil
}

// fetchProgress also tells the user of the files that are not what one would expect.
type fetchProgress struct {
	*progressBar
	mu      sync.Mutex
	notices map[fetch.Notice][]string
}

func (p *fetchProgress) Notify(notice fetch.Notice, path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notices[notice] = append(p.notices[notice], path)
	switch notice {
	case fetch.Kept:
		p.Printf("driftwood: what was in the place of something fetched is kept as %q\n", path)
	case fetch.TakenDown:
		p.Printf("driftwood: left out %q: it was taken down\n", path)
	default:
		p.Printf("driftwood: writing %q, which is %s\n", path, notice)
	}
}
