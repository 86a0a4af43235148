// Package storm tries to make a simulated fleet give a wrong answer or lose a blob.
//
// A seed picks a fleet and a mix of faults. While the storm lasts, clients put and get on every side
// and only safety is judged. Then all is healed, and the fleet must become whole again,
// with an operator only where the contract asks for one. If it is late, the storm goes on.
package storm

import (
	"errors"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/reconfig"
)

// Promises that only a storm judges; package whole has the rest.
const (
	NoPanic     whole.Promise = "no panic"
	OneRing     whole.Promise = "one ring"
	FullCopies  whole.Promise = "full copies"
	GetsWork    whole.Promise = "gets work again"
	SameRecords whole.Promise = "same records"
	TagsSpread  whole.Promise = "tags reach every holder"
	SurplusGoes whole.Promise = "surplus copies make room"
	DrainEnds   whole.Promise = "a drain ends"
	PutsWork    whole.Promise = "puts and 404s work again"
	Rests       whole.Promise = "traffic dies down"
	NoOperator  whole.Promise = "no needless operator"
	// Recovers is broken by a fleet that has missed one of those limits, and is not merely late.
	Recovers whole.Promise = "the fleet recovers"
)

// Outcome is what one seed showed.
type Outcome struct {
	Seed uint64
	whole.Verdict
	// Counts says how often each fault struck and each answer was given, to show what was tested.
	Counts map[string]int
	Digest uint32 // see whole.World
}

// Err joins all that the storm missed or broke.
func (o Outcome) Err() error {
	var all []error
	for _, miss := range o.Missed {
		all = append(all, miss)
	}
	if o.Broken != nil {
		all = append(all, o.Broken)
	}
	return errors.Join(all...)
}

type storm struct {
	*whole.World
	shape
	library
	seed   uint64
	counts map[string]int

	mix      []fault
	operator operator
	raging   bool
	undo     []*func() // what ends each fault that still lasts
	lastLoad func()    // ends the drill's puts, if it has any
	acked    []*whole.Blob
	afterAck func(*whole.Blob) // a fault that waits for the next acknowledgement
}

// shape is the kind of fleet.
type shape struct {
	Size, Campuses          int
	AlwaysOn, Guests, Tight float64 // shares of the machines
	Catalogue               int     // blobs that are there before the storm
}

// isLargeAndSpread reports whether it has more labs than a view holds, on many campuses, as the consortium has.
func (f shape) isLargeAndSpread() bool { return f.AlwaysOn*float64(f.Size) > 53 && f.Campuses >= 8 }

const (
	// The first machines are those that everybody joins by. They keep their addresses, and come back.
	landmarks = 2
	// A tight store holds a handful of blobs.
	smallBlob, largeBlob, tightStore = 200 << 10, 600 << 10, 2 << 20
	stockedBlob                      = 4 << 10
	// shortWait is for how long most fleets wait for a silent lab machine. The rest keep the hour.
	shortWait = 40 * time.Second
)

// Run plays one seed. It gives up after maxEvents, unless that is zero, and tells the story to trace, which may be nil.
func Run(seed, maxEvents uint64, trace io.Writer) (outcome Outcome) {
	s := &storm{World: whole.New(seed), seed: seed, counts: map[string]int{}}
	s.MaxEvents, s.Trace, s.Patient = maxEvents, trace, true
	defer func() {
		if cause := recover(); cause != nil {
			s.Break(NoPanic, "%v\n%s", cause, debug.Stack())
		}
		s.countWriteOffs()
		outcome = Outcome{seed, s.Verdict, s.counts, s.Digest}
	}()
	s.assemble()
	s.rage()
	s.calm()
	return outcome
}

func oneOf[T any](s *storm, choices ...T) T { return choices[s.Rand.IntN(len(choices))] }

// Has reports whether a seed's storm has a fault among its own, without playing it.
func Has(seed uint64, name string) bool {
	s := &storm{World: whole.New(seed), seed: seed}
	s.plan()
	return slices.ContainsFunc(s.mix, func(f fault) bool { return f.name == name })
}

// plan favours small fleets, which are cheap and have no slack. A window covers one of up to 24
// keepers, and a view one of up to 53.
func (s *storm) plan() {
	largest := 60.0
	if s.Chance(0.05) {
		largest = 150
	}
	s.shape = shape{
		Size:     int(3 * math.Pow((largest+1)/3, s.Rand.Float64())),
		Campuses: oneOf(s, 1, 2, 3, 5, 8),
		AlwaysOn: oneOf(s, 0, 0, 0.2, 0.5, 1),
		Guests:   oneOf(s, 0, 0, 0.2),
		Tight:    oneOf(s, 0, 0, 0.3, 0.6),
	}
	for range 1 + s.Rand.IntN(5) { // before any node has drawn, so that a change to a protocol leaves a seed its faults
		s.mix = append(s.mix, oneOf(s, faults...))
	}
	if s.seed >= laterSeeds && s.Chance(0.25) {
		s.mix = append(s.mix, oneOf(s, laterFaults...))
	}
	if s.seed >= networkSeeds && (s.seed < RetiringSeeds || s.Chance(0.1)) {
		s.mix, s.HasIPv6 = append(s.mix, oneOf(s, networkFaults...)), true
	}
	s.operator = oneOf(s, absent, absent, absent, attentive, attentive, trusting)
	if s.Chance(0.04) { // as in the consortium: more labs than a view holds, and a full margin in every list
		s.Size, s.Campuses, s.AlwaysOn = 70+s.Rand.IntN(30), 12, oneOf(s, 0.8, 1)
	}
}

func (s *storm) assemble() {
	s.plan()
	s.Punctual = true
	s.OutAfter = oneOf(s, 0, shortWait, shortWait)
	if s.Chance(0.04) {
		s.Size, s.Catalogue = min(max(s.Size, 6), 40), oneOf(s, 5_000, 10_000, 20_000)
	}
	s.Weather = whole.Weather{Loss: oneOf(s, 0, 0.01, 0.03), Jitter: oneOf(s, 0, 2*time.Millisecond)}
	s.Tell("%+v, %+v, out after %v", s.shape, s.Weather, s.OutAfter)

	gap := oneOf(s, 10*time.Millisecond, 200*time.Millisecond)
	for range s.Size {
		s.newcomer()
		s.Run(s.Between(0, gap))
	}
	if s.Chance(0.7) { // else the founder's service still has no --join
		s.Machines[0].Join = s.Machines[1:landmarks:landmarks]
	}
	s.Run(s.Between(3*time.Second, 15*time.Second))
	if s.Catalogue > 0 {
		s.stock()
	}
	s.counts[fmt.Sprint("fleet: with a least margin of ", s.Lists().Margin())]++
	if s.isLargeAndSpread() {
		s.counts["fleet: large and spread"]++
	}
	s.WatchRepair()
}

// stock gives the fleet a catalogue that would take minutes to repair if keys or copies were paced like gossip.
// A tight store is then nearly full.
func (s *storm) stock() {
	s.expect(PutsWork, serviceTime, s.checkService)
	s.acked = s.Stock(s.Catalogue, stockedBlob)
	s.counts["fleet: with a large catalogue"]++
	s.Run(s.Between(5*time.Second, 20*time.Second))
}

func (s *storm) newcomer() *whole.Machine {
	spec := whole.Spec{Campus: s.Rand.IntN(s.Campuses), AlwaysOn: s.Chance(s.AlwaysOn), CacheSize: 2}
	if len(s.Machines) > landmarks { // three machines can always store
		spec.Guest = s.Chance(s.Guests)
		if s.Chance(s.Tight) {
			spec.StoreSize = tightStore
		}
	}
	count := min(len(s.Machines), landmarks)
	m := s.Add(spec, s.Machines[:count:count]...)
	if count == landmarks {
		if other := s.Pick(member); other != nil {
			m.Join = append(m.Join, other)
		}
	}
	m.Start()
	return m
}

func member(m *whole.Machine) bool { return m.Running() && !m.Guest }

// rage lets a few kinds of fault strike again and again. A few of many find more than all at once,
// in which one fault hides another (Groce et al., "Swarm Testing").
func (s *storm) rage() {
	s.raging = true
	waits := oneOf(s, reconfig.DefaultWaits(), s.drawWaits(), s.drawWaits())
	s.SetWaits(waits)
	s.Tell("the operator is %s, and the waits are %+v", s.operator, waits)
	s.counts[fmt.Sprint("fleet: its operator is ", s.operator)]++
	stops := []func(){
		s.attend(), s.teach(),
		s.Poisson(0.6, s.put), s.Poisson(2.5, s.get), s.Poisson(0.3, s.getAbsent),
		s.Poisson(0.05, s.readDuringPut), s.Poisson(0.03, s.orderTakedown), s.Poisson(0.2, s.republish),
		s.Poisson(oneOf(s, 0.03, 0.1, 0.3), func() {
			f := oneOf(s, s.mix...)
			s.Tell("FAULT %s", f.name)
			s.counts["fault: "+f.name]++
			f.strike(s)
		}),
	}
	s.Run(s.Between(40*time.Second, oneOf(s, 140*time.Second, 140*time.Second, 4*time.Minute)))
	s.raging, s.afterAck = false, nil
	for _, stop := range stops {
		stop()
	}
}

// lasting ends a fault after a while, or when the storm ends.
func (s *storm) lasting(d time.Duration, end func()) {
	s.undo = append(s.undo, &end)
	s.After(d, func() { s.end(&end) })
}

func (s *storm) end(fault *func()) {
	if i := slices.Index(s.undo, fault); i >= 0 {
		s.undo = slices.Delete(s.undo, i, i+1)
		(*fault)()
	}
}
