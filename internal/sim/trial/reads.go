package trial

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

const (
	// A laptop's link, in bytes a second, and the part of a link that headers leave to bodies.
	laptopLink, payloadShare = 100e6 / 8, 0.95
	smallBlobSize            = 1000
	// mostOverFloor, mostCrossings and mostOverMean are the targets for a first read, a class, and a home's load.
	mostOverFloor, mostCrossings, mostOverMean = 1.25, 1.15, 3
)

// equip gives a machine a cache, and takes the headers off its link.
func equip(m *whole.Machine) {
	const laptopCache, labCache = 50, 50_000
	rate := int64(laptopLink * payloadShare)
	m.CacheSize = laptopCache
	if m.AlwaysOn {
		m.CacheSize, rate = labCache, 10*rate
	}
	m.LimitUpload(rate)
	m.LimitDownload(rate)
}

// assembleForStudents leaves the upkeep of starting and of stocking to the other trials.
func (f *fleet) assembleForStudents() {
	f.begin("assembly").unlimited = true
	f.prepare, f.Config.Blobs = equip, 0
	f.leastCampuses = 8 // or every blob would have a copy on each
	f.assemble()
}

func isStudent(m *whole.Machine) bool { return m.Serving() && !m.AlwaysOn }

// A library is blobs of one size, and how far each campus has got through them. Each begins at another place.
type library struct {
	blobs []*whole.Blob
	read  [campuses]int
}

func (l *library) at(campus, i int) *whole.Blob {
	return l.blobs[(campus*len(l.blobs)/campuses+i)%len(l.blobs)]
}

func (l *library) fresh(campus int) *whole.Blob {
	l.read[campus]++
	return l.at(campus, l.read[campus]-1)
}

// study has students make first reads, one at a time each. Half are of blobs that are new to their campus.
func (f *fleet) study(d time.Duration, l *library) (all, fresh *tally) {
	all, fresh = new(tally), new(tally)
	busy := map[*whole.Machine]bool{}
	f.repeat(d, getsPerNode*float64(f.Nodes), func() {
		m := f.Pick(func(m *whole.Machine) bool { return isStudent(m) && !busy[m] })
		if m == nil {
			return
		}
		read := l.read[m.Campus]
		b := l.at(m.Campus, f.Rand.IntN(max(1, read)))
		isNew := read == 0 || m.Has(b) || f.Chance(0.5)
		if isNew {
			b = l.fresh(m.Campus)
		}
		busy[m] = true
		m.Get(b, func(a whole.Answer) {
			delete(busy, m)
			all.expect(nil)(a)
			if isNew {
				fresh.expect(nil)(a)
			}
		})
	})
	f.Run(d + inTime)
	return all, fresh
}

// firstReads is the main job, under churn.
func (f *fleet) firstReads() {
	const warming, measuring, classes = 2 * time.Minute, 30 * time.Second, 20
	f.assembleForStudents()
	perSecond := getsPerNode * float64(f.Nodes) / float64(f.campuses())
	small := &library{blobs: f.Stock(int(perSecond*(warming+measuring).Seconds()), smallBlobSize)}
	f.Run(phaseTime / 2)
	large := &library{blobs: f.Stock(int(perSecond*measuring.Seconds())+classes, usualBlobSize)}
	f.Run(phaseTime / 2)
	f.churn()
	cold, _ := f.study(warming, small)
	f.say("  1 kB, from a restart of every lab on: %v", cold)
	f.begin("students read")
	f.priceSmallReads(measuring, small)
	f.timeLargeReads(measuring, large)
	f.countClassCrossings(classes, large)
	f.timeNewcomers(small)
}

func (f *fleet) priceSmallReads(d time.Duration, l *library) {
	const mostDatagrams, mostHandshakes = 8, 1
	before := f.Profile
	all, fresh := f.study(d, l)
	var datagrams, handshakes float64
	for _, cause := range []whole.Cause{whole.Lookups, whole.Asks, whole.QuorumReads} {
		datagrams += float64(f.Profile[cause].Datagrams-before[cause].Datagrams) / float64(len(all.waits))
		handshakes += float64(f.Profile[cause].SessionEnds-before[cause].SessionEnds) / float64(2*len(all.waits))
	}
	f.say("  1 kB: %v\n    new to the campus: %v", all, fresh)
	f.judge(datagrams <= mostDatagrams && handshakes <= mostHandshakes, "a get of 1 kB costs at most %d datagrams and %d handshake: %.1f and %.2f", mostDatagrams, mostHandshakes, datagrams, handshakes)
}

// floor is a percentile of the round trips between campuses, plus a usual blob's time on a laptop's link.
func (f *fleet) floor(percentile int) time.Duration {
	var trips tally
	for a := range f.campuses() {
		for b := range a {
			trips.waits = append(trips.waits, whole.RoundTrip(a, b))
		}
	}
	return trips.percentile(percentile) + usualBlobSize*time.Second/laptopLink
}

func (f *fleet) timeLargeReads(d time.Duration, l *library) {
	all, fresh := f.study(d, l)
	f.say("  2 MB, whose floor is %v at p50 and %v at p99: %v\n    new to the campus: %v", f.floor(50), f.floor(99), all, fresh)
	for _, percentile := range []int{50, 99} {
		times := float64(all.percentile(percentile)) / float64(f.floor(percentile))
		f.measure(times <= mostOverFloor, figure{timesTheFloor, "students read", times}, "first reads are within %g times the floor at p%d: %.2f", mostOverFloor, percentile, times)
	}
	worst := 0.0
	for campus := range f.campuses() {
		var sum, most int64
		labs := f.Select(func(m *whole.Machine) bool { return m.AlwaysOn && m.Campus == campus })
		for _, m := range labs {
			sum, most = sum+m.BodyBytesNear, max(most, m.BodyBytesNear)
		}
		worst = max(worst, float64(most)*float64(len(labs))/float64(max(1, sum)))
	}
	f.judge(worst <= mostOverMean, "no lab sends its campus over %d times the mean of that campus's labs: %.2f", mostOverMean, worst)
}

// openTogether has students open one blob, each at its own moment of the next second.
func (f *fleet) openTogether(students []*whole.Machine, b *whole.Blob, t *tally) {
	for _, m := range students {
		f.After(f.Between(0, time.Second), func() {
			if m.Serving() {
				m.Get(b, t.expect(nil))
			}
		})
	}
}

func (f *fleet) studentsOf(campus int) []*whole.Machine {
	return f.Select(func(m *whole.Machine) bool { return isStudent(m) && m.Campus == campus })
}

// crossings counts how often a usual blob enters a campus over the next d, with its headers.
func (f *fleet) crossings(campus int, d time.Duration) float64 {
	before := f.BodyBytesInto(campus)
	f.Run(d)
	return float64(f.BodyBytesInto(campus)-before) / payloadShare / usualBlobSize
}

func isOffCampus(b *whole.Blob, campus int) bool {
	return !slices.ContainsFunc(b.Holders(), func(m *whole.Machine) bool { return m.Campus == campus })
}

func (f *fleet) countClassCrossings(classes int, l *library) {
	const classSize = 50
	var gets tally
	var crossings, mustCross float64
	for class := range classes {
		campus := class % f.campuses()
		students, b := f.studentsOf(campus), l.fresh(campus)
		f.openTogether(students[:min(classSize, len(students))], b, &gets)
		crossings += f.crossings(campus, inTime)
		if isOffCampus(b, campus) {
			mustCross++
		}
	}
	f.say("  classes: %v", &gets)
	f.judge(crossings <= mostCrossings*mustCross, "a class's blob crosses at most %g times: %.2f", mostCrossings, crossings/max(1, mustCross))
}

// timeNewcomers compares a laptop's first get, at the moment that it is ready, with one that it makes later.
func (f *fleet) timeNewcomers(l *library) {
	const newcomers, later, mostExtra = 100, 10 * time.Second, 100 * time.Millisecond
	var first, second tally
	homeless := 0
	for range min(newcomers, f.Nodes/4) {
		f.newcomer(false)
		m := f.Machines[len(f.Machines)-1]
		get := func(t *tally) {
			if m.Serving() {
				m.Get(l.fresh(m.Campus), t.expect(nil))
			}
		}
		for began := f.Now(); !m.Serving() && f.Now()-began < lastAnswer; {
			f.Run(time.Millisecond)
		}
		if m.Serving() && len(m.Process.Overlay.Homes(0)) == 0 {
			homeless++
		}
		get(&first)
		f.After(later, func() { get(&second) })
	}
	f.Run(lastAnswer)
	f.say("  a newcomer's first get of 1 kB: %v; %d knew no home\n    its next: %v", &first, homeless, &second)
	extra := first.percentile(50) - second.percentile(50)
	f.judge(extra <= mostExtra, "a newcomer's first get takes at most %v longer than its next, at the median: %d ms", mostExtra, extra.Milliseconds())
}
