package names

import (
	"context"
	"errors"
	"fmt"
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
	"driftwood/internal/ring"
)

// unreadable has reads of some notes fail, though they are listed.
func (w world) unreadable(notes ...blob.Key) {
	w.Before(func(call coursetest.Call) error {
		if call.Method == "ReadNote" && slices.Contains(notes, call.Key) {
			return client.ErrRetryLater
		}
		return nil
	})
}

// halfPosted has a change refused as its first record is posted. That record is then in sight, but not recorded by a quorum.
func (w world) halfPosted(g *Registry, change func() (Resolved, error)) (record blob.Key) {
	w.Helper()
	store := &failsAfterPosting{Store: g.Store}
	g.Store = store
	defer func() { g.Store = store.Store }()
	notes := w.notesOf(func() { w.refused(client.ErrRetryLater)(change()) })
	return notes[slices.IndexFunc(notes, func(key blob.Key) bool { return key.Label() == blob.LabelFor(editionsLabel(algebra.Title)) })]
}

type failsAfterPosting struct{ course.Store }

func (s *failsAfterPosting) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	err := s.Store.PostNote(ctx, label, serial, text)
	if label == editionsLabel(algebra.Title) {
		return client.ErrRetryLater
	}
	return err
}

// hide has a quorum answer without a note, until Return.
func (w world) hide(note blob.Key) {
	w.Outage(note)
	w.WriteOff()
}

func TestNothingIsSignedOverARecordThatIsOutOfReach(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob := w.Context(), w.member(true), w.member(true)
		w.publish(alice, algebra, 1)
		answers := w.publish(alice, algebra, 2)
		w.ok(alice.WithdrawEdition(ctx, algebra, answers.Number, nil))
		var last Resolved
		notes := w.notesOf(func() { last = w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil)) })

		laptop := w.machine(alice.Self)
		w.unreadable(notes...)
		w.refused(client.ErrRetryLater)(laptop.Publish(ctx, algebra, blob.Key{3}))
		w.refused(client.ErrRetryLater)(bob.Publish(ctx, algebra, blob.Key{3}))
		w.unreadable(last.Record) // its reservation will do
		if got := w.publish(laptop, algebra, 3); got.Terms != last.Terms {
			w.Errorf("the terms are now %+v", got.Terms)
		}
	})
}

func TestAMachineThatSignedLastStillWaitsForAQuorum(t *testing.T) {
	inWorld(t, func(w world) {
		desktop := w.member(true)
		w.publish(desktop, algebra, 1)
		w.Outage(w.notesOf(func() { w.ok(w.machine(desktop.Self).Revise(w.Context(), algebra, Revision{Unlisted: new(true)})) })...)
		w.refused(client.ErrRetryLater)(desktop.Publish(w.Context(), algebra, blob.Key{2}))
	})
}

func TestALostRecordLocksNoPublisherOut(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob := w.Context(), w.member(true), w.member(true)
		w.publish(alice, algebra, 1)
		lose := func(e Resolved) {
			for _, note := range w.Keys() {
				if note.Serial() == e.Number {
					w.SetCopies(note, 0)
				}
			}
		}
		grant := w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))
		lose(w.publish(bob, algebra, 2))
		his := w.publish(w.machine(bob.Self), algebra, 3)

		lose(grant)
		w.refused(client.ErrLost)(w.machine(alice.Self).Revise(ctx, algebra, Revision{Title: new("With the files of edition 1")}))
		hers := w.publish(w.machine(alice.Self), algebra, 4)
		if hers.Number <= his.Number {
			w.Errorf("edition %d follows edition %d", hers.Number, his.Number)
		}
		w.expect(algebra, 4)

		lose(hers)
		w.ok(w.machine(alice.Self).Withdraw(ctx, algebra, nil))
		w.expectError(algebra, ErrWithdrawn)
	})
}

func TestTwoMachinesWithOneCredentialUndoNothingOfEachOthers(t *testing.T) {
	for _, guarded := range []bool{false, true} {
		inWorld(t, func(w world) {
			desktop := w.member(true)
			first := w.publish(desktop, algebra, 1)
			var holds Condition
			if guarded {
				holds = func(e Edition) bool { return e.ID() == first.ID() }
			}
			w.Before(func(coursetest.Call) error {
				time.Sleep(time.Millisecond)
				return nil
			})
			var errs [2]error
			var calls sync.WaitGroup
			for i, to := range []Revision{{Key: &blob.Key{2}, If: holds}, {Title: new("Algebra"), If: holds}} {
				machine := w.machine(desktop.Self)
				calls.Go(func() {
					_, errs[i] = client.Retry(w.Context(), time.Hour, func() (Resolved, error) { return machine.Revise(w.Context(), algebra, to) })
				})
			}
			calls.Wait()
			got := w.ok(w.member(false).Resolve(w.Context(), algebra))
			hasFiles, hasTitle := got.Key == blob.Key{2}, got.Title != ""
			if errs[0] == nil && !hasFiles || errs[1] == nil && !hasTitle || !hasFiles && !hasTitle || guarded == (hasFiles && hasTitle) {
				w.Errorf("with a condition %v: the calls got %v, and the course is %+v", guarded, errs, got)
			}
		})
	}
}

func TestNoEditionRestsOnAGrantThatWasRefused(t *testing.T) {
	for _, wasWithdrawn := range []bool{false, true} {
		inWorld(t, func(w world) {
			ctx, alice, bob := w.Context(), w.member(true), w.member(true)
			w.publish(alice, algebra, 1)
			grant := func() (Resolved, error) { return alice.Share(ctx, algebra, bob.Self.ID, nil) }
			if wasWithdrawn {
				w.ok(grant())
				w.ok(alice.Withdraw(ctx, algebra, nil))
				grant = func() (Resolved, error) { return alice.Publish(ctx, algebra, blob.Key{1}) }
			}
			record := w.halfPosted(alice, grant)
			w.expectAt(bob, algebra, 1, true)
			w.refused(client.ErrRetryLater)(bob.Publish(ctx, algebra, blob.Key{2}))
			w.hide(record)
			w.refused(client.ErrRetryLater)(bob.Publish(ctx, algebra, blob.Key{2}))

			w.ok(grant())
			w.publish(bob, algebra, 2)
			w.expect(algebra, 2)
			w.Return()
			w.expect(algebra, 2)
		})
	}
}

func TestARefusedWithdrawalHidesNoLaterEdition(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob := w.Context(), w.member(true), w.member(true)
		w.publish(alice, algebra, 1)
		shared := w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))
		w.hide(w.halfPosted(alice, func() (Resolved, error) { return alice.Withdraw(ctx, algebra, nil) }))
		w.publish(bob, algebra, 2)
		w.Return()
		w.expect(algebra, 2)
		w.expectListed(4, 2, 1)
		w.publish(bob, algebra, 3)

		w.ok(alice.Withdraw(ctx, algebra, nil))
		w.refused(client.ErrForbidden)(bob.Publish(ctx, algebra, blob.Key{4}))
		forged := newRecord(bob.Self, Edition{shared.Name, 99, blob.Key{66}, time.Now(), bob.Self.ID}, shared.Terms, Access{}, blob.Key{})
		bob.Store.PostNote(ctx, forged.series().editions(), forged.Number, forged.note)
		w.expectError(algebra, ErrWithdrawn)
	})
}

// flickering refuses some notes, which then show in some listings and not in others.
type flickering struct {
	course.Store
	*strays
	self ring.ID
}

type strays struct {
	luck
	texts     map[blob.Key][]byte
	allShowUp bool
}

func (s flickering) pause() { time.Sleep(time.Duration(s.draw(1000)<<s.draw(8)) * time.Microsecond) }

func (s flickering) PostNote(ctx context.Context, label string, serial uint32, text []byte) error {
	s.pause()
	if s.draw(4) > 0 {
		return s.Store.PostNote(ctx, label, serial, text)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := blob.NoteKey(blob.NewNote(blob.LabelFor(label), s.self, serial, text))
	s.refused, s.texts[key] = append(s.refused, key), text
	return client.ErrRetryLater
}

func (s flickering) Notes(ctx context.Context, label string, from ring.ID) (course.Listing, error) {
	return s.NotesBelow(ctx, label, from, math.MaxUint32)
}

func (s flickering) NotesBelow(ctx context.Context, label string, from ring.ID, serial uint32) (course.Listing, error) {
	s.pause()
	listing, err := s.Store.NotesBelow(ctx, label, from, serial)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.refused {
		if s.allShowUp || s.random.IntN(5) == 0 {
			listing.Keys = append(listing.Keys, key)
		}
	}
	listing.Keys = blob.NotesPage(blob.LabelFor(label).KeyAt(from, serial), listing.Keys)
	return listing, err
}

func (s flickering) ReadNote(ctx context.Context, key blob.Key) ([]byte, error) {
	s.mu.Lock()
	text, isStray := s.texts[key]
	s.mu.Unlock()
	if isStray {
		return text, nil
	}
	return s.Store.ReadNote(ctx, key)
}

// The owner's two machines and a second publisher make random changes at once. Each publishes files that are new,
// so no edition after an acknowledged one may have the files of one before it.
func TestNoAcknowledgedFilesAreUndoneWhicheverNotesTurnUp(t *testing.T) {
	for seed := range uint64(40) {
		inWorld(t, func(w world) {
			ctx, alice, bob := w.Context(), w.member(true), w.member(true)
			hers := w.publish(alice, algebra, 0).Name
			shared := &strays{luck: luck{random: rand.New(rand.NewPCG(seed, 0))}, texts: map[blob.Key][]byte{}}
			var mu sync.Mutex
			var last Resolved // the newest acknowledged edition that brought files
			var all sync.WaitGroup
			for at, g := range []*Registry{alice, w.machine(alice.Self), bob} {
				g.Store = flickering{g.Store, shared, g.Self.ID}
				all.Go(func() {
					for step := range byte(6) {
						time.Sleep(time.Duration(shared.draw(1500)) * time.Millisecond)
						switch choice := shared.draw(6); {
						case g == bob || choice == 0:
							edition, err := g.Publish(ctx, hers, blob.Key{1 + byte(at), step})
							mu.Lock()
							if err == nil && edition.Number > last.Number {
								last = edition
							}
							mu.Unlock()
							if seen, _ := w.member(false).Resolve(ctx, hers); err == nil && seen.Confirmed && seen.Number < edition.Number {
								w.Errorf("seed %d: edition %d is confirmed after %d", seed, seen.Number, edition.Number)
							}
						case choice == 1:
							g.Share(ctx, hers, 0, nil)
						case choice == 2:
							g.Revise(ctx, hers, Revision{Title: new(fmt.Sprint(at, step))})
						default:
							g.Share(ctx, hers, bob.Self.ID, nil)
						}
					}
				})
			}
			all.Wait()
			time.Sleep(time.Minute)

			shared.allShowUp = true
			student := w.member(false)
			student.Store = flickering{student.Store, shared, 0}
			editions, _ := student.Listed(ctx, w.ok(student.Resolve(ctx, hers)))
			for _, later := range editions {
				isOlder := func(e Edition) bool { return e.Key == later.Key && e.Number < last.Number }
				if later.Number >= last.Number && later.Key != last.Key && slices.ContainsFunc(editions, isOlder) || editions[0].Number < last.Number {
					w.Fatalf("seed %d: edition %d undoes edition %d", seed, later.Number, last.Number)
				}
			}
		})
	}
}

func TestEveryChangeHonoursItsCondition(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob := w.Context(), w.member(true), w.member(true)
		w.publish(alice, algebra, 1)
		newest := w.publish(alice, algebra, 2)
		for _, change := range []func(Condition) (Resolved, error){
			func(c Condition) (Resolved, error) { return alice.WithdrawEdition(ctx, algebra, 1, c) },
			func(c Condition) (Resolved, error) { return alice.Share(ctx, algebra, bob.Self.ID, c) },
			func(c Condition) (Resolved, error) { return alice.Share(ctx, algebra, bob.Self.ID+1, c) },
			func(c Condition) (Resolved, error) { return alice.Withdraw(ctx, algebra, c) },
		} {
			if _, err := change(func(Edition) bool { return false }); !errors.Is(err, client.ErrPrecondition) {
				w.Fatal(err)
			}
			newest = w.ok(change(func(e Edition) bool { return e.ID() == newest.ID() }))
		}
	})
}

func TestARepeatedChangeGetsThroughOnALinkTooSlowForOneCall(t *testing.T) {
	inWorld(t, func(w world) {
		ctx, alice, bob := w.Context(), w.member(true), w.member(true)
		w.publish(alice, algebra, 1)
		w.Before(func(call coursetest.Call) error {
			if time.Sleep(time.Second); call.Method == "PostNote" {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		share := func() (Resolved, error) { return alice.Share(ctx, algebra, bob.Self.ID, nil) }
		for _, change := range []func() (Resolved, error){
			share,
			func() (Resolved, error) { return alice.Share(ctx, algebra, 0, nil) },
			share,
			func() (Resolved, error) { return alice.Publish(ctx, algebra, blob.Key{2}) },
			func() (Resolved, error) { return alice.Withdraw(ctx, algebra, nil) },
		} {
			w.ok(client.Retry(ctx, 2*time.Minute, change))
		}
	})
}

func TestAChangeThatOutlastsItsCallUndoesNoLaterOne(t *testing.T) {
	for slowCall := range int32(20) {
		inWorld(t, func(w world) {
			ctx, alice, bob := w.Context(), w.member(true), w.member(true)
			w.publish(alice, algebra, 1)
			w.ok(alice.Share(ctx, algebra, bob.Self.ID, nil))
			var calls atomic.Int32
			w.Before(func(coursetest.Call) error {
				if calls.Add(1) == 1+slowCall {
					time.Sleep(20 * time.Second)
				}
				return nil
			})
			alice.Withdraw(ctx, algebra, nil)
			w.Before(nil)
			w.ok(w.machine(alice.Self).Publish(ctx, algebra, blob.Key{2}))
			time.Sleep(time.Hour)
			w.expect(algebra, 2)
		})
	}
}

func TestPublishingAgainMendsAnEditionsReservation(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		notes := w.notesOf(func() { w.publish(alice, algebra, 2) })
		for _, key := range notes {
			w.SetCopies(key, 0)
		}
		w.must(alice.Revise(w.Context(), algebra, Revision{Key: &blob.Key{2}, IsUploaded: true}))
		for _, key := range notes {
			if _, err := w.ReadNote(w.Context(), key); err != nil {
				w.Errorf("%v: %v", key, err)
			}
		}
	})
}
