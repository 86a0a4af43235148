package names

import (
	"errors"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
)

// One look at the name fails, so the reader falls back to the edition that it served last. The listings that follow succeed.
func TestAnAssistantsEditionIsNotDeniedByAReaderThatIsInDoubt(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		reader, name := w.member(false), algebra.by(alice.Self.ID)
		older := w.ok(reader.Resolve(w.Context(), name))
		if _, err := reader.History(w.Context(), name, older.Edition); err != nil { // as a range with no tag, or a follow, leaves it
			w.Fatal(err)
		}
		his := w.ok(bob.Publish(w.Context(), name, blob.Key{7}))
		w.Before(func(call coursetest.Call) error {
			if call.Method == "Notes" || call.Method == "NotesBelow" {
				return client.ErrRetryLater
			}
			return nil
		})
		newest := w.ok(reader.Resolve(w.Context(), name))
		if newest.Confirmed || newest.ID() != older.ID() {
			w.Fatalf("the set-up has failed: %+v", newest)
		}
		w.Before(func(coursetest.Call) error { return nil })
		if _, err := reader.Edition(w.Context(), newest, his.ID()); errors.Is(err, client.ErrNotFound) {
			w.Errorf("an acknowledged edition: %v", err)
		}
	})
}

func TestALookupOfAMomentAgoDoesNotSpeakForALaterEdition(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		reader, name := w.member(false), algebra.by(alice.Self.ID)
		older := w.ok(reader.Resolve(w.Context(), name))
		his := w.ok(bob.Publish(w.Context(), name, blob.Key{7}))
		if got := w.ok(reader.Lately(w.Context(), name, older.ID(), LatelyLifetime)); got.ID() != older.ID() {
			w.Errorf("for its own edition it has looked again, and found %s", got.ID())
		}
		if got := w.ok(reader.Lately(w.Context(), name, his.ID(), LatelyLifetime)); got.ID() != his.ID() {
			w.Errorf("for a later one it has %s", got.ID())
		}
	})
}

func TestAnAssistantsEarlierEditionOpensInAGap(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.sharedCourse()
		reader, name := w.member(false), algebra.by(alice.Self.ID)
		earlier := w.publish(bob, name, 7)
		w.publish(bob, name, 8)
		w.LeaveGap()
		if got, err := reader.Edition(w.Context(), w.ok(reader.Resolve(w.Context(), name)), earlier.ID()); err != nil || got.Key != earlier.Key {
			w.Errorf("it is %+v, %v", got, err)
		}
	})
}
