package trial

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// hall gives one campus so many students that they are half of the nodes, a fifth of them guests, and an uplink no faster than a laptop's link.
func (f *fleet) hall() {
	const campus, guestShare, mostCrossings = 0, 0.2, 2
	students := f.Nodes / 2
	f.Nodes -= students
	f.assembleForStudents()
	blobs := slices.DeleteFunc(f.Stock(100, usualBlobSize), func(b *whole.Blob) bool { return !isOffCampus(b, campus) })
	f.Run(phaseTime)
	f.begin("the students come in")
	for range students - len(f.studentsOf(campus)) {
		m := f.Add(whole.Spec{Campus: campus, Guest: f.Chance(guestShare)}, f.anyThree()...)
		equip(m)
		m.Start()
		f.Run(2 * phaseTime / time.Duration(students))
	}
	f.Run(lastAnswer)
	f.Uplinks = make([]whole.Uplinks, f.campuses())
	f.Uplinks[campus].In.Rate = laptopLink * payloadShare
	f.begin("the bells")
	bell := func(what string, least float64, mishap func(home *whole.Machine)) (crossings float64) {
		var gets tally
		readers, b := f.studentsOf(campus), blobs[0]
		blobs = blobs[1:]
		if homes := readers[0].Process.Overlay.Homes(b.Key.Position()); len(homes) > 0 {
			mishap(f.Select(func(m *whole.Machine) bool { return m.ID == homes[0].ID })[0])
		}
		f.openTogether(readers, b, &gets)
		crossings = f.crossings(campus, lastAnswer)
		f.judge(gets.percent(inTime) >= least, "%g%% of a hall's gets are in time when %s: %v; %.2f crossings", least, what, &gets, crossings)
		return crossings
	}
	crossings := bell("all is well", 99.9, func(*whole.Machine) {})
	f.judge(crossings <= mostCrossings, "its blob then crosses at most %d times", mostCrossings)
	bell("its home is killed midway", 99, func(home *whole.Machine) { f.After(150*time.Millisecond, home.Kill) })
	bell("its home sends wrong bytes", 99, func(home *whole.Machine) { home.Conduct = whole.Garbles })
}
