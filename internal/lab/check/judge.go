package check

import (
	"fmt"
	"math"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// The promises, by the names that reports and docs/promises.md use. Those that
// a phase asks for have its name after them.
const (
	RightBytes      = "right bytes"
	NoFalseNotFound = "no false 404"
	ThreeCopies     = "three copies"
	Contract        = "answers in contract"
	WholeRun        = "whole run"
	NothingLost     = "nothing lost"
	Repaired        = "repaired"
	OneRing         = "one ring"
	OwnRings        = "a ring on each side"
	GetsInTime      = "gets in time"
	PutsTaken       = "puts taken"
	AbsentNotFound  = "absent keys get 404"
	RightOwners     = "right owners"
	FewHops         = "few hops"
	Maintenance     = "maintenance"
	GetsInReach     = "gets in reach"
	FewDatagrams    = "few datagrams"
	Overloaded      = "work under overload"
	QuickFirstReads = "quick first reads"
	FewCrossings    = "few crossings"
	AmpleHosts      = "ample hosts"
)

// maxExamples of a violation are kept: enough to see a pattern.
const maxExamples = 5

// A Verdict is on one promise.
type Verdict struct {
	Promise    string   `json:"promise"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	Evidence   string   `json:"evidence,omitempty"`
}

func (v *Verdict) fail(format string, args ...any) {
	if v.Violations++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

func (v *Verdict) describe(format string, args ...any) { v.Evidence = fmt.Sprintf(format, args...) }

// A Report is what a run showed.
type Report struct {
	Scenario string     `json:"scenario"`
	Seed     uint64     `json:"seed"`
	Start    time.Time  `json:"start"`
	Phases   []*Figures `json:"phases"`
	Verdicts []*Verdict `json:"verdicts"`
	// Undisturbed is Phases again, for the hosts that lost under a tenth of their processors' time to other tenants.
	// It is nil if that is all of them, or none. No verdict rests on it.
	Undisturbed      []*Figures `json:"undisturbed_phases,omitempty"`
	UndisturbedHosts int        `json:"undisturbed_hosts,omitempty"`

	judge *judge // for the plot
}

// Broken lists the promises that did not hold.
func (r *Report) Broken() []string {
	var names []string
	for _, v := range r.Verdicts {
		if v.Violations > 0 {
			names = append(names, v.Promise)
		}
	}
	return names
}

type judge struct {
	*Run
	clockSkew time.Duration
	report    *Report
	round     time.Duration // the shortest that any node reported
	rings     []ringState   // for each second
	splits    []split
	holdings  map[scenario.Blob][]holding
	steps     map[time.Duration]*Figures
}

// Judge merges the records and judges them. clockSkew is how far two hosts'
// clocks may differ: a 404 is false only that long after another host's acknowledgement.
func (r *Run) Judge(clockSkew time.Duration) *Report {
	r.merge()
	j := &judge{Run: r, clockSkew: clockSkew, steps: map[time.Duration]*Figures{}}
	j.report = &Report{Scenario: r.Name, Seed: r.Seed, Start: r.header.Start, judge: j}
	j.surveyRing()
	j.locateCopies()
	j.measure(func(s ringState) ringCount { return s.ringCount })
	j.measureUndisturbed()
	j.wholeRun()
	j.answers()
	j.acknowledgements()
	j.ownRings()
	for i, p := range r.Phases {
		j.limits(i)
		if p.Expect.RingRounds > 0 {
			j.oneRing(i)
		}
		if p.Expect.Datagrams > 0 {
			j.datagrams(i)
		}
		if p.Expect.ShareOfBest > 0 {
			j.overload(i)
		}
		if p.Expect.ReadBack > 0 {
			j.readBack(i)
		}
		if p.Expect.MinCopies > 0 {
			j.copies(i)
		}
	}
	return j.report
}

func (j *judge) promise(name string) *Verdict {
	v := &Verdict{Promise: name}
	j.report.Verdicts = append(j.report.Verdicts, v)
	return v
}

// casesFor returns the fewest cases that can show a share: so many that the share allows one of them to fail.
// "All" is shown by a hundred.
func casesFor(percent float64) int64 {
	if percent >= 100 {
		return 100
	}
	return int64(math.Round(100 / (100 - percent)))
}

// limits holds a phase's figures to what it expects.
func (j *judge) limits(phase int) {
	want, f := j.Phases[phase].Expect, j.report.Phases[phase]
	hold := func(promise string, limit float64, holds bool, cases, needed int64, evidence string) {
		if limit == 0 {
			return
		}
		v := j.promise(promise + " (" + f.Name + ")")
		switch v.Evidence = evidence; {
		case cases < needed:
			v.fail("too few cases for a verdict: the limit of %v needs %d", limit, needed)
		case !holds:
			v.fail("the limit is %v", limit)
		}
	}
	atLeast := func(promise string, percent float64, s Share, needed int64) {
		hold(promise, percent, s.Percent() >= percent, s.Of, max(needed, casesFor(percent)), fmt.Sprintf("%.3f%% of %d", s.Percent(), s.Of))
	}
	atMost := func(promise string, limit, got float64, m Mean, unmeasured int64) {
		hold(promise, limit, unmeasured == 0 && got <= limit, m.Count, 1, fmt.Sprintf("mean %.2f, at most %.0f, of %d", m.Mean, m.Max, m.Count))
	}
	gets := f.Gets.Within(record.Deadline)
	atLeast(GetsInTime, want.GetsInTime, gets, 0)
	// A fleet whose holders never get ready has few gets in reach, and may not pass by those alone.
	atLeast(GetsInReach, want.GetsInReach, f.InReach(), gets.Of/4)
	atLeast(PutsTaken, want.PutsAcked, f.Puts.Succeeded(), 0)
	atLeast(AbsentNotFound, want.AbsentNotFound, f.Absent, 0)
	atLeast(RightOwners, want.LookupsRight, f.Lookups, 0)
	atMost(FewHops, want.MeanHops, f.LookupHops.Mean, f.LookupHops, 0)
	atMost(Maintenance, want.Maintenance, f.Maintenance.Max, f.Maintenance, f.Unmetered)
	p99 := f.FirstReads.Quantile(0.99).Seconds() * 1000
	hold(QuickFirstReads, want.FirstReadsP99, p99 <= want.FirstReadsP99, f.FirstReads.Succeeded().Of, casesFor(99), f.FirstReads.String()+" ms")
	hold(FewCrossings, want.Crossings, f.Crossings() <= want.Crossings, min(f.OpenedBytes, f.CrossedBytes), 1, fmt.Sprintf("%.3f, of %d MB", f.Crossings(), f.OpenedBytes/1e6))
	atMost(AmpleHosts, want.HostCPU, f.CPU.Mean, f.CPU, 0)
}
