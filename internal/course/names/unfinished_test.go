package names

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

// sharedCourse returns the owner and the second publisher of algebra.
func (w world) sharedCourse() (alice, bob *Registry) {
	alice, bob = w.member(true), w.member(true)
	w.publish(alice, algebra, 1)
	w.ok(alice.Share(w.Context(), algebra, bob.Self.ID, nil))
	return alice, bob
}

// leaveUnfinished has a new title refused before its record is stored, and returns the change's notes.
func (w world) leaveUnfinished(owner *Registry, title string) []blob.Key {
	late := &postsLater{Store: owner.Store}
	owner.Store = late
	defer func() { owner.Store = late.Store }()
	return w.notesOf(func() { w.refused(client.ErrRetryLater)(owner.Revise(w.Context(), algebra, Revision{Title: &title})) })
}

func (w world) expectTitle(title string) {
	w.Helper()
	if got := w.ok(w.member(false).Resolve(w.Context(), algebra)); got.Title != title || !got.Confirmed {
		w.Fatalf("the course is %+v; want the title %q", got, title)
	}
}

func TestAChangeThatAnAssistantHasFinishedStays(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		notes := w.leaveUnfinished(alice, "Refused")
		w.expectTitle("")
		w.publish(bob, algebra, 2)
		w.publish(w.machine(bob.Self), algebra, 3)
		w.expectTitle("Refused")

		w.unreadable(notes...)
		w.expectAt(w.member(false), algebra, 3, false)
		w.refused(client.ErrRetryLater)(w.machine(alice.Self).Publish(w.Context(), algebra, blob.Key{4}))
		w.unreadable()
		w.publish(w.machine(alice.Self), algebra, 4)
		w.expectTitle("Refused")

		// An earlier version confirms only a record that names no reservation.
		last := w.publish(bob, algebra, 5)
		if r, _ := readRecord(w.Context(), w.Store, bob.Self.Network, last.Name, last.Record); !r.exists() || r.finishes.IsNote() {
			w.Errorf("with nothing unfinished, his record is %+v", r)
		}
	})
}

func TestALostReservationDoesNotLockTheOwnerOut(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		notes := w.leaveUnfinished(alice, "Refused")
		w.publish(bob, algebra, 2)
		for _, note := range notes {
			w.SetCopies(note, 0)
		}
		w.expectAt(w.member(false), algebra, 2, false)
		w.publish(w.machine(alice.Self), algebra, 3)
		w.publish(w.machine(bob.Self), algebra, 4)
		w.expect(algebra, 4)
	})
}

// One of the owner's machines reserves a number for a record that knows nothing of the other's last change.
func TestAnAssistantFinishesNoChangeThatWasOutnumbered(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		before := w.ok(alice.Resolve(w.Context(), algebra))
		last := w.ok(alice.Revise(w.Context(), algebra, Revision{Title: new("Acknowledged")}))
		stale := newRecord(alice.Self, Edition{last.Name, last.Number + 1, last.Key, time.Now(), 0}, before.Terms, Access{}, blob.Key{})
		alice.Store.PostNote(w.Context(), stale.series().numbers(), stale.Number, stale.note)
		w.publish(bob, algebra, 2)
		w.expectTitle("Acknowledged")
	})
}

// The owner's change and then the assistant's come between a reader's two listings.
func TestAnAssistantsEditionIsNotConfirmedWithAnEarlierTitle(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		name, student := algebra.by(alice.Self.ID), w.member(false)
		var once sync.Once
		student.Store = edited{student.Store, func(*course.Listing) {
			once.Do(func() {
				alice.Revise(w.Context(), name, Revision{Title: new("New")})
				bob.Publish(w.Context(), name, blob.Key{2})
			})
		}}
		if got := w.ok(student.Resolve(w.Context(), name)); got.Key != (blob.Key{2}) || got.Title != "New" {
			w.Errorf("the course is %+v", got)
		}
	})
}

// An assistant's whole change comes before each of the owner's calls in turn, and the owner's record is refused.
func TestAnAssistantsEditionKeepsItsTitleWheneverItComes(t *testing.T) {
	for at := range 30 {
		inWorld(t, func(w world) {
			ctx := w.Context()
			alice, bob := w.sharedCourse()
			late := &postsLater{Store: alice.Store, post: func() error { return nil }}
			alice.Store = late
			var his Resolved
			var mu sync.Mutex
			calls := 0
			w.Before(func(coursetest.Call) error {
				mu.Lock()
				calls++
				isTime := calls == at+1
				mu.Unlock()
				if isTime {
					his, _ = bob.Publish(ctx, algebra.by(alice.Self.ID), blob.Key{2})
				}
				return nil
			})
			alice.Revise(ctx, algebra.by(alice.Self.ID), Revision{Title: new("Refused")})
			w.Before(nil)
			late.post()
			if got := w.ok(w.member(false).Resolve(ctx, algebra)); got.Number == his.Number && got.Title != his.Title {
				w.Errorf("at call %d, edition %d was acknowledged as %q, and is now %q", at, his.Number, his.Title, got.Title)
			}
		})
	}
}

func TestNoNumberHasTwoTitlesWhicheverNotesTurnUp(t *testing.T) {
	for seed := range uint64(40) {
		inWorld(t, func(w world) {
			ctx, stop := context.WithCancel(w.Context())
			alice, bob := w.sharedCourse()
			name := algebra.by(alice.Self.ID)
			shared := &strays{luck: luck{random: rand.New(rand.NewPCG(seed, 0))}, texts: map[blob.Key][]byte{}}
			var titles sync.Map
			note := func(e Resolved, err error) {
				if err != nil || !e.Confirmed {
					return
				}
				if first, _ := titles.LoadOrStore(e.Number, e.Title); first != e.Title {
					w.Errorf("seed %d: edition %d was %q, and is now %q", seed, e.Number, first, e.Title)
				}
			}
			reader := func() *Registry {
				g := w.member(false)
				g.Store = flickering{g.Store, shared, 0}
				return g
			}
			var signers, readers sync.WaitGroup
			readers.Go(func() {
				for regular := reader(); ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
					note(regular.Resolve(w.Context(), name))
					note(reader().Resolve(w.Context(), name))
				}
			})
			for at, g := range []*Registry{alice, w.machine(alice.Self), bob, w.machine(bob.Self)} {
				g.Store = flickering{g.Store, shared, g.Self.ID}
				signers.Go(func() {
					for step := range byte(6) {
						time.Sleep(time.Duration(shared.draw(5000)) * time.Millisecond)
						if g.Self.ID == bob.Self.ID || shared.draw(3) == 0 {
							note(g.Publish(ctx, name, blob.Key{1 + byte(at), step}))
						} else {
							note(g.Revise(ctx, name, Revision{Title: new(fmt.Sprint(at, step))}))
						}
					}
				})
			}
			signers.Wait()
			stop()
			readers.Wait()
			time.Sleep(time.Minute)
			shared.allShowUp = true
			note(reader().Resolve(w.Context(), name))
		})
	}
}

// The owner's record is refused, and so are her next tries, each just after it has reserved its number.
func TestAnAssistantFinishesARefusedChangeBeneathManyLaterNotes(t *testing.T) {
	for _, tries := range []int{0, 5, 40, 100} {
		inWorld(t, func(w world) {
			alice, bob := w.sharedCourse()
			name, store := algebra.by(alice.Self.ID), alice.Store
			late := &postsLater{Store: store}
			alice.Store = late
			w.refused(client.ErrRetryLater)(alice.Revise(w.Context(), name, Revision{Title: new("Refused")}))
			alice.Store = storesAndFails{store}
			for try := range tries {
				alice.Revise(w.Context(), name, Revision{Title: new(fmt.Sprint("Try ", try))})
			}
			his := w.ok(bob.Publish(w.Context(), name, blob.Key{2}))
			late.post()
			if got := w.ok(w.member(false).Resolve(w.Context(), name)); got.Number != his.Number || got.Title != his.Title {
				w.Errorf("after %d tries, edition %d was acknowledged as %q, and edition %d is now %q (confirmed: %v)", tries, his.Number, his.Title, got.Number, got.Title, got.Confirmed)
			}
		})
	}
}

type storesAndFails struct{ course.Store }

func (s storesAndFails) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	s.Store.PostNote(ctx, label, serial, text)
	return client.ErrRetryLater
}

// The owner's last record is stored but refused, so the proof of the grant lies beneath all her tries.
func TestAnAssistantFindsItsGrantBeneathManyLaterNotes(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		name, store := algebra.by(alice.Self.ID), alice.Store
		alice.Store = storesAndFails{store}
		for try := range 40 {
			w.refused(client.ErrRetryLater)(alice.Revise(w.Context(), name, Revision{Title: new(fmt.Sprint("Try ", try))}))
		}
		late := &postsLater{Store: store}
		alice.Store = late
		w.refused(client.ErrRetryLater)(alice.Revise(w.Context(), name, Revision{Title: new("Refused")}))
		late.post()
		w.publish(bob, algebra, 2)
		w.expectTitle("Refused")
	})
}
