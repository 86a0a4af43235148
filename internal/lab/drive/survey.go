package drive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
)

const (
	// surveyors ask at once: enough that a few hung nodes delay no survey.
	surveyors = 16
	// statusPatience is how long a node may take to say who follows it, before
	// it counts as naming nobody.
	statusPatience = 5 * time.Second
)

// survey asks every node for its first successor, and records the changes.
func (d *driver) survey() {
	var last sync.Map // *call.Client → call.Answer
	var gauge hostGauge
	beat := d.now()
	for due := d.begun; d.sleepUntil(due); due = max(due+d.Fleet.Survey.Duration(), d.now()) {
		cpu, memory := gauge.read()
		now := d.now()
		d.log.Add(record.Entry{Kind: record.Beat, At: now, Wait: now - beat, N: cpu, IDs: [3]record.ID{record.ID(memory), record.ID(gauge.datagrams())}})
		beat = now
		d.askAwake(func(t fleet.Target) {
			ctx, cancel := context.WithTimeout(d.ctx, statusPatience)
			defer cancel()
			asked := d.now()
			a := t.Status(ctx)
			a.Text = ""
			if _, hit := d.fleet.HitSince(t.Node, asked); hit {
				return
			}
			if before, _ := last.Swap(t.Client, a); before != a {
				e := record.Entry{Kind: record.Status, At: d.now(), Node: t.Index, Outcome: a.Outcome, N: a.N, IDs: [3]record.ID{a.IDs[0]}}
				if a.Guest {
					e.Flags = record.Guest
				}
				d.log.Add(e)
			}
		})
	}
}

// askAwake passes over the nodes that are hit before their turn. Waiting for each of a lost campus would
// keep the others' answers out of the record for a minute.
func (d *driver) askAwake(ask func(fleet.Target)) {
	listed := d.now()
	inParallel(surveyors, d.fleet.Awake(), func(t fleet.Target) {
		if _, hit := d.fleet.HitSince(t.Node, listed); !hit {
			ask(t)
		}
	})
}

type meterReading struct {
	at       time.Duration
	bytes    int64
	repaired record.ID
	crossed  record.ID
}

// meterGap is how far apart the minutes start in which maintenance is judged.
const meterGap = 10 * time.Second

// meter reads the nodes' meters through a phase, and as it ends.
func (d *driver) meter(phase int) {
	from, end := d.Span(phase)
	for due := from; due < end; {
		if due = min(max(due+meterGap, d.now()), end); !d.sleepUntil(due) {
			return
		}
		d.readMeters(due)
	}
}

// readMeters records each node's maintenance bytes since its last reading.
func (d *driver) readMeters(due time.Duration) {
	d.askAwake(func(t fleet.Target) {
		a := t.Maintenance(d.ctx)
		if _, hit := d.fleet.HitSince(t.Node, due); hit {
			return
		}
		e := record.Entry{Kind: record.Upkeep, At: due, Node: t.Index, Outcome: a.Outcome, Text: a.Text}
		if slices.Contains(d.crowdDoors(), d.fleet.AddressOf(t.Node)) {
			e.Flags = record.Named
		}
		if a.Outcome == record.OK {
			before, now := meterReading{at: t.Since}, meterReading{d.now(), a.N, a.IDs[0], a.IDs[1]}
			if reading, ok := d.lastMeter.Swap(t.Client, now); ok {
				before = reading.(meterReading)
			}
			e.Wait, e.N = now.at-before.at, now.bytes-before.bytes
			e.IDs[0], e.IDs[1] = now.repaired-before.repaired, now.crossed-before.crossed
		}
		d.log.Add(e)
	})
}

// census counts a sample of blobs on this host's disks, from halfway through the phase.
func (d *driver) census(phase int) {
	from, to := d.Span(phase)
	if d.Phases[phase].Expect.MinCopies == 0 || !d.sleepUntil((from+to)/2) {
		return
	}
	for _, b := range d.Census(phase) {
		var copies atomic.Int64
		key := d.key(b)
		inParallel(surveyors, d.fleet.Awake(), func(t fleet.Target) {
			if t.Local(d.ctx, key) == (call.Answer{}) {
				copies.Add(1)
			}
		})
		d.log.Add(record.Entry{Kind: record.Copies, At: from, Blob: b, N: copies.Load()})
	}
}
