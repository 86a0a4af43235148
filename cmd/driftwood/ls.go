package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/internal/course/manifest"
	"driftwood/internal/gateway/files"
)

type lsCommand struct {
	Source string `arg:"" placeholder:"KEY-OR-NAME[/PATH]" help:"A key or a course's name, and perhaps a path inside."`
	// These two list a whole tree. Turn one on to browse it, or to check a copy of it; there is no gain to measure.
	// They are off because they fetch every folder's manifest. See journal/decisions/switches.md.
	Recursive bool `short:"r" help:"List the folders inside too."`
	Sums      bool `help:"List every file as sha256sum does, for sha256sum --check."`
	courseFlags
}

func (lsCommand) Help() string {
	return `With --json, each entry is an object on a line of its own.

Examples:

	driftwood ls algebra-2027
	driftwood ls -r algebra-2027/week-1
	driftwood ls --sums algebra-2027 | (cd algebra-2027 && sha256sum --check)`
}

func (c lsCommand) Run(ctx context.Context) error {
	ctx = explainingWaits(ctx)
	from, err := c.open(ctx, c.Source)
	if err != nil {
		return err
	}
	top, err := from.library.Enter(ctx, from.key)
	if err == nil {
		top, err = from.library.Descend(ctx, top, from.path)
	}
	if err != nil {
		return from.doubt(err)
	}
	if e := from.edition; e != nil && !c.JSON && !c.Sums {
		fmt.Fprintf(os.Stderr, "%s@%s, edition %d of %s\n", e.Name, e.Publisher, e.Number, e.Time.Local().Format(time.DateTime))
	}
	out := bufio.NewWriter(os.Stdout)
	err = c.list(ctx, from, top, out)
	return cmp.Or(err, out.Flush())
}

func (c lsCommand) list(ctx context.Context, from source, top manifest.Entry, out io.Writer) error {
	switch {
	case !top.IsFolder():
		return c.print(out, cmp.Or(top.Name, top.Sum.String()), top)
	case c.Recursive || c.Sums:
		gone := func(path string) { fmt.Fprintf(os.Stderr, "driftwood: left out %q: it was taken down\n", path) }
		return from.library.WalkAround(ctx, top, gone, func(path string, entry manifest.Entry) error {
			if path == "." {
				return nil
			}
			return c.print(out, path, entry)
		})
	}
	entries, err := from.library.List(ctx, top)
	for _, entry := range entries {
		err = cmp.Or(err, c.print(out, entry.Name, entry))
	}
	return err
}

func (c lsCommand) print(out io.Writer, path string, entry manifest.Entry) (err error) {
	switch size := humanize.Bytes(uint64(entry.Size)); {
	case c.JSON:
		entry.Name = path
		err = json.NewEncoder(out).Encode(files.Describe(entry))
	case c.Sums && entry.IsFolder():
	case c.Sums:
		_, err = fmt.Fprintf(out, "%s  %s\n", entry.Sum, path)
	case entry.IsFolder():
		_, err = fmt.Fprintf(out, "%8s  %s/\n", size, path)
	default:
		_, err = fmt.Fprintf(out, "%8s  %s\n", size, path)
	}
	return err
}
