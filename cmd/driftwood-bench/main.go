// Driftwood-bench times a node's calls on real processes, and checks every answer. See docs/performance.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"driftwood/internal/bench"
)

type size int

func (s *size) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	*s = size(bytes)
	return err
}

func main() {
	var flags struct {
		Programs []string      `arg:"" type:"existingfile" help:"Builds of driftwood. Several are timed in turn."`
		Only     []string      `default:"${sections}" enum:"${sections}" help:"Some of ${enum}."`
		Runs     int           `default:"1" help:"How often to time each program."`
		Keepers  int           `default:"6" help:"Lab machines, on three campuses."`
		Sizes    []size        `default:"1KiB,2MiB" help:"Of the blobs."`
		Span     time.Duration `default:"3s" help:"How long each row of gets lasts."`
		Large    size          `default:"512MiB" help:"The large file."`
		Files    int           `default:"5000" help:"How many small files."`
		Dir      string        `type:"existingdir" help:"Where the nodes keep their data (default: the temporary folder)."`
		Profiles string        `type:"existingdir" help:"Where to write the nodes' CPU profiles of each row of puts and gets."`
	}
	parser := kong.Parse(&flags, kong.Vars{"sections": strings.Join(bench.Sections(), ",")},
		kong.Description("Times a node's calls on a network of processes on loopback. It needs Linux."))
	if flags.Keepers < 3 || flags.Files < 1 || flags.Large < 4<<20 {
		parser.Fatalf("give at least three keepers, one small file, and a large file of 4 MiB")
	}
	config := bench.Config{Keepers: flags.Keepers, Span: flags.Span, Large: int64(flags.Large), Files: flags.Files, Dir: flags.Dir, Profiles: flags.Profiles}
	for _, s := range flags.Sizes {
		if s < 16 || s > 64<<20 {
			parser.Fatalf("give sizes from 16 bytes to 64 MiB")
		}
		config.Sizes = append(config.Sizes, int(s))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	table, err := bench.Run(ctx, config, flags.Programs, flags.Only, flags.Runs)
	table.Print(os.Stdout)
	parser.FatalIfErrorf(err)
}
