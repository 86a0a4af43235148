package whole

import (
	"cmp"
	"fmt"
	"slices"
)

// Members returns the running machines that can be dialled, in ring order.
func (w *World) Members() []*Machine {
	members := w.Select(func(m *Machine) bool { return m.Running() && !m.Guest })
	slices.SortStableFunc(members, func(a, b *Machine) int { return cmp.Compare(a.ID, b.ID) })
	return members
}

// Keepers returns the members that have taken that role, in ring order.
func (w *World) Keepers() []*Machine {
	return slices.DeleteFunc(w.Members(), func(m *Machine) bool { return !m.Process.Overlay.Self().Keeper })
}

// CheckRing complains unless every running node is ready, and every member's successor is the next one.
func (w *World) CheckRing() error {
	for _, m := range w.Select((*Machine).Running) {
		if o := m.Process.Overlay; !o.Ready() || o.Guest() != m.Guest {
			return fmt.Errorf("%v is ready: %v, and takes itself for a guest: %v", m, o.Ready(), o.Guest())
		}
	}
	members := w.Members()
	for i, m := range members {
		if has, want := m.Process.Overlay.Successor(), members[(i+1)%len(members)]; has != want.ID {
			return fmt.Errorf("the successor of %v is %v, not %v", m, has, want)
		}
	}
	return nil
}
