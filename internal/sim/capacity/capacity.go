// Package capacity simulates days in the life of a whole consortium's storage, to see whether a
// catalogue fits a fleet and survives it.
//
// Who is stable, who keeps and who holds is decided by the shipped package placement. What each keeper
// fetches, sheds and deletes, and when, is decided by the shipped package repair. The rest is a model, so
// that days take minutes: a sample of keys stands for the catalogue, views are exact but a step late, and
// there are no messages (process.go). Package whole runs those too, on fewer nodes; a test compares the two.
package capacity

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// step is how often machines come and go, and so also how late a departure is noticed. A node takes seconds.
const step = time.Minute

// Config is a fleet, a catalogue, and what befalls them.
type Config struct {
	Nodes      int     // live at the daily peak
	LabShare   float64 // of them
	LabDisk    float64 // bytes
	LaptopDisk float64
	Catalogue  float64 // bytes, of one copy of everything
	Sample     int     // blobs that stand for it
	Days       int     // measured, after one of warming up
	Event      Event
	Seed       uint64
}

// Event befalls the fleet at the busiest hour of the first measured day.
type Event string

const (
	Nothing    Event = "none"
	CampusHour Event = "campus-hour" // the campus with a fifth of the nodes is away for an hour
	CampusLost Event = "campus-lost" // it is destroyed, and not replaced
	Crowd      Event = "crowd"       // 8,000 laptops per 60,000 join in a minute
)

// Consortium is the size that Driftwood is built for.
var Consortium = Config{
	Nodes: 60_000, LabShare: 0.1, LabDisk: 1e12, LaptopDisk: 50e9,
	Catalogue: 400e12, Sample: 1 << 17, Days: 3, Event: Nothing, Seed: 1,
}

// Result is what was measured.
type Result struct {
	Available      float64 // the share of blobs with a live copy, averaged over time
	WorstAvailable float64
	WorstUnder3    float64 // the largest share of blobs that had fewer than three live copies
	Lost           int     // sampled blobs with every copy destroyed
	RepairPerDay   float64 // bytes
	RepairAcross   float64 // the share of them that had no source on the same campus
	ReadsAcross    float64 // the share of first reads that would find no copy on the reader's campus
	MeanDisk       float64 // bytes on a lab machine, at the end
	FullestDisk    float64
	Shedding       int // keepers, at the end
	Keepers, Live  int // at the daily peak
	LeavingPerMin  float64
}

// Holds reports whether the catalogue was safe, and available 99.99% of the time.
func (r Result) Holds() bool { return r.Lost == 0 && r.Available >= 0.9999 }

// Print writes the figures for a person.
func (r Result) Print(w io.Writer) {
	fmt.Fprintf(w, "at the peak:  %d live, %d keepers, %.1f%% leaving a minute\n", r.Live, r.Keepers, 100*r.LeavingPerMin)
	fmt.Fprintf(w, "available:    %.4f%% (worst minute %.4f%%); under three live copies %.3f%% at worst; %d sampled blobs lost\n",
		100*r.Available, 100*r.WorstAvailable, 100*r.WorstUnder3, r.Lost)
	fmt.Fprintf(w, "repair:       %.0f TB a day, %.0f%% of it across campuses\n", r.RepairPerDay/1e12, 100*r.RepairAcross)
	fmt.Fprintf(w, "first reads:  %.0f%% across campuses\n", 100*r.ReadsAcross)
	fmt.Fprintf(w, "lab disks:    %.0f GB on average, %.0f GB at most; %d keepers shed keys\n", r.MeanDisk/1e9, r.FullestDisk/1e9, r.Shedding)
}

// Run simulates one configuration.
func Run(config Config) Result {
	f := newFleet(config, rand.New(rand.NewPCG(config.Seed, 0)))
	f.chooseRoles(true)
	s := newStorage(f, int64(config.Catalogue)/int64(config.Sample))
	s.fill(config.Sample)
	const warmUp = 24 * time.Hour
	result, steps := Result{WorstAvailable: 1}, 0.0
	for ; f.now < warmUp+time.Duration(config.Days)*24*time.Hour; f.now += step {
		if f.now == warmUp {
			s.repaired, s.repairedAcross = 0, 0
		}
		s.review()
		if f.now == warmUp+peakHour {
			result.Keepers, result.Live, result.ReadsAcross = len(f.view.List), f.live, s.readsAcross()
			result.LeavingPerMin = float64(f.left) / float64(f.live)
			f.befall(config.Event)
		}
		f.advance()
		s.work()
		f.chooseRoles(false)
		if f.now >= warmUp {
			available, under3 := s.shares()
			result.Available += available
			result.WorstAvailable, result.WorstUnder3 = min(result.WorstAvailable, available), max(result.WorstUnder3, under3)
			steps++
		}
	}
	result.Available /= steps
	result.RepairPerDay = float64(s.repaired) * float64(s.weight) / float64(config.Days)
	result.RepairAcross = float64(s.repairedAcross) / float64(max(s.repaired, 1))
	s.sumUp(&result)
	return result
}
