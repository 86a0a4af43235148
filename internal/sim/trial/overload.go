package trial

import (
	"errors"
	"time"

	"driftwood/internal/core"
	"driftwood/internal/sim/whole"
)

const (
	// calmLoad is how busy the bottleneck is made, before anything has happened.
	calmLoad = 0.7
	// Calls a second for each node, as in the consortium. All gets are first reads.
	getsPerNode, absentPerNode, putsPerNode = 0.49, 0.01, 0.005
	nodesPerHost                            = 100
	// Campus 0 is a site, and a fifth of the fleet. The other campuses lie in the other sites.
	sites     = 5
	phaseTime = time.Minute
)

// strained is a fleet on shared processors and uplinks, under load.
type strained struct {
	*fleet
	hosts [sites][]*whole.Host
	gauges
}

// A bottleneck is a processor or an uplink.
type bottleneck struct {
	site  int
	done  func() (work, repair float64) // so far
	limit func(perSecond float64)
}

func (f *fleet) busyHosts()   { f.overload((*strained).processors, true) }
func (f *fleet) busyUplinks() { f.overload((*strained).uplinks, true) }
func (f *fleet) ampleHosts()  { f.overload((*strained).processors, false) }

func (s *strained) processors() (all []bottleneck) {
	for site, hosts := range s.hosts {
		for _, h := range hosts {
			all = append(all, bottleneck{site, func() (work, repair float64) { return h.Work.Seconds(), h.Repair.Seconds() }, func(cores float64) { h.Cores = cores }})
		}
	}
	return all
}

func (s *strained) uplinks() (all []bottleneck) {
	for campus := range s.Uplinks {
		for _, u := range []*whole.Uplink{&s.Uplinks[campus].Out, &s.Uplinks[campus].In} {
			all = append(all, bottleneck{siteOf(campus), func() (work, repair float64) { return float64(u.Bytes), 0 }, func(rate float64) { u.Rate = int64(rate) }})
		}
	}
	return all
}

func siteOf(campus int) int { return min(campus, 1+campus%(sites-1)) }

// overload measures what failures cost under load.
func (f *fleet) overload(bottlenecks func(*strained) []bottleneck, limited bool) {
	const mostWork = 1.4
	s := f.strain()
	s.endure(s.calm(bottlenecks, limited))
	for _, p := range s.weighed {
		if !limited {
			s.measure(p.work <= mostWork, figure{timesTheWork, p.name, p.work}, "the busiest 15 s take at most %g times the calm's work, without repair: %s, %.2f", mostWork, p.name, p.work)
		}
	}
}

// endure plays the failures under a load that has begun, and judges its gets.
func (s *strained) endure(stopLoad func()) {
	s.crowd(s.anyThree)
	s.loseAFifth()
	s.split()
	stopLoad()
	s.judgeGets()
}

// labRestart is patch night at its worst.
func (f *fleet) labRestart() { f.serveThrough((*strained).restartLabs) }

func (f *fleet) labReboot() { f.serveThrough((*strained).rebootLabs) }

// serveThrough measures puts and 404s after something has stopped every lab.
func (f *fleet) serveThrough(outage func(*strained)) {
	const putsBack, absenceBack, span = 30 * time.Second, 5 * time.Minute, 30 * time.Second
	probes := max(4, putsPerNode*float64(f.Nodes)) // a second
	s := f.strain()
	stopLoad := s.calm((*strained).processors, false)
	var puts, absent [absenceBack/span + 1]tally
	for i := range puts {
		f.After(time.Duration(i)*span, func() { f.repeat(span, probes, f.put(&puts[i]), f.getAbsent(&absent[i])) })
	}
	outage(s)
	s.phase("later", absenceBack+span-phaseTime)
	stopLoad()
	s.judgeGets()
	worst := 100.0
	for i := range puts {
		from := time.Duration(i) * span
		f.say("  from %3.0f s after the restart: puts %.1f%%, 404s %.1f%%", from.Seconds(), puts[i].percent(forEver), absent[i].percent(forEver))
		if from >= putsBack {
			worst = min(worst, puts[i].percent(forEver))
		}
	}
	f.judge(worst >= 99, "99%% of puts are taken from 30 s after the restart: %.1f%% in the worst 30 s", worst)
	last := absent[len(absent)-1].percent(forEver)
	f.judge(last >= 99, "404s are back within five minutes: %.1f%%", last)
}

// shocks has no clients, and so takes nothing on a node's word.
func (f *fleet) shocks() {
	s := f.strain()
	s.Run(phaseTime)
	s.crowd(s.anyThree)
	s.loseAFifth()
	s.split()
	s.rebootLabs()
	s.phase("later", phaseTime)
}

// threeAddresses is the contract's one exception.
func (f *fleet) threeAddresses() {
	const allowance = 3200
	s := f.strain()
	s.Run(phaseTime)
	three := s.anyThree()
	s.crowd(func() []*whole.Machine {
		for _, m := range three {
			m.Allow(allowance)
		}
		return three
	})
	s.phase("later", phaseTime)
}

// calm starts the load, and sizes the bottlenecks by it.
func (s *strained) calm(bottlenecks func(*strained) []bottleneck, limited bool) (stopLoad func()) {
	stopLoad = s.load()
	s.Run(phaseTime) // for sessions to be opened
	s.bottlenecks = bottlenecks(s)
	s.calibrate(limited)
	s.phase("calm", phaseTime/2)
	return stopLoad
}

func (s *strained) crowd(join func() []*whole.Machine) {
	s.repeat(phaseTime, s.Crowd*float64(s.Nodes)/phaseTime.Seconds(), func() { s.add(s.isLab(len(s.Machines)), join()) })
	s.phase("a crowd", phaseTime)
	s.awaitRing()
}

func (s *strained) loseAFifth() {
	lost := s.Select(func(m *whole.Machine) bool { return m.Campus == 0 })
	for _, m := range lost {
		m.ShutDown()
	}
	s.siteLost = true
	s.After(0, s.awaitRing)
	s.phase("a fifth lost", phaseTime)
	s.siteLost = false
	s.startAll(lost)
	s.phase("it returns", phaseTime)
}

func (s *strained) startAll(machines []*whole.Machine) {
	const within = 2 * time.Second
	for _, m := range machines {
		s.After(s.Between(0, within), m.Start)
	}
	s.After(within, s.awaitRing)
}

func acrossTheSplit(from, to *whole.Machine) bool {
	return siteOf(from.Campus)%2 != siteOf(to.Campus)%2
}

func (s *strained) split() {
	heal := s.Sever(acrossTheSplit)
	s.phase("a split", phaseTime)
	heal()
	s.After(0, s.awaitRing)
	s.phase("healed", phaseTime)
}

func (s *strained) restartLabs() { s.bounceLabs((*whole.Machine).Kill) }

// rebootLabs has the operator vouch once they are all up.
func (s *strained) rebootLabs() {
	s.After(5*time.Second, func() { s.Pick((*whole.Machine).Running).Process.Vouch() })
	s.bounceLabs((*whole.Machine).ShutDown)
}

func (s *strained) bounceLabs(stop func(*whole.Machine)) {
	labs := s.Select(func(m *whole.Machine) bool { return m.AlwaysOn })
	for _, m := range labs {
		stop(m)
	}
	s.startAll(labs)
	s.phase("labs restart", phaseTime)
}

func (s *strained) judgeGets() {
	s.Run(lastAnswer)
	s.report()
	for _, p := range s.weighed {
		s.measure(p.due > 0 && 100*p.inTime >= 99*p.due, p.missedGets(), "99%% of the gets with a copy in reach are in time: %s, %s", p.name, percentOf(p.inTime, p.due))
	}
}

// strain assembles a fleet whose machines have hosts, and restarts its keepers with full stores.
func (f *fleet) strain() *strained {
	const leastJoins, growth, settling = 10, 0.05, 30 * time.Second
	s := &strained{fleet: f}
	s.blobSize = 1000 // or bodies would hide all else
	s.Uplinks = make([]whole.Uplinks, max(sites, s.campuses()))
	for site := range s.hosts {
		for range max(1, s.Nodes/sites/nodesPerHost) {
			s.hosts[site] = append(s.hosts[site], new(whole.Host))
		}
	}
	for i := range s.Nodes {
		s.add(s.isLab(i), s.anyThree())
		s.Run(time.Duration(float64(time.Second) / max(leastJoins, growth*float64(i))))
	}
	s.awaitRing()
	s.Run(settling)
	s.awaitKeepers()
	s.furnish()
	s.say(" assembled after %.0f s: %d keepers", s.Now().Seconds(), len(s.Keepers()))
	return s
}

func (s *strained) add(alwaysOn bool, join []*whole.Machine) {
	spec := whole.Spec{AlwaysOn: alwaysOn}
	if s.Rand.IntN(sites) > 0 {
		spec.Campus = 1 + s.Rand.IntN(len(s.Uplinks)-1)
	}
	m, hosts := s.Add(spec, join...), s.hosts[siteOf(spec.Campus)]
	m.Host = hosts[s.Rand.IntN(len(hosts))]
	m.Start()
}

// load is open-loop. Newcomers share it, and a machine that is down takes its share with it.
func (s *strained) load() (stop func()) {
	at := func(perNode float64, call func(*whole.Machine)) func() {
		return s.Poisson(perNode*float64(s.Nodes), func() {
			if m := s.Machines[s.Rand.IntN(len(s.Machines))]; m.Serving() {
				call(m)
			}
		})
	}
	stops := []func(){
		at(getsPerNode, s.get),
		at(absentPerNode, func(m *whole.Machine) { m.Get(s.NewBlob(0), func(whole.Answer) {}) }),
		at(putsPerNode, func(m *whole.Machine) { m.Put(s.NewBlob(s.blobSize), func(whole.Answer) {}) }),
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// get counts if a copy is in reach both when it begins and when its time is up.
func (s *strained) get(m *whole.Machine) {
	b, process, phase := s.stored[s.Rand.IntN(len(s.stored))], m.Process, s.current
	answer := whole.Answer{Wait: forEver}
	m.Get(b, func(a whole.Answer) { answer = a })
	if phase == nil || !m.InReach(b) {
		return
	}
	s.After(inTime, func() {
		if m.Process != process || !m.InReach(b) {
			return
		}
		phase.due++
		if errors.Is(answer.Err, core.ErrOverloaded) {
			phase.turnedAway++
		} else if answer.Err == nil && answer.Wait < inTime {
			phase.inTime++
		}
	})
}
