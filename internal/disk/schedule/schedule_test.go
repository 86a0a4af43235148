package schedule

import (
	"math"
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
)

// A disk takes a time for each job. One with a single arm does them in turn, and any other side by side.
type disk struct {
	Queue
	each   time.Duration
	oneArm bool

	now, freeAt peer.Time
	running     []run
	most        int // that ran at once
	done        [classes]int
}

type run struct {
	*Job
	endsAt peer.Time
	then   func()
}

func spinning() *disk { return &disk{each: 33 * time.Millisecond, oneArm: true} }

func (d *disk) add(class Class, write bool, then func()) *Job {
	j := &Job{Class: class, Write: write, Size: usualSize}
	j.Start = func() {
		if !d.oneArm {
			d.freeAt = 0
		}
		d.freeAt = max(d.freeAt, d.now) + time.Duration(float64(d.each)*j.work()/(&Job{Size: usualSize}).work())
		d.running = append(d.running, run{j, d.freeAt, then})
		d.most = max(d.most, len(d.running))
	}
	d.Add(d.now, j)
	return j
}

// keepWanting has so many jobs of a class in the queue from now on.
func (d *disk) keepWanting(class Class, write bool, count int) {
	for range count {
		d.add(class, write, func() { d.keepWanting(class, write, 1) })
	}
}

func (d *disk) run(span time.Duration) {
	for end := d.now + span; d.now < end; d.now += 100 * time.Microsecond {
		for {
			i := slices.IndexFunc(d.running, func(r run) bool { return r.endsAt <= d.now })
			if i < 0 {
				break
			}
			r := d.running[i]
			d.running = slices.Delete(d.running, i, i+1)
			d.done[r.Class]++
			d.End(d.now, r.Job)
			r.then()
		}
		d.Advance(d.now)
	}
}

// settle lets the queue learn the disk's pace, and forgets the figures so far.
func (d *disk) settle() {
	d.run(10 * time.Second)
	d.most, d.done = 0, [classes]int{}
}

func TestADiskIsGivenAsMuchAtOnceAsItCanUse(t *testing.T) {
	for name, c := range map[string]struct {
		*disk
		write       bool
		least, most int
	}{
		"one arm":                   {spinning(), false, 2, 2},
		"an SSD":                    {&disk{each: time.Millisecond}, false, mostRunning, mostRunning},
		"a volume on a network":     {&disk{each: 20 * time.Millisecond}, false, mostRunning, mostRunning},
		"slow syncs that overlap":   {&disk{each: 100 * time.Millisecond}, true, mostRunning, mostRunning},
		"slow syncs, one at a time": {&disk{each: 100 * time.Millisecond, oneArm: true}, true, 4, 4},
	} {
		c.keepWanting(Put, c.write, 200)
		c.settle()
		c.settle()
		if c.run(time.Second); c.disk.most < c.least || c.disk.most > c.most {
			t.Errorf("%s runs %d jobs at once", name, c.disk.most)
		}
	}
}

func TestClassesThatAllWantTheDiskGetTheirShares(t *testing.T) {
	d, total := spinning(), 0.0
	for c := range classes {
		d.keepWanting(c, false, 10)
		total += weights[c]
	}
	d.settle()
	d.run(time.Minute)
	for c, done := range d.done {
		if due := time.Minute.Seconds() / d.each.Seconds() * weights[c] / total; math.Abs(float64(done)-due) > 3 {
			t.Errorf("class %d has had %d turns of its %.0f", c, done, due)
		}
	}
}

func TestAGetWaitsLittleBehindAFloodOfLesserWork(t *testing.T) {
	d := spinning()
	d.keepWanting(Put, true, 50)
	d.keepWanting(Routine, false, 50)
	d.add(Get, false, func() {})
	d.run(5 * time.Second)
	for range 100 {
		began, served := d.now, false
		d.add(Get, false, func() { served = true })
		if d.run(250 * time.Millisecond); !served {
			t.Fatalf("the get at %v still waits", began)
		}
	}
	if d.done[Put] < 100 || d.done[Routine] < 100 {
		t.Errorf("the others have had %v turns", d.done)
	}
}

func TestTheBacklogIsWhatAGetThenWaits(t *testing.T) {
	d := spinning()
	d.keepWanting(Get, false, 15)
	d.keepWanting(ThirdCopy, false, 50)
	d.settle()
	told, began, took := d.Backlog(d.now)+d.ReadTime(usualSize), d.now, time.Duration(0)
	d.add(Get, false, func() { took = d.now - began })
	if d.run(5 * time.Second); (took - told).Abs() > told/10 {
		t.Errorf("it was told %v, and took %v", told, took)
	}
}

func TestAJobThatIsTakenBackNeverStarts(t *testing.T) {
	d := spinning()
	d.add(Get, false, func() {})
	d.settle()
	var jobs []*Job
	for range 10 {
		jobs = append(jobs, d.add(Get, false, func() {}))
	}
	for _, j := range slices.Backward(jobs[2:]) {
		d.End(d.now, j)
	}
	if d.run(time.Second); d.done[Get] != 2 || d.Backlog(d.now) != 0 {
		t.Errorf("%d were done, and %v are left", d.done[Get], d.Backlog(d.now))
	}
}

func TestJobsThatHangHoldUpNoOthersForLong(t *testing.T) {
	for _, write := range []bool{false, true} {
		d := spinning()
		d.add(Get, false, func() {})
		d.run(time.Second)
		for range 2 {
			d.Add(d.now, &Job{Class: Put, Write: write, Size: usualSize, Start: func() {}})
		}
		d.keepWanting(Get, false, 5)
		if d.run(2 * time.Second); d.done[Get] < 40 || d.ReadTime(usualSize) > 2*d.each {
			t.Errorf("beside jobs that hang (writes: %v), %d gets were served, at %v each", write, d.done[Get], d.ReadTime(usualSize))
		}
	}
}
