// Package scenario puts a simulated fleet through the shocks that the ring must survive, and measures it.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"driftwood/internal/overlay/sampling"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/sim/fleet"
)

// Config is one run.
type Config struct {
	fleet.Config
	Churn    float64       // the share of the fleet that leaves each minute, in the churn scenario
	WarmUp   time.Duration // between the fleet's start and the scenario's
	Duration time.Duration // of churn
	Threads  int           // zero is one for each core
}

const (
	// beat is how often a scenario acts and a survey is made.
	beat = 100 * time.Millisecond
	// PromisedRounds is how long the ring may take to be right again.
	PromisedRounds = 40
	// steadyRounds is how long it must then stay right to count.
	steadyRounds = 5
)

// Scenario is one kind of shock.
type Scenario struct {
	Name, About string
	// play runs the fleet up to the moment when the last fault ends.
	play func(*Rig)
	// first is set if it is about how a fleet starts, and so cannot follow another.
	first bool
}

// A Rig is a fleet and its instruments, to be put through one scenario or several.
type Rig struct {
	*fleet.Fleet
	config    Config
	report    *Report       // of the scenario being played
	watch     *watch        // likewise
	newcomers []*fleet.Node // likewise
}

// New makes a rig whose fleet has yet to start.
func New(config Config) *Rig {
	r := &Rig{config: config, Fleet: fleet.New(config.Config)}
	if config.Threads > 0 {
		r.Threads = config.Threads
	}
	r.EachSecond = append(r.EachSecond, func() {
		if r.watch != nil && r.Now()%watchStep == 0 {
			r.watch.read(r.Running())
		}
	})
	return r
}

// Play plays a scenario on whatever the earlier ones have left of the fleet, and reports on it.
func (r *Rig) Play(name string) (*Report, error) {
	i := slices.IndexFunc(All, func(s Scenario) bool { return s.Name == name })
	began := r.Now()
	switch {
	case i < 0:
		return nil, fmt.Errorf("there is no scenario %q", name)
	case All[i].first && began > 0:
		return nil, fmt.Errorf("%s starts a fleet: put it first", name)
	case began == 0 && !All[i].first:
		r.startFromRandomViews()
	}
	if !All[i].first {
		r.Run(r.config.WarmUp - r.Now())
	}
	r.report = &Report{
		Scenario: name, Nodes: cmp.Or(len(r.Running()), r.config.Nodes), StartedWith: r.config.Nodes, Seed: r.config.Seed,
		RoundSeconds: r.Round.Seconds(), KeeperShare: r.config.KeeperShare,
	}
	r.watch, r.newcomers = newWatch(r.Running()), nil
	All[i].play(r)
	faultEnded := r.Now()
	r.awaitRing()
	r.Run((faultEnded + time.Minute).Truncate(watchStep) + watchStep - r.Now())
	r.report.Minutes = r.watch.Minutes
	r.timeNewcomers()
	r.report.SimulatedSeconds = (r.Now() - began).Seconds()
	return r.report, nil
}

// newcomer makes a node whose start is timed.
func (r *Rig) newcomer() *fleet.Node {
	r.newcomers = append(r.newcomers, r.NewNode())
	return r.newcomers[len(r.newcomers)-1]
}

func (r *Rig) timeNewcomers() {
	var took []float64
	for _, n := range r.newcomers {
		if n.Running() {
			took = append(took, (min(n.ReadyAt(), r.Now()) - n.Began()).Seconds())
		}
	}
	if slices.Sort(took); len(took) > 0 {
		r.report.ReadyP99, r.report.ReadyMax = took[len(took)*99/100], took[len(took)-1]
	}
}

// newNodes makes the fleet's first nodes. The very first can be dialled.
func (r *Rig) newNodes() []*fleet.Node {
	nodes := []*fleet.Node{r.NewMember()}
	for len(nodes) < r.config.Nodes {
		nodes = append(nodes, r.NewNode())
	}
	return nodes
}

// startCold starts all nodes within one round. Each knows only what remembered gives it.
func (r *Rig) startCold(nodes []*fleet.Node, remembered func(i int) []peer.Info) {
	order, beats := r.Rand.Perm(len(nodes)), int(r.Round/beat)
	for b := range beats {
		for _, i := range order[len(order)*b/beats : len(order)*(b+1)/beats] {
			r.Start(nodes[i], nil, remembered(i))
		}
		r.Run(beat)
	}
}

// startFromRandomViews is how every fleet starts. Nothing is planted: gossip finds each neighbour and finger.
func (r *Rig) startFromRandomViews() {
	nodes := r.newNodes()
	members := slices.DeleteFunc(slices.Clone(nodes), func(n *fleet.Node) bool { return !n.Dialable() })
	r.startCold(nodes, func(int) []peer.Info { return r.Strangers(members, sampling.ViewSize) })
}

// during runs for d, and calls each of the acts before every beat.
func (r *Rig) during(d time.Duration, acts ...func()) {
	for range d / beat {
		for _, act := range acts {
			act()
		}
		r.Run(beat)
	}
}

// atRate makes an act that calls do at the times of a Poisson process.
func (r *Rig) atRate(perSecond float64, do func()) func() {
	next := r.Rand.ExpFloat64()
	return func() {
		for next -= perSecond * beat.Seconds(); next < 0; next += r.Rand.ExpFloat64() {
			do()
		}
	}
}

// churn makes an act that replaces nodes with new ones, silently.
func (r *Rig) churn(perMinute float64) func() {
	return r.atRate(perMinute*float64(r.report.Nodes)/60, func() {
		newcomer := r.newcomer()
		join := r.JoinAddrs(newcomer)
		r.Kill(r.Pick(func(n *fleet.Node) bool { return !slices.Contains(join, n.Host.Addr()) || r.report.Nodes <= len(join) }))
		r.Start(newcomer, join, nil)
	})
}

// lookups makes an act that starts lookups at random ready nodes, and adds their records to a list.
func (r *Rig) lookups(records *[]*fleet.Lookup) func() {
	// perNode is the consortium's load. A large fleet gets less: lookups also refresh fingers, so that is the harder case.
	const perNode, most = 0.5, 2000
	return r.atRate(min(perNode*float64(r.config.Nodes), most), func() {
		if origin := r.Pick(func(n *fleet.Node) bool { return n.Overlay.Ready() }); origin != nil {
			*records = append(*records, r.Lookup(origin, ring.ID(r.Rand.Uint64()), false))
		}
	})
}

// awaitRing surveys until the ring and the keepers' views have been right for steadyRounds, or the promise is broken.
func (r *Rig) awaitRing() {
	const surveysPerRound, keeperSample = 4, 60_000
	began, traffic := r.Now(), r.startMeter()
	r.report.WrongAtFirst = r.WrongSuccessors()
	ringAt, keepersAt, copiesAt := peer.Never, peer.Never, peer.Never
	track := func(since *peer.Time, right bool) (steady bool) {
		if *since != peer.Never && r.Now()-*since >= steadyRounds*r.Round {
			return true
		}
		if *since = min(*since, r.Now()); !right {
			*since = peer.Never
		}
		return false
	}
	for r.Now()-began <= (PromisedRounds+steadyRounds)*r.Round {
		views := r.CheckKeepers(1 + r.config.Nodes/(keeperSample+1))
		ringSteady := track(&ringAt, r.WrongSuccessors() == 0)
		keepersSteady := track(&keepersAt, views.WrongKeepers == 0)
		if track(&copiesAt, views.WrongOthers == 0) && keepersSteady && ringSteady {
			break
		}
		r.Run(r.Round / surveysPerRound)
	}
	rounds := func(at peer.Time) float64 {
		if at == peer.Never {
			return Never
		}
		return float64(at-began) / float64(r.Round)
	}
	r.report.RingRounds, r.report.KeeperRounds, r.report.CopyRounds = rounds(ringAt), rounds(keepersAt), rounds(copiesAt)
	r.report.Recovery = traffic.read()
}
