package scenario

import (
	"math"
	"math/rand/v2"
	"time"
)

// Lesson is how long the readers of a class take to open one blob. The class then turns to another.
const Lesson = 10 * time.Second

// A Wish is what a get asks for, before it is known which node will ask.
type Wish struct {
	Blob
	due  time.Duration
	seat uint32 // chooses the class, or is zero for a get outside any
}

// Choose draws a get that is due at t.
func (s *Scenario) Choose(r *rand.Rand, t time.Duration) Wish {
	load := s.Phases[s.PhaseAt(t)].Load
	settled, all := s.Due(t-raceWindow), s.Due(t)
	switch u := r.Float64(); {
	case u < load.AbsentShare || settled == 0:
		return Wish{Blob: -1 - Blob(r.Int32())}
	case u < load.AbsentShare+load.RecentShare && all > settled:
		return Wish{Blob: settled + Blob(r.Int64N(int64(all-settled)))}
	case u >= 1-load.ClassShare:
		return Wish{due: t, seat: max(1, r.Uint32())}
	}
	return Wish{Blob: zipf(r.Float64(), load.Zipf, settled)}
}

// BlobFor returns what a reader on a campus asks for. Each class draws its blobs evenly from all that exist, so no
// other campus is likely to want the same, and the classes' lessons begin at different moments.
func (s *Scenario) BlobFor(w Wish, campus int) Blob {
	if w.seat == 0 {
		return w.Blob
	}
	load := s.Phases[s.PhaseAt(w.due)].Load
	reads := s.campusSize(campus) * load.Gets * load.ClassShare * Lesson.Seconds()
	classes := max(1, uint32(math.Round(reads/float64(load.ClassSize))))
	class := w.seat % classes
	offset := Lesson * time.Duration(class) / time.Duration(classes)
	lesson := (w.due + offset) / Lesson
	existing := s.Due(lesson*Lesson - offset - raceWindow)
	r := rand.New(rand.NewPCG(s.Seed, uint64(campus)<<48|uint64(class)<<24|uint64(lesson)))
	return Blob(r.Int64N(max(1, int64(existing))))
}

func (s *Scenario) campusSize(campus int) float64 {
	f := s.Fleet
	switch {
	case f.LargestCampusShare == 0 || f.Campuses == 1:
		return float64(f.Nodes) / float64(f.Campuses)
	case campus == 0:
		return f.LargestCampusShare * float64(f.Nodes)
	}
	return (1 - f.LargestCampusShare) * float64(f.Nodes) / float64(f.Campuses-1)
}
