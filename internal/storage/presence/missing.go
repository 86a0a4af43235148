package presence

import (
	"iter"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/placement"
)

// Three questions are asked of a lab that is out of view. They differ in what ends the wait.
//
//	Lost      May it go on beyond a cut?      Until it is back, or has begun to drain. A write-off does not stop a machine.
//	Vanished  Has it left for no reason?      Until it is back, has begun to drain, or is written off.
//	Missed    May it have copies?             Until it is back, has ended its drain, or is written off.

// Lost yields the labs that this process has seen leave the view without a word, each with when it did.
func (l *Labs) Lost() iter.Seq2[peer.Contact, peer.Time] {
	return func(yield func(peer.Contact, peer.Time) bool) {
		for i := range l.rows {
			if lab := &l.rows[i]; lab.lostAt != 0 && !yield(lab.Contact, lab.lostAt) {
				return
			}
		}
	}
}

// IsLost reports whether a member is one of those.
func (l *Labs) IsLost(id ring.ID) bool { return l.row(id).lostAt != 0 }

// IsLeaving reports whether a lab's last word was that it drains, or has drained. Only a keeper keeps up with the latter.
func (l *Labs) IsLeaving(id ring.ID) bool {
	lab := l.row(id)
	return lab.drainsAt != 0 || lab.Empty && l.keeps
}

// Vanished lists the labs that this process has seen leave the view, and that are neither leaving nor written off.
func (l *Labs) Vanished(view peer.Keepers) (ids []ring.ID) {
	for _, lab := range l.rows {
		isHere := len(view.List) == 0 || view.Arc.Contains(lab.ID)
		isExplained := lab.writtenOff || l.IsLeaving(lab.ID) || slices.Contains(view.Drained, lab.ID)
		if lab.place != unseen && isHere && !isExplained && !placement.Includes(view.List, lab.ID) {
			ids = append(ids, lab.ID)
		}
	}
	return ids
}

// NextToCall picks, of the labs that may have copies and whose death the view would not show, the wanted one that is longest due.
func (l *Labs) NextToCall(now peer.Time, view peer.Keepers, isWanted func(Lab) bool) (next Lab, found bool) {
	for lab := range l.All() {
		isHidden := (lab.place == unseen || lab.drainsAt != 0) && view.Arc.Contains(lab.ID) && !placement.Includes(view.List, lab.ID)
		isFirst := lab.callAt <= now && (!found || lab.callAt < next.callAt)
		if isHidden && isFirst && !lab.Empty && !lab.Laptop && isWanted(lab) {
			next, found = lab, true
		}
	}
	return next, found
}

// CallAgainAt says when a lab is next due.
func (l *Labs) CallAgainAt(id ring.ID, at peer.Time) { l.row(id).callAt = at }

// Missed is a lab machine that has stopped answering, or keeping, and has not been given up.
type Missed struct {
	peer.Contact
	Campus peer.Campus
	State  State // Late, Resting, or Away if its campus is dark
	Guess  bool  // it is no partner of the node that misses it, which therefore does not know its hours
	Laptop bool  // it is no lab machine after all, but has said that it has copies
}

// Overrules reports whether it is the better of two accounts of one lab. A partner that was away itself may not have heard of the closing.
func (m Missed) Overrules(other Missed) bool {
	return !m.Guess && (other.Guess || m.State == Resting || m.State == Away && other.State == Late)
}

// Missed says what has become of a lab that is out of view. Unless it has told its hours, it is taken to rest while no lab like it is open.
func (lab Lab) Missed(now time.Time, view peer.Keepers) Missed {
	isOpen := func(k peer.Info) bool { return k.Nightly && k.Campus == lab.Campus }
	m := Missed{Contact: lab.Contact, Campus: lab.Campus, State: RestingIf(lab.Nightly && !slices.ContainsFunc(view.List, isOpen)), Guess: true, Laptop: lab.Laptop}
	if lab.Told.Until != 0 && lab.LeftAt != 0 && lab.LeftAt/60 < int64(lab.Told.Until) {
		m.State, m.Guess = RestingIf(placement.Habit{Told: lab.Told}.IsClosed(peer.Role{}, now.Sub(time.Unix(lab.LeftAt, 0)), now, nil)), false
	}
	return m
}

// RestingIf is the state of a lab that is missed.
func RestingIf(closed bool) State {
	if closed {
		return Resting
	}
	return Late
}
