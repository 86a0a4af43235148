package health

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/partners"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

// A lab machine that has been in a keeper's view is missed whenever it is not, for it may have copies. That ends only with
// an order, or with its own word that it has none left. To resign is not enough, since a drain may be cut short.
// A laptop is missed only if it has said that it has copies, and no longer than a long weekend, since most never come back.

const (
	// maxMissed is a few views' worth.
	maxMissed, maxLabs = 128, 256
	// heirs are the keepers after a machine that it tells of its copies. A lab that is empty goes on to tell all in the first two's views, since they miss it.
	heirs = 8
	// A laptop with copies says so anew in every wordPeriod, since its heirs change.
	wordPeriod = time.Hour
)

// A Lab is what a keeper knows of a lab machine around it, or of a laptop that has had copies.
type Lab struct {
	peer.Contact
	Campus  peer.Campus
	Nightly bool `json:",omitempty"`
	Laptop  bool `json:",omitempty"`
	Word
	// Told is the closure that a lab without partners has named, and LeftAt is when it left the view, in Unix seconds.
	Told   placement.Closure `json:",omitzero"`
	LeftAt int64             `json:",omitempty"`

	inView bool
}

// A Word says that a lab was a keeper at some time, or had left for good with no copies. The later of two counts.
type Word struct {
	At    int64 // in Unix seconds
	Empty bool  `json:",omitempty"`
}

func (w Word) overrules(other Word) bool { return w.At > other.At || w.At == other.At && !w.Empty }

// ledger is this node's labs, the latest word last.
type ledger struct {
	labs       []Lab
	compareAt  peer.Time // see CompareLabs
	compared   int
	returned   peer.Contact // a lab that is back in view, and may have seen others drain while this node was cut off
	returnedAt peer.Time
	// LabsChanged is for the host to clear, once it has saved Labs.
	LabsChanged bool
}

// Labs is what the host gives RecallLabs at the next start.
func (l *ledger) Labs() []Lab { return slices.Clone(l.labs) }

// RecallLabs must come before the first Follow.
func (l *ledger) RecallLabs(labs []Lab) { l.labs = slices.Clone(labs[:min(len(labs), maxLabs)]) }

func (l *ledger) find(id ring.ID) (Lab, bool) {
	if i := slices.IndexFunc(l.labs, func(lab Lab) bool { return lab.ID == id }); i >= 0 {
		return l.labs[i], true
	}
	return Lab{}, false
}

func (l *ledger) note(lab Lab) {
	l.labs = slices.DeleteFunc(l.labs, func(other Lab) bool { return other.ID == lab.ID })
	if len(l.labs) == maxLabs {
		oldest := slices.IndexFunc(l.labs, func(other Lab) bool { return other.Laptop })
		if oldest < 0 {
			oldest = max(0, slices.IndexFunc(l.labs, func(other Lab) bool { return !other.inView }))
		}
		l.labs = slices.Delete(l.labs, oldest, oldest+1)
	}
	l.labs, l.LabsChanged = append(l.labs, lab), true
}

// Follow takes up a change of the view. A lab that newcomers have pushed out of it is theirs to remember.
func (s *Service) Follow(now peer.Time) {
	view := s.Overlay.Keepers()
	if !s.Role.Current().Keeper {
		return
	}
	for i, lab := range s.labs {
		k, stays := s.Directory.InView(lab.ID)
		if lab.inView && !stays {
			s.labs[i].LeftAt, s.LabsChanged = s.Wall(now).Unix(), s.LabsChanged || lab.Told.Until != 0
		}
		s.labs[i].inView = lab.inView && stays && k.Stable && k.Contact == lab.Contact && k.Nightly == lab.Nightly
	}
	for _, k := range view.List {
		isKnown := func(lab Lab) bool { return lab.ID == k.ID && lab.inView }
		if k.Stable && k.ID != s.Self.ID && !slices.ContainsFunc(s.labs, isKnown) {
			before, _ := s.find(k.ID)
			if before.LeftAt != 0 {
				s.returned, s.returnedAt = k.Contact, now
			}
			s.note(Lab{Contact: k.Contact, Campus: k.Campus, Nightly: k.Nightly, Word: Word{At: s.Wall(now).Unix()}, Told: before.Told, inView: true})
		}
	}
	isWhole := !view.Copied && len(view.List) > 2*peer.WindowSize
	s.labs = slices.DeleteFunc(s.labs, func(lab Lab) bool {
		k, keeps := s.Directory.InView(lab.ID)
		return keeps && !k.Stable && !lab.Laptop || isWhole && !view.Arc.Contains(lab.ID)
	})
}

// HasDrained reports whether a lab's latest word is that it has left with no copies. Only a keeper keeps up with those.
func (s *Service) HasDrained(id ring.ID) bool {
	lab, _ := s.find(id)
	return lab.Empty && s.Role.Current().Keeper
}

// DrainedOn lists the labs of a campus that this node knows to have left with no copies, itself too.
func (s *Service) DrainedOn(campus peer.Campus) (labs []peer.Contact) {
	for _, lab := range append(s.Labs(), Lab{Contact: s.Self.Contact, Campus: s.Self.Campus, Word: Word{Empty: s.HasLeft()}}) {
		if lab.Campus == campus && lab.Empty && !lab.Laptop {
			labs = append(labs, lab.Contact)
		}
	}
	return labs
}

// missedOn lists the lab machines on an arc that this node misses, some of them twice, and its words on those that have left its view.
func (s *Service) missedOn(now peer.Time, arc ring.Arc) (missed []partners.Missed, words []Lab) {
	view := s.Overlay.Keepers()
	isElsewhere := func(id ring.ID) bool {
		_, keeps := s.Directory.InView(id)
		return keeps || !arc.Contains(id)
	}
	missed = slices.DeleteFunc(s.Partners.Missed(now), func(m partners.Missed) bool { return isElsewhere(m.ID) })
	for _, lab := range s.labs {
		if isElsewhere(lab.ID) || !view.Arc.Contains(lab.ID) || s.Index.IsGivenUp(lab.ID) {
			continue
		}
		if lab.Laptop && (!arc.IsWhole() || s.Wall(now).Sub(time.Unix(lab.At, 0)) > placement.LongestWeekend) { // it matters only where a copy is missing
			continue
		}
		isOpen := func(k peer.Info) bool { return k.Nightly && k.Campus == lab.Campus }
		m := partners.Missed{Contact: lab.Contact, Campus: lab.Campus, State: restingIf(lab.Nightly && !slices.ContainsFunc(view.List, isOpen)), Guess: true, Laptop: lab.Laptop}
		if wall := s.Wall(now); lab.Told.Until != 0 && lab.LeftAt != 0 && lab.LeftAt/60 < int64(lab.Told.Until) {
			m.State, m.Guess = restingIf(placement.Habit{Told: lab.Told}.IsClosed(peer.Role{}, wall.Sub(time.Unix(lab.LeftAt, 0)), wall, nil)), false
		}
		if words = append(words, lab); !lab.Empty {
			missed = append(missed, m)
		}
	}
	return missed[:min(len(missed), maxMissed)], words
}

func restingIf(closed bool) presence.State {
	if closed {
		return presence.Resting
	}
	return presence.Late
}

// leave is this node's own word on whether it has copies.
type leave struct {
	// MayHoldMore, if the host sets it, reports whether the machine may have copies that the inventory lacks, as on a disk that is away.
	MayHoldMore func() bool
	// HasHiddenDisk, if the host sets it, reports whether those could be any blob's.
	HasHiddenDisk func() bool
	// Away, if the host sets it, lists the copies that it knows to be only out of reach, as files that cannot be read are.
	Away func() []blob.Key

	wasLab, hadCopies bool
	told              news
	toldClosure       placement.Closure
	retryAt           peer.Time
}

type news uint8

const (
	nothing news = iota
	hasCopies
	hasNone
	hasHours // and no copies, so that no partner knows them
)

// IsEmpty reports whether this machine is known to have no copy.
func (s *Service) IsEmpty() bool {
	return s.Inventory.Len() == 0 && (s.MayHoldMore == nil || !s.MayHoldMore())
}

// HasLeft reports whether other keepers know that this node is empty.
func (l *leave) HasLeft() bool { return l.told == hasNone }

// GiveWord tells them so once it is neither a lab machine nor a keeper. A laptop also tells them while it has copies, and a lab its hours while it has none.
func (s *Service) GiveWord(now peer.Time, isEmpty bool) {
	role, due := s.Role.Current(), nothing
	s.wasLab = s.wasLab || role.Stable || s.Role.Draining || s.Role.Stable && !isEmpty
	switch {
	case !s.wasLab && s.Inventory.Len() > 0:
		due, s.hadCopies = hasCopies, true
	case (s.wasLab || s.hadCopies) && isEmpty && !role.Stable && !role.Keeper:
		due = hasNone
	case role.Stable && role.Keeper && s.Role.Closure.Until != 0 && s.Inventory.Len() == 0:
		due = hasHours
	}
	isOld := due != hasNone && now >= s.retryAt+wordPeriod || due == hasHours && s.toldClosure != s.Role.Closure
	if s.toldClosure = s.Role.Closure; s.told != due || isOld {
		s.told = nothing
	}
	if s.told == due || now < s.retryAt {
		return
	}
	keepers := s.Overlay.Keepers().From(s.Self.ID, heirs)
	if s.retryAt = now + budget.Settle; len(keepers) == 0 && due == hasNone {
		s.told = due
	}
	var told, others []peer.Contact
	for _, k := range keepers {
		told = append(told, k.Contact)
	}
	taken, q := false, inquiry{leaves: due == hasNone, isLaptop: !s.wasLab}
	if due == hasHours {
		q.told = s.Role.Closure
	}
	tell := func(now peer.Time, whom []peer.Contact, done func(peer.Time)) {
		one := rpc.Countdown(now, len(whom), done)
		for _, to := range whom {
			rpc.Call(s.Calls, now, to, rpc.Tally, q, func(now peer.Time, m statement, reply rpc.Reply) {
				s.Calls.Wasted(now, reply.Cost)
				taken = taken || reply.OK && !m.refused
				for _, k := range m.fellows {
					if len(told) < maxMissed && !slices.Contains(told, k) {
						told, others = append(told, k), append(others, k)
					}
				}
				one(now)
			})
		}
	}
	tell(now, told, func(now peer.Time) {
		tell(now, others, func(peer.Time) {
			if taken {
				s.told = due
			}
		})
	})
}
