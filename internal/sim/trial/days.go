package trial

import (
	"fmt"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/placement"
)

// days is two evenings and a morning with no operator. The labs of every second campus are told their hours, and lose their power
// at one instant. They keep by day if fewer than 16 others stay on, or under 3% of the nodes, and else they are spared.
func (f *fleet) days() {
	const (
		// The power is cut long before closing time, to keep the trial short.
		evening, night, morning = 3 * time.Minute, 2 * time.Minute, 4 * time.Minute
		mostBodies, nightsShare = 1000, 200
	)
	closes := func(m *whole.Machine) bool { return m.AlwaysOn && m.Campus%2 == 1 }
	openFor := func(m *whole.Machine, d time.Duration) { m.SetHours(f.Calendar().Add(d), f.Calendar().Add(-time.Hour)) }
	f.prepare = func(m *whole.Machine) {
		if closes(m) {
			openFor(m, time.Hour)
		}
	}
	records, catalogue := f.Config.Blobs, whole.Catalogue{}
	f.Config.Blobs, f.blobSize = min(records, mostBodies), 10_000
	f.assemble()
	f.begin("the indexes are filled").unlimited = true
	f.Record(catalogue, records)
	f.Run(time.Minute)
	nightly := f.Select(closes)
	f.say(" %d labs close at night, and %d machines keep", len(nightly), len(f.Keepers()))

	var minutes []*minuteOfDay
	live := func(name string, length time.Duration) {
		f.begin(name)
		for i := range length / time.Minute {
			m := &minuteOfDay{name: fmt.Sprintf("%s, minute %d", name, i+1)}
			minutes = append(minutes, m)
			f.repeat(time.Minute, 10, f.get(&m.gets, f.stored))
			f.repeat(time.Minute, max(2, putsPerNode*float64(f.Nodes)), f.put(&m.puts), f.getAbsent(&m.absent))
			f.Run(time.Minute)
		}
	}
	closeDown := func(which string) {
		for _, m := range nightly {
			openFor(m, placement.HandOver)
		}
		f.timeUntil("all have handed over", evening, nightly, func(m *whole.Machine) bool { return m.Process.Storage.Released() })
		live(which+" evening", evening)
		for _, m := range nightly {
			m.CutPower()
		}
		f.Record(catalogue, records/nightsShare)
		live(which+" night", night)
	}
	closeDown("the first")
	for _, m := range nightly {
		openFor(m, time.Hour)
		f.After(f.Between(0, 2*time.Second), m.Start)
	}
	f.timeUntil("all have their votes", morning, nightly, func(m *whole.Machine) bool { return m.Running() && m.Process.Storage.Voting() })
	live("the morning", morning)
	behind := slices.DeleteFunc(f.Keepers(), func(m *whole.Machine) bool { return m.Lacks(catalogue) == 0 })
	f.judge(len(behind) == 0, "every keeper has the night's records %v after it: %d have not", morning, len(behind))
	closeDown("the second")
	f.Run(lastAnswer)
	for _, m := range minutes {
		gets, puts, absent := m.gets.percent(inTime), m.puts.percent(forEver), m.absent.percent(forEver)
		f.judge(min(gets, puts, absent) >= 99, "99%% of calls work in %s: gets %.1f%%, puts %.1f%%, 404s %.1f%%", m.name, gets, puts, absent)
	}
}

type minuteOfDay struct {
	name               string
	gets, puts, absent tally
}

// timeUntil says how long it takes until something holds of all of some machines. It lets no time pass.
func (f *fleet) timeUntil(what string, limit time.Duration, machines []*whole.Machine, holds func(*whole.Machine) bool) {
	began := f.Now()
	var look func()
	look = func() {
		switch left := len(slices.DeleteFunc(slices.Clone(machines), holds)); {
		case left == 0:
			f.say("  %s after %v", what, f.Now()-began)
		case f.Now()-began >= limit-time.Second:
			f.say("  not %s after %v: %d are left", what, limit, left)
		default:
			f.After(time.Second, look)
		}
	}
	f.After(time.Second, look)
}
