// Package capacity simulates days in the life of a whole consortium's storage, to see whether a
// catalogue fits a fleet and survives it.
//
// Who is stable, who keeps, when a copy is needed and where it goes is decided by the shipped package
// placement. The rest is a model, so that days take minutes: a sample of keys stands for the catalogue,
// views are exact but a step late, there are no messages, and a copy is a flow of bytes over two links.
package capacity

import (
	"math/rand/v2"
	"time"
)

const (
	// step is how often machines come and go, and so also how late that is noticed. A node takes seconds.
	step = time.Minute
	day  = 24 * time.Hour
)

// Config is a fleet, a catalogue, and what befalls them.
type Config struct {
	Nodes     int     // live at the daily peak
	LabShare  float64 // of them
	Campuses  int     // the first has a fifth of the nodes
	LabDisk   float64 // bytes, on average
	Unequal   bool    // lab disks are from a quarter of that to twice as much
	Nights    bool    // every other campus, and so the first, is off for 13 hours a night
	Calm      bool    // no machine is destroyed, and no lab machine is away, except by Nights and Event
	Catalogue float64 // bytes, of one copy of everything
	Sample    int     // blobs that stand for it
	Days      int     // after one of warming up
	Event     Event
	Seed      uint64
}

// Event befalls the fleet at the busiest hour, as the day of warming up ends.
type Event string

const (
	Nothing       Event = "none"
	CampusMinutes Event = "campus-minutes" // the first campus is away for ten minutes
	CampusHour    Event = "campus-hour"    // it is away for an hour
	CampusLost    Event = "campus-lost"    // it is destroyed, and not replaced
	Crowd         Event = "crowd"          // 8,000 laptops per 60,000 join in a minute
)

// Consortium is the size that Driftwood is built for. Its sample puts some 1,400 blobs on a disk.
var Consortium = Config{
	Nodes: 60_000, LabShare: 0.1, Campuses: 40, LabDisk: 1e12,
	Catalogue: 400e12, Sample: 1 << 21, Days: 3, Event: Nothing, Seed: 1,
}

// Run simulates one configuration.
func Run(config Config) (r Result) {
	f := newFleet(config, rand.New(rand.NewPCG(config.Seed, 0)))
	s := newStorage(f, rand.New(rand.NewPCG(config.Seed, 1)))
	for n := range 1 + config.Days {
		if n == 1 {
			r.Live, r.Keepers, r.Leaving = f.live, len(f.view.List), float64(f.left)/float64(f.live)
			r.CampusHeld = s.heldOn(firstCampus)
			f.befall(config.Event)
		}
		d := Day{WorstAvailable: 1}
		for elapsed := time.Duration(0); elapsed < day; elapsed += step {
			f.advance()
			moved := s.repair()
			d.Destroyed += s.notice()
			d.record(s, moved)
			if n == 1 && elapsed < aftermath {
				r.Aftermath += moved
			}
		}
		r.Days = append(r.Days, d)
	}
	r.Lost, r.LastCopy = s.losses()
	return r
}
