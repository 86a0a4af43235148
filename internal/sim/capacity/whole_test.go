package capacity

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
	"driftwood/internal/sim/whole"
)

var (
	seed = flag.Uint64("seed", 1, "of the fleet that is run both as whole nodes and in the model")
	room = flag.Int64("room", 100, "its stores, as a multiple of the mean that they hold")
)

// twins is one fleet twice: as whole nodes that exchange every message, and in this package's model.
type twins struct {
	world *whole.World
	model *storage
	pairs map[*whole.Machine]*machine
}

func newTwins(seed uint64) *twins {
	return &twins{whole.New(seed), newStorage(&fleet{view: peer.Keepers{Arc: ring.Whole}}, meanBlob), map[*whole.Machine]*machine{}}
}

func (tw *twins) join(count int, disk int64) {
	const campuses = 5
	for range count {
		node := tw.world.Add(whole.Spec{Campus: len(tw.world.Machines) % campuses, AlwaysOn: true, StoreSize: disk}, tw.world.Select((*whole.Machine).Running)...)
		node.Start()
		m := &machine{lab: true, live: true, disk: disk}
		m.ID, m.Campus, m.Keeper, m.Stable = node.ID, peer.CampusOf(fmt.Sprint("campus-", node.Campus)), true, true
		tw.pairs[node], tw.model.fleet.machines = m, append(tw.model.fleet.machines, m)
	}
}

// put stores blobs through the whole nodes, and gives the model the same copies.
func (tw *twins) put(count int) {
	for range count {
		tw.world.Pick((*whole.Machine).Serving).Put(tw.world.NewBlob(meanBlob), func(whole.Answer) {})
		tw.world.Run(20 * time.Millisecond)
	}
	tw.world.Run(time.Minute)
	for _, b := range tw.world.Blobs {
		sample := tw.model.add(b.Key)
		for _, node := range tw.world.Machines {
			if node.Stores(b) {
				tw.pairs[node].store(sample)
			}
		}
	}
	for _, node := range tw.world.Machines { // so that they, too, begin with no shed
		node.Kill()
		node.Start()
	}
}

func (tw *twins) onCampus(campus int, do func(*whole.Machine, *machine)) {
	for _, node := range tw.world.Select(func(m *whole.Machine) bool { return m.Campus == campus }) {
		do(node, tw.pairs[node])
	}
}

// run lets time pass in both, and returns how many copies each has fetched meanwhile.
func (tw *twins) run(d time.Duration) (byNodes, byModel int) {
	fetched := func() (sum int) {
		for _, m := range tw.world.Select((*whole.Machine).Running) {
			sum += int(m.Process.Replica.Stats().RepairedCopies)
		}
		return sum
	}
	before, f := fetched(), tw.model.fleet
	tw.world.Run(d)
	tw.model.repaired = 0
	for end := f.now + d; f.now < end; f.now += step {
		tw.model.review()
		tw.model.work()
	}
	return fetched() - before, tw.model.repaired
}

// copies counts those on live machines: in both twins, and in only one.
func (tw *twins) copies() (both, differing int) {
	for _, node := range tw.world.Select((*whole.Machine).Running) {
		for _, b := range tw.world.Blobs {
			switch inNodes, inModel := node.Stores(b), tw.pairs[node].held.Has(b.Key); {
			case inNodes && inModel:
				both++
			case inNodes || inModel:
				differing++
			}
		}
	}
	return both, differing
}

// Where stores overflow (-room 2), who sheds and who stands in depends on the order of events, and the two
// do not agree so well: journal/capacity.md has the figures.
func TestTheModelMovesTheCopiesThatWholeNodesMove(t *testing.T) {
	const machines, blobs = 30, 450
	const slack = blobs / 20 // a whole node may fetch a few copies on a view that lasts a moment
	tw, disk := newTwins(*seed), *room*blobs*placement.Copies/machines*meanBlob
	tw.join(machines, disk)
	tw.world.Run(30 * time.Second)
	tw.put(blobs)
	byNodes, byModel := tw.play(t, disk)
	both, differing := tw.copies()
	t.Logf("in all the nodes fetched %d copies, and the model %d; %d are in both, and %d in only one", byNodes, byModel, both, differing)
	if tw.world.Broken != nil || byNodes < blobs || max(byNodes-byModel, byModel-byNodes, differing) > slack {
		t.Errorf("they disagree (broken: %v)", tw.world.Broken)
	}
}

func (tw *twins) play(t *testing.T, disk int64) (byNodes, byModel int) {
	f := tw.model.fleet
	for _, event := range []struct {
		name   string
		befall func()
	}{
		{"a start", func() {}},
		{"a campus is away", func() { tw.onCampus(1, func(node *whole.Machine, m *machine) { node.Kill(); f.leave(m, peer.Never) }) }},
		{"it is back", func() { tw.onCampus(1, func(node *whole.Machine, m *machine) { node.Start(); m.live = true }) }},
		{"another is destroyed", func() { tw.onCampus(2, func(node *whole.Machine, m *machine) { node.Destroy(); f.destroy(m) }) }},
		{"six machines join", func() { tw.join(6, disk) }},
	} {
		event.befall()
		nodes, model := tw.run(2 * time.Minute)
		t.Logf("%s: the nodes fetched %d copies, and the model %d", event.name, nodes, model)
		byNodes, byModel = byNodes+nodes, byModel+model
	}
	return byNodes, byModel
}
