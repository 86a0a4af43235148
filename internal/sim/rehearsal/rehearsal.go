// Package rehearsal plays one of the lab's scenarios on simulated whole nodes. It keeps the record that the lab
// would, so the lab's own checker judges it, and package whole judges every answer besides.
package rehearsal

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/lab/check"
	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
	"driftwood/internal/sim/whole"
)

const (
	// The fleet is on two of the lab's hosts, which are cut apart during the phase of this name.
	hosts, splitPhase = 2, "split"
	// lastAnswer is how long after the end calls may still be answered.
	lastAnswer = 15 * time.Second
	cacheBlobs = 64
)

type play struct {
	*scenario.Scenario
	world   *whole.World
	nodes   map[*whole.Machine]*node
	doors   []*whole.Machine // through which newcomers join; churn spares them
	blobs   map[scenario.Blob]*whole.Blob
	entries [hosts][]record.Entry
}

// Play returns the report on a scenario. It leaves out the limits on hosts, lookups, datagrams and crossings,
// which need real machines. The error is of an event that it cannot play, or of a wrong answer.
func Play(s *scenario.Scenario, weather whole.Weather) (*check.Report, error) {
	for _, e := range s.Events() {
		if !slices.Contains([]scenario.Action{scenario.Join, scenario.Crash, scenario.Pause}, e.Do) || e.Disk == scenario.Old {
			return nil, fmt.Errorf("the %s at %v is not simulated: only joins, pauses, and crashes without old disks are", e.Do, e.Due)
		}
	}
	p := &play{Scenario: withoutHostLimits(*s), world: whole.New(s.Seed), nodes: map[*whole.Machine]*node{}, blobs: map[scenario.Blob]*whole.Blob{}}
	p.world.Weather = weather
	p.world.WatchUpkeep(p.noteMinute)
	p.boot()
	p.survey()
	for _, e := range p.Events() {
		p.world.After(e.Due, func() { p.inject(e) })
	}
	run := new(check.Run)
	for i, phase := range p.Phases {
		if phase.Name == splitPhase {
			run.Mark(p.split(phase.Length.Duration()))
		}
		p.playPhase(i)
	}
	p.world.Run(lastAnswer)
	if p.world.Broken != nil {
		return nil, p.world.Broken
	}
	if p.world.Late > 0 {
		p.entries[0] = append(p.entries[0], record.Entry{Kind: record.Probe, Outcome: record.Silence, Text: fmt.Sprint(p.world.Late, " calls in all")})
	}
	return p.judge(run)
}

func withoutHostLimits(s scenario.Scenario) *scenario.Scenario {
	s.Phases = slices.Clone(s.Phases)
	for i := range s.Phases {
		e := &s.Phases[i].Expect
		e.HostCPU, e.ShareOfBest, e.LookupsRight, e.MeanHops, e.Datagrams, e.Crossings = 0, 0, 0, 0, 0, 0
	}
	return &s
}

func (p *play) playPhase(i int) {
	phase, size := p.Phases[i], float64(p.Fleet.Nodes)
	repeat := func(perSecond float64, do func()) {
		if perSecond > 0 {
			p.world.After(phase.Length.Duration(), p.world.Poisson(perSecond, do))
		}
	}
	repeat(phase.Load.Gets*size, p.get)
	repeat(phase.Churn.PercentPerMin/100/60*size, func() { p.leave(phase.Churn) })
	p.puts(i)
	p.readBack(i)
	p.world.Run(phase.Length.Duration())
	p.census(i)
}

func (p *play) judge(run *check.Run) (*check.Report, error) {
	for host, entries := range p.entries {
		var file bytes.Buffer
		header := record.Header{Scenario: p.Scenario, Host: host, Hosts: hosts}
		if err := record.Write(&file, header, append(entries, record.Entry{Kind: record.Finished, At: p.End()})); err != nil {
			return nil, err
		}
		if err := run.Add(&file); err != nil {
			return nil, err
		}
	}
	return run.Judge(time.Millisecond), nil
}
