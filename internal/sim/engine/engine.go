// Package engine runs many programs on a simulated network, in parallel and yet deterministically.
//
// Time moves in steps of one millisecond, which no datagram beats. So within a step no machine can affect
// another, and the step's events can be shared out among threads. Machines belong to shards, each shard
// handles its events in a fixed order, and the number of shards does not depend on the number of threads:
// a seed gives the same run on any computer.
package engine

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/sim/network"
)

const (
	// Step is the grain of simulated time.
	Step = time.Millisecond
	// wheelSize is how many steps ahead an event can be filed. A later deadline is reached in stages.
	wheelSize = 4096
	// hostsPerShard gives a thread enough work in a step to be worth waking.
	hostsPerShard = 4000
	maxShards     = 64
)

// Engine is a network of hosts and a clock. Nothing but a host's own program may touch it during Run.
type Engine struct {
	Network *network.Model
	// Blocked, if set, cuts the network: it reports whether datagrams from one host to another are lost.
	// It is called concurrently.
	Blocked func(from, to *Host) bool
	// Threads is how many may run at once. It has no effect on the outcome.
	Threads int
	// EachSecond are called between steps, at each whole second of simulated time.
	EachSecond []func()

	step   int64
	hosts  []*Host
	shards []*shard
}

// event is a datagram's arrival, or with no datagram, a tick.
type event struct {
	datagram []byte
	to, from int32
	step     int32
	fromPort uint16
}

type shard struct {
	random *rand.Rand
	wheel  [wheelSize][]event
	// outboxes hold what was sent to each shard, in even steps and in odd ones. While one set is
	// being filled, its readers empty the other, so one barrier a step is enough.
	outboxes [2][][]event
}

// New makes an engine with no hosts, for a run with about that many.
func New(model *network.Model, hosts int, seed uint64) *Engine {
	e := &Engine{Network: model, Threads: runtime.GOMAXPROCS(0)}
	count := max(1, min(hosts/hostsPerShard, maxShards))
	for i := range count {
		e.shards = append(e.shards, &shard{
			random:   rand.New(rand.NewPCG(seed, uint64(i))),
			outboxes: [2][][]event{make([][]event, count), make([][]event, count)},
		})
	}
	return e
}

// Now is the simulated time, which every host's steady clock reads alike.
func (e *Engine) Now() peer.Time { return peer.Time(e.step) * Step }

// Run advances the clock by d.
func (e *Engine) Run(d time.Duration) {
	threads := min(e.Threads, len(e.shards))
	for range d / Step {
		e.step++
		var next atomic.Int32
		work := func() {
			for i := int(next.Add(1)) - 1; i < len(e.shards); i = int(next.Add(1)) - 1 {
				e.runShard(i)
			}
		}
		var helpers sync.WaitGroup
		for range threads - 1 {
			helpers.Go(work)
		}
		work()
		helpers.Wait()
		if e.Now()%time.Second == 0 {
			for _, call := range e.EachSecond {
				call()
			}
		}
	}
}

func (e *Engine) runShard(index int) {
	s := e.shards[index]
	for _, sender := range e.shards {
		if box := &sender.outboxes[(e.step-1)%2][index]; len(*box) > 0 {
			for _, ev := range *box {
				s.file(ev)
			}
			*box = empty(*box)
		}
	}
	due := &s.wheel[e.step%wheelSize]
	for _, ev := range *due {
		e.hosts[ev.to].handle(ev)
	}
	*due = empty(*due)
}

func (s *shard) file(ev event) {
	bucket := &s.wheel[ev.step%wheelSize]
	*bucket = append(*bucket, ev)
}

// empty keeps a list's memory, but not its datagrams'.
func empty(events []event) []event {
	clear(events)
	return events[:0]
}

// stepAt is the first step at or after a time, within what the wheel can hold.
func (e *Engine) stepAt(at peer.Time) int32 {
	wait := min(max(at-e.Now(), Step), (wheelSize-1)*Step)
	return int32(e.step + int64((wait+Step-1)/Step))
}
