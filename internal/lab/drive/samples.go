package drive

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"driftwood/internal/lab/call"
	"driftwood/internal/lab/fleet"
	"driftwood/internal/lab/record"
)

// profileTime is shorter than a call's patience.
const profileTime = 20 * time.Second

// sampled returns the first lab machines and laptops that are awake.
func (d *driver) sampled(labs, laptops int) (nodes []fleet.Target) {
	wanted := map[bool]int{true: labs, false: laptops}
	for _, t := range d.fleet.Awake() {
		if wanted[t.AlwaysOn] > 0 {
			wanted[t.AlwaysOn]--
			nodes = append(nodes, t)
		}
	}
	return nodes
}

func kindOf(t fleet.Target) string {
	if t.AlwaysOn {
		return "lab"
	}
	return "laptop"
}

// sampleCounters appends the sampled nodes' metrics to a file, as lines of JSON, and records their sums. They are evidence for people, and are not judged.
// It takes every lab machine, since a few would seldom include the busiest.
func (d *driver) sampleCounters() error {
	if d.samples == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(d.out, fmt.Sprintf("host-%d.counters.jsonl", d.Host)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	book := counterBook{histories: map[*call.Client]*counterHistory{}, tallies: map[record.Flags]*tally{}}
	phaseStart := d.begun
	defer func() { book.close(phaseStart, d.log.Add) }()
	for due := d.begun + meterGap/2; d.sleepUntil(due); due = max(due+meterGap, d.now()) {
		if from, _ := d.Span(d.PhaseAt(due)); from > phaseStart {
			book.close(phaseStart, d.log.Add)
			phaseStart = from
		}
		for _, t := range d.sampled(math.MaxInt, d.samples) {
			counters, err := t.Counters(d.ctx)
			if err != nil { // the meters' readings put that on the record
				continue
			}
			book.note(d.now(), t, counters)
			line := map[string]any{"at_s": d.now().Round(time.Millisecond).Seconds(), "node": t.Index, "kind": kindOf(t), "counters": counters}
			if err := json.NewEncoder(file).Encode(line); err != nil {
				return err
			}
		}
	}
	return nil
}

// profile saves where the sampled nodes spend their processor time, soon after a phase's first events.
func (d *driver) profile(phase int) {
	from, to := d.Span(phase)
	length := min(profileTime, (to-from)/2)
	if d.samples == 0 || !d.sleepUntil(from+length/4) {
		return
	}
	nodes := d.sampled(d.samples, d.samples)
	inParallel(len(nodes), nodes, func(t fleet.Target) {
		profile, err := t.Profile(d.ctx, length)
		if err == nil {
			err = os.WriteFile(filepath.Join(d.out, fmt.Sprintf("host-%d.phase-%d.%s-%d.pprof", d.Host, phase, kindOf(t), t.Index)), profile, 0o644)
		}
		if err != nil {
			slog.Warn("no profile", "node", t.Index, "error", err)
		}
	})
}
