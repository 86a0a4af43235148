package scenario

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/member/enrol"
	"driftwood/internal/overlay/lookup"
	"driftwood/internal/overlay/sampling"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/engine"
	"driftwood/internal/sim/fleet"
)

// All is every scenario.
var All = []Scenario{
	{Name: "churn", About: "nodes leave silently and as many arrive, under a load of lookups", play: churn},
	{Name: "flash-crowd", About: "8,000 newcomers for each 60,000 nodes arrive in a minute, through three members", play: flashCrowd},
	{Name: "enrolled-crowd", About: "the same crowd, but enrolment gives each newcomer a sample of its own", play: enrolledCrowd},
	{Name: "campus-loss", About: "the largest campus, a fifth of the fleet, dies at once", play: campusLoss},
	{Name: "half-lost", About: "half of the nodes die at once", play: halfLost},
	{Name: "split", About: "the campuses are cut into two sides, until views have forgotten the other", play: split(2)},
	{Name: "split-40", About: "every campus is cut off from every other, for as long", play: split(40)},
	{Name: "long-split", About: "a cut in two lasts until every node that is no keeper has been replaced", play: longSplit},
	{Name: "one-way-cut", About: "half of the campuses can hear the others but not be heard, for a minute", play: oneWayCut},
	{Name: "loopy", About: "the ring winds round twice, and looks right from every node", play: loopy, first: true},
	{Name: "cold-start", About: "all nodes start at once, each knowing a few others at random", play: (*Rig).startFromRandomViews, first: true},
	{Name: "first-start", About: "all nodes start within a round and a half, each with the addresses of three that started before it", play: firstStart, first: true},
}

// firstStart has nobody remember anybody, so most nodes join through one that has yet to join itself.
func firstStart(r *Rig) {
	nodes, beats := r.newNodes(), int(r.Round*3/2/beat)
	for b := range beats {
		for i := len(nodes) * b / beats; i < len(nodes)*(b+1)/beats; i++ {
			var join []netip.AddrPort
			for len(join) < min(i, 3) {
				if n := nodes[r.Rand.IntN(i)]; n.Dialable() {
					join = append(join, n.Host.Addr())
				}
			}
			r.Start(nodes[i], join, nil)
		}
		r.Run(beat)
	}
}

func churn(r *Rig) {
	// leadIn lets the dead build up in the tables, and newcomers in the fleet, before anything is measured.
	const leadIn = time.Minute
	leave := r.churn(r.config.Churn)
	r.during(leadIn, leave)

	var records []*fleet.Lookup
	traffic := r.startMeter()
	r.during(r.config.Duration, leave, r.lookups(&records))
	r.report.Churn = &Churn{PercentPerMinute: 100 * r.config.Churn, Traffic: traffic.read(), Views: r.surveyViews()}
	r.during(lookup.Patience, leave)
	r.report.Churn.Lookups = r.judge(records)
}

const crowdTime = time.Minute

// crowd makes an act that has its newcomers arrive within crowdTime.
func (r *Rig) crowd(arrive func()) func() {
	const share = 8000.0 / 60000
	return r.atRate(share*float64(r.config.Nodes)/crowdTime.Seconds(), arrive)
}

func flashCrowd(r *Rig) {
	join := r.JoinAddrs(r.NewMember())
	r.watch.doors = join
	traffic := r.startMeter()
	r.during(crowdTime, r.crowd(func() {
		r.watch.newcomers++
		r.Start(r.newcomer(), join, nil)
	}))
	r.report.Fault = traffic.read()
}

// enrolledCrowd draws the samples as the authority does, by lookups through one member.
func enrolledCrowd(r *Rig) {
	join, desk := r.JoinAddrs(r.NewMember()), r.Pick((*fleet.Node).Dialable)
	traffic := r.startMeter()
	type applicant struct {
		since peer.Time
		draws [enrol.SampleSize]*fleet.Lookup
	}
	var waiting []applicant
	var pool [enrol.PoolSize]*fleet.Lookup
	apply := func() {
		a := applicant{since: r.Now()}
		for i := range a.draws {
			place := &pool[r.Rand.IntN(len(pool))]
			if *place == nil || r.Now()-(*place).Began >= enrol.DrawLife {
				*place = r.Lookup(desk, ring.ID(r.Rand.Uint64()), false)
			}
			a.draws[i] = *place
		}
		waiting = append(waiting, a)
	}
	admit := func() {
		for ; len(waiting) > 0 && r.Now()-waiting[0].since >= enrol.DrawPatience; waiting = waiting[1:] {
			var sample []netip.AddrPort
			for _, draw := range waiting[0].draws {
				if draw.Found.OK {
					sample = append(sample, draw.Found.Owner.Addr)
				}
			}
			r.StartEnrolled(r.newcomer(), join, sample)
		}
	}
	r.during(crowdTime, r.crowd(apply), admit)
	r.during(enrol.DrawPatience, admit)
	r.report.Fault = traffic.read()
}

func campusLoss(r *Rig) { r.killAtOnce(func(n *fleet.Node) bool { return n.Host.Campus == 0 }) }

func halfLost(r *Rig) { r.killAtOnce(func(*fleet.Node) bool { return r.Rand.IntN(2) == 0 }) }

func (r *Rig) killAtOnce(dies func(*fleet.Node) bool) {
	for _, n := range r.Running() {
		if dies(n) {
			r.Kill(n)
		}
	}
}

func split(sides int) func(*Rig) { return func(r *Rig) { r.split(sides) } }

func (r *Rig) split(sides int) {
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

// longSplit stands for a cut of days. Only the keepers have ever heard of the other side.
func longSplit(r *Rig) {
	const replacing = 5 * time.Minute
	r.cut(2, func(from, to *engine.Host) bool { return from.Side != to.Side })
	r.Run(time.Minute)
	old := slices.DeleteFunc(slices.Clone(r.Running()), func(n *fleet.Node) bool { return n.Role.Keeper })
	r.Rand.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
	for b, beats := 0, int(replacing/beat); b < beats; b++ {
		for _, n := range old[len(old)*b/beats : len(old)*(b+1)/beats] {
			heir := r.NewNode()
			heir.Role, heir.Host.Side = peer.Role{}, heir.Host.Campus%2
			join := r.JoinAddrs(heir)
			r.Kill(n)
			r.Start(heir, join, nil)
		}
		r.Run(beat)
	}
	r.Run(time.Minute)
	r.Blocked = nil
}

func oneWayCut(r *Rig) {
	r.cut(2, func(from, to *engine.Host) bool { return from.Side == 1 && to.Side == 0 })
	traffic := r.startMeter()
	r.Run(time.Minute)
	r.report.Fault, r.report.LinksAcross, r.Blocked = traffic.read(), r.linksAcross(), nil
}

// cut deals the campuses out to the sides in turn.
func (r *Rig) cut(sides int, blocked func(from, to *engine.Host) bool) {
	for _, n := range r.Running() {
		n.Host.Side = n.Host.Campus % sides
	}
	r.Blocked = blocked
}

// linksAcross counts the neighbours, fingers and samples that lie on another side.
func (r *Rig) linksAcross() (count int) {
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
func loopy(r *Rig) {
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
