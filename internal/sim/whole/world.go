// Package whole simulates fleets of whole nodes, on one thread and from one seed.
//
// Each node is the core that ships, with checksums for the link's cryptography.
// What the I/O shell does is modelled: the network, transfers of bodies, and a disk that forgets
// what was not synced. The world knows the truth about every blob, and judges each answer against it.
package whole

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/shift"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/reconfig"
)

// World is a fleet, its network and its clock.
type World struct {
	retirements
	Rand     *rand.Rand
	Machines []*Machine // in the order of their making, the destroyed too
	Blobs    []*Blob    // in the order of their making
	Weather
	Verdict

	// OutAfter is given to the nodes that start from now on. See storage.Config.
	OutAfter time.Duration
	// Punctual makes a late answer a breach. It is for fleets in which no link is overloaded or hostile.
	Punctual bool
	// Patient has the world run on past a limit of time or traffic: see Miss.
	Patient bool
	// HasIPv6 gives a second address to the nodes that start from now on.
	HasIPv6 bool
	// MaxEvents, unless it is zero, stops the world once so many things have been planned.
	MaxEvents uint64
	// Trace, if set, is told the story.
	Trace io.Writer
	// Uplinks are by campus. One that is not listed has no queue.
	Uplinks []Uplinks
	Profile [Causes]Cost
	// Queries counts the hops of lookups, and ClientQueries those whose origin is no keeper, and so has no upkeep to look up for.
	Queries, ClientQueries int64
	// Digest is a checksum of every datagram so far, with its time and its ends. A change that only moves code leaves it as it was.
	Digest uint32
	// Accusations are what nodes would log of members that misbehave.
	Accusations []string
	WriteOffs   WriteOffCounts

	now            peer.Time
	waits          reconfig.Waits
	cause          label    // of what is being done now
	sender         *Machine // of the datagram that is being read
	digested       []byte   // a buffer for Digest
	way            [2]*Uplink
	crossed        map[int]int64 // by campus
	agenda         agenda
	byAddr         map[netip.AddrPort]*Machine
	byID           map[ring.ID]*Machine // the first, of twins
	byKey          map[blob.Key]*Blob
	byAlias        map[blob.Key]*Blob
	addresses      uint32
	cuts           []*cut // in force
	healed         []*cut
	founded        bool
	foundersCopies []*Machine         // which have started after the original
	runs           map[ring.ID][]*run // oldest first
	orders         []*order
	standing       int           // processes that hold a standing vouch
	stoodUntil     time.Duration // when some node last held a standing vouch
	rollbacks      []rollback
	histories      []historyEntry
	openings       map[quorum.ConfigID][]opening
	foulAt         time.Duration // when the weather last was

	metered      bool
	kinds        []label
	clientsUntil time.Duration
}

// New returns a world with no machines.
func New(seed uint64) *World {
	return &World{
		Rand:     rand.New(rand.NewPCG(shift.Seed(seed), 0)),
		Verdict:  Verdict{Excused: map[Excuse]int{}},
		crossed:  map[int]int64{},
		byAddr:   map[netip.AddrPort]*Machine{},
		byID:     map[ring.ID]*Machine{},
		runs:     map[ring.ID][]*run{},
		openings: map[quorum.ConfigID][]opening{},
		byKey:    map[blob.Key]*Blob{},
		byAlias:  map[blob.Key]*Blob{},
	}
}

// SetWaits gives every node, running or yet to start, other waits than the program's.
func (w *World) SetWaits(waits reconfig.Waits) {
	w.waits = waits
	for _, m := range w.Machines {
		if m.Process != nil {
			*m.Process.Storage.Waits = waits
		}
	}
}

// Now is the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// After has do called when the delay has passed.
func (w *World) After(delay time.Duration, do func()) { w.agenda.push(w.now+delay, do) }

// Run lets time pass, or less of it if a promise is broken.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for len(w.agenda.items) > 0 && w.agenda.items[0].at <= end && w.Broken == nil {
		next := w.agenda.pop()
		w.now = next.at
		next.do()
		if w.MaxEvents > 0 && w.agenda.count > w.MaxEvents {
			w.Break(FewEvents, "the run was given up after %d events", w.MaxEvents)
		}
	}
	if w.Broken == nil {
		w.now = end
	}
}

// Await runs until check has no complaint, and returns its last one if that takes longer than limit.
func (w *World) Await(limit time.Duration, check func() error) error {
	for end := w.now + limit; ; w.Run(time.Second) {
		if err := check(); err == nil || w.now >= end || w.Broken != nil {
			return err
		}
	}
}

// Poisson calls do at random moments, so many a second on average, until the function that it returns is called.
func (w *World) Poisson(perSecond float64, do func()) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		w.After(time.Duration(w.Rand.ExpFloat64()/perSecond*float64(time.Second)), func() {
			if !stopped {
				do()
				next()
			}
		})
	}
	next()
	return func() { stopped = true }
}

// Between draws a duration evenly.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Tell adds a line to the trace.
func (w *World) Tell(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// agenda is a heap of what is to happen. Things of one instant happen in the order in which they were planned.
type agenda struct {
	items []appointment
	count uint64
}

type appointment struct {
	at    peer.Time
	order uint64
	do    func()
}

func (a appointment) before(b appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// push and pop are a fifth of a run, which is why they do not go through container/heap.
func (a *agenda) push(at peer.Time, do func()) {
	a.count++
	item := appointment{at, a.count, do}
	a.items = append(a.items, item)
	i := len(a.items) - 1
	for ; i > 0 && item.before(a.items[(i-1)/2]); i = (i - 1) / 2 {
		a.items[i] = a.items[(i-1)/2]
	}
	a.items[i] = item
}

func (a *agenda) pop() appointment {
	end := len(a.items) - 1
	first, item := a.items[0], a.items[end]
	i := 0
	for child := 1; child < end; child = 2*i + 1 {
		if child+1 < end && a.items[child+1].before(a.items[child]) {
			child++
		}
		if !a.items[child].before(item) {
			break
		}
		a.items[i], i = a.items[child], child
	}
	a.items[i] = item
	a.items[end], a.items = appointment{}, a.items[:end]
	return first
}
