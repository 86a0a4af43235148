package scenario

import (
	"math"
	"slices"
	"time"

	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/fleet"
)

// meter measures maintenance traffic from one moment on.
type meter struct {
	r      *Rig
	began  peer.Time
	before map[*fleet.Node]reading
}

type reading struct {
	bytes uint64
	parts overlay.Traffic
}

func (r *Rig) startMeter() *meter {
	m := &meter{r: r, began: r.Now(), before: make(map[*fleet.Node]reading, len(r.Running()))}
	for _, n := range r.Running() {
		m.before[n] = reading{n.Maintenance(), n.Overlay.Traffic()}
	}
	return m
}

// read covers the nodes that are running now. For the busiest, a burst is spread over at least a minute.
func (m *meter) read() *Traffic {
	var t Traffic
	var seconds float64
	elapsed := m.r.Now() - m.began
	for _, n := range m.r.Running() {
		before, parts := m.before[n], n.Overlay.Traffic()
		bytes, lived := float64(n.Maintenance()-before.bytes), min(elapsed, m.r.Now()-n.Began())
		seconds += lived.Seconds()
		t.Mean += bytes
		t.Sampling += float64(parts.Sampling - before.parts.Sampling)
		t.Ring += float64(parts.Ring - before.parts.Ring)
		t.Fingers += float64(parts.Fingers - before.parts.Fingers)
		t.Keepers += float64(parts.Keepers - before.parts.Keepers)
		t.Busiest = max(t.Busiest, bytes/max(lived, time.Minute).Seconds())
	}
	for _, sum := range []*float64{&t.Mean, &t.Sampling, &t.Ring, &t.Fingers, &t.Keepers} {
		*sum /= seconds
	}
	return &t
}

// judge sums up the lookups whose origins lived to see the end.
func (r *Rig) judge(records []*fleet.Lookup) (l Lookups) {
	right := r.Judge()
	var times []float64
	var answered int
	for _, record := range records {
		if record.Ended == peer.Never {
			continue
		}
		if record.Found.OK {
			answered++
			l.MeanHops += float64(record.Found.Hops)
		}
		if right(record) {
			l.RightPercent++
		}
		times = append(times, float64(record.Ended-record.Began)/float64(time.Millisecond))
	}
	if l.Count = len(times); answered > 0 {
		slices.Sort(times)
		l.RightPercent *= 100 / float64(l.Count)
		l.MeanHops /= float64(answered)
		l.P50, l.P99, l.P999 = times[l.Count/2], times[l.Count*99/100], times[l.Count*999/1000]
	}
	return l
}

// surveyViews looks at all the members' tables at one moment.
func (r *Rig) surveyViews() (v Views) {
	members := r.Members()
	graph := make(map[ring.ID]*vertex, len(members))
	campusSize := map[int]float64{}
	var newcomers share
	for _, n := range members {
		graph[n.ID] = &vertex{node: n}
		campusSize[n.Host.Campus]++
		newcomers.add(r.isNewcomer(n))
	}
	var deadRing, deadFingers, deadSamples, ownFingers, ownSamples, newSamples share
	var expectedOwn, populationError float64
	for _, n := range members {
		s := n.Overlay.Status()
		for _, p := range slices.Concat(s.Successors, s.Predecessors) {
			deadRing.add(graph[p.ID] == nil)
		}
		for _, p := range s.Fingers {
			deadFingers.add(graph[p.ID] == nil)
			ownFingers.add(p.Campus == s.Self.Campus)
		}
		for _, p := range s.Samples {
			listed := graph[p.ID]
			if deadSamples.add(listed == nil); listed != nil {
				listed.inDegree++
				graph[n.ID].samples = append(graph[n.ID].samples, listed)
				ownSamples.add(p.Campus == s.Self.Campus)
				newSamples.add(r.isNewcomer(listed.node))
				expectedOwn += (campusSize[n.Host.Campus] - 1) / float64(len(members)-1)
			}
		}
		populationError += math.Abs(s.Population/float64(len(members)) - 1)
	}
	v.DeadRing, v.DeadFingers, v.DeadSamples = deadRing.percent(), deadFingers.percent(), deadSamples.percent()
	v.Fingers, v.OwnCampusFingers = deadFingers.all/float64(len(members)), ownFingers.percent()
	v.CampusBias, v.NewcomerBias = ratio(ownSamples.some, expectedOwn), ratio(newSamples.percent(), newcomers.percent())
	v.PopulationError = 100 * populationError / float64(len(members))
	v.WrongSuccessors = 100 * float64(r.WrongSuccessors()) / float64(len(r.Running()))
	e := r.CheckKeepers(1)
	v.WrongKeeperViews, v.WrongCopies = 100*ratio(float64(e.WrongKeepers), float64(e.Keepers)), 100*ratio(float64(e.WrongOthers), float64(e.Others))
	v.measureGraph(members, graph)
	return v
}

// isNewcomer picks out nodes that came with the churn, in the last minute.
func (r *Rig) isNewcomer(n *fleet.Node) bool { return r.Now()-n.Began() < time.Minute }

// vertex is a member in the graph of sample views.
type vertex struct {
	node     *fleet.Node
	samples  []*vertex
	inDegree int
}

func (v *Views) measureGraph(members []*fleet.Node, graph map[ring.ID]*vertex) {
	const clusteringSample = 2000
	var squares float64
	var linked share
	for i, n := range members {
		x := graph[n.ID]
		v.InDegreeMean += float64(x.inDegree) / float64(len(members))
		squares += float64(x.inDegree*x.inDegree) / float64(len(members))
		v.InDegreeMax = max(v.InDegreeMax, x.inDegree)
		for _, a := range x.samples {
			for _, b := range x.samples {
				if i < clusteringSample && a != b {
					linked.add(slices.Contains(a.samples, b))
				}
			}
		}
	}
	v.InDegreeSpread = math.Sqrt(max(0, squares-v.InDegreeMean*v.InDegreeMean))
	v.Clustering = ratio(linked.percent()/100, v.InDegreeMean/float64(len(members)-1))
}

type share struct{ some, all float64 }

func (s *share) add(counts bool) {
	if s.all++; counts {
		s.some++
	}
}

func (s share) percent() float64 { return 100 * ratio(s.some, s.all) }

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
