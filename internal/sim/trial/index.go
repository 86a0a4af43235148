package trial

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// fullIndex moves the key records of --blobs blobs. Nobody calls, so all on the wire counts.
func (f *fleet) fullIndex() {
	const (
		rest        = 2 * time.Minute
		nightsShare = 200 // a night's puts are one in so many of all
	)
	records, catalogue := f.Config.Blobs, whole.Catalogue{}
	f.Config.Blobs = 0
	f.assemble()
	f.Record(catalogue, records-records/nightsShare)
	lab := func(m *whole.Machine) bool { return m.AlwaysOn && m.Running() }

	f.begin("a lab machine is off for a night")
	away := f.Pick(lab)
	f.Run(rest)
	away.CutPower()
	f.Run(rest)
	f.Record(catalogue, records/nightsShare)
	f.Run(rest)

	away.Start()
	f.awaitRecords("it returns", away, catalogue)

	f.Pick(lab).Destroy()
	f.newcomer(true)
	f.awaitRecords("one is replaced", f.Machines[len(f.Machines)-1], catalogue)

	var absent tally
	f.begin("clients ask for absent keys")
	f.load(20*time.Second, 5, f.getAbsent(&absent))
	f.judge(absent.percent(forEver) >= 99, "99%% of absent keys get a 404 afterwards: %v", &absent)
}

// awaitRecords is a phase of five minutes, in which a keeper that has just started must get all its records.
func (f *fleet) awaitRecords(phase string, m *whole.Machine, catalogue whole.Catalogue) {
	const within = 5 * time.Minute
	f.begin(phase)
	began, bytes, had := f.Now(), m.WireBytes, m.Process.Storage.Index.Len()
	hasAll := func() bool { return slices.Contains(f.Keepers(), m) && m.Lacks(catalogue) == 0 }
	for !hasAll() && f.Now() < began+within {
		f.Run(time.Second)
	}
	f.judge(hasAll(), "%s: it has all its records in five minutes: %d came in %v, with %d bytes of all kinds, and %d are lacking",
		phase, m.Process.Storage.Index.Len()-had, f.Now()-began, m.WireBytes-bytes, m.Lacks(catalogue))
	f.Run(began + within - f.Now())
}
