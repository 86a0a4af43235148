// Package bench measures what a node's calls cost, on a network of real processes on loopback. It uses only the program's
// commands and HTTP API, so it can time an older build beside a newer. Data is fresh in each run, and a wrong answer ends the run.
package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// Config sizes the work.
type Config struct {
	Keepers  int
	Sizes    []int         // of blobs
	Span     time.Duration // of each row of gets
	Large    int64         // bytes in the large file
	Files    int           // small ones
	Dir      string        // empty for the temporary folder
	Profiles string        // empty for none
}

// A section is some rows of the table. Each gets a network of its own.
type section struct {
	name string
	run  func(context.Context, *rig) error
}

var sections = []section{
	{"idle", timeIdling}, {"first", timeFirstCalls}, {"blobs", timeBlobs}, {"large", timeLargeFile}, {"small", timeSmallFiles}, {"lecture", timeLectures}, {"pages", timePages},
}

// Sections names what Run can time.
func Sections() (names []string) {
	for _, s := range sections {
		names = append(names, s.name)
	}
	return names
}

// Run times the programs in turn. After an error, the table has what was measured until then.
func Run(ctx context.Context, config Config, programs, only []string, runs int) (*Table, error) {
	table := &Table{programs: programs, cells: map[cell][]float64{}}
	for _, s := range slices.Repeat(sections, runs) {
		if !slices.Contains(only, s.name) {
			continue
		}
		for _, program := range programs {
			r := &rig{Config: config, program: program, table: table}
			if err := r.play(ctx, s); err != nil {
				return table, fmt.Errorf("%s, %s: %w", program, s.name, err)
			}
		}
	}
	return table, nil
}

// Table has a column for each program, with the figure of each of its runs.
type Table struct {
	programs, rows []string
	cells          map[cell][]float64
}

type cell struct{ row, program string }

func (t *Table) add(at cell, figure float64) {
	if !slices.Contains(t.rows, at.row) {
		t.rows = append(t.rows, at.row)
	}
	t.cells[at] = append(t.cells[at], figure)
}

// Print writes it as text.
func (t *Table) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "\t"+strings.Join(t.programs, "\t"))
	for _, row := range t.rows {
		fmt.Fprint(w, row)
		for _, program := range t.programs {
			var runs []string
			for _, figure := range t.cells[cell{row, program}] {
				runs = append(runs, threeDigits(figure))
			}
			fmt.Fprint(w, "\t", strings.Join(runs, ", "))
		}
		fmt.Fprintln(w)
	}
}

func threeDigits(figure float64) string {
	if figure >= 100 {
		return strconv.FormatFloat(figure, 'f', 0, 64)
	}
	return strconv.FormatFloat(figure, 'g', 3, 64)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }
