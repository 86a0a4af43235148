// Package presence says what has become of the peers that a node watches: each is alive, late, away, resting or gone.
// It is told of answers and silences, and does no I/O. A Table has the peers that are sent heartbeats, and Labs those that the view has shown.
//
// One peer's state depends on the others'. Labs that fall silent together with their whole campuses are cut off, and not destroyed
// (dark.go), while labs that fall silent all over campuses that are up may be dying (losses.go).
// docs/design/replication.md has the model.
package presence

import (
	"iter"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
)

// State is what has become of a peer.
type State uint8

const (
	// Late is a lab that is silent for no known reason. It is waited for, but its disk may be lost. A peer is late until it has been judged.
	Late State = iota
	// Alive answers.
	Alive
	// Away is a lab whose silence says nothing of its disk: its campus is dark, or it may be starting.
	Away
	// Resting is a lab that is off for its usual night or weekend.
	Resting
	// Gone is not expected back.
	Gone
)

func (s State) String() string { return [...]string{"late", "alive", "away", "resting", "gone"}[s] }

// A Moment is a time by both clocks. Only the calendar outlasts a restart, and only the running time cannot be wrong.
type Moment struct {
	Running peer.Time
	Wall    time.Time
}

// Peer is one row of a Table.
type Peer struct {
	peer.Info
	Off  placement.Hours
	Told placement.Closure

	// State, and the Worth of its copies, are as Table.Judge last found them. Until it is Judged in this run, they are guesses.
	State  State
	Worth  placement.State
	Judged bool

	Silent     bool      // the last call got no reply
	AbsentFrom peer.Time // since when it has been silent, or a lab that does not keep; or zero
	HeardAt    time.Time
	WrittenOff bool // since then
	// DiskGone says that its last word was that it has lost its copies, or cannot read them. No silence makes those away.
	DiskGone bool

	// Unsaved is set when Write has news, and is for the caller to clear.
	Unsaved bool

	silence
}

// Habit is where and when it is usually off.
func (p *Peer) Habit() placement.Habit {
	return placement.Habit{Campus: p.Campus, Off: p.Off, Told: p.Told}
}

// IsKnownLab reports whether it has itself said that it is a lab, and where.
func (p *Peer) IsKnownLab() bool { return p.Stable && !p.HeardAt.IsZero() && p.Addr.IsValid() }

// Heard notes an answer, once the caller has set the Role that it gave.
func (p *Peer) Heard(now Moment) {
	p.HeardAt, p.Silent, p.WrittenOff, p.silence = now.Wall, false, false, silence{}
	if handedOver := p.Stable && !p.Keeper; !handedOver {
		p.AbsentFrom = 0
	} else if p.AbsentFrom == 0 {
		p.AbsentFrom = now.Running
	}
}

// Missed notes a call that got no reply.
func (p *Peer) Missed(now Moment) {
	if p.Silent = true; p.AbsentFrom == 0 {
		p.AbsentFrom = now.Running
	}
	if p.fellAt.IsZero() {
		p.fellAt = now.Wall
	}
}

// SeemsBack takes another's word that it is there. Unlike an answer, that renews nothing.
func (p *Peer) SeemsBack() { p.Silent, p.AbsentFrom, p.fellAt = false, 0, time.Time{} }

// Table judges the peers of one node. Survey must follow each miss, and be repeated as time passes.
type Table struct {
	// Peers yields the rows, always in the same order.
	Peers iter.Seq[*Peer]
	// OutAfter is how long a silent lab is waited for, and for how long after its last answer it may be away.
	OutAfter time.Duration
	// Self is the judge's own habit.
	Self placement.Habit

	// LatelyLost counts the peers that have fallen silent in the last five minutes.
	LatelyLost int
	dyingOn    []peer.Campus
}

// Survey finds what the silences have in common. lit are campuses on which a lab is thought to run that is none of the Peers.
// It returns the peers that should be called at once, since it hangs on them whether others are away.
func (t *Table) Survey(now Moment, lit iter.Seq[peer.Campus]) (wanted []*Peer) {
	wanted = t.watchCampuses(now, lit)
	t.watchLosses(now)
	return wanted
}

// Judge brings a peer's State and Worth up to date, and reports whether the latter has changed.
func (t *Table) Judge(now Moment, p *Peer) (changed bool) {
	was := p.Worth
	p.State, p.Worth = t.stateOf(now, p)
	changed, p.Judged = p.Worth != was || !p.Judged, true
	return changed
}

func (t *Table) stateOf(now Moment, p *Peer) (State, placement.State) {
	switch {
	case p.AbsentFrom == 0 && p.Keeper:
		return Alive, placement.Live
	case p.AbsentFrom == 0:
		return Alive, placement.Leaving
	case p.WrittenOff:
		return Gone, placement.Out
	}
	absent := now.Running - p.AbsentFrom
	worth := placement.StateOfSilent(p.Role, p.Habit(), absent, t.OutAfter, now.Wall, t.labs)
	switch {
	case worth == placement.Out:
		return Gone, worth
	case t.isGivenUp(now, p):
		return Gone, placement.Out
	case worth == placement.Asleep, t.IsClosed(now, p):
		return Resting, worth
	case t.isExcused(now.Wall, p):
		return Away, placement.Away
	}
	return Late, worth
}

// IsClosed reports whether an absent lab is off as planned. It may be so for longer than its copies are waited for.
func (t *Table) IsClosed(now Moment, p *Peer) bool {
	return p.Habit().IsClosed(p.Role, now.Running-p.AbsentFrom, now.Wall, t.labs)
}

// labs yields the judge and the labs that it still counts on, each with whether it is absent.
func (t *Table) labs(yield func(placement.Habit, bool) bool) {
	if !yield(t.Self, false) {
		return
	}
	for p := range t.Peers {
		if p.Stable && p.Judged && p.State != Gone && !yield(p.Habit(), p.AbsentFrom != 0) {
			return
		}
	}
}
