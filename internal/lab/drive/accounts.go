package drive

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

// accounts are a host's uses, as sums since some start. Without Linux's /proc they stay zero.
type accounts [record.Uses]int64

// processTime is how long a process's threads have run, and have waited to, in microseconds.
type processTime struct{ running, queued int64 }

// keepAccounts records where the host's time goes, through each phase and as it ends.
func (d *driver) keepAccounts() {
	before, since := hostAccounts(), d.now()
	processes := map[int]processTime{}
	for phase := d.PhaseAt(d.begun); phase < len(d.Phases); phase++ {
		from, end := d.Span(phase)
		for due := max(from, d.begun); due < end; {
			if due = min(max(due+meterGap, d.now()), end); !d.sleepUntil(due) {
				return
			}
			now, sums := d.now(), hostAccounts()
			var used accounts
			for use := range used {
				used[use] = sums[use] - before[use]
			}
			processes = d.chargeNodes(&used, processes, since, now)
			for use, amount := range used {
				d.log.Add(record.Entry{Kind: record.Used, At: due, Wait: now - since, Node: use, N: amount})
			}
			before, since = sums, now
		}
	}
}

// chargeNodes adds what the nodes that are awake have used since their last readings, and returns the new ones.
func (d *driver) chargeNodes(used *accounts, last map[int]processTime, since, now time.Duration) map[int]processTime {
	readings := map[int]processTime{}
	for _, t := range d.fleet.Awake() {
		alive, running, queued := record.LaptopsAlive, record.LaptopsRunning, record.LaptopsQueued
		if t.AlwaysOn {
			alive, running, queued = record.LabsAlive, record.LabsRunning, record.LabsQueued
		}
		readings[t.PID] = timeOf(t.PID)
		if before, known := last[t.PID]; known || t.Since >= since { // one that has woken has no reading to count from
			used[alive] += (now - max(since, t.Since)).Microseconds()
			used[running] += max(0, readings[t.PID].running-before.running)
			used[queued] += max(0, readings[t.PID].queued-before.queued)
		}
	}
	return readings
}

func timeOf(pid int) (sum processTime) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range threads {
		var running, queued time.Duration
		if scan(path, "%d %d", &running, &queued) {
			sum.running += running.Microseconds()
			sum.queued += queued.Microseconds()
		}
	}
	return sum
}

func hostAccounts() (a accounts) {
	const tick = 10_000 // microseconds: /proc/stat counts hundredths of a second
	const ioTicksColumn, sentBytesColumn = 12, 9
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
	if scan("/proc/stat", "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen) {
		a[record.Processors] = tick * (user + nice + system + idle + ioWait + irq + softIRQ + stolen)
		a[record.Stolen], a[record.Idle], a[record.Interrupts] = tick*stolen, tick*(idle+ioWait), tick*(irq+softIRQ)
	}
	a[record.Driver] = timeOf(os.Getpid()).running
	a[record.DiskBusy] = 1000 * largestIn("/proc/diskstats", ioTicksColumn)
	a[record.SentBytes] = largestIn("/proc/net/dev", sentBytesColumn)
	return a
}

// largestIn returns the largest number in one column of a table of devices, of which loopback is none.
func largestIn(path string, column int) (largest int64) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); column < len(fields) && fields[0] != "lo:" {
			n, _ := strconv.ParseInt(fields[column], 10, 64) // a heading counts as zero
			largest = max(largest, n)
		}
	}
	return largest
}
