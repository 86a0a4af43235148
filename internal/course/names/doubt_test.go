package names

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/known"
)

// refuse has an edition refused, and returns what makes its record turn up after all.
func (w world) refuse(g *Registry, key byte) (turnUp func()) {
	w.Before(func(call coursetest.Call) error {
		if call.Method == "PostNote" && call.Label == editionsLabel("algebra") {
			return client.ErrRetryLater
		}
		return nil
	})
	defer w.Before(nil)
	if _, err := g.Publish(w.Context(), algebra.by(g.Self.ID), blob.Key{key}); err == nil {
		w.Fatal("it was not refused")
	}
	r, _ := g.recall(w.Context(), signedSlot("algebra"))
	return func() { g.Store.PostNote(w.Context(), editionsLabel("algebra"), r.Number, r.note) }
}

func TestARefusedEditionThatTurnsUpOverrulesNothingFromAnotherMachine(t *testing.T) {
	for _, inDoubt := range []bool{true, false} {
		for _, final := range []byte{1, 3} { // the edition in sight again, and a new one
			inWorld(t, func(w world) {
				alice := w.member(true)
				w.publish(alice, algebra, 1)
				if inDoubt {
					w.Outage()
				}
				w.refuse(alice, 66)
				turnUp := w.refuse(alice, 67)
				w.Return()
				w.publish(w.machine(alice.Self), algebra, final)
				turnUp()
				w.expect(algebra, final)
			})
		}
	}
}

func TestANewMemberOnAnOldDiskSignsItsOwnEdition(t *testing.T) {
	inWorld(t, func(w world) {
		old, fresh := w.member(true), w.member(true)
		w.publish(old, algebra, 1)
		fresh.Dir = old.Dir
		name := algebra.by(fresh.Self.ID)
		w.publish(New(fresh.Config), name, 1)
		w.expect(name, 1)
	})
}

func TestARevocationThatIsDatedBehindTakesNoEditionAway(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		w.RevokeAsOf(alice.Self.ID, time.Now().Add(-2*time.Hour))
		w.expect(algebra, 1)
	})
}

func TestAnEditionThatWasServedEndsWithItsNote(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		forged := sign(alice.Self, w.publish(alice, algebra, 66).Edition)
		w.expectAt(student, algebra, 66, true)
		w.TakeDown(forged.noteKey())
		w.expectAt(student, algebra, 1, true)
	})
}

func TestNoEarlierLookupConfirmsAnEdition(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		student.Recent(w.Context(), algebra)
		alice.Publish(w.Context(), algebra, blob.Key{2})
		var slow sync.Once
		w.Before(func(call coursetest.Call) error {
			if call.Method == "ReadNote" {
				slow.Do(func() { time.Sleep(time.Second) })
			}
			return nil
		})
		go student.Recent(w.Context(), algebra) // which is still reading edition 2 when edition 3 is acknowledged
		time.Sleep(time.Millisecond)
		alice.Publish(w.Context(), algebra, blob.Key{3})
		if got, err := student.Recent(w.Context(), algebra); err != nil || got.Key != (blob.Key{3}) || !got.Confirmed {
			w.Errorf("%+v, %v", got, err)
		}
	})
}

func TestNoTitleIsClaimedBehindACut(t *testing.T) {
	inWorld(t, func(w world) {
		w.publish(w.member(true), algebra, 1)
		w.Outage(w.Keys()...)
		if _, err := w.member(true).Publish(w.Context(), algebra, blob.Key{66}); !errors.Is(err, client.ErrRetryLater) {
			w.Errorf("a second claim: %v", err)
		}
		w.expectError(algebra, client.ErrRetryLater)
	})
}

func TestAClockFarAheadMisordersNoEditions(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		name := w.publish(alice, algebra, 1).Name
		alice.Node = wrongClock{w.Store, 20 * 365 * 24 * time.Hour}
		w.Outage()
		w.Outage(w.notesOf(func() { w.publish(alice, name, 2) })...)
		w.publish(w.machine(alice.Self), name, 3)
		w.Return()
		w.expect(algebra, 3)
	})
}

func TestNamingCallsAreAnsweredInTenSecondsHoweverManyWait(t *testing.T) {
	inWorld(t, func(w world) {
		alice, began := w.member(true), time.Now()
		w.Before(func(call coursetest.Call) error {
			if call.Method == "PostNote" {
				time.Sleep(7 * time.Second)
			}
			return nil
		})
		var calls sync.WaitGroup
		for range 6 {
			calls.Go(func() { alice.Publish(w.Context(), algebra, blob.Key{1}) })
		}
		if calls.Wait(); time.Since(began) > 10*time.Second {
			w.Errorf("the last took %v", time.Since(began))
		}
		time.Sleep(time.Minute) // for the put that was under way
	})
}

func TestNamesArePublishedInAGapAndAnUnknownOneSaysWhy(t *testing.T) {
	inWorld(t, func(w world) {
		w.LeaveGap()
		if _, err := w.member(false).Resolve(w.Context(), algebra); err == nil || errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), "gap") {
			w.Errorf("an unknown name: %v", err)
		}
		alice := w.member(true)
		for key := range byte(3) {
			w.publish(alice, algebra, key)
			w.expectAt(w.member(false), algebra, key, false)
		}
	})
}

func TestATitleWhoseClaimLiesInAGapIsNotTakenByAnother(t *testing.T) {
	known.Issue(t, `the title leads to another's course`)
	inWorld(t, func(w world) {
		w.publish(w.member(true), algebra, 1)
		w.Outage(w.Keys()...)
		w.LeaveGap()
		w.member(true).Publish(w.Context(), algebra, blob.Key{66})
		if got, _ := w.member(false).Resolve(w.Context(), algebra); got.Key == (blob.Key{66}) {
			w.Error("the title leads to another's course")
		}
	})
}

func TestANameOpensOnADiskThatTakesNoWrites(t *testing.T) {
	known.Issue(t, `cannot keep track of editions`)
	inWorld(t, func(w world) {
		w.publish(w.member(true), algebra, 1)
		student := w.member(false)
		if err := os.Mkdir(student.Dir+"/next", 0o700); err != nil { // where each edition is first written
			w.Fatal(err)
		}
		w.expectAt(student, algebra, 1, true)
	})
}

// afterARefusedClaim has a claim hide behind a cut until another publisher's course has been acknowledged.
func (w world) afterARefusedClaim() (refused *Registry) {
	refused = w.member(true)
	w.Outage(w.notesOf(func() { refused.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 0, nil) })...)
	w.WriteOff() // so that a quorum answers without it
	w.publish(w.member(true), algebra, 1)
	w.Return()
	return refused
}

func TestARefusedClaimThatTurnsUpBlocksNoCourse(t *testing.T) {
	inWorld(t, func(w world) {
		if _, err := w.afterARefusedClaim().Publish(w.Context(), algebra, blob.Key{66}); !errors.Is(err, client.ErrConflict) {
			w.Error("when it tries again:", err)
		}
		w.expect(algebra, 1)
	})
}

func TestARefusedClaimBlocksNoCourseOnceItsAuthorUsesItsFullName(t *testing.T) {
	known.Issue(t, `twice over`)
	inWorld(t, func(w world) {
		refused := w.afterARefusedClaim()
		w.publish(refused, algebra.by(refused.Self.ID), 66)
		w.expect(algebra, 1)
	})
}

func TestOfTwoClaimsWithNoEditionTheFirstToTryAgainHasTheTitle(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		w.Outage(w.notesOf(func() { alice.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 0, nil) })...)
		w.WriteOff()
		bob.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 0, nil)
		w.Return()
		w.publish(alice, algebra, 1)
		if _, err := bob.Publish(w.Context(), algebra, blob.Key{2}); !errors.Is(err, client.ErrConflict) {
			w.Error("the second:", err)
		}
		w.expect(algebra, 1)
	})
}

func TestARefusedClaimDeniesNoCourseOfARevokedPublisher(t *testing.T) {
	inWorld(t, func(w world) {
		w.afterARefusedClaim()
		course, _ := w.member(false).Resolve(w.Context(), algebra)
		w.Revoke(course.Name.Publisher)
		w.expect(algebra, 1)
	})
}

func TestARefusedClaimIsNoConflictInDoubt(t *testing.T) {
	inWorld(t, func(w world) {
		refused := w.afterARefusedClaim()
		w.Outage()
		w.expectError(algebra, client.ErrRetryLater)
		if _, err := refused.Publish(w.Context(), algebra, blob.Key{66}); err == nil {
			w.Error("its author has the title")
		}
	})
}

func TestTheIntentsOfOneWhoCannotClaimBlockNoTitle(t *testing.T) {
	for _, revoked := range []bool{true, false} {
		inWorld(t, func(w world) {
			squatter := w.member(true)
			if revoked {
				squatter.Store.PostNote(w.Context(), intentsLabel(algebra.Title), numberAt(time.Now().Add(time.Minute)), nil)
				w.Revoke(squatter.Self.ID)
			} else {
				w.TakeDown(w.notesOf(func() { squatter.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 0, nil) })...)
				squatter.Publish(w.Context(), algebra, blob.Key{66})
			}
			w.publish(w.member(true), algebra, 1)
		})
	}
}

func TestARefusedClaimDeniesNoCourseWhenOneListingFails(t *testing.T) {
	for failing := range 6 {
		inWorld(t, func(w world) {
			w.afterARefusedClaim()
			course, _ := w.member(false).Resolve(w.Context(), algebra)
			w.Revoke(course.Name.Publisher)
			var listings atomic.Int32
			w.Before(func(call coursetest.Call) error {
				if call.Method == "Notes" && listings.Add(1) == int32(1+failing) {
					return client.ErrRetryLater
				}
				return nil
			})
			if _, err := w.member(false).Resolve(w.Context(), algebra); err != nil && !errors.Is(err, client.ErrRetryLater) {
				w.Errorf("when listing %d fails: %v", failing, err)
			}
		})
	}
}
