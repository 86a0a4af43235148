package trial

import (
	"errors"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

const (
	// calmLoad is how busy the bottleneck is made, before anything has happened.
	calmLoad = 0.7
	// Calls a second for each node, as in the consortium. All gets are first reads.
	getsPerNode, absentPerNode, putsPerNode = 0.49, 0.01, 0.005
	nodesPerHost                            = 100
	// Campus 0 is a site, and a fifth of the fleet. The other campuses lie in the other sites.
	sites = 5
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
	done  func() float64 // work so far
	limit func(perSecond float64)
}

func (f *fleet) busyHosts()   { f.overload((*strained).processors, true) }
func (f *fleet) busyUplinks() { f.overload((*strained).uplinks, true) }
func (f *fleet) ampleHosts()  { f.overload((*strained).processors, false) }

func (s *strained) processors() (all []bottleneck) {
	for site, hosts := range s.hosts {
		for _, h := range hosts {
			all = append(all, bottleneck{site, func() float64 { return h.Work.Seconds() }, func(cores float64) { h.Cores = cores }})
		}
	}
	return all
}

func (s *strained) uplinks() (all []bottleneck) {
	for campus := range s.Uplinks {
		for _, u := range []*whole.Uplink{&s.Uplinks[campus].Out, &s.Uplinks[campus].In} {
			all = append(all, bottleneck{siteOf(campus), func() float64 { return float64(u.Bytes) }, func(rate float64) { u.Rate = int64(rate) }})
		}
	}
	return all
}

func siteOf(campus int) int { return min(campus, 1+campus%(sites-1)) }

// overload measures what failures cost. Nodes do not withstand a bottleneck yet, so with one it only measures.
func (f *fleet) overload(bottlenecks func(*strained) []bottleneck, limited bool) {
	const crowdShare, length = 8000.0 / 60000, time.Minute
	s := &strained{fleet: f}
	s.assemble()
	stopLoad := s.load()
	s.readMinutes()
	s.pass(length) // for sessions to be opened
	s.bottlenecks = bottlenecks(s)
	s.calibrate(limited)

	s.phase("calm", length/2)

	f.repeat(length, crowdShare*float64(f.Nodes)/length.Seconds(), func() { s.add(f.isLab(len(f.Machines))) })
	s.phase("a crowd", length)

	lost := f.Select(func(m *whole.Machine) bool { return m.Campus == 0 })
	for _, m := range lost {
		m.Kill()
	}
	s.siteLost = true
	s.phase("a fifth lost", length)

	for _, m := range lost {
		f.After(f.Between(0, 2*time.Second), m.Start)
	}
	s.siteLost = false
	s.phase("it returns", length)

	split := func(from, to *whole.Machine) bool { return siteOf(from.Campus)%2 != siteOf(to.Campus)%2 }
	heal := f.Sever(split)
	s.phase("a split", length)
	heal()
	s.phase("healed", length)

	stopLoad()
	f.Run(inTime)
	s.report()
	if limited {
		return
	}
	for _, p := range s.phases {
		f.require(p.due > 0 && 100*p.inTime >= 99*p.due, "99% of the gets with a copy in reach are in time: "+p.name)
	}
	s.priceCutOffGets(split)
}

func (s *strained) assemble() {
	const leastJoins, growth, settling = 10, 0.05, 30 * time.Second
	s.blobSize = 1000 // or bodies would hide all else
	s.Uplinks = make([]whole.Uplinks, min(campuses, max(sites, s.Nodes/15)))
	for site := range s.hosts {
		for range max(1, s.Nodes/sites/nodesPerHost) {
			s.hosts[site] = append(s.hosts[site], new(whole.Host))
		}
	}
	for i := range s.Nodes {
		s.add(s.isLab(i))
		s.Run(time.Duration(float64(time.Second) / max(leastJoins, growth*float64(i))))
	}
	s.Run(settling)
	s.stored = s.Stock(s.Config.Blobs, s.blobSize)
	s.Run(settling)
	s.say(" assembled after %.0f s: %d keepers", s.Now().Seconds(), len(s.Keepers()))
}

func (s *strained) add(alwaysOn bool) {
	spec := whole.Spec{AlwaysOn: alwaysOn}
	if s.Rand.IntN(sites) > 0 {
		spec.Campus = 1 + s.Rand.IntN(len(s.Uplinks)-1)
	}
	var join []*whole.Machine
	for range min(3, len(s.Machines)) {
		join = append(join, s.Pick((*whole.Machine).Running))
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
		if errors.Is(answer.Err, whole.ErrTurnedAway) {
			phase.turnedAway++
		} else if answer.Err == nil && answer.Wait < inTime {
			phase.inTime++
		}
	})
}

// priceCutOffGets splits a fleet that has no other clients, and takes the datagrams with such gets less those without.
// The gets are so few that no node's allowances run out.
func (s *strained) priceCutOffGets(split whole.Cut) {
	const perNode, asking, settling = 0.02, 5 * time.Second, 20 * time.Second
	s.Sever(split)
	s.Run(settling)
	datagrams := func() (count int64) {
		before := s.Profile
		s.Run(asking + lastAnswer)
		for _, cause := range []whole.Cause{whole.Lookups, whole.Asks, whole.QuorumReads} {
			count += s.Profile[cause].Datagrams - before[cause].Datagrams
		}
		return count
	}
	without := datagrams()
	var waits []time.Duration
	s.repeat(asking, max(2, perNode*float64(s.Nodes)), func() {
		m := s.Pick((*whole.Machine).Serving)
		from := s.Rand.IntN(len(s.stored))
		if i := slices.IndexFunc(s.stored[from:], func(b *whole.Blob) bool { return !m.InReach(b) }); i >= 0 {
			m.Get(s.stored[from+i], func(a whole.Answer) { waits = append(waits, a.Wait) })
		}
	})
	if with := datagrams(); len(waits) > 0 {
		slices.Sort(waits)
		s.say(" a get whose holders are cut off: %d datagrams, and a median wait of %.1f s (%d gets; %d datagrams with them, %d without)",
			(with-without)/int64(len(waits)), waits[len(waits)/2].Seconds(), len(waits), with, without)
	}
}
