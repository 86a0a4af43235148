// Package drive plays one host's share of a scenario: it starts the nodes,
// sends the load, injects the faults, and records it all. It judges nothing and
// takes no commands; the clock alone keeps it in step with the other hosts.
package drive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// Config is one host's orders.
type Config struct {
	Scenario *scenario.Scenario
	Start    time.Time        // the same on every host
	Hosts    []netip.AddrPort // every host's address and first port
	Host     int              // which of them this is
	Out      string           // the folder for the record
	Samples  int              // how many lab machines, and as many laptops, have their counters and profiles saved there
	Fleet    fleet.Config     // Run fills in Base, Now and Record

	// Clock, if set, tells the time since Start. It may fall behind the real one, but not gain on it.
	Clock func() time.Duration
}

type driver struct {
	scenario.Share
	hosts   []netip.AddrPort
	fleet   *fleet.Fleet
	log     *record.Log
	out     string
	samples int
	now     func() time.Duration
	// begun is zero, or when the run was resumed. What was due before is left out.
	begun time.Duration

	ctx   context.Context
	abort context.CancelCauseFunc
	tasks sync.WaitGroup

	clients   clients
	progress  progress
	ambushes  chan scenario.Timed // kill_holders events that wait for an acknowledgement
	lastMeter sync.Map            // *call.Client → meterReading
}

// Run plays the share to its end. If Out holds this run's record already, the
// host lost power: its nodes start again on their old disks, and the run goes on.
func Run(ctx context.Context, c Config) error {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	past := newPast()
	header := record.Header{Scenario: c.Scenario, Start: c.Start, Host: c.Host, Hosts: len(c.Hosts)}
	log, err := record.OpenLog(filepath.Join(c.Out, fmt.Sprint("host-", c.Host, record.Extension)), header, past.replay)
	if err != nil {
		return err
	}
	d := newDriver(ctx, c, log)
	if past.entries > 0 {
		d.resume(past)
	} else {
		d.boot()
	}
	d.play()
	err = context.Cause(d.ctx)
	if err == nil {
		log.Add(record.Entry{Kind: record.Finished, At: d.now()})
	}
	d.abort(nil)
	d.fleet.Close()
	return errors.Join(err, log.Close())
}

// realClock reads the wall clock once, to agree with the other hosts; it may jump later.
func realClock(start time.Time) func() time.Duration {
	launch := time.Now()
	offset := launch.Round(0).Sub(start)
	return func() time.Duration { return offset + time.Since(launch) }
}

func newDriver(ctx context.Context, c Config, log *record.Log) *driver {
	if c.Clock == nil {
		c.Clock = realClock(c.Start)
	}
	d := &driver{
		Share:    scenario.Share{Scenario: c.Scenario, Host: c.Host, Hosts: len(c.Hosts)},
		hosts:    c.Hosts,
		log:      log,
		out:      c.Out,
		samples:  c.Samples,
		now:      c.Clock,
		clients:  clients{inFlight: make(chan struct{}, maxInFlight)},
		ambushes: make(chan scenario.Timed, len(c.Scenario.Events())),
	}
	d.ctx, d.abort = context.WithCancelCause(ctx)
	c.Fleet.Base, c.Fleet.Now, c.Fleet.Record = c.Hosts[c.Host], d.now, log.Add
	start := time.Now().Add(-d.now()).Round(time.Second)
	c.Fleet.OpenHours = func(n *fleet.Node) string {
		if !d.Fleet.Closes(n.Campus, n.AlwaysOn) {
			return ""
		}
		return d.Fleet.OpenHours(start)
	}
	d.fleet = fleet.New(c.Fleet, d.Nodes())
	return d
}

func (d *driver) play() {
	d.tasks.Go(d.survey)
	d.tasks.Go(d.takeStock)
	d.tasks.Go(d.keepAccounts)
	d.tasks.Go(d.logProgress)
	d.try(d.sampleCounters)
	for _, e := range d.Events() {
		if e.Due >= d.begun {
			d.try(func() error { return d.inject(e) })
		}
	}
	for i, p := range d.Phases {
		from, to := d.Span(i)
		if to <= d.begun {
			continue
		}
		if !d.sleepUntil(from) {
			break
		}
		slog.Info("phase", "name", p.Name, "nodes", len(d.fleet.Awake()))
		for _, task := range []func(phase int){d.gets, d.puts, d.lookups, d.churn, d.readBack, d.census, d.meter, d.profile} {
			d.tasks.Go(func() { task(i) })
		}
	}
	d.tasks.Wait()
}

// try runs a task whose failure is the lab's own, and so ends the run.
func (d *driver) try(task func() error) {
	d.tasks.Go(func() {
		if err := task(); err != nil {
			d.abort(err)
		}
	})
}

// sleepUntil returns false if the run is aborted first, or ends before t.
func (d *driver) sleepUntil(t time.Duration) bool {
	if t > d.End() {
		return false
	}
	for wait := t - d.now(); wait > 0 && d.ctx.Err() == nil; wait = t - d.now() {
		select {
		case <-time.After(wait):
		case <-d.ctx.Done():
		}
	}
	return d.ctx.Err() == nil
}

// poisson starts work at random times during a phase, at a rate a second.
// arrive makes its draws from r apart from the work, so that a resumed run can
// pass over what it missed and keep the schedule.
func (d *driver) poisson(r *rand.Rand, phase int, rate float64, arrive func(due time.Duration) (work func())) {
	if rate == 0 {
		return
	}
	for due, end := d.Span(phase); ; {
		if due += scenario.Seconds(r.ExpFloat64() / rate).Duration(); due >= end {
			return
		}
		work := arrive(due)
		if due < d.begun {
			continue
		}
		if !d.sleepUntil(due) {
			return
		}
		d.tasks.Go(work)
	}
}

// inParallel calls do for each item, from that many goroutines.
func inParallel[T any](workers int, items []T, do func(T)) {
	queue := make(chan T)
	var group sync.WaitGroup
	for range min(workers, len(items)) {
		group.Go(func() {
			for item := range queue {
				do(item)
			}
		})
	}
	for _, item := range items {
		queue <- item
	}
	close(queue)
	group.Wait()
}
