package names

import (
	"errors"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/vfs"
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
	number := g.list(w.Context(), numbersLabel("algebra"), g.Self.ID).Keys[0].Serial()
	r := sign(g.Self, Edition{algebra, number, blob.Key{key}, time.Now().Add(time.Hour), 0})
	return func() { g.Store.PostNote(w.Context(), editionsLabel("algebra"), r.Number, r.note) }
}

func TestARefusedEditionThatTurnsUpOverrulesNothingFromAnotherMachine(t *testing.T) {
	for _, inGap := range []bool{true, false} {
		for _, final := range []byte{1, 3} { // the edition in sight again, and a new one
			inWorld(t, func(w world) {
				alice := w.member(true)
				w.publish(alice, algebra, 1)
				if inGap {
					alice.Store = afterReboots{alice.Store}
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
		fresh.Disk = old.Disk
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

func TestNoEarlierLookupSaysThatACourseIsWithdrawn(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		w.expectAt(student, algebra, 1, true)
		w.ok(alice.Withdraw(w.Context(), algebra, nil))
		w.Before(func(call coursetest.Call) error {
			if call.Method == "ReadNote" {
				time.Sleep(time.Second)
			}
			return nil
		})
		go student.Recent(w.Context(), algebra) // which is still reading the withdrawal when the next edition is acknowledged
		time.Sleep(time.Millisecond)
		w.Before(func(coursetest.Call) error { return nil })
		w.ok(alice.Publish(w.Context(), algebra, blob.Key{2}))
		if got, err := student.Recent(w.Context(), algebra); err != nil || got.Key != (blob.Key{2}) {
			w.Errorf("edition %d, %v", got.Number, err)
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
		alice, geometry := w.member(true), Name{Title: "geometry"}
		w.publish(alice, algebra, 9)
		w.LeaveGap()
		if _, err := w.member(false).Resolve(w.Context(), geometry); err == nil || errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), "gap") {
			w.Errorf("an unknown name: %v", err)
		}
		full := geometry.by(alice.Self.ID)
		if edition, err := alice.Publish(w.Context(), geometry, blob.Key{1}); err != nil || !edition.FullNameOnly {
			w.Errorf("a new title: %+v, %v", edition, err)
		}
		w.expectAt(w.member(false), full, 1, false)
		for _, reader := range []*Registry{alice, w.member(false)} {
			if edition, err := reader.Resolve(w.Context(), geometry); !errors.Is(err, client.ErrGap) {
				w.Errorf("a title that nobody could claim opens %+v, %v", edition, err)
			}
		}
		for key := range byte(3) {
			for _, name := range []Name{algebra, full} {
				w.publish(alice, name, key)
				w.expectAt(w.member(false), name, key, false)
			}
		}
	})
}

func TestATitleWhoseClaimLiesInAGapIsNotTakenByAnother(t *testing.T) {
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
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		second := w.notesOf(func() { w.publish(alice, algebra, 2) })
		student.Disk.(vfs.SmallFiles).FS.(*vfs.Mem).Inject(vfs.FailEvery(vfs.OpWrite))
		w.expectAt(student, algebra, 2, true)
		w.Outage(second...)
		w.expectAt(student, algebra, 2, false)

		student.Disk.(vfs.SmallFiles).FS.(*vfs.Mem).Inject(nil)
		w.expectAt(student, algebra, 2, false)
		w.expectAt(New(student.Config), algebra, 2, false) // restarted
	})
}

// afterARefusedClaim has a claim that won no bidding hide behind a cut until another publisher's course has been acknowledged.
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

func TestTheBidsOfOneWhoCannotClaimBlockNoTitle(t *testing.T) {
	for _, revoked := range []bool{true, false} {
		inWorld(t, func(w world) {
			squatter := w.member(true)
			if revoked {
				squatter.Store.PostNote(w.Context(), bidsLabel(algebra.Title), math.MaxUint32, nil)
				w.Revoke(squatter.Self.ID)
			} else {
				w.TakeDown(w.notesOf(func() { squatter.Store.PostNote(w.Context(), claimsLabel(algebra.Title), 0, nil) })...)
				squatter.Publish(w.Context(), algebra, blob.Key{66})
				squatter.Store.PostNote(w.Context(), bidsLabel(algebra.Title), math.MaxUint32, nil)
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

func TestALookupTellsAnOutageFromAGap(t *testing.T) {
	inWorld(t, func(w world) {
		alice, student := w.member(true), w.member(false)
		expect := func(when string, confirmed, inDoubt bool) {
			time.Sleep(time.Minute)
			for range 2 { // the second may be answered from the first
				if got := w.ok(student.Recent(w.Context(), algebra)); got.Confirmed != confirmed || got.InDoubt != inDoubt {
					w.Errorf("%s: confirmed %v, in doubt %v", when, got.Confirmed, got.InDoubt)
				}
			}
		}
		w.publish(alice, algebra, 1)
		expect("with no fault", true, false)
		w.Outage()
		expect("in an outage", false, true)
		w.LeaveGap()
		expect("in a gap", false, false)
		for _, note := range w.notesOf(func() { w.publish(alice, algebra, 2) }) {
			w.SetCopies(note, 0)
		}
		expect("with a newer record unread", false, true)
	})
}

func TestAnUnreadableMemoryBlocksANameOnlyWhileItIsInDoubt(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		alice.Disk.(vfs.SmallFiles).FS.(*vfs.Mem).Inject(vfs.FailEvery(vfs.OpRead))
		second := w.notesOf(func() { w.publish(alice, algebra, 2) })
		w.expectAt(alice, algebra, 2, true)
		if _, err := alice.Own(w.Context()); err != nil {
			w.Error(err)
		}
		w.Outage(second...)
		w.refused(errForgotten)(alice.Resolve(w.Context(), algebra.by(alice.Self.ID)))
	})
}

// Each listing waits a moment for any keeper that has died, for hours after.
func TestAReaderOfASharedCourseWaitsForOneListingOnly(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob, student := w.member(true), w.member(true), w.member(false)
		w.publish(alice, algebra, 1)
		w.ok(alice.Share(w.Context(), algebra, bob.Self.ID, nil))
		w.expectAt(student, algebra, 1, true)
		w.publish(bob, algebra, 2)
		w.Before(func(call coursetest.Call) error {
			if call.Method == "Notes" {
				time.Sleep(time.Second)
			}
			return nil
		})
		began := time.Now()
		if w.expectAt(student, algebra, 2, true); time.Since(began) > time.Second {
			w.Errorf("it took %v", time.Since(began))
		}
	})
}
