package names

import (
	"errors"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/known"
)

func (w world) must(_ Resolved, err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w world) restrict(g *Registry, name Name, key byte) Resolved {
	w.Helper()
	edition, err := g.Revise(w.Context(), name, Revision{Key: &blob.Key{key}, IsEncrypted: true})
	w.must(edition, err)
	return edition
}

// expectNotOpen checks that no file would be sent in the clear.
func (w world) expectNotOpen(g *Registry, name Name, want error) {
	w.Helper()
	if target, err := g.Target(w.Context(), name); !errors.Is(err, want) || err == nil && !target.Restricted {
		w.Errorf("the target of %s is %+v, %v; want %v", name, target, err, want)
	}
}

func TestATitleMeansARestrictedCourseThatHasOnlyItsFullName(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		full := w.restrict(alice, algebra.by(alice.Self.ID), 1).Name
		w.expectNotOpen(w.machine(alice.Self), algebra, nil)
		if target, err := bob.Target(w.Context(), algebra); err != nil || !target.IsNew || target.Name != algebra.by(bob.Self.ID) {
			w.Errorf("for a stranger it is %+v, %v", target, err)
		}
		w.must(alice.Share(w.Context(), full, bob.Self.ID, nil))
		w.expectNotOpen(bob, algebra, client.ErrConflict)
		w.restrict(bob, full, 2)
		w.must(alice.Share(w.Context(), full, 0, nil))
		w.expectNotOpen(w.machine(bob.Self), algebra, client.ErrConflict)
		w.Outage(w.Keys()...)
		w.LeaveGap()
		w.expectNotOpen(bob, algebra, client.ErrConflict)
	})
}

func TestInAGapACourseIsNotOpenWhileTheNodeCannotReadItsMemory(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		full := w.restrict(alice, algebra, 1).Name
		w.Outage(w.Keys()...)
		w.LeaveGap()
		w.expectNotOpen(alice, full, nil)
		alice.Disk.(vfs.SmallFiles).FS.(*vfs.Mem).Inject(vfs.FailEvery(vfs.OpRead))
		w.expectNotOpen(New(alice.Config), full, errForgotten)
	})
}

func TestATitleIsNobodysWhileItsClaimsAreOutOfReach(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		w.restrict(alice, algebra, 1)
		w.must(alice.Share(w.Context(), algebra, bob.Self.ID, nil))
		w.Before(func(call coursetest.Call) error {
			if call.Label == claimsLabel(algebra.Title) {
				return client.ErrRetryLater
			}
			return nil
		})
		w.expectNotOpen(bob, algebra, client.ErrRetryLater)
		w.Before(nil)
		w.expectNotOpen(bob, algebra, nil)
		w.must(alice.Share(w.Context(), algebra, 0, nil))
		w.Outage() // the grant may be out of sight, so the name is not said to be another's
		w.expectNotOpen(bob, algebra, client.ErrRetryLater)
		w.Return()
		w.must(alice.Withdraw(w.Context(), algebra, nil))
		w.expectNotOpen(bob, algebra, client.ErrConflict)
	})
}

func TestACourseStaysRestrictedWhenNoRecordThatSaysSoIsLeft(t *testing.T) {
	for name, harm := range map[string]func(world, []blob.Key){
		"lost": func(w world, records []blob.Key) {
			for _, key := range records {
				w.SetCopies(key, 0)
			}
		},
		"taken down": func(w world, records []blob.Key) { w.TakeDown(records...) },
		"in a gap":   func(w world, records []blob.Key) { w.Outage(records...); w.LeaveGap() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w world) {
				alice, geometry := w.member(true), Name{Title: "geometry"}
				w.publish(alice, algebra, 1)
				w.publish(alice, geometry, 1)
				notes := w.notesOf(func() { w.restrict(alice, algebra, 2); w.publish(alice, geometry, 2) })
				harm(w, slices.DeleteFunc(notes, func(key blob.Key) bool { return key.Label() == blob.LabelFor(markLabel(algebra.Title)) }))
				laptop := w.machine(alice.Self)
				w.expectNotOpen(laptop, algebra, nil)
				if _, err := laptop.Publish(w.Context(), algebra, blob.Key{3}); !errors.Is(err, ErrRestricted) {
					w.Errorf("to name open files gives %v", err)
				}
				if target, err := laptop.Target(w.Context(), geometry); err != nil || target.Restricted || target.IsNew {
					w.Errorf("an open course is %+v, %v", target, err)
				}
			})
		})
	}
}

func TestNobodyCanClaimTheTitleOfTheS3Gateway(t *testing.T) {
	inWorld(t, func(w world) {
		alice, s3 := w.member(true), Name{Title: "s3"}
		w.expectNotOpen(alice, s3, client.ErrInvalid)
		w.publish(alice, s3.by(alice.Self.ID), 1)
		w.must(Resolved{}, alice.post(w.Context(), claimsLabel(s3.Title), 0, nil)) // as an earlier version did
		w.publish(alice, s3, 2)
	})
}

func TestAChangeGoesOnlyToTheCourseThatWasJudged(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		target, err := bob.Target(w.Context(), algebra)
		w.must(target.Resolved, err)
		w.publish(alice, algebra, 1)
		w.must(alice.Share(w.Context(), algebra, bob.Self.ID, nil))
		if _, err := bob.Revise(w.Context(), algebra, Revision{Key: &blob.Key{2}, Course: target.Name}); !errors.Is(err, client.ErrPrecondition) {
			w.Errorf("the change gives %v", err)
		}
		w.expect(algebra, 1)
	})
}

// That is so of a course that data format 7 has restricted, until its owner next changes it.
func TestACourseWithNoMarkStaysRestrictedWhenEveryRecordIsLost(t *testing.T) {
	known.Issue(t, "the target of algebra is")
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra, 1)
		record := newRecord(alice.Self, Edition{Name: algebra.by(alice.Self.ID), Number: 2, Key: blob.Key{2}}, Terms{Restricted: true}, Access{}, blob.Key{})
		w.must(Resolved{}, alice.post(w.Context(), record.series().editions(), 2, record.note))
		w.SetCopies(record.noteKey(), 0)
		w.expectNotOpen(w.machine(alice.Self), algebra, nil)
	})
}
