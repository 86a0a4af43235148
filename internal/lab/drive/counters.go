package drive

import (
	"maps"
	"slices"
	"strings"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
)

// rises are how much each of a node's counters rose.
type rises map[string]float64

func (r rises) add(more rises) {
	for series, rise := range more {
		r[series] += rise
	}
}

func (r rises) upkeep() (bytes float64) {
	for series, rise := range r {
		if strings.HasPrefix(series, "maintenance_bytes_total") {
			bytes += rise
		}
	}
	return bytes
}

type step struct {
	at    time.Duration
	rises rises
}

type counterHistory struct {
	at       time.Duration
	counters map[string]float64
	minute   []step
}

// A tally is what the counters of one kind of node did in a phase.
type tally struct {
	sum   rises
	alive time.Duration // summed over the nodes
	worst rises         // the minute in which one of them had the most upkeep
}

// A counterBook folds the sampled nodes' counters by phase, so that a record can say what their traffic was for.
type counterBook struct {
	histories map[*call.Client]*counterHistory
	tallies   map[record.Flags]*tally // AlwaysOn or none
}

func (b *counterBook) note(now time.Duration, t fleet.Target, counters map[string]float64) {
	h := b.histories[t.Client]
	if h == nil {
		h = &counterHistory{at: t.Since}
		b.histories[t.Client] = h
	}
	latest := rises{}
	for series, value := range counters {
		if name, _, _ := strings.Cut(series, "{"); strings.HasSuffix(name, "_total") && value > h.counters[series] {
			latest[series] = value - h.counters[series]
		}
	}
	var kind record.Flags
	if t.AlwaysOn {
		kind = record.AlwaysOn
	}
	if b.tallies[kind] == nil {
		b.tallies[kind] = &tally{sum: rises{}}
	}
	sums := b.tallies[kind]
	sums.sum.add(latest)
	sums.alive += now - h.at
	h.at, h.counters = now, counters
	h.minute = slices.DeleteFunc(append(h.minute, step{now, latest}), func(s step) bool { return s.at <= now-time.Minute+meterGap/2 })
	minute := rises{}
	for _, s := range h.minute {
		minute.add(s.rises)
	}
	if minute.upkeep() > sums.worst.upkeep() {
		sums.worst = minute
	}
}

// close records the tallies of the phase that began at from, and starts new ones.
func (b *counterBook) close(from time.Duration, add func(record.Entry)) {
	for kind, sums := range b.tallies {
		write := func(flags record.Flags, over time.Duration, r rises) {
			for _, series := range slices.Sorted(maps.Keys(r)) {
				add(record.Entry{Kind: record.Counted, At: from, Wait: over, Flags: flags, N: int64(r[series]), Text: series})
			}
		}
		write(kind, sums.alive, sums.sum)
		write(kind|record.Worst, time.Minute, sums.worst)
	}
	clear(b.tallies)
}
