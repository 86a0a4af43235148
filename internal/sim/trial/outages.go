package trial

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/outage"
	"driftwood/internal/storage/placement"
)

func (f *fleet) outages() {
	f.assembleStocked()
	stop := f.Poisson(2, f.putAndKeep)
	defer stop()
	f.judgeSets()
	f.begin("disks are wiped")
	f.judgeSetsAfterWipes()
	f.Run(2 * time.Minute)
	f.begin("a patch night")
	f.rebootByCampus()
}

func (f *fleet) rulingOn(plan outage.Plan) outage.Ruling {
	m := f.Pick((*whole.Machine).Serving)
	return ask(f, m, func(now peer.Time, done func(peer.Time, outage.Ruling)) {
		m.Process.Storage.Outage.Ask(now, plan, done)
	})
}

func (f *fleet) okToStop(plan outage.Plan) bool {
	ruling := f.rulingOn(plan)
	return ruling.Machines > 0 && len(ruling.Objections) == 0
}

// okToWipe judges the answer as it would be if the machines drained, which none does. isOutright is the answer itself.
func (f *fleet) okToWipe(set []*whole.Machine) (yes, isOutright bool) {
	ruling := f.rulingOn(toWipe(set))
	yes = ruling.Machines > 0 && !slices.ContainsFunc(ruling.Objections, func(o outage.Objection) bool { return o.Obstacle != outage.Unfenced })
	return yes, yes && len(ruling.Objections) == 0
}

func toWipe(set []*whole.Machine) outage.Plan {
	plan := outage.Plan{ForGood: true}
	for _, m := range set {
		plan.Machines = append(plan.Machines, m.ID)
	}
	return plan
}

// leastCopiesBeside is what the worst hit of some blobs would be left with.
func leastCopiesBeside(blobs []*whole.Blob, set []*whole.Machine) int {
	least := placement.Copies
	for _, b := range blobs {
		least = min(least, copiesBeside(b, set))
	}
	return least
}

// judgeSets asks about up to a thousand sets of keepers, half of them built from a blob's holders.
func (f *fleet) judgeSets() {
	var fatal, wrong, harmless, allowed, misjudged int
	for i := range min(1000, 2*f.Config.Blobs) {
		var set []*whole.Machine
		if i%2 == 0 {
			holders := f.stored[f.Rand.IntN(len(f.stored))].Holders()
			set = slices.Clone(holders[f.Rand.IntN(2):])
		}
		keepers := f.Keepers()
		for range i%2 + f.Rand.IntN(3)*f.Rand.IntN(5) {
			set = append(set, keepers[f.Rand.IntN(len(keepers))])
		}
		blobs, stays := f.stored, func(m *whole.Machine) bool { return !slices.Contains(set, m) }
		before, bears := leastCopiesBeside(blobs, set), len(set) < 7 || f.MustBear(f.Lists(), stays)
		yes, isOutright := f.okToWipe(set)
		isFew := len(slices.Compact(slices.Sorted(slices.Values(toWipe(set).Machines)))) < placement.SafeCopies
		misjudged += count(yes && isOutright != isFew)
		switch {
		case leastCopiesBeside(blobs, set) == 0 || !bears:
			fatal, wrong = fatal+1, wrong+count(yes)
		case before > 0:
			harmless, allowed = harmless+1, allowed+count(yes)
		}
	}
	f.judge(wrong == 0 && fatal > 0, "of %d sets that take a blob or a quorum with them, it allows %d", fatal, wrong)
	f.judge(100*allowed >= 95*harmless, "of %d others, it allows %d", harmless, allowed)
	f.require(misjudged == 0, "it asks for drains first just where a set could take all of a put's copies")
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// judgeSetsAfterWipes asks about a blob's other holders, before they can have heard that one has died or been emptied.
func (f *fleet) judgeSetsAfterWipes() {
	fatal, wrong := 0, 0
	for i := range 8 {
		b := f.stored[f.Rand.IntN(len(f.stored))]
		victim, others := b.Holders()[0], slices.Clone(b.Holders()[1:])
		victim.Kill()
		if i%2 == 0 {
			victim.Wipe()
			victim.Start()
			f.Run(time.Duration(i) * 500 * time.Millisecond)
		}
		yes, _ := f.okToWipe(others)
		if copiesBeside(b, others) == 0 {
			fatal, wrong = fatal+1, wrong+count(yes)
		}
		if !victim.Running() {
			victim.Start()
		}
		f.Run(40 * time.Second)
	}
	f.judge(wrong == 0 && fatal > 0, "of %d sets whose last other holder has just gone, it allows %d", fatal, wrong)
}

// rebootByCampus begins each wave the moment that it is allowed.
func (f *fleet) rebootByCampus() {
	var calls, failed int
	note := func(a whole.Answer) { calls, failed = calls+1, failed+count(a.Err != nil) }
	stop := f.Poisson(5, func() {
		f.Pick((*whole.Machine).Serving).Get(f.stored[f.Rand.IntN(len(f.stored))], note)
		f.Pick((*whole.Machine).Serving).Put(f.NewBlob(f.blobSize), note)
	})
	var longest time.Duration
	for campus := range f.campuses() {
		labs := f.Select(func(m *whole.Machine) bool { return m.AlwaysOn && m.Campus == campus })
		began := f.Now()
		for len(labs) > 0 && f.Broken == nil && f.Now()-began < 5*time.Minute && !f.okToStop(outage.Plan{Campus: labs[0].Process.Overlay.Self().Campus}) {
			f.Run(time.Second)
		}
		longest = max(longest, f.Now()-began)
		for _, m := range labs {
			m.ShutDown()
		}
		f.Run(30 * time.Second)
		for _, m := range labs {
			m.Start()
		}
	}
	f.Run(2 * time.Minute)
	stop()
	f.judge(longest < 5*time.Minute, "each campus may reboot in turn, after a wait of %.0f s at most", longest.Seconds())
	f.require(!f.AsksForAVouch(), "no vouch is needed")
	f.judge(100*failed <= calls, "%d of %d gets and puts fail meanwhile", failed, calls)
}
