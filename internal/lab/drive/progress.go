package drive

import (
	"log/slog"
	"sync/atomic"

	"driftwood/internal/lab/record"
)

// progress counts the answers since it was last logged, so that a run which has gone wrong can be stopped early.
type progress struct{ gets, absent, puts count }

type count struct{ good, bad atomic.Int64 }

func (c *count) add(good bool) {
	if good {
		c.good.Add(1)
	} else {
		c.bad.Add(1)
	}
}

func (c *count) take(name string) slog.Attr {
	return slog.Group(name, "good", c.good.Swap(0), "bad", c.bad.Swap(0))
}

func (p *progress) add(e record.Entry) {
	switch {
	case e.Kind == record.Put:
		p.puts.add(e.Outcome == record.OK)
	case e.Kind == record.Get && e.Blob.Absent():
		p.absent.add(e.Outcome == record.NotFound)
	case e.Kind == record.Get && e.Outcome != record.NotFound: // only the merged record can tell whether a 404 is false
		p.gets.add(e.Outcome == record.OK && e.Wait <= record.Deadline)
	}
}

func (d *driver) logProgress() {
	var gauge hostGauge
	for due := d.begun + meterGap; d.sleepUntil(due); due += meterGap {
		cpu, _ := gauge.read()
		p := &d.progress
		slog.Info("progress", "at", due, "cpu", cpu, p.gets.take("gets"), p.absent.take("absent"), p.puts.take("puts"))
	}
}
