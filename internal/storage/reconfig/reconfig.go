// Package reconfig runs the quorum rule: it keeps each partition's configuration close to its block's list,
// and its members' histories merged. It decides who calls whom, and when. Package exchange makes the calls.
//
// The first keeper of a list is its leader, and the others are its followers. A leader is a state machine (leader.go, phase.go):
// it polls its followers (round.go), and on their votes proposes and opens configurations (decide.go), once there is a cause (causes.go)
// and no hold (holds.go). Any other node reports when its leader might not think to ask (member.go).
//
// Leadership is only a habit, so a late leader or a second one costs time, and never an answer. A deputy stands in for one that is unfit (deputy.go).
// While a fleet grows, leaders stand by, and fetch the histories that they lack (standby.go, notices.go).
package reconfig

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/antientropy"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/exchange"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/wal"
)

// Reconfigurer is one node's part: as the leader of some partitions, and as a member of others.
type Reconfigurer struct {
	*exchange.Exchanger
	Operator *operator.Operator
	Waits    Waits

	leaders  []*leader
	member   member
	deputy   deputy
	resets   int // of the index, that it has seen
	stats    Stats
	counted  bool      // see Starting
	searchAt peer.Time // see maySearch
}

// Parts is what reconfiguration works with.
type Parts struct {
	Neighbours *neighbours.Table
	Operator   *operator.Operator
	Log        *wal.Log
	Puller     *antientropy.Puller
	Waits      Waits // zero for the defaults
}

// New begins to serve.
func New(parts Parts) *Reconfigurer {
	r := &Reconfigurer{Operator: parts.Operator, Waits: cmp.Or(parts.Waits, DefaultWaits())}
	r.Exchanger = exchange.New(parts.Neighbours, parts.Log, parts.Puller, parts.Operator.WriteOffs, listener{r})
	r.Operator.Listener, r.member.Reconfigurer = listener{r}, r
	r.deputy = deputy{mute: map[ring.ID]bool{}, unfit: map[ring.ID]peer.Time{}, restarts: map[ring.ID][2]peer.Time{}}
	return r
}

// Follow takes up a change of the role or of the view.
func (r *Reconfigurer) Follow(now peer.Time) {
	r.Operator.Follow(now)
	if r.Role.Current().Keeper {
		for _, k := range r.Overlay.Keepers().List {
			r.NoteFellow(k.ID)
		}
	}
	for _, m := range r.ReadCards() {
		listener{r}.Renewed(now, m)
	}
	r.Growth.Note(now, r.Overlay.Keepers(), r.Self.ID, r.IsBack)
	r.member.follow(now)
	r.deputy.lookAt = 0
	r.takePosts(now)
}

// takePosts has a leader for each range that this node leads.
func (r *Reconfigurer) takePosts(now peer.Time) {
	old := r.leaders
	r.leaders = nil
	for _, own := range r.Role.Ranges() {
		i := slices.IndexFunc(old, func(l *leader) bool { return l.span.Contains(own.First) && l.span.Contains(own.Last) })
		holdsOn := i >= 0 && old[i].holdsOn(now)
		if !r.leads(own) && !holdsOn {
			continue
		}
		l := &leader{Reconfigurer: r, startAt: now + budget.Answer, change: change{proposedAt: now}}
		if i >= 0 {
			l = old[i] // its votes cover what is left of its partitions
			old = slices.Delete(slices.Clone(old), i, i+1)
		}
		if !slices.EqualFunc(l.list, own.Keepers, func(a, b peer.Info) bool { return a.Contact == b.Contact }) {
			l.move(now, r.Waits)
		}
		l.span, l.anchor, l.list, l.heldOver, l.reviewAt = own.Span, own.Anchor, own.Keepers, !r.leads(own), 0
		r.leaders = append(r.leaders, l)
	}
}

// Beat compares what is with what should be.
func (r *Reconfigurer) Beat(now peer.Time) {
	if r.resets != r.Index.Resets { // whatever it knew of others, it knew as somebody else
		r.resets, r.leaders, r.member.spoken = r.Index.Resets, nil, partition.Map[spoken]{}
		r.Follow(now)
	}
	changed := r.watchLeaders(now)
	if changed || slices.ContainsFunc(r.leaders, func(l *leader) bool { return l.hasOverstayed(now) }) {
		r.takePosts(now)
	}
	for _, l := range r.leaders {
		l.step(now)
	}
	r.member.work(now)
}
