package trial

import (
	"cmp"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// rush is a few laptops, and then labs so fast that whole preference lists are new before they have heard of a history.
func (f *fleet) rush() {
	const waves, laptopWaves, waveGap = 12, 2, 3 * time.Second
	for wave := range waves {
		for range f.Nodes / waves {
			f.newcomer(wave >= laptopWaves)
		}
		switch {
		case wave < laptopWaves:
			f.Run(waveGap / 10)
		case wave < waves-1:
			f.Run(waveGap)
		}
	}
	f.judgeGrowth()
}

// firstDay starts nodes as the lab started 60,000 real ones: each host one at a time, and all hosts their labs together.
func (f *fleet) firstDay() { f.startInWaves(func(*whole.Machine) {}) }

// drafted is firstDay with the mistake that the real fleet made: half of the laptops keep for ten seconds, and resign again.
func (f *fleet) drafted() {
	const draftedAfter = 3 * time.Second
	f.startInWaves(func(m *whole.Machine) {
		if !m.AlwaysOn && f.Chance(0.5) {
			f.After(draftedAfter, func() { m.Process.Do(m.Process.Storage.Role.Volunteer) })
		}
	})
}

func (f *fleet) startInWaves(started func(*whole.Machine)) {
	const mostHosts, leastWaves, labEvery, waveGap = 200, 15, 10, 300 * time.Millisecond
	hosts := make([][]*whole.Machine, min(mostHosts, f.Nodes/leastWaves))
	for i := range f.Nodes {
		wave, host := i/len(hosts), i%len(hosts)
		join := f.Machines[:min(i, 1):min(i, 1)]
		if wave > 0 {
			door, own := f.Rand.IntN(len(hosts)), hosts[host]
			join = []*whole.Machine{hosts[door][0], hosts[(door+1)%len(hosts)][0], own[f.Rand.IntN(len(own))]}
		}
		m := f.Add(whole.Spec{Campus: host * cmp.Or(f.Campuses, campuses) / len(hosts), AlwaysOn: wave%labEvery == 0}, join...)
		m.Start()
		started(m)
		hosts[host] = append(hosts[host], m)
		f.Run(waveGap / time.Duration(len(hosts)))
	}
	f.judgeGrowth()
}

// rollOut is a pilot that has blobs and has lost its founder, and to which all the other labs are added within seconds.
func (f *fleet) rollOut() {
	const pilot, within = 12, 10 * time.Second
	for range pilot {
		f.newcomer(true)
		f.Run(time.Second)
	}
	f.Run(time.Minute)
	f.blobSize = 1000
	f.fill()
	f.Machines[0].Destroy()
	f.Run(2 * time.Minute)
	for range f.Nodes - pilot {
		f.Run(within / time.Duration(f.Nodes))
		f.newcomer(true)
	}
	var gets tally
	var meanwhile tally
	stop := f.Poisson(5, f.get(&meanwhile, f.stored))
	f.judgeGrowth()
	stop()
	f.load(5*time.Second, 20, f.get(&gets, f.stored))
	f.judge(meanwhile.percent(inTime) == 100, "no get is late while the labs take over: %v", &meanwhile)
	f.judge(gets.percent(forEver) == 100, "the pilot's blobs are found: %v", &gets)
}

// judgeGrowth begins at the last start. It looks at every partition, and makes calls to some.
func (f *fleet) judgeGrowth() {
	const absenceBy, lookGap, calling, large = time.Minute, 5 * time.Second, 2 * time.Second, 500
	putsBy := 10 * time.Second
	if f.Nodes >= large { // it may take five minutes, and its first keepers have little room
		putsBy = absenceBy - lookGap
	}
	perSecond := float64(min(f.Nodes, 500)) / calling.Seconds()
	var puts, absent tally
	var refusedAt time.Duration
	for after := lookGap; after <= absenceBy; after += lookGap {
		f.Run(lookGap)
		unborn, refusing, doubting := f.countPartitions()
		f.say("  %2.0f s after the last start, of %d keepers' partitions: %d have no configuration, %d refuse puts, and %d are in doubt",
			after.Seconds(), len(f.Keepers()), unborn, refusing, doubting)
		if unborn+refusing > 0 && (after <= putsBy || refusedAt == after-lookGap) {
			refusedAt = after
		}
		switch after {
		case putsBy:
			f.repeat(calling, perSecond, f.put(&puts))
		case absenceBy:
			f.judge(unborn+refusing+doubting == 0, "no partition is in doubt after %v: %d are", after, max(unborn, refusing, doubting))
			f.repeat(calling, perSecond, f.getAbsent(&absent))
		}
	}
	f.judge(refusedAt < putsBy, "every partition takes puts after %v: some refused until %v", putsBy, refusedAt)
	f.Run(lastAnswer)
	f.awaitKeepers()
	f.judge(puts.percent(forEver) == 100, "puts are taken after %v: %v", putsBy, &puts)
	f.judge(absent.percent(forEver) == 100, "404s are given after %v: %v", absenceBy, &absent)
}

func (f *fleet) awaitKeepers() {
	began := f.Now()
	err := f.AwaitTurns()
	if waited := f.Now() - began; waited > 0 {
		f.judge(err == nil, "every lab has its turn: %d keep after %.0f s more", len(f.Keepers()), waited.Seconds())
	}
}

// countPartitions adds up what the leaders say. A first keeper may not know that it leads, so it also counts
// the partitions of which neither that one nor the next knows a configuration that could record a key.
func (f *fleet) countPartitions() (unborn, refusing, doubting int) {
	keepers, view := f.Keepers(), f.TrueView()
	for _, r := range placement.RangesIn(view) {
		at := view.Index(r.Anchor)
		for _, lacking := range unbornAt(keepers[at%len(keepers)], r.Span) {
			for _, both := range unbornAt(keepers[(at+1)%len(keepers)], lacking) {
				unborn += both.Len()
			}
		}
	}
	for _, m := range keepers {
		stats := m.Process.Storage.Stats().Reconfig
		refusing, doubting = refusing+stats.RefusingPuts, doubting+stats.InDoubt
	}
	return unborn, refusing, doubting
}

func unbornAt(m *whole.Machine, span partition.Span) (spans []partition.Span) {
	for _, run := range m.Process.Storage.Index.In(span) {
		if len(run.Value.History.Current().Members) < quorum.MinMembers {
			spans = append(spans, run.Span)
		}
	}
	return spans
}
