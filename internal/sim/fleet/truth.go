package fleet

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// WrongSuccessors counts the running nodes that are not ready, that are wrong about being guests, or
// whose first successor is not the next running member.
func (f *Fleet) WrongSuccessors() (wrong int) {
	members := f.Members()
	for i, n := range members {
		if !n.Overlay.Ready() || n.Overlay.Guest() || n.Overlay.Successor() != members[(i+1)%len(members)].ID {
			wrong++
		}
	}
	for _, n := range f.Running() {
		if !n.Dialable() && !(n.Overlay.Ready() && n.Overlay.Guest()) {
			wrong++
		}
	}
	return wrong
}

// KeeperErrors counts the nodes whose picture of the keepers is wrong.
type KeeperErrors struct {
	Keepers, WrongKeepers int // a keeper must know the 24 on each side of it
	Others, WrongOthers   int // any other node, the 24 after it
}

// CheckKeepers compares the pictures of every stride'th running node with the truth.
func (f *Fleet) CheckKeepers(stride int) (e KeeperErrors) {
	truth := f.Keepers()
	running := f.Running()
	for i := 0; i < len(running); i += stride {
		n := running[i]
		picture := n.Overlay.Keepers()
		first, count := FirstFrom(truth, n.ID), peer.WindowSize
		total, wrong := &e.Others, &e.WrongOthers
		if n.Role.Keeper && n.Dialable() {
			first, count = first-peer.WindowSize, 2*peer.WindowSize+1
			total, wrong = &e.Keepers, &e.WrongKeepers
		}
		*total++
		if !agrees(picture, truth, first, count, n.ID) {
			*wrong++
		}
	}
	return e
}

// agrees reports whether a picture has count keepers of truth in a row, from the first'th, and covers them.
func agrees(picture peer.Keepers, truth []peer.Info, first, count int, self ring.ID) bool {
	if count >= len(truth) {
		list := slices.Clone(picture.List)
		slices.SortFunc(list, func(a, b peer.Info) int { return cmp.Compare(a.ID, b.ID) })
		return slices.Equal(list, truth)
	}
	first = (first + len(truth)) % len(truth)
	at := slices.Index(picture.List, truth[first])
	if at < 0 || !picture.Arc.Contains(self) || !picture.Arc.IsWhole() && at+count > len(picture.List) {
		return false
	}
	for i := range count {
		if picture.List[(at+i)%len(picture.List)] != truth[(first+i)%len(truth)] {
			return false
		}
	}
	// A keeper just before the run, but after the node, would be one that is dead or has resigned.
	before := picture.List[(at+len(picture.List)-1)%len(picture.List)].ID
	return count > peer.WindowSize || self.DistanceTo(before) >= self.DistanceTo(truth[first].ID)
}

// Keepers lists the running keepers in ring order.
func (f *Fleet) Keepers() (keepers []peer.Info) {
	for _, n := range f.Running() {
		if n.Role.Keeper && n.Dialable() {
			keepers = append(keepers, n.Info())
		}
	}
	return keepers
}

// FirstFrom is the index of the first of a sorted list at or after a position. It may be one past the end.
func FirstFrom(sorted []peer.Info, position ring.ID) int {
	i, _ := slices.BinarySearchFunc(sorted, position, func(p peer.Info, id ring.ID) int { return cmp.Compare(p.ID, id) })
	return i
}

// Lookup is the record of one lookup.
type Lookup struct {
	Target       ring.ID
	Began, Ended peer.Time // Ended is peer.Never until it does
	Found        peer.Found
	Origin       *Node
}

// Lookup starts a lookup at a running node. The record is filled in as the simulation runs.
func (f *Fleet) Lookup(origin *Node, target ring.ID, withWindow bool) *Lookup {
	l := &Lookup{Target: target, Began: f.Now(), Ended: peer.Never, Origin: origin}
	origin.Overlay.Lookup(f.Now(), target, withWindow, func(now peer.Time, found peer.Found) { l.Ended, l.Found = now, found })
	origin.Host.Poke()
	return l
}

// Judge returns a function that says whether a finished lookup was right. The owner that it names must have
// run at some time during it, and no member that was ready throughout may come sooner after the target.
// There is no period of grace.
func (f *Fleet) Judge() func(*Lookup) bool {
	stints := slices.Clone(f.stints)
	slices.SortStableFunc(stints, func(a, b *stint) int { return cmp.Compare(a.id, b.id) })
	return func(l *Lookup) bool {
		first, _ := slices.BinarySearchFunc(stints, l.Target, func(s *stint, id ring.ID) int { return cmp.Compare(s.id, id) })
		for i := 0; l.Found.OK && i < len(stints); i++ {
			s := stints[(first+i)%len(stints)]
			if s.id == l.Found.Owner.ID && s.began <= l.Ended && s.ended >= l.Began {
				return true
			}
			if s.ready <= l.Began && s.ended >= l.Ended {
				return false
			}
		}
		return false
	}
}
