package capacity

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"driftwood/internal/storage/placement"
)

const (
	// aftermath is how long after an event what moves is put down to it.
	aftermath = 20 * time.Minute
	// getsPerStep make some 30,000 a day, which tell 99.9% from 99.8%.
	getsPerStep = 20
)

// Result is what was measured.
type Result struct {
	Days          []Day // the first is that of warming up
	Lost          int   // sampled blobs with every copy destroyed
	LastCopy      int   // those of which, at some time, all copies but one were
	Live, Keepers int   // at the busiest hour
	Leaving       float64
	CampusHeld    float64 // bytes on the first campus before the event
	Aftermath     float64 // bytes moved in the whole fleet, just after it
}

// Day runs from one busiest hour to the next.
type Day struct {
	Moved, MovedAtNight, Destroyed float64 // bytes
	Stored                         float64 // bytes in all copies, at its end

	Available      float64 // the share of the blobs that have a copy on a running machine, on average
	WorstAvailable float64
	WorstUnder3    float64 // the largest share that had fewer than three such

	MeanFill float64 // of the lab machines' disks, at its end
	Fullest  float64 // of all disks, at any time
	Uneven   float64 // the fullest lab disk over the mean, at worst

	FirstGuess float64 // the share of gets for which one of the four best-ranked keepers has a copy
	BestGuess  float64 // and for which the very best has
}

// record adds one step to the day.
func (d *Day) record(s *storage, moved float64) {
	const share = float64(step) / float64(day)
	if d.Moved += moved; s.fleet.untilMorning() > 0 {
		d.MovedAtNight += moved
	}
	var under3 float64
	for _, blobs := range s.withLive[:placement.SafeCopies] {
		under3 += float64(blobs) / float64(len(s.samples))
	}
	available := 1 - float64(s.withLive[0])/float64(len(s.samples))
	d.Available += available * share
	d.WorstAvailable, d.WorstUnder3 = min(d.WorstAvailable, available), max(d.WorstUnder3, under3)

	var labUsed, labDisks, fullestLab float64
	d.Stored = 0
	for _, m := range s.fleet.stores {
		if m.destroyed {
			continue
		}
		d.Stored, d.Fullest = d.Stored+float64(m.used), max(d.Fullest, m.fill())
		if m.lab {
			labUsed, labDisks, fullestLab = labUsed+float64(m.used), labDisks+float64(m.disk), max(fullestLab, m.fill())
		}
	}
	if labUsed > 0 {
		d.MeanFill = labUsed / labDisks
		d.Uneven = max(d.Uneven, fullestLab/d.MeanFill)
	}

	for range getsPerStep {
		place := s.guess()
		if place >= 0 {
			d.FirstGuess += share / getsPerStep
		}
		if place == 0 {
			d.BestGuess += share / getsPerStep
		}
	}
}

// Total sums up the days after that of warming up.
func (r Result) Total() Day {
	total, days := Day{WorstAvailable: 1}, float64(len(r.Days)-1)
	for _, d := range r.Days[1:] {
		total.Moved += d.Moved
		total.MovedAtNight += d.MovedAtNight
		total.Destroyed += d.Destroyed
		total.Available += d.Available / days
		total.FirstGuess += d.FirstGuess / days
		total.BestGuess += d.BestGuess / days
		total.Stored, total.MeanFill = d.Stored, d.MeanFill
		total.WorstAvailable, total.WorstUnder3 = min(total.WorstAvailable, d.WorstAvailable), max(total.WorstUnder3, d.WorstUnder3)
		total.Fullest, total.Uneven = max(total.Fullest, d.Fullest), max(total.Uneven, d.Uneven)
	}
	return total
}

// Holds reports whether the catalogue was safe, and available 99.9% of the time.
func (r Result) Holds() bool { return r.Lost == 0 && r.Total().Available >= 0.999 }

// Print writes the figures for a person.
func (r Result) Print(w io.Writer) {
	fmt.Fprintf(w, "At the peak: %d live, %d keepers, %.1f%% leaving a minute.\n\n", r.Live, r.Keepers, 100*r.Leaving)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "day\tmoved TB\tat night\tdestroyed\tstored\tavailable\tat worst\tunder 3\tmean disk\tfullest\tover mean\tfirst guess\tits best\t")
	row := func(name any, d Day) {
		fmt.Fprintf(table, "%v\t%.1f\t%.1f\t%.1f\t%.0f\t%.4f%%\t%.3f%%\t%.2f%%\t%.1f%%\t%.1f%%\t%.2f\t%.2f%%\t%.0f%%\t\n",
			name, d.Moved/1e12, d.MovedAtNight/1e12, d.Destroyed/1e12, d.Stored/1e12, 100*d.Available, 100*d.WorstAvailable,
			100*d.WorstUnder3, 100*d.MeanFill, 100*d.Fullest, d.Uneven, 100*d.FirstGuess, 100*d.BestGuess)
	}
	for n, d := range r.Days {
		row(n, d)
	}
	total := r.Total()
	row("from 1", total)
	table.Flush()
	fmt.Fprintf(w, "\n%d sampled blobs were lost, and %d had only one copy left at some time.\n", r.Lost, r.LastCopy)
	if total.Destroyed > 0 {
		fmt.Fprintf(w, "Repair moved %.2f times the bytes on destroyed disks.\n", total.Moved/total.Destroyed)
	}
	if r.CampusHeld > 0 {
		fmt.Fprintf(w, "The first %.0f minutes of day 1 moved %.2f%% of what the first campus held.\n", aftermath.Minutes(), 100*r.Aftermath/r.CampusHeld)
	}
}
