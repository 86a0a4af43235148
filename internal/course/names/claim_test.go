package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/tag"
)

// watchTags returns a check of what a registry has had tagged since the last one, each as "key/stamp".
func (w world) watchTags(g *Registry, own tag.Course, meanwhile *func() error) (expect func(when string, want ...string)) {
	var tagged []string
	g.Tag = func(_ context.Context, root blob.Key, need course.Need) error {
		claim := need.Claim
		if tagged = append(tagged, fmt.Sprint(root[0], "/", claim.Stamp)); claim.Course != own {
			w.Errorf("it tags for %v", claim.Course)
		}
		if event := *meanwhile; event != nil {
			*meanwhile = nil
			return event()
		}
		return nil
	}
	return func(when string, want ...string) {
		w.Helper()
		if !slices.Equal(tagged, want) {
			w.Errorf("%s it tags %q, want %q", when, tagged, want)
		}
		tagged = nil
	}
}

func TestEveryChangeThatSetsAKeyTagsItsTreeAboveAllRecords(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		name := algebra.by(alice.Self.ID)
		expect := w.watchTags(alice, name.Course(), new(func() error))
		describe := func(title string) Resolved {
			edition, err := alice.Revise(w.Context(), algebra, Revision{Title: &title})
			if err != nil {
				w.Fatal(err)
			}
			return edition
		}
		w.publish(alice, algebra, 1)
		w.publish(alice, algebra, 2)
		expect("for two editions", "1/1", "2/2")
		describe("Algebra")
		expect("for a description")
		if _, err := alice.WithdrawEdition(w.Context(), algebra, 2, nil); err != nil {
			w.Fatal(err)
		}
		expect("as it goes back from a withdrawn edition", "1/4")
		w.TakeDown(describe("Linear Algebra").Record)
		describe("Algebra I")
		expect("past a record that was taken down", "1/6")
		w.LeaveGap()
		describe("Algebra II")
		expect("in a gap", fmt.Sprint("1/", tag.ForEver))
	})
}

func TestAnEditionIsTaggedAgainIfARecordComesMeanwhile(t *testing.T) {
	inWorld(t, func(w world) {
		alice, bob := w.member(true), w.member(true)
		name := w.publish(alice, algebra, 1).Name
		if _, err := alice.Share(w.Context(), algebra, bob.Self.ID, nil); err != nil {
			w.Fatal(err)
		}
		meanwhile := func() error {
			_, err := alice.Publish(w.Context(), algebra, blob.Key{2})
			return err
		}
		expect := w.watchTags(bob, name.Course(), &meanwhile)
		w.publish(bob, algebra, 3)
		expect("around the owner's third record", "3/3", "3/4")

		meanwhile = func() error { return client.ErrRetryLater }
		if _, err := bob.Publish(w.Context(), algebra, blob.Key{4}); !errors.Is(err, client.ErrRetryLater) {
			w.Errorf("with its blobs untagged, Publish = %v", err)
		}
		w.expect(algebra, 3)
	})
}
