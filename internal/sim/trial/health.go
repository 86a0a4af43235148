package trial

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/health"
	"driftwood/internal/storage/partition"
)

// mostForHealth is what any number of askers may cost one machine, in bytes a second.
const mostForHealth = 5000

func (f *fleet) health() {
	f.assembleStocked()
	f.judgeHealth("in the calm")
	f.priceHealth()
	f.judgeHealthUnderPuts()

	f.begin("a campus is off")
	off := f.Select(func(m *whole.Machine) bool { return m.Campus == 1 })
	for _, m := range off {
		m.Kill()
	}
	f.judgeHealth("with a campus off")
	for _, m := range off {
		m.Start()
	}
	f.Run(time.Minute)

	f.begin("a blob is lost")
	holders := slices.Clone(f.stored[0].Holders())
	for _, m := range holders {
		m.Kill()
	}
	f.judgeHealth("with a blob's holders off")
	for _, m := range holders {
		m.Wipe()
		m.Start()
	}
	f.judgeHealth("with them wiped")
	f.judgeNames()
}

// judgeNames lists the lost blobs as the operator would, and as any other member might try to.
func (f *fleet) judgeNames() {
	m := f.Pick((*whole.Machine).Serving)
	page := func(first ring.ID, warrant []byte) health.Losses {
		return ask(f, m, func(now peer.Time, done func(peer.Time, health.Losses)) {
			m.Process.Storage.Health.Lost(now, ring.Arc{First: first, Last: ring.Whole.Last}, warrant, done)
		})
	}
	var named, lost []health.Loss
	for _, b := range f.stored {
		if len(b.Holders()) == 0 {
			lost = append(lost, health.Loss{Key: b.Key})
		}
	}
	slices.SortFunc(lost, func(a, b health.Loss) int { return a.Key.Compare(b.Key) })
	var found health.Losses
	for next, calls := ring.ID(0), 0; !(found.OK && found.Last == ring.Whole.Last) && calls < 2*f.Nodes; calls++ {
		if found = page(next, m.Warrant()); found.OK {
			named, next = append(named, found.Losses...), found.Last+1
		}
	}
	f.judge(len(lost) > 0 && slices.Equal(named, lost), "the operator is told %d keys, and %d are lost", len(named), len(lost))
	anothers := f.Pick(func(other *whole.Machine) bool { return other != m }).Warrant()
	f.require(len(page(f.stored[0].Key.Position(), anothers).Losses) == 0, "nobody else is told any")
}

// assembleStocked puts a few of the blobs, and lays the rest on the disks.
func (f *fleet) assembleStocked() {
	const mostPut = 2000
	rest := max(0, f.Config.Blobs-mostPut)
	f.Config.Blobs, f.blobSize = f.Config.Blobs-rest, 2000
	f.assemble()
	if rest > 0 {
		f.begin("stocking")
		f.stored = append(f.stored, f.Stock(rest, f.blobSize)...)
	}
	f.Run(time.Minute)
	f.begin("calm")
}

// ask makes a call on a running node, and lets time pass until it has answered.
func ask[T any](f *fleet, m *whole.Machine, call func(peer.Time, func(peer.Time, T))) (answer T) {
	answered := false
	m.Ask(func(now peer.Time) { call(now, func(_ peer.Time, a T) { answer, answered = a, true }) })
	for end := f.Now() + lastAnswer; !answered && f.Now() < end && f.Broken == nil; {
		f.Run(20 * time.Millisecond)
	}
	return answer
}

// judgeHealth asks one node after another, until the answer is true of the disks.
func (f *fleet) judgeHealth(when string) {
	began := f.Now()
	for {
		m, asked := f.Pick((*whole.Machine).Serving), f.Now()
		sum := ask(f, m, m.Process.Storage.Health.Fleet)
		said, truth := pictureOf(sum), f.picture()
		if took := f.Now() - began; said == truth || took > time.Minute || f.Broken != nil {
			f.judge(said == truth && took <= time.Minute, "%s, health says after %.0f s, in a call of %.1f s: %v; the truth is %v", when, took.Seconds(), (f.Now() - asked).Seconds(), said, truth)
			return
		}
		f.Run(2 * time.Second)
	}
}

// judgeHealthUnderPuts looks for false alarms. Every put under way is a blob with too few copies, or with no record.
func (f *fleet) judgeHealthUnderPuts() {
	f.begin("puts")
	stop := f.Poisson(10, func() {
		b := f.NewBlob(usualBlobSize)
		f.stored = append(f.stored, b)
		f.Pick((*whole.Machine).Serving).Put(b, func(whole.Answer) {})
	})
	var alarms int64
	for end := f.Now() + 45*time.Second; f.Now() < end && f.Broken == nil; f.Run(5 * time.Second) {
		m := f.Pick((*whole.Machine).Serving)
		b := ask(f, m, m.Process.Storage.Health.Fleet).Blobs
		alarms = max(alarms, b.None+b.One+b.Two+b.Unsure)
	}
	stop()
	f.judge(alarms == 0, "under puts it finds fault with %d blobs", alarms)
	f.Run(lastAnswer)
}

// A picture is the part of a sum that the world can check.
type picture struct {
	byCopies                           [4]int64
	awaited, keepers, down, partitions int64
}

func (p picture) String() string {
	return fmt.Sprintf("blobs by copies %v, %d awaited, %d keepers, %d down, %d partitions", p.byCopies, p.awaited, p.keepers, p.down, p.partitions)
}

func pictureOf(sum health.Sum) picture {
	p := picture{byCopies: [...]int64{sum.Blobs.None, sum.Blobs.One, sum.Blobs.Two, sum.Blobs.More}, awaited: sum.Blobs.Awaited, partitions: sum.Partitions}
	for _, c := range sum.Campuses {
		p.keepers, p.down = p.keepers+c.Keepers, p.down+c.Down.Count
	}
	return p
}

func (f *fleet) picture() picture {
	down := f.Select(func(m *whole.Machine) bool { return m.AlwaysOn && !m.Running() })
	p := picture{keepers: int64(len(f.Keepers())), down: int64(len(down)), partitions: int64(partition.Everything.Len())}
	for _, b := range f.stored {
		p.byCopies[min(copiesBeside(b, nil), len(p.byCopies)-1)]++
		if copiesBeside(b, nil) == 0 && len(b.Holders()) > 0 {
			p.awaited++
		}
	}
	return p
}

// copiesBeside counts a blob's copies on the running machines, but for some.
func copiesBeside(b *whole.Blob, some []*whole.Machine) (copies int) {
	for _, m := range b.Holders() {
		if m.Running() && !slices.Contains(some, m) {
			copies++
		}
	}
	return copies
}

// priceHealth has every machine ask as often as an open page does, and compares its bytes with those of a minute in which none does.
func (f *fleet) priceHealth() {
	const pagePoll = 3 * time.Second
	extra := make([]int64, len(f.Machines))
	note := func(times int64) {
		for i, m := range f.Machines {
			extra[i] += times * m.WireBytes
		}
	}
	note(1)
	f.Run(time.Minute)
	note(-2)
	f.begin("all ask")
	stop := f.Poisson(float64(len(f.Machines))/pagePoll.Seconds(), func() {
		m := f.Machines[f.Rand.IntN(len(f.Machines))]
		m.Ask(func(now peer.Time) { m.Process.Storage.Health.Fleet(now, func(peer.Time, health.Sum) {}) })
	})
	f.Run(time.Minute)
	stop()
	note(1)
	slices.Sort(extra)
	median, most := extra[len(extra)/2]/60, extra[len(extra)-1]/60
	f.judge(most < mostForHealth, "a page on every machine costs the median one %d B/s, and the busiest %d", median, most)
}
