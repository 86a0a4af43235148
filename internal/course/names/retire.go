package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
)

// A retirement is a withdrawal whose record says that the space of all that is withdrawn will be given up. Package retire does that.
// Every later record repeats its number, so a program that tags nothing signs no successor.

// An acknowledged retirement can be finished for so long. After that it is made again.
const retirementLifetime, retirementRoom = 24 * time.Hour, 256

// Which chooses the editions that a retirement withdraws. The zero Which leaves only those that were withdrawn before.
type Which struct {
	All     bool
	Before  uint32 // those with lower numbers
	Edition uint32 // and any other with the same files
}

// ownCourse returns the full name of what a name means, if this member owns that.
func (g *Registry) ownCourse(ctx context.Context, asked Name) (Name, error) {
	name, err := g.meant(ctx, asked)
	if errors.Is(err, client.ErrConflict) || err == nil && name.Publisher != g.Self.ID {
		return Name{}, errNotOwner(asked)
	}
	return name, err
}

func errNotOwner(name Name) error {
	return fmt.Errorf("%w: only the node of its owner can retire editions of %s, or else the network's operator", client.ErrForbidden, name)
}

// edit does all but withdraw one edition.
func (w Which) edit(d *draft, newest Edition) error {
	if w.Before > newest.Number {
		return fmt.Errorf("%w: the newest edition of %s is %d, so none would stay: give that number at most, or retire all", client.ErrInvalid, newest.Name, newest.Number)
	}
	if w.All {
		d.key = NoFiles
	}
	d.first, d.retirement = max(d.first, w.Before), thisEdition
	return nil
}

// Retire commits the record of a retirement. It is always a new one, since the uploads that have failed since the last have a stamp above that.
// With All it needs no edition, for the same reason.
func (g *Registry) Retire(ctx context.Context, asked Name, which Which, holds Condition) (Resolved, error) {
	name, err := g.ownCourse(ctx, asked)
	if err != nil {
		return Resolved{}, err
	}
	c := change{holds: holds, edit: func(*draft) error { return nil }, retires: &which}
	var record Resolved
	switch {
	case which.All:
		record, err = g.withdraw(ctx, name, c)
	case which.Edition != 0:
		record, err = g.retireEdition(ctx, name, which.Edition, c)
	default:
		record, err = g.apply(ctx, name, c)
	}
	if err == nil {
		g.retirements.Put(retirementSlot{name, record.Number}, record, 1)
	}
	return record, err
}

// retireEdition takes an edition that is withdrawn already, even with its whole course.
func (g *Registry) retireEdition(ctx context.Context, name Name, number uint32, c change) (Resolved, error) {
	record, err := g.withdrawEdition(ctx, name, number, c)
	if errors.Is(err, ErrWithdrawn) {
		holds := c.holds
		c.holds = func(newest Edition) bool {
			return newest.IsWithdrawal() && number < newest.Number && (holds == nil || holds(newest))
		}
		return g.apply(ctx, name, c)
	}
	return record, err
}

type retirementSlot struct {
	name   Name
	number uint32
}

// Remains is what a retirement leaves.
type Remains struct {
	Editions []Edition // its own first. Later ones were tagged above it.
	// Roster is the blob that lists a restricted course's readers, though its edition may be going. It is zero if no record names one.
	Roster blob.Key
	// MadeLast is then the edition whose roster the next will be compared with, or zero in an open course.
	MadeLast blob.Key
}

// Staying fails if any edition that a retirement leaves may be out of sight.
//
// It answers only for a record that was acknowledged to this process. One that was refused may be listed too,
// beneath an edition that knew nothing of it and has lower stamps.
func (g *Registry) Staying(ctx context.Context, name Name, number uint32) (Remains, error) {
	retirement, ok := g.retirements.Get(retirementSlot{name, number})
	if !ok {
		return Remains{}, fmt.Errorf("%w: this node has made no retirement %d of %s since it started: retire again", client.ErrPrecondition, number, name)
	}
	records, doubts := recordsInReach(ctx, g.Store, g.Self.Network, name)
	lowest := retirement.lowestThatMatters(records)
	for _, doubt := range doubts {
		if unread, ok := errors.AsType[*unreadRecord](doubt); doubt != nil && !errors.Is(doubt, errRecordGone) && (!ok || unread.number >= lowest) {
			return Remains{}, fmt.Errorf("nothing is released while an edition of %s may be out of sight: %w", name, doubt)
		}
	}
	if retirement.IsWithdrawal() {
		return Remains{}, nil
	}
	staying := Remains{Editions: []Edition{retirement.Edition}, Roster: retirement.Access.Roster}
	records = slices.DeleteFunc(records, func(r record) bool { return r.Number > number || r.noteKey() == retirement.Record })
	for _, e := range editionsOf(records) {
		if !retirement.Withdraws(e) {
			staying.Editions = append(staying.Editions, e)
		}
	}
	if made, _ := makings(records); retirement.Restricted && retirement.Access.Seal == Unrecorded && len(made) > 0 {
		staying.MadeLast = made[0].Key
	}
	return staying, nil
}

// lowestThatMatters is the number below which a record can neither be an edition that stays, nor the grant that one rests on.
func (r Resolved) lowestThatMatters(newestFirst []record) uint32 {
	if r.IsWithdrawal() {
		return r.Number
	}
	for _, other := range newestFirst {
		if other.Second == 0 && other.Number <= r.first {
			return other.Number
		}
	}
	return 0
}

// retirementsOf returns the retirements since an edition last stood, newest first.
func retirementsOf(e Edition, newestFirst []record) (retirements []record) {
	for _, r := range newestFirst {
		switch {
		case r.Second != 0:
		case r.Number <= e.Number, !r.IsWithdrawal() && !r.Withdraws(e):
			return retirements
		case r.retirement == r.Number:
			retirements = append(retirements, r)
		}
	}
	return retirements
}
