package names

import (
	"context"
	"math"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/ring"
)

// edited changes each listing.
type edited struct {
	course.Store
	edit func(*course.Listing)
}

func (s edited) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	return s.NotesBelow(ctx, label, from, math.MaxUint32)
}

func (s edited) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (course.Listing, error) {
	listing, err := s.Store.NotesBelow(ctx, label, from, serial)
	s.edit(&listing)
	return listing, err
}

// bareQuorum leaves a machine with one quorum of the keepers, which lacks some notes.
func bareQuorum(g *Registry, lacks func(blob.Key) bool) {
	g.Store = edited{g.Store, func(l *course.Listing) { *l = course.Listing{Keys: slices.DeleteFunc(l.Keys, lacks), Quorate: true} }}
}

func TestTheProcessThatSignedLastGoesOnWithABareQuorum(t *testing.T) {
	inWorld(t, func(w world) {
		desktop := w.member(true)
		w.publish(desktop, algebra, 1)
		last := w.ok(desktop.Revise(w.Context(), algebra, Revision{Unlisted: new(true)}))
		w.halfPosted(desktop, func() (Resolved, error) { return desktop.Publish(w.Context(), algebra, blob.Key{2}) })
		laptop := w.machine(desktop.Self)
		for _, g := range []*Registry{desktop, laptop} {
			bareQuorum(g, func(key blob.Key) bool { return key.Serial() >= last.Number })
		}
		w.refused(client.ErrRetryLater)(laptop.Publish(w.Context(), algebra, blob.Key{3}))
		if got := w.ok(desktop.Publish(w.Context(), algebra, blob.Key{4})); got.Number != last.Number+2 || !got.Unlisted || got.Confirmed {
			w.Errorf("edition %d and a refused one are followed by %+v", last.Number, got)
		}
		w.expect(algebra, 4)
	})
}

func TestALeaderIsOustedWhileItSigns(t *testing.T) {
	for at := range 6 { // the listings of a survey and of a reservation
		for _, byAssistant := range []bool{false, true} {
			inWorld(t, func(w world) {
				desktop, other := w.member(true), w.member(true)
				name := w.publish(desktop, algebra, 1).Name
				w.ok(desktop.Share(w.Context(), name, other.Self.ID, nil))
				if !byAssistant {
					other = w.machine(desktop.Self)
				}
				turn, listings := make(chan bool, 1), 0
				var others Resolved
				desktop.Store = edited{desktop.Store, func(*course.Listing) {
					turn <- true
					if listings++; listings == at+1 {
						others, _ = other.Publish(w.Context(), name, blob.Key{2})
					}
					<-turn
				}}
				bareQuorum(desktop, func(key blob.Key) bool { return name.Labels()[key.Label()] == Signed })
				if own, err := desktop.Publish(w.Context(), name, blob.Key{3}); err == nil && own.Number >= others.Number {
					w.Errorf("after %d listings, edition %d undoes edition %d", at, own.Number, others.Number)
				}
				w.expect(algebra, 2)
			})
		}
	}
}

func TestNoOtherProcessSignsUntilEveryQuorumKnowsOfIt(t *testing.T) {
	inWorld(t, func(w world) {
		desktop := w.member(true)
		laptop := w.machine(desktop.Self)
		for _, g := range []*Registry{desktop, laptop} {
			g.Store = edited{g.Store, func(l *course.Listing) { l.FirstPervades = false }}
		}
		w.publish(desktop, algebra, 1)
		w.publish(desktop, algebra, 2)
		w.refused(client.ErrRetryLater)(laptop.Publish(w.Context(), algebra, blob.Key{3}))
	})
}

func TestARepeatElsewhereWaitsUntilTheLeaderIsBoundToSeeIt(t *testing.T) {
	inWorld(t, func(w world) {
		laptop := w.member(true)
		w.publish(laptop, algebra, 1)
		unlist := Revision{Unlisted: new(true)}
		w.halfPosted(laptop, func() (Resolved, error) { return laptop.Revise(w.Context(), algebra, unlist) })
		desktop := w.machine(laptop.Self)
		desktop.Store = edited{desktop.Store, func(l *course.Listing) { l.FirstPervades = false }}
		w.refused(client.ErrRetryLater)(desktop.Revise(w.Context(), algebra, unlist))
		if got := w.ok(w.machine(laptop.Self).Revise(w.Context(), algebra, unlist)); got.Number != 2 {
			w.Errorf("the repeat is edition %d", got.Number)
		}
	})
}

func TestABareQuorumTakesOnlyNewFiles(t *testing.T) {
	inWorld(t, func(w world) {
		laptop := w.member(true)
		w.publish(laptop, algebra, 1)
		bareQuorum(laptop, func(blob.Key) bool { return false })
		w.refused(client.ErrRetryLater)(laptop.Withdraw(w.Context(), algebra, nil))
		w.refused(client.ErrRetryLater)(laptop.Revise(w.Context(), algebra, Revision{Unlisted: new(true)}))
		if got := w.ok(laptop.Publish(w.Context(), algebra, blob.Key{2})); !got.InDoubt {
			w.Errorf("%+v", got)
		}
	})
}

// Neither side can tell which came first. So neither edition may pass for the newest, or be lost, and the next one settles it.
func TestEditionsFromBothSidesOfAWriteOffAreKeptAndNeverConfirmed(t *testing.T) {
	inWorld(t, func(w world) {
		laptop := w.member(true)
		w.publish(laptop, algebra, 1)
		w.LeaveGap()
		earlier, store := w.ok(w.machine(laptop.Self).Publish(w.Context(), algebra, blob.Key{2})), laptop.Store
		bareQuorum(laptop, func(key blob.Key) bool { return key.Serial() == earlier.Number })
		later := w.ok(laptop.Publish(w.Context(), algebra, blob.Key{3}))
		laptop.Store = store
		for _, g := range []*Registry{laptop, w.member(false)} {
			newest := w.ok(g.Resolve(w.Context(), algebra))
			if newest.Confirmed || earlier.Confirmed || later.Confirmed || newest.Number != max(earlier.Number, later.Number) {
				w.Errorf("after %+v and %+v the course is %+v", earlier, later, newest)
			}
			for _, e := range []Resolved{earlier, later} {
				if got, err := g.Edition(w.Context(), newest, e.ID()); err != nil || got.Key != e.Key {
					w.Errorf("edition %s is %+v, %v", e.ID(), got, err)
				}
			}
		}
		w.ok(laptop.Publish(w.Context(), algebra, blob.Key{3}))
		w.expectAt(w.member(false), algebra, 3, false)
	})
}
