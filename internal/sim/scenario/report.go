package scenario

import (
	"fmt"
	"io"

	"driftwood/internal/upkeep"
)

// Never stands for a number of rounds that did not come.
const Never = -1

// Report is what a run measured.
type Report struct {
	Scenario         string
	Nodes            int // when this scenario began
	StartedWith      int // when the first did
	Seed             uint64
	RoundSeconds     float64
	KeeperShare      float64
	SimulatedSeconds float64

	// WrongAtFirst is how many nodes had a wrong successor when the last fault ended. RingRounds is how long
	// from then until none had, for five rounds on end; KeeperRounds is the same for the keepers' views of each
	// other, and CopyRounds for the other nodes' copies of those.
	WrongAtFirst                         int
	RingRounds, KeeperRounds, CopyRounds float64
	LinksAcross                          int `json:",omitempty"` // table entries that still crossed a cut when it healed

	// ReadyP99 and ReadyMax are the seconds that newcomers took to be able to serve their users.
	ReadyP99, ReadyMax float64 `json:",omitempty"`

	Churn    *Churn   `json:",omitempty"`
	Fault    *Traffic `json:",omitempty"` // while the fault lasted
	Recovery *Traffic // from its end
	Minutes  Minutes  // from the scenario's start until a minute after that end, or later
}

// Minutes is the worst of all nodes' maintenance over any minute, in IP bytes a second.
type Minutes struct {
	Keeper, Other float64
	// Door is a member whose address an operator has given to a whole crowd. DoorOver is what is left of that
	// after the promise's allowance for each newcomer that it has referred.
	Door, DoorOver float64 `json:",omitempty"`
}

// Churn is what was measured while nodes came and went.
type Churn struct {
	PercentPerMinute float64
	Lookups          Lookups
	Traffic          *Traffic
	Views            Views
}

// Lookups has times in milliseconds. One that fails counts as wrong, and as taking two seconds.
type Lookups struct {
	Count                  int
	RightPercent, MeanHops float64
	P50, P99, P999         float64
}

// Traffic is maintenance in IP bytes a second, sent plus received, for the mean node and the busiest.
type Traffic struct {
	Mean, Busiest                    float64
	Sampling, Ring, Fingers, Keepers float64 // parts of Mean
}

// Views describes the members' tables at one moment. Shares are in percent.
type Views struct {
	WrongSuccessors, WrongKeeperViews, WrongCopies float64
	DeadRing, DeadFingers, DeadSamples             float64
	Fingers, OwnCampusFingers                      float64
	PopulationError                                float64

	// How well the sample views are mixed. The three ratios would be 1 in a uniformly random graph.
	InDegreeMean, InDegreeSpread         float64
	InDegreeMax                          int
	Clustering, CampusBias, NewcomerBias float64
}

// Driftwood's promises, as far as they rest on the overlay. Those on lookups hold up to designChurn.
const (
	designChurn   = 4
	promisedRight = 99
	promisedReady = 2
	promisedP99   = 2000
	// newcomerAllowance is the bytes that a door may spend besides, for each newcomer of its own.
	newcomerAllowance = 3200
	// aimedRounds is half of the promise. Only a ring that winds round twice may take all of that.
	aimedRounds = PromisedRounds / 2
)

// Missed lists the promises that the run broke.
func (r *Report) Missed() (missed []string) {
	miss := func(broken bool, format string, args ...any) {
		if broken {
			missed = append(missed, fmt.Sprintf(format, args...))
		}
	}
	ringRounds := aimedRounds
	if r.Scenario == "loopy" {
		ringRounds = PromisedRounds
	}
	miss(r.RingRounds == Never || r.RingRounds > float64(ringRounds), "there was not one ring within %d rounds", ringRounds)
	miss(min(r.KeeperRounds, r.CopyRounds) == Never || max(r.KeeperRounds, r.CopyRounds) > PromisedRounds, "the keepers' views and their copies were not right within %d rounds", PromisedRounds)
	miss(max(r.Minutes.Keeper, r.Minutes.Other) > upkeep.Limit, "a node's maintenance took over %d B/s in some minute", upkeep.Limit)
	miss(r.Minutes.DoorOver > upkeep.Limit, "a join address took over %d B/s, and %d B for each newcomer", upkeep.Limit, newcomerAllowance)
	miss(r.ReadyP99 > promisedReady, "the slowest 1%% of newcomers took over %d s to be ready", promisedReady)
	if c := r.Churn; c != nil && c.PercentPerMinute <= designChurn {
		miss(c.Lookups.RightPercent < promisedRight, "under %d%% of lookups were right", promisedRight)
		miss(c.Lookups.P99 >= promisedP99, "the slowest 1%% of lookups took %d ms", promisedP99)
	}
	return missed
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "  %-13s"+format+"\n", append([]any{label}, args...)...)
	}
	traffic := func(label string, t *Traffic) {
		if t != nil {
			line(label, "%.0f B/s a node, busiest %.0f (ring %.0f, fingers %.0f, sampling %.0f, keepers %.0f)",
				t.Mean, t.Busiest, t.Ring, t.Fingers, t.Sampling, t.Keepers)
		}
	}
	fmt.Fprintf(w, "%s: %d nodes, %g%% keepers, seed %d, rounds of %g s, %.0f s simulated\n",
		r.Scenario, r.Nodes, 100*r.KeeperShare, r.Seed, r.RoundSeconds, r.SimulatedSeconds)
	if c := r.Churn; c != nil {
		l, v := c.Lookups, c.Views
		line("lookups", "%.3f%% of %d right at %g%% churn a minute; %.2f hops; p50 %.0f, p99 %.0f, p99.9 %.0f ms",
			l.RightPercent, l.Count, c.PercentPerMinute, l.MeanHops, l.P50, l.P99, l.P999)
		traffic("traffic", c.Traffic)
		line("wrong", "successors %.2f%%, keepers' views %.1f%%, their copies %.1f%%; population off by %.0f%%",
			v.WrongSuccessors, v.WrongKeeperViews, v.WrongCopies, v.PopulationError)
		line("dead", "neighbours %.2f%%, fingers %.2f%%, samples %.2f%%", v.DeadRing, v.DeadFingers, v.DeadSamples)
		line("fingers", "%.1f a node, %.0f%% on its own campus", v.Fingers, v.OwnCampusFingers)
		line("samples", "in-degree %.1f ± %.1f, at most %d; against a random graph: clustering ×%.2f, own campus ×%.2f, newcomers ×%.2f",
			v.InDegreeMean, v.InDegreeSpread, v.InDegreeMax, v.Clustering, v.CampusBias, v.NewcomerBias)
	}
	if r.ReadyMax > 0 {
		line("newcomers", "ready after %.2f s at p99, and %.2f s at most", r.ReadyP99, r.ReadyMax)
	}
	traffic("in the fault", r.Fault)
	if r.LinksAcross > 0 {
		line("cut", "%d table entries still crossed it when it healed", r.LinksAcross)
	}
	line("ring", "%d successors wrong at first; all right %s", r.WrongAtFirst, after(r.RingRounds))
	line("keepers", "all views right %s, and all copies %s", after(r.KeeperRounds), after(r.CopyRounds))
	traffic("recovery", r.Recovery)
	line("worst minute", "%.0f B/s on a keeper, %.0f on another node", r.Minutes.Keeper, r.Minutes.Other)
	if r.Minutes.Door > 0 {
		line("", "%.0f B/s on a member whose address the whole crowd had; %.0f beyond its allowance for newcomers", r.Minutes.Door, r.Minutes.DoorOver)
	}
}

func after(rounds float64) string {
	if rounds == Never {
		return "NEVER"
	}
	return fmt.Sprintf("after %g rounds", rounds)
}
