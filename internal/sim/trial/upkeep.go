package trial

import (
	"errors"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
)

// upkeep checks promise T4.
func (f *fleet) upkeep() {
	f.assemble()
	f.churn()
	f.begin("churn")
	f.Run(8 * time.Minute)
}

// quiet measures what keepers spend when nobody comes or goes, which decides how much room they have for an event.
func (f *fleet) quiet() {
	const settling, most = 3 * time.Minute, 1500
	f.blobSize = 1000
	f.assemble()
	var puts tally
	f.Poisson(putsPerNode*float64(f.Nodes), f.put(&puts))
	f.Run(settling)
	calm := f.begin("calm")
	f.Run(time.Minute)
	f.judge(calm.keepers.rate() < most, "a calm keeper's mean is under %d B/s: %.0f", most, calm.keepers.rate())
}

// boot starts everybody at once. Laptops store until enough labs have arrived, so rosters are made and
// given up by the hundred, and all that must be over soon.
func (f *fleet) boot() {
	const within, grace = 3 * time.Second, 10 * time.Second
	for i := range f.Nodes {
		f.newcomer(f.isLab(i))
		f.Run(within / time.Duration(f.Nodes))
	}
	f.awaitRing()
	var puts, absent tally
	f.repeat(grace/2, 40, f.put(&puts), f.getAbsent(&absent))
	f.Run(grace)
	f.say("  in the first %v: puts %v\n    404s %v", grace/2, &puts, &absent)
	f.Run(time.Minute)
	f.begin("after it")
	f.Run(2 * time.Minute)
}

// young is a network's first hour, before anybody has installed it in a lab.
func (f *fleet) young() {
	const joinGap = 500 * time.Millisecond
	f.AlwaysOn = 0
	for range f.Nodes {
		f.newcomer(false)
		f.Run(min(joinGap, 2*time.Minute/time.Duration(f.Nodes)))
	}
	f.awaitRing()
	f.Run(time.Minute)
	f.begin("puts")
	f.fill()
	f.begin("churn")
	f.churn()
	f.Run(3 * time.Minute)
}

// consortium is the run on real machines in small: tiny blobs, a trickle of puts, and its events one after another.
func (f *fleet) consortium() {
	const (
		sites                   = 5
		putsPerNode, absentGets = 0.005, 10 // a second
	)
	site := func(m *whole.Machine) int { return m.Campus % sites }
	f.blobSize = 1000
	f.assemble()
	phase := func(name string, length time.Duration) {
		var puts, absent tally
		f.repeat(length, putsPerNode*float64(f.Nodes), f.put(&puts))
		began, doubtedAt := f.Now(), f.Now()
		f.repeat(length, absentGets, func() {
			askedAt := f.Now()
			f.Pick((*whole.Machine).Serving).Get(f.NewBlob(0), func(a whole.Answer) {
				if absent.expect(env.ErrNotFound)(a); !errors.Is(a.Err, env.ErrNotFound) {
					doubtedAt = max(doubtedAt, askedAt)
				}
			})
		})
		f.begin(name)
		f.Run(length)
		f.say(" %s: puts %.1f%%, 404s %.1f%%, and all of those from %.0f s on", name, puts.percent(forEver), absent.percent(forEver), (doubtedAt - began).Seconds())
	}

	stop := f.churn()
	phase("churn", 2*time.Minute)
	stop()

	f.repeat(time.Minute, f.Crowd*float64(f.Nodes)/60, func() { f.newcomer(f.isLab(len(f.Machines))) })
	phase("a crowd joins", 100*time.Second)

	for _, m := range f.Select(func(m *whole.Machine) bool { return site(m) == 0 }) {
		m.Destroy()
	}
	phase("a site is lost", 80*time.Second)
	f.OrderWriteOff()
	phase("it is written off", 70*time.Second)

	heal := f.Sever(func(from, to *whole.Machine) bool { return site(from)%2 != site(to)%2 })
	phase("a split", 90*time.Second)
	heal()
	phase("healed", 100*time.Second)
}
