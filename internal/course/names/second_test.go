package names

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

// ok returns the result of a change that must succeed.
func (w world) ok(edition Resolved, err error) Resolved {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
	return edition
}

func (w world) refused(want error) func(Resolved, error) {
	return func(edition Resolved, err error) {
		w.Helper()
		if !errors.Is(err, want) {
			w.Fatalf("got %+v, %v; want %v", edition, err, want)
		}
	}
}

func TestASecondMemberPublishesForAsLongAsTheOwnerLets(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob, student := w.Context(), w.member(true), w.member(true), w.member(false)
		hers := w.publish(alice, algebra, 1).Name
		his := w.publish(bob, algebra.by(bob.Self.ID), 9).Name
		w.ok(alice.Revise(ctx, algebra, Revision{Title: new("Algebra")}))
		w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))

		byBob := w.publish(bob, algebra, 2)
		if byBob.Name != hers || byBob.Second != bob.Self.ID || byBob.Title != "Algebra" || w.publish(bob, hers, 2).Number != byBob.Number {
			w.Fatalf("his edition is %+v", byBob)
		}
		w.expectAt(student, algebra, 2, true)
		w.expect(his, 9)
		w.Outage(w.Keys()...)
		w.expectAt(New(student.Config), algebra, 2, false)
		w.refused(client.ErrRetryLater)(alice.Publish(ctx, algebra, blob.Key{7}))
		w.refused(client.ErrRetryLater)(bob.Publish(ctx, algebra, blob.Key{7}))
		w.Return()

		w.refused(client.ErrForbidden)(bob.Withdraw(ctx, algebra, nil))
		w.refused(client.ErrForbidden)(bob.Share(ctx, algebra, student.Self.ID, nil))
		w.refused(client.ErrForbidden)(bob.Revise(ctx, algebra, Revision{Key: &blob.Key{7}, Title: new("Mine")}))
		w.publish(alice, algebra, 3)
		w.expectAt(student, algebra, 3, true)
		w.publish(bob, hers, 4)

		last := w.ok(alice.Share(ctx, algebra, 0, nil))
		w.expect(algebra, 4)
		w.refused(client.ErrForbidden)(bob.Publish(ctx, hers, blob.Key{5}))
		w.refused(client.ErrConflict)(bob.Publish(ctx, algebra, blob.Key{5}))
		if found, err := student.Edition(ctx, last, byBob.ID()); err != nil || found.Key != byBob.Key {
			w.Errorf("his earlier edition is now %+v, %v", found, err)
		}
	})
}

func TestAnOwnerIsRidOfAHostileSecondPublisher(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob, student := w.member(true), w.member(true), w.member(false)
		hers := w.publish(alice, algebra, 1).Name
		forge := func(number uint32, terms Terms) {
			r := newRecord(bob.Self, Edition{hers, number, blob.Key{66}, time.Now(), bob.Self.ID}, terms, Access{}, blob.Key{})
			bob.Store.PostNote(w.Context(), r.series().editions(), number, r.note)
			bob.Store.PostNote(w.Context(), editionsLabel(hers.Title), number, r.note)
		}
		forge(5, Terms{})
		w.expect(algebra, 1)
		shared := w.ok(alice.Share(w.Context(), algebra, bob.Self.ID, nil))
		w.expect(algebra, 1)
		forge(math.MaxUint32, shared.Terms)
		forge(3_999_999_000, shared.Terms)
		w.expectAt(student, algebra, 66, true)

		w.ok(alice.Share(w.Context(), algebra, 0, nil))
		w.publish(alice, algebra, 1)
		forge(3_999_999_999, shared.Terms)
		w.expectAt(student, algebra, 1, true)
		w.expect(algebra, 1)
	})
}

// Both publishers work at once while the owner ends the grant, calls take random times, and some fail.
func TestNoEditionIsConfirmedOnceTheOtherPublishersHasSupersededIt(t *testing.T) {
	for range 60 {
		inWorld(t, func(w world) {
			ctx, alice, bob, student := w.Context(), w.member(true), w.member(true), w.member(false)
			hers := w.publish(alice, algebra, 1).Name
			w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))
			w.Before(func(call coursetest.Call) error {
				time.Sleep(rand.N(10 * time.Millisecond))
				if call.Method == "PostNote" && rand.N(3) == 0 {
					time.Sleep(rand.N(500 * time.Millisecond))
				}
				if rand.N(50) == 0 {
					return client.ErrRetryLater
				}
				return nil
			})
			var mu sync.Mutex
			var highest atomic.Uint32
			keys := map[uint32]blob.Key{}
			note := func(e Resolved, err error) bool {
				mu.Lock()
				defer mu.Unlock()
				if other, twice := keys[e.Number]; err == nil && twice && other != e.Key {
					w.Errorf("two editions were acknowledged as number %d", e.Number)
				}
				keys[e.Number] = e.Key
				highest.Store(max(highest.Load(), e.Number))
				return err == nil
			}
			var ended atomic.Bool
			var all sync.WaitGroup
			all.Go(func() {
				note(alice.Publish(ctx, hers, blob.Key{2}))
				if !note(client.Retry(ctx, 10*time.Minute, func() (Resolved, error) { return alice.Share(ctx, hers, 0, nil) })) {
					w.Error("she cannot end the grant")
				}
				ended.Store(true)
			})
			all.Go(func() {
				for key := range byte(12) {
					tooLate := ended.Load()
					if note(bob.Publish(ctx, hers, blob.Key{10 + key})) && tooLate {
						w.Error("he published after his grant had ended")
					}
				}
			})
			read := func() {
				acknowledged := highest.Load()
				if e, _ := student.Resolve(ctx, hers); e.Confirmed && e.Number < acknowledged {
					w.Errorf("edition %d is confirmed after %d was acknowledged", e.Number, acknowledged)
				}
			}
			for ; !ended.Load(); time.Sleep(200 * time.Millisecond) {
				read()
			}
			all.Wait()
			read()
			time.Sleep(time.Minute)
		})
	}
}

func TestAnAssistantsEditionKeepsItsTitle(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob, student := w.Context(), w.member(true), w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))
		late := &postsLater{Store: alice.Store}
		alice.Store = late
		w.refused(client.ErrRetryLater)(alice.Revise(ctx, algebra, Revision{Title: new("Refused")}))
		w.publish(bob, algebra, 2)
		before := w.ok(student.Resolve(ctx, algebra))
		if err := late.post(); err != nil {
			w.Fatal(err)
		}
		if after := w.ok(student.Resolve(ctx, algebra)); before.Confirmed && after.Confirmed && before.ID() == after.ID() && before.Title != after.Title {
			w.Errorf("edition %s was confirmed as %q and now as %q", after.ID(), before.Title, after.Title)
		}
	})
}

// postsLater refuses a record, which post stores after all.
type postsLater struct {
	course.Store
	post func() error
}

func (s *postsLater) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	if label != editionsLabel(algebra.Title) {
		return s.Store.PostNote(ctx, label, serial, text)
	}
	s.post = func() error { return s.Store.PostNote(context.WithoutCancel(ctx), label, serial, text) }
	return client.ErrRetryLater
}

func TestASecondPublishersEditionHasItsOwnDescriptionOrDoesNotCount(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		name := w.publish(alice, algebra, 1).Name
		w.must(alice.Share(w.Context(), name, bob.Self.ID, nil))
		var described Resolved
		notes := w.notesOf(func() {
			var err error
			described, err = alice.Revise(w.Context(), name, Revision{Description: new("On Friday")})
			w.must(described, err)
		})
		w.publish(bob, name, 2)
		for _, test := range []struct {
			asleep      []blob.Key
			key         byte
			description string
		}{{[]blob.Key{described.Record}, 2, "On Friday"}, {notes, 1, ""}} {
			w.Before(func(call coursetest.Call) error {
				if call.Method == "ReadNote" && slices.Contains(test.asleep, call.Key) {
					return client.ErrRetryLater
				}
				return nil
			})
			if got, err := w.member(false).Resolve(w.Context(), name); err != nil || got.Key[0] != test.key || got.Description != test.description || got.Confirmed != (test.key == 2) {
				w.Errorf("with %d notes out of reach it is %+v, %v", len(test.asleep), got, err)
			}
		}
	})
}
