package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"sync"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/course/fetch"
)

type fetchCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A key, a file's sha256sum or a course's name, and perhaps a path inside."`
	Output string `short:"o" placeholder:"DEST" help:"Where to put it (default: here, under its own name)."`
	// KeepRemoved lets one folder gather several editions or keys; there is no gain to measure. It is off because a renamed file is then there twice,
	// and a glob counts it twice. Turn it on to lay one tree over another (journal/decisions/fetch-keeps-receipts.md).
	KeepRemoved bool `help:"Do not remove what an earlier fetch wrote and this edition lacks."`
	courseFlags
}

func (fetchCommand) Help() string {
	return `A file gets its name only once it is whole and verified. After an interruption, run the same command again: it keeps what has arrived.

A new edition replaces the files that differ, and removes those that an earlier fetch wrote and it no longer has. What you made or changed is never lost: it stays, or if its name is needed is kept as NAME.~1~. While a newer edition may be out of reach, it replaces and removes nothing, and exits with 4 if it would have to.

It names each hidden or executable file that it writes, and each that it removes or leaves out. If the disk cannot hold some names, it fetches the rest and exits with 1.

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
	ctx = explainingWaits(ctx)
	from, err := c.open(ctx, c.Source)
	if err != nil {
		return err
	}
	if c.Output == "" {
		c.Output = path.Base(path.Join(from.ref, from.path))
	} else if c.Output, err = withoutDotDot(c.Output); err != nil {
		return err
	}
	bar := &fetchProgress{progressBar: newProgressBar("fetch"), notices: map[fetch.Notice][]string{}}
	options := fetch.Options{Receipts: fetch.UserReceipts(), Edition: from.edition, KeepRemoved: c.KeepRemoved, Patience: c.Retry}
	if from.edition != nil {
		options.Course = from.edition.Name + "@" + from.edition.Publisher
		options.LookUp = func() (client.Edition, error) {
			for _, leftOut := range []fetch.Notice{fetch.TakenDown, fetch.UnfitName, fetch.NameClash} {
				delete(bar.notices, leftOut) // they were of the edition that is given up
			}
			again, err := c.open(ctx, c.Source)
			if err == nil {
				from = again
			}
			return *from.edition, err
		}
	}
	result, err := fetch.Key(ctx, from.library, from.key, from.path, c.Output, bar, options)
	bar.End()
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: run the same command to go on from here", context.Cause(ctx))
	}
	if err != nil {
		return from.doubt(err)
	}
	err = c.report(from, result, bar)
	if err == nil && result.Missing > 0 {
		return fmt.Errorf("the copy is whole but for %d of its names: fetch to another disk, or each of those by itself with `driftwood fetch %s/PATH -o NEW-NAME`", result.Missing, path.Join(from.ref, from.path))
	}
	return err
}

func (c fetchCommand) report(from source, result fetch.Result, bar *fetchProgress) error {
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
		if reused := result.Root.Size - result.Received; reused > 0 && result.Missing == 0 && bar.notices[fetch.TakenDown] == nil {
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
	case fetch.UnfitName:
		p.Printf("driftwood: left out %q: this disk cannot hold that name\n", path)
	case fetch.NameClash:
		p.Printf("driftwood: left out %q: this disk takes it for another name in its folder, as it ignores case or the like\n", path)
	case fetch.Shortened:
		p.Printf("driftwood: writing %q without the dots and spaces at its end, which Windows drops\n", path)
	case fetch.Removed:
		p.Printf("driftwood: removed %q, which this edition lacks\n", path)
	case fetch.Changed:
		p.Printf("driftwood: this edition lacks %q, but it has been changed here, so it is not removed\n", path)
	case fetch.Mixed:
		p.Printf("driftwood: %q also has files from an earlier fetch, which stay: only a course's name shows for sure that two trees are editions of one\n", path)
	case fetch.Stray:
		p.Printf("driftwood: this edition lacks %q, and no record shows whether an earlier one brought it: remove it unless it is yours\n", path)
	case fetch.Unrecorded:
		p.Printf("driftwood: cannot write in %s, so the next edition may leave old files in %q\n", fetch.UserReceipts(), path)
	default:
		p.Printf("driftwood: writing %q, which is %s\n", path, notice)
	}
}
