package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/sim/whole"
)

// A spinningFleet is labs whose copies lie on spinning disks, and readers on fast links who never want a blob twice.
type spinningFleet struct {
	*storm
	labs, readers []*whole.Machine
	unread        []*whole.Blob
}

// spinningFleetOf puts the readers on the labs' campuses, where they have homes, or else on others.
func spinningFleetOf(t *testing.T, besideLabs bool) *spinningFleet {
	const labs, campuses = 8, 4
	f := &spinningFleet{storm: story(t, shape{Size: labs, Campuses: campuses, AlwaysOn: 1})}
	f.labs, f.unread = slices.Clone(f.Machines), f.Stock(14_000, 2_000_000)
	each(f.labs, func(m *whole.Machine) { m.Spinning, m.CacheSize = true, 0 })
	for i := range 2 * labs {
		spec := whole.Spec{Campus: campuses + i, Reader: true, Private: true}
		if besideLabs {
			spec.Campus = i % campuses
		}
		m := f.Add(spec, f.labs[:2]...)
		m.LimitDownload(1e9 / 8)
		m.Start()
		f.readers = append(f.readers, m)
	}
	f.Run(20 * time.Second)
	return f
}

// A spell is how some seconds' gets have ended.
type spell struct {
	offered, inTime float64 // a second, for each lab
	p99             time.Duration
	neglected       float64 // the share that was neither in time nor refused promptly
}

// offer makes so many gets a second for each lab, at random times, and returns once the last has been made.
// The spell is for ten seconds later.
func (f *spinningFleet) offer(rate float64, span time.Duration) func() spell {
	const promptly = 400 * time.Millisecond // for two handshakes and two questions across the country
	var waits []time.Duration
	made, refusedPromptly, labs := 0, 0, float64(len(f.labs))
	for left := span; left > 0; made++ {
		gap := time.Duration(f.Rand.ExpFloat64() / rate / labs * float64(time.Second))
		f.Run(gap)
		f.readers[f.Rand.IntN(len(f.readers))].Get(f.unread[0], func(a whole.Answer) {
			if a.Err == nil && a.Wait <= 2*time.Second {
				waits = append(waits, a.Wait)
			} else if a.Err != nil && a.Wait <= promptly {
				refusedPromptly++
			}
		})
		left, f.unread = left-gap, f.unread[1:]
	}
	return func() spell {
		s := spell{offered: float64(made) / labs / span.Seconds(), inTime: float64(len(waits)) / labs / span.Seconds(), p99: time.Hour}
		s.neglected = 1 - float64(len(waits)+refusedPromptly)/float64(made)
		if slices.Sort(waits); made*99/100 < len(waits) {
			s.p99 = waits[made*99/100]
		}
		return s
	}
}

func TestSpinningDisksServeThePeakAndOutlastAFlood(t *testing.T) {
	t.Parallel()
	t.Run("readers elsewhere", func(t *testing.T) { spinningFleetOf(t, false).outlastAFlood(t) })
	t.Run("readers beside the labs", func(t *testing.T) { spinningFleetOf(t, true).outlastAFlood(t) })
}

func (f *spinningFleet) outlastAFlood(t *testing.T) {
	peak, flood := f.offer(10, 20*time.Second), f.offer(45, 20*time.Second)
	f.offer(10, 10*time.Second)
	after := f.offer(10, 20*time.Second)
	f.Run(10 * time.Second)
	t.Logf("%+v, then %+v, then %+v", peak(), flood(), after())
	if s := peak(); s.p99 > 500*time.Millisecond {
		t.Errorf("the peak: %+v", s)
	}
	if s := flood(); s.inTime < 25 || s.neglected > 0.05 {
		t.Errorf("the flood: %+v", s)
	}
	if s := after(); s.p99 > 500*time.Millisecond {
		t.Errorf("ten seconds after it: %+v", s)
	}
}
