// Package schedule decides what a disk does next. It does no I/O, so the simulator runs it too.
//
// A disk is given only as much work at once as it has lately finished in a window of time. That is two blobs on a spinning disk,
// and more than anybody asks of an SSD, so no setting tells them apart. The rest waits here, where the classes share the disk by
// start-time fair queueing (Goyal, Vin and Cheng, 1996), and where work that nobody awaits any more costs nothing.
// journal/decisions/a-disk-is-a-resource.md has the measurements.
package schedule

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// Class is what a job is for. Of two whose turns have come together, the lesser goes first.
type Class uint8

const (
	Get       Class = iota
	LastCopy        // repair of a blob that one crash could destroy
	ThirdCopy       // or two
	Put             // and any check of a copy for which somebody waits
	Routine         // repair that can wait
	Scrub

	classes
)

// weights are the classes' shares of a disk that they all want. Gets keep over a third, which is a spinning disk's busiest hour.
// Beside gets alone, routine repair has a tenth.
var weights = [classes]float64{Get: 32, LastCopy: 32, ThirdCopy: 16, Put: 4, Routine: 3.5, Scrub: 1}

// OfRead is the class of the read that a transfer begins with. A put's body is sent from memory, so a client's is a get.
func OfRead(c traffic.Class) Class {
	switch c {
	case traffic.Client:
		return Get
	case traffic.LastCopy:
		return LastCopy
	case traffic.ThirdCopy:
		return ThirdCopy
	}
	return Routine
}

// OfWrite is the class of the write that a transfer into the store ends with.
func OfWrite(c traffic.Class) Class {
	if c == traffic.Client {
		return Put
	}
	return OfRead(c)
}

const (
	// Swamped is the backlog from which a get should turn elsewhere. With its own read and the errors of the estimate,
	// a longer one would outlast the second that the transport gives a source for its first byte.
	Swamped = 700 * time.Millisecond
	// Prompt is the longest read for which a disk does not count as slow.
	Prompt = 10 * time.Millisecond

	// usualSize is that of most blobs.
	usualSize = 2 << 20
	// Gets are expected for getsExpectedFor after the last.
	getsExpectedFor = 10 * time.Second
)

// A Job is the reading of one file, or the sync of a new one.
type Job struct {
	Class Class
	Write bool
	Size  int64
	// Start is called when its turn has come, perhaps from within Add. It must not call the queue.
	Start func()

	overdueAt peer.Time // once it has started
}

// work is in bytes. A spinning disk could move seekBytes in the time that it takes to find a file, and needs twice that to sync one.
func (j *Job) work() float64 {
	const seekBytes = 3 << 20
	if j.Write {
		return float64(2*seekBytes + j.Size)
	}
	return float64(seekBytes + j.Size)
}

// Queue is one disk's. The zero Queue is ready.
type Queue struct {
	// Each has a window of its own, since a frozen volume still reads.
	reads, writes lane

	virtual   float64          // where the latest turn began
	turns     [classes]float64 // where each class's last turn ended
	getsUntil peer.Time
}

func (q *Queue) laneOf(j *Job) *lane {
	if j.Write {
		return &q.writes
	}
	return &q.reads
}

// Add puts a job in line. End must follow.
func (q *Queue) Add(now peer.Time, j *Job) {
	if j.Class == Get {
		q.getsUntil = now + getsExpectedFor
	}
	q.laneOf(j).enqueue(j)
	q.Advance(now)
}

// End takes a job out, whether it has been done or has yet to start.
func (q *Queue) End(now peer.Time, j *Job) {
	q.laneOf(j).remove(now, j)
	q.Advance(now)
}

// Advance starts the jobs whose turns have come. One that hangs gives up its place after a while, so call it now and then while any waits.
func (q *Queue) Advance(now peer.Time) {
	q.reads.forgetOverdue(now)
	q.writes.forgetOverdue(now)
	for j := q.next(now); j != nil; j = q.next(now) {
		q.virtual = q.turnOf(j.Class)
		q.turns[j.Class] = q.virtual + j.work()/weights[j.Class]
		q.laneOf(j).start(now, j)
		j.Start()
	}
}

func (q *Queue) turnOf(c Class) float64 { return max(q.turns[c], q.virtual) }

// A window is how much work a lane may have running: so many jobs, or as many as it finishes in a time.
type window struct {
	jobs int
	time time.Duration
}

var (
	// A second read keeps the disk busy while the first is hashed. The time is what a get may wait for lesser jobs, unless those are large.
	forReads, forWritesBesideGets = window{2, 60 * time.Millisecond}, window{1, 60 * time.Millisecond}
	// Syncs that overlap share their cost, so more of them run unless gets would wait for them on a slow disk.
	forWrites = window{4, 500 * time.Millisecond}
)

// mostRunning bounds a lane's jobs on any disk, for each holds a thread.
const mostRunning = 64

// next returns the job that is to start now, or nil.
func (q *Queue) next(now peer.Time) *Job {
	read, write := q.first(&q.reads), q.first(&q.writes)
	switch {
	case write == nil:
	case now >= q.getsUntil || q.ReadTime(usualSize) <= Prompt:
		if q.writes.hasRoom(write, forWrites) {
			return write
		}
	case q.writes.hasRoom(write, forWritesBesideGets) && (read == nil || q.turnOf(write.Class) < q.turnOf(read.Class)):
		return write
	}
	if read != nil && q.reads.hasRoom(read, forReads) {
		return read
	}
	return nil
}

// first returns the oldest job of the class that is furthest behind its share, or nil.
func (q *Queue) first(l *lane) (first *Job) {
	for c, jobs := range l.waiting {
		if len(jobs) > 0 && (first == nil || q.turnOf(Class(c)) < q.turnOf(first.Class)) {
			first = jobs[0]
		}
	}
	return first
}

// ReadTime is how long the disk takes for a file of that size, at its present pace.
func (q *Queue) ReadTime(size int64) time.Duration { return q.reads.timeFor((&Job{Size: size}).work()) }

// Backlog is how long the disk will take for the reads that would come before a new get's. Writes show in its pace.
func (q *Queue) Backlog(now peer.Time) time.Duration {
	q.reads.forgetOverdue(now)
	ahead := q.reads.underWay()
	for c, work := range q.reads.backlog {
		ahead += min(work, q.reads.backlog[Get]*weights[c]/weights[Get])
	}
	return q.reads.timeFor(ahead)
}

// A lane is a disk's reads, or its writes.
type lane struct {
	waiting [classes][]*Job
	backlog [classes]float64 // their work
	running []*Job           // but for those that are overdue

	// The lane has finished so much work in so much time with any job running. Both fade, so their ratio is its present pace.
	finished float64
	took     time.Duration
	since    peer.Time // when a job last ended, or began in an idle lane
}

const (
	// firstPace is an SSD's, in bytes a second. The first job corrects it.
	firstPace = 2e9
	// memory is about how many jobs the pace goes by.
	memory = 16
	// A job that takes surprise times what was expected, and grace besides, has met a bad sector or a pause. That is not the disk's pace.
	surprise, grace = 4, 250 * time.Millisecond
)

func (l *lane) timeFor(work float64) time.Duration {
	if l.finished == 0 {
		return time.Duration(work / firstPace * float64(time.Second))
	}
	return time.Duration(work / l.finished * float64(l.took))
}

func (l *lane) underWay() (work float64) {
	for _, j := range l.running {
		work += j.work()
	}
	return work
}

func (l *lane) hasRoom(j *Job, w window) bool {
	return len(l.running) < w.jobs || len(l.running) < mostRunning && l.timeFor(l.underWay()+j.work()) <= w.time
}

func (l *lane) enqueue(j *Job) {
	l.waiting[j.Class] = append(l.waiting[j.Class], j)
	l.backlog[j.Class] += j.work()
}

func (l *lane) dequeue(j *Job) {
	if i := slices.Index(l.waiting[j.Class], j); i >= 0 {
		l.waiting[j.Class] = slices.Delete(l.waiting[j.Class], i, i+1)
		l.backlog[j.Class] -= j.work()
	}
}

func (l *lane) start(now peer.Time, j *Job) {
	if len(l.running) == 0 {
		l.since = now
	}
	l.dequeue(j)
	l.running = append(l.running, j)
	j.overdueAt = now + surprise*l.timeFor(l.underWay()) + grace
}

func (l *lane) remove(now peer.Time, j *Job) {
	l.dequeue(j)
	if i := slices.Index(l.running, j); i >= 0 {
		l.finish(now, i)
	}
}

// forgetOverdue counts such jobs as done. A disk that has become slow thus raises the estimate severalfold with each.
func (l *lane) forgetOverdue(now peer.Time) {
	for i, j := range slices.Backward(l.running) {
		if now >= j.overdueAt {
			l.finish(now, i)
		}
	}
}

func (l *lane) finish(now peer.Time, i int) {
	j := l.running[i]
	l.running = slices.Delete(l.running, i, i+1)
	end := max(l.since, min(now, j.overdueAt))
	l.finished += j.work() - l.finished/memory
	l.took += end - l.since - l.took/memory
	l.since = end
}
