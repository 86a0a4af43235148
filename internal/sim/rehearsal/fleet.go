package rehearsal

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/host/timetable"
	"driftwood/internal/lab/record"
	"driftwood/internal/lab/scenario"
	"driftwood/internal/link/fake"
	"driftwood/internal/overlay"
	"driftwood/internal/sim/whole"
)

const (
	// nodesPerDoor is how many one real host runs, each of which has a door.
	nodesPerDoor, minDoors = 300, 3
	readyPoll              = 200 * time.Millisecond
	meterGap               = 10 * time.Second
)

// A node is a machine, and its place in the record.
type node struct {
	*whole.Machine
	host, index int
	hits        int // how often it has been frozen or killed
	successor   record.ID
	read        map[scenario.Blob]bool
}

func (p *play) note(n *node, e record.Entry) {
	e.Node = n.index
	p.entries[n.host] = append(p.entries[n.host], e)
}

func (p *play) noteLife(n *node, kind record.Kind, flags record.Flags) {
	p.note(n, record.Entry{Kind: kind, At: p.world.Now(), Flags: flags})
}

// boot starts the nodes in an order drawn by lot, as real hosts start theirs side by side.
func (p *play) boot() {
	var first []*node
	for host := range hosts {
		share := scenario.Share{Scenario: p.Scenario, Host: host, Hosts: hosts}
		for i := range share.Nodes() {
			campus, alwaysOn := share.Place(i)
			first = append(first, p.add(host, campus, alwaysOn))
		}
	}
	rest := first[1:]
	p.world.Rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	for i, n := range first {
		p.world.After(p.Fleet.Boot.Duration()*time.Duration(i)/time.Duration(len(first)), func() {
			p.start(n, p.joinOf())
			if i < max(minDoors, len(first)/nodesPerDoor) {
				p.doors = append(p.doors, n.Machine)
			}
		})
	}
}

func (p *play) add(host, campus int, alwaysOn bool) *node {
	m := p.world.Add(whole.Spec{Campus: campus, AlwaysOn: alwaysOn, CacheSize: cacheBlobs})
	if p.Fleet.Closes(campus, alwaysOn) {
		m.Hours, _ = timetable.Parse(p.Fleet.OpenHours(fake.Wall(0))) // they are well formed
	}
	p.nodes[m] = &node{Machine: m, host: host, index: len(p.nodes), read: map[scenario.Blob]bool{}}
	return p.nodes[m]
}

// joinOf is two doors and two ready nodes, or as many as there are.
func (p *play) joinOf() (join []*whole.Machine) {
	for range min(2, len(p.doors)) {
		join = append(join, p.doors[p.world.Rand.IntN(len(p.doors))], p.world.Pick((*whole.Machine).Serving))
	}
	return slices.DeleteFunc(join, func(m *whole.Machine) bool { return m == nil })
}

func (p *play) start(n *node, join []*whole.Machine) {
	n.Join, n.successor = join, 0
	n.Start()
	p.noteLife(n, record.Started, 0)
	p.note(n, record.Entry{Kind: record.Identity, At: p.world.Now(), IDs: [3]record.ID{record.ID(n.ID)}})
	p.awaitReady(n, n.hits)
}

func (p *play) awaitReady(n *node, hits int) {
	switch {
	case n.hits != hits:
	case n.Serving():
		p.noteLife(n, record.Ready, 0)
	default:
		p.world.After(readyPoll, func() { p.awaitReady(n, hits) })
	}
}

// survey records the changes of each node's first successor.
func (p *play) survey() {
	p.world.After(p.Fleet.Survey.Duration(), p.survey)
	for _, m := range p.world.Select((*whole.Machine).Running) {
		if n, successor := p.nodes[m], record.ID(m.Process.Overlay.Successor()); successor != n.successor {
			n.successor = successor
			p.note(n, record.Entry{Kind: record.Status, At: p.world.Now(), N: overlay.DefaultRound.Milliseconds(), IDs: [3]record.ID{successor}})
		}
	}
}

// noteMinute records upkeep as the wire shows it, where the lab has only the node's word.
func (p *play) noteMinute(m *whole.Minute) {
	if m.Ends%meterGap == 0 && m.Ends <= p.End() && m.Machine.Running() {
		p.note(p.nodes[m.Machine], record.Entry{Kind: record.Upkeep, At: m.Ends, Wait: time.Minute, N: int64(math.Round(60 * m.Rate()))})
	}
}
