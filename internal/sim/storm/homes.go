package storm

import (
	"slices"
	"time"

	"driftwood/internal/sim/whole"
)

// A bell is a class that opens one blob at once, and so shares one fetch through the key's home on its campus.
type bell struct {
	blob  *whole.Blob
	class []*whole.Machine
	home  *whole.Machine
}

// bellTime is about how long such a fetch takes.
const bellTime = 150 * time.Millisecond

// homeOf is the machine that a running one would ask first for a blob, or nil.
func (s *storm) homeOf(reader *whole.Machine, b *whole.Blob) *whole.Machine {
	homes := reader.Process.Overlay.Homes(b.Key.Position())
	return s.Pick(func(m *whole.Machine) bool { return len(homes) > 0 && m.ID == homes[0].ID && m.Running() })
}

// ringBell has a class read a blob, and a mishap befall its home meanwhile.
func (s *storm) ringBell(mishap func(bell)) {
	first := s.Pick((*whole.Machine).Serving)
	if first == nil || len(s.acked) == 0 {
		return
	}
	b := bell{blob: oneOf(s, s.acked...), class: s.Select(func(m *whole.Machine) bool { return m.Campus == first.Campus })}
	b.home = s.homeOf(first, b.blob)
	if b.home == nil {
		return
	}
	s.openInClass(b)
	s.After(s.Between(0, bellTime), func() {
		if s.raging && b.home.Running() {
			mishap(b)
		}
	})
}

func (s *storm) openInClass(b bell) {
	for _, m := range b.class {
		s.After(s.Between(0, oneOf(s, time.Millisecond, 2*bellTime)), func() {
			if m.Serving() {
				s.readAt(m, b.blob)
			}
		})
	}
}

func (s *storm) killHome() { s.ringBell(func(b bell) { s.takeDown(b.home) }) }

func (s *storm) corruptHome() {
	s.ringBell(func(b bell) {
		b.home.Conduct = oneOf(s, whole.Garbles, whole.Garbles, whole.Drips)
		s.lasting(s.Between(bellTime, 3*time.Second), func() { b.home.Conduct = whole.Honest })
	})
}

// defyTakedown has a blob taken down while a class reads it, from a home that hears no orders for a while.
func (s *storm) defyTakedown() {
	s.ringBell(func(b bell) {
		desk := s.Pick(func(m *whole.Machine) bool { return m != b.home && m.Serving() && slices.Contains(b.class, m) })
		if desk == nil {
			return
		}
		b.home.DeafToOrders = true
		s.lasting(3*time.Second, func() { b.home.DeafToOrders = false })
		desk.Process.TakeDown(b.blob)
		s.After(time.Second, func() { s.openInClass(b) })
	})
}
