package health

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

// A lab machine that has been in a keeper's view is missed whenever it is not, for it may have copies. That ends only with
// an order, or with its own word that it has none left. To resign is not enough, since a drain may be cut short.
// A laptop is missed only if it has said that it has copies, and no longer than a long weekend, since most never come back.

const (
	// maxMissed is a few views' worth.
	maxMissed = 128
	// heirs are the keepers after a machine that it tells of its copies. A lab that is empty goes on to tell all in the first two's views, since they miss it.
	heirs = 8
	// A laptop with copies says so anew in every wordPeriod, since its heirs change.
	wordPeriod = time.Hour
)

// DrainedOn lists the labs of a campus that this node knows to have left with no copies, itself too.
func (s *Service) DrainedOn(campus peer.Campus) (labs []peer.Contact) {
	for _, lab := range append(s.Directory.Labs.Saved(), presence.Lab{Contact: s.Self.Contact, Campus: s.Self.Campus, Word: presence.Word{Empty: s.HasLeft()}}) {
		if lab.Campus == campus && lab.Empty && !lab.Laptop {
			labs = append(labs, lab.Contact)
		}
	}
	return labs
}

// missedOn lists the lab machines on an arc that this node misses, some of them twice, and its words on those that have left its view.
func (s *Service) missedOn(now peer.Time, arc ring.Arc) (missed []presence.Missed, words []presence.Lab) {
	view := s.Overlay.Keepers()
	isElsewhere := func(id ring.ID) bool {
		_, keeps := s.Directory.InView(id)
		return keeps || !arc.Contains(id)
	}
	missed = slices.DeleteFunc(s.Partners.Missed(now), func(m presence.Missed) bool { return isElsewhere(m.ID) })
	for lab := range s.Directory.Labs.All() {
		if isElsewhere(lab.ID) || !view.Arc.Contains(lab.ID) || s.Index.IsGivenUp(lab.ID) {
			continue
		}
		if lab.Laptop && (!arc.IsWhole() || s.Wall(now).Sub(time.Unix(lab.At, 0)) > placement.LongestWeekend) { // it matters only where a copy is missing
			continue
		}
		if words = append(words, lab); !lab.Empty {
			missed = append(missed, lab.Missed(s.Wall(now), view))
		}
	}
	return missed[:min(len(missed), maxMissed)], words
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
	if due == hasNone && s.Overlay.SetAside() { // its id stands for the machine that has its place, and for that one's copies
		s.told = due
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
