package capacity

import (
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
)

// This file models how a node's repair drives package placement.

const (
	// Repair's rates, in bytes a second each way: half of a laptop's link, and a fifth of a lab machine's.
	laptopRate, labRate = 50e6 / 8, 200e6 / 8
	// A key's preference list is extended, to so many lists, while fewer than so many keepers have room.
	mostLists, enoughRoomy = 4, 6

	retryGap  = 10 * time.Minute // for a blob that nobody took
	sweepTime = time.Hour        // in which a crowded store looks at all its copies
)

// copiesOf is what a blob's holders believe of each other, in the order of holders. The next call overwrites it.
func (s *storage) copiesOf(b *sample) []placement.Copy {
	s.copies = s.copies[:0]
	for _, m := range b.holders {
		s.copies = append(s.copies, placement.Copy{Info: m.Info, State: m.state})
	}
	return s.copies
}

func (s *storage) choiceOf(m *machine) placement.Choice {
	if m.choiceAt != s.fleet.now {
		m.choice, m.choiceAt = placement.ChoiceAmong(s.fleet.viewFrom(m).List), s.fleet.now
	}
	return m.choice
}

// review queues a blob at its primary, if it needs a copy.
func (s *storage) review(b *sample) {
	var primary *machine
	var reason placement.Reason
	copies := s.copiesOf(b)
	if i := placement.Primary(b.key, copies); i >= 0 {
		primary = b.holders[i]
		reason = placement.NeedOf(copies, s.choiceOf(primary)).Reason
	}
	if reason != placement.None && (primary != b.primary || reason != b.reason) {
		primary.queues[reason] = append(primary.queues[reason], b)
	}
	b.primary, b.reason = primary, reason
}

// repair lets every running machine work for one step, on what it last noticed. It returns the bytes moved.
func (s *storage) repair() (moved float64) {
	stores := s.fleet.stores
	for _, m := range stores {
		carries := laptopRate * step.Seconds()
		if m.lab {
			carries = labRate * step.Seconds()
		}
		most := carries + float64(s.size)
		m.up, m.down = min(m.up+carries, most), min(m.down+carries, most)
	}
	first := s.random.IntN(1 + len(stores)) // so that none is always first at a busy link
	for i := range stores {
		if m := stores[(first+i)%len(stores)]; m.live && m.running {
			before := m.up
			s.mend(m)
			s.makeRoom(m)
			moved += before - m.up
		}
	}
	return moved
}

// mend works through a primary's queues, the most urgent first, until it has to wait for a link.
func (s *storage) mend(m *machine) {
	if s.fleet.now%retryGap == 0 {
		for _, b := range m.stuck {
			b.primary = nil
			s.review(b)
		}
		m.stuck = nil
	}
	for reason := placement.Critical; reason > placement.None; reason-- {
		for queue := &m.queues[reason]; len(*queue) > 0; *queue = (*queue)[1:] {
			b := (*queue)[0]
			if b.primary != m || b.reason != reason {
				continue
			}
			copies := s.copiesOf(b)
			if need := placement.NeedOf(copies, s.choiceOf(m)); need.Reason != placement.None {
				target := s.target(m, b, need, copies)
				if target == nil {
					m.stuck = append(m.stuck, b)
					continue
				}
				if !s.send(m, target, b) {
					return
				}
			}
			b.primary = nil
			s.review(b)
		}
	}
}

// makeRoom has a crowded store delete the copies that others can do without. An overfull one sees to it that they can.
func (s *storage) makeRoom(m *machine) {
	for range 1 + len(m.held)/int(sweepTime/step) {
		if m.fill() < placement.Crowded {
			return
		}
		m.swept = (m.swept + 1) % len(m.held)
		b := m.held[m.swept]
		if b.live <= placement.Copies && m.fill() < placement.Overfull {
			continue
		}
		others, need := s.without(m, b)
		if need.Reason != placement.None && m.fill() >= placement.Overfull {
			need.Reason = placement.MakeRoom
			if target := s.target(m, b, need, others); target != nil && !s.send(m, target, b) {
				return
			}
			_, need = s.without(m, b)
		}
		if need.Reason == placement.None {
			s.remove(m, m.swept)
		}
	}
}

// without judges a blob by its other holders that answer now.
func (s *storage) without(m *machine, b *sample) ([]placement.Copy, placement.Need) {
	copies := s.copiesOf(b)
	for i, holder := range b.holders {
		if holder == m || !holder.live || holder.state != placement.Live {
			copies[i].State = placement.Out
		}
	}
	return copies, placement.NeedOf(copies, s.choiceOf(m))
}

// candidates is a key's preference list, and the lists that follow if it has little room.
func (s *storage) candidates(b *sample) (keepers []peer.Info) {
	for lists := 1; lists <= mostLists; lists++ {
		keepers = s.fleet.view.From(partition.Of(b.key).Start(), lists*peer.WindowSize)
		roomy := 0
		for _, k := range keepers {
			if k.Weight > 0 {
				roomy++
			}
		}
		if roomy >= enoughRoomy {
			break
		}
	}
	return keepers
}

// target is the first keeper that would take a copy from m: among the key's candidates, or else in m's own view.
func (s *storage) target(m *machine, b *sample, need placement.Need, copies []placement.Copy) *machine {
	takes := func(k peer.Info) bool {
		other := s.machineOf(k)
		return other.live && placement.Takes(need.Reason, s.size, other.used, other.disk, placement.Reserve(other.disk, 0, 0, peer.WindowSize))
	}
	view := s.fleet.viewFrom(m).List
	for _, keepers := range [][]peer.Info{placement.Widen(s.candidates(b), view, copies), view} {
		for _, limit := range []int{1, len(keepers)} { // the first nearly always does, and ranking all is slow
			targets := placement.Targets(b.key, need, copies, keepers, limit)
			if i := slices.IndexFunc(targets, takes); i >= 0 {
				return s.machineOf(targets[i])
			}
		}
	}
	return nil
}

// send makes a copy, if both links can still carry it in this step.
func (s *storage) send(from, to *machine, b *sample) bool {
	size := float64(s.size)
	if from.up < size || to.down < size {
		return false
	}
	from.up, to.down = from.up-size, to.down-size
	s.add(b, to)
	return true
}
