package whole

import (
	"errors"
	"fmt"
	"slices"

	"driftwood/internal/member"
	"driftwood/internal/storage/env"
)

// TakeDown hands a node the order to erase a blob.
func (p *Process) TakeDown(b *Blob) {
	p.m.w.Tell("the operator takes %v down at %v", b, p.m)
	o := new(order)
	b.takedowns = append(b.takedowns, o)
	p.give(o, member.TakedownOf(b.Key))
}

// TakenDown reports whether the operator has ordered that.
func (b *Blob) TakenDown() bool { return len(b.takedowns) > 0 }

// Promised reports whether the blob must be kept. One that is taken down or retired need not, but is still never called absent.
func (b *Blob) Promised() bool { return b.Acked && !b.TakenDown() && !b.MayGo() }

// HasTakedown reports whether the order to erase a blob is on the machine's disk.
func (m *Machine) HasTakedown(b *Blob) bool { return slices.ContainsFunc(b.takedowns, m.hasOrder) }

// judgeTakedown is told how each get ends, and whether the node had the blob's takedown when that began.
func (m *Machine) judgeTakedown(b *Blob, knew bool, err error) {
	gone, unknown := errors.Is(err, env.ErrGone), errors.Is(err, env.ErrNotFound) || env.InGap(err)
	switch {
	case gone && !m.HasTakedown(b):
		m.w.Break(TakedownsHold, "%v said that %v was taken down, and has no such order", m, b)
	case err == nil && m.HasTakedown(b):
		m.w.Break(TakedownsHold, "%v served %v, though it has its takedown", m, b)
	case unknown && knew:
		m.w.Break(TakedownsHold, "%v searched for %v, though it had its takedown", m, b)
	}
}

// CheckErased complains of a running machine that lacks a blob's takedown, or still has a copy.
func (w *World) CheckErased(b *Blob) error {
	for _, m := range w.Select((*Machine).Running) {
		if !m.HasTakedown(b) {
			return fmt.Errorf("%v lacks the takedown of %v", m, b)
		}
		if m.Stores(b) || m.Has(b) {
			return fmt.Errorf("%v has the takedown of %v, and a copy", m, b)
		}
	}
	return nil
}
