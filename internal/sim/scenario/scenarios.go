package scenario

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/overlay/lookup"
	"driftwood/internal/overlay/sampling"
	"driftwood/internal/peer"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
)

// All is every scenario.
var All = []Scenario{
	{"churn", "nodes leave silently and as many arrive, under a load of lookups", churn},
	{"flash-crowd", "8,000 newcomers for each 60,000 nodes arrive in a minute, through three members", flashCrowd},
	{"campus-loss", "the largest campus, a fifth of the fleet, dies at once", func(r *run) {
		r.killAtOnce(func(n *fleet.Node) bool { return n.Host.Campus == 0 })
	}},
	{"half-lost", "half of the nodes die at once", func(r *run) {
		r.killAtOnce(func(*fleet.Node) bool { return r.Rand.IntN(2) == 0 })
	}},
	{"split", "the campuses are cut into two sides, until views have forgotten the other", func(r *run) { r.split(2) }},
	{"split-40", "every campus is cut off from every other, for as long", func(r *run) { r.split(40) }},
	{"one-way-cut", "half of the campuses can hear the others but not be heard, for a minute", oneWayCut},
	{"loopy", "the ring winds round twice, and looks right from every node", loopy},
	{"cold-start", "all nodes start at once, each knowing a few others at random", (*run).startFromRandomViews},
}

func churn(r *run) {
	// leadIn lets the dead build up in the tables, and newcomers in the fleet, before anything is measured.
	const leadIn = time.Minute
	r.startFromRandomViews()
	r.Run(max(r.config.WarmUp-leadIn, 5*r.Round))
	leave := r.churn(r.config.Churn)
	r.during(leadIn, leave)

	var records []*fleet.Lookup
	traffic := r.startMeter()
	r.during(r.config.Duration, leave, r.lookups(&records))
	r.report.Churn = &Churn{PercentPerMinute: 100 * r.config.Churn, Traffic: traffic.read(), Views: r.surveyViews()}
	r.during(lookup.Patience, leave)
	r.report.Churn.Lookups = r.judge(records)
}

func flashCrowd(r *run) {
	const share, over = 8000.0 / 60000, time.Minute
	r.warmUp()
	join := r.JoinAddrs(r.NewMember())
	traffic := r.startMeter()
	r.during(over, r.atRate(share*float64(r.config.Nodes)/over.Seconds(), func() { r.Start(r.NewNode(), join, nil) }))
	r.report.Fault = traffic.read()
}

func (r *run) killAtOnce(dies func(*fleet.Node) bool) {
	r.warmUp()
	for _, n := range r.Running() {
		if dies(n) {
			r.Kill(n)
		}
	}
}

func (r *run) split(sides int) {
	r.warmUp()
	r.cut(sides, func(from, to *engine.Host) bool { return from.Side != to.Side })
	traffic := r.startMeter()
	// Only the reservoirs are to remember. A node alone on its side never forgets its last sample, hence the limit.
	for range 5 * time.Minute / (5 * r.Round) {
		r.Run(5 * r.Round)
		if r.report.LinksAcross = r.linksAcross(); r.report.LinksAcross == 0 {
			break
		}
	}
	r.report.Fault, r.Blocked = traffic.read(), nil
}

func oneWayCut(r *run) {
	r.warmUp()
	r.cut(2, func(from, to *engine.Host) bool { return from.Side == 1 && to.Side == 0 })
	traffic := r.startMeter()
	r.Run(time.Minute)
	r.report.Fault, r.report.LinksAcross, r.Blocked = traffic.read(), r.linksAcross(), nil
}

// cut deals the campuses out to the sides in turn.
func (r *run) cut(sides int, blocked func(from, to *engine.Host) bool) {
	for _, n := range r.Running() {
		n.Host.Side = n.Host.Campus % sides
	}
	r.Blocked = blocked
}

// linksAcross counts the neighbours, fingers and samples that lie on another side.
func (r *run) linksAcross() (count int) {
	for _, n := range r.Running() {
		s := n.Overlay.Status()
		for _, p := range slices.Concat(s.Successors, s.Predecessors, s.Fingers, s.Samples) {
			if r.HostAt(p.Addr).Side != n.Host.Side {
				count++
			}
		}
	}
	return count
}

// loopy builds the ring that Chord's stabilisation never repairs: with an odd number of nodes, each one's
// successor is the next but one. The overlay would not stay in that state by itself, so while it settles,
// the network hides from each node the peers an odd number of places away.
func loopy(r *run) {
	nodes := make([]*fleet.Node, r.config.Nodes|1)
	for i := range nodes {
		nodes[i] = r.NewMember()
	}
	slices.SortFunc(nodes, func(a, b *fleet.Node) int { return cmp.Compare(a.ID, b.ID) })
	count := len(nodes)
	for i, n := range nodes {
		n.Host.Side = i
	}
	r.Blocked = func(from, to *engine.Host) bool {
		places := (to.Side - from.Side + count) % count
		return min(places, count-places)%2 == 1
	}
	r.startCold(nodes, func(i int) []peer.Info {
		next, previous := nodes[(i+2)%count].Info(), nodes[(i+count-2)%count].Info()
		return append(r.Strangers(nodes, sampling.ViewSize-2), next, previous)
	})
	r.Run(r.config.WarmUp)
	r.Blocked = nil
}
