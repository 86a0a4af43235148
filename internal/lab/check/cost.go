package check

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
)

// measureUpkeep counts, at each reading of a node's meter, the minute before it, in the phase that the minute ends in.
// A node that is younger than a minute has spent nothing before its start.
func (j *judge) measureUpkeep(h *host) {
	const slack = 2 * time.Second // by which readings are not evenly spaced
	readings := map[int][]record.Entry{}
	all := slices.DeleteFunc(slices.Clone(h.entries), func(e record.Entry) bool { return e.Kind != record.Upkeep })
	slices.SortStableFunc(all, func(a, b record.Entry) int { return cmp.Compare(a.At, b.At) })
	for _, e := range all {
		f := j.report.Phases[j.PhaseAt(e.At-time.Millisecond)]
		if e.Outcome != record.OK {
			if !h.excuses(span{e.At, e.At}) && h.node(e.Node).readyThrough(span{e.At, e.At}) {
				f.Unmetered++
				f.trouble("metrics", e)
			}
			continue
		}
		minute := slices.DeleteFunc(readings[e.Node], func(r record.Entry) bool { return r.At-r.Wait < e.At-time.Minute-slack })
		readings[e.Node] = append(minute, e)
		var bytes int64
		var length time.Duration
		for _, r := range readings[e.Node] {
			bytes, length = bytes+r.N, length+r.Wait
		}
		seconds, allowed := max(length, time.Minute).Seconds(), 0.0
		if e.Flags.Has(record.Named) {
			f.Named.add(float64(bytes)/seconds, 1)
			allowed = j.crowdAllowance(span{e.At - max(length, time.Minute), e.At})
		}
		rate := max(0, float64(bytes)-allowed) / seconds
		f.Maintenance.add(rate, 1)
		for _, at := range []time.Duration{e.At - bucket, e.At} { // a reading covers two steps of the plot
			j.step(at-time.Millisecond).Maintenance.add(rate, 1)
		}
	}
}

// crowdAllowance is the contract's exception for the three addresses that a crowd is given: so many bytes for each
// newcomer that arrives in a span.
func (j *judge) crowdAllowance(s span) (bytes float64) {
	const perNewcomer = 3200
	for _, e := range j.Events() {
		length := max(e.For.Duration(), time.Millisecond)
		if overlap := min(s.to, e.Due+length) - max(s.from, e.Due); e.Do == scenario.Join && overlap > 0 {
			bytes += perNewcomer * (float64(e.Count) + e.Share*float64(j.Fleet.Nodes)) * float64(overlap) / float64(length)
		}
	}
	return bytes
}

// measureDatagrams sums what the hosts' kernels say that they sent, over each 15 s of each phase. For a body that
// repair fetched it takes off the least that one can need.
func (j *judge) measureDatagrams() {
	const window, perBody = 15, 2
	sent := make([]float64, j.End()/time.Second)
	j.each(func(_ *host, e record.Entry) {
		count := float64(e.IDs[1])
		if e.Kind == record.Upkeep {
			count = -perBody * float64(e.IDs[0])
		}
		from := e.At - e.Wait
		for second := max(0, from/time.Second); int(second) < len(sent) && second*time.Second < e.At && e.Wait > 0; second++ {
			overlap := min(e.At, (second+1)*time.Second) - max(from, second*time.Second)
			sent[second] += count * float64(overlap) / float64(e.Wait)
		}
	}, record.Beat, record.Upkeep)
	for i, f := range j.report.Phases {
		from, to := j.Span(i)
		for first := int(from / time.Second); first+window <= int(to/time.Second); first++ {
			var sum float64
			for _, count := range sent[first : first+window] {
				sum += count
			}
			f.Datagrams.add(sum/window, 1)
		}
	}
}

// A holding is a durable copy, and since when.
type holding struct {
	node  *node
	since time.Duration
}

func (j *judge) locateCopies() {
	j.holdings = map[scenario.Blob][]holding{}
	j.each(func(h *host, e record.Entry) {
		j.holdings[e.Blob] = append(j.holdings[e.Blob], holding{h.node(e.Node), e.At})
	}, record.Holds)
}

// outOfReach says whether a get's blob has known copies, and each was down or across a cut at some moment of its two
// seconds, or was made later.
func (j *judge) outOfReach(h *host, e record.Entry) bool {
	during := span{e.At, e.At + record.Deadline}
	known := slices.DeleteFunc(slices.Clone(j.holdings[e.Blob]), func(c holding) bool { return c.since > e.At })
	return len(known) > 0 && !slices.ContainsFunc(known, func(c holding) bool {
		cutOff := slices.ContainsFunc(j.splits, func(s split) bool { return s.overlaps(during) && s.Hits(h.number) != s.Hits(c.node.host.number) })
		return !cutOff && c.node.readyThrough(during) && !c.node.damagedIn(span{c.since, during.to})
	})
}

// datagrams judges a phase's busiest 15 s against the calm's mean.
func (j *judge) datagrams(phase int) {
	p, f := j.Phases[phase], j.report.Phases[phase]
	calm := j.report.Phases[slices.IndexFunc(j.Phases, func(p scenario.Phase) bool { return p.Name == scenario.Calm })].Datagrams.Mean
	v := j.promise(FewDatagrams + " (" + p.Name + ")")
	if calm <= 0 || f.Datagrams.Max <= 0 {
		v.fail("none were counted")
		return
	}
	if v.describe("%.0f a second, %.2f times the calm's", f.Datagrams.Max, f.Datagrams.Max/calm); f.Datagrams.Max > p.Expect.Datagrams*calm {
		v.fail("the limit is %v times", p.Expect.Datagrams)
	}
}

// overload judges what a phase served of at least twice what the run's best phase did.
func (j *judge) overload(phase int) {
	rate := func(phase int, gets int64) float64 { return float64(gets) / float64(j.Phases[phase].Length) }
	var best float64
	for i, f := range j.report.Phases {
		best = max(best, rate(i, f.Gets.Within(record.Deadline).Good))
	}
	p, gets := j.Phases[phase], j.report.Phases[phase].Gets.Within(record.Deadline)
	offered, served := rate(phase, gets.Of), rate(phase, gets.Good)
	v := j.promise(Overloaded + " (" + p.Name + ")")
	v.describe("%.0f gets a second in time, %.0f%% of the best, of %.0f offered, %.1f times the best", served, 100*served/max(1, best), offered, offered/max(1, best))
	switch {
	case best == 0 || offered < 2*best:
		v.fail("the load was under twice what the machines can take: raise --load")
	case 100*served < p.Expect.ShareOfBest*best:
		v.fail("the limit is %v%%", p.Expect.ShareOfBest)
	}
}
