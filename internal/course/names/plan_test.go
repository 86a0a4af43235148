package names

import (
	"errors"
	"slices"
	"testing"

	"driftwood/client"
	"driftwood/internal/member"
)

func (w world) expectGoing(g *Registry, name Name, which Which, want ...uint32) {
	w.Helper()
	plan, err := g.Plan(w.Context(), name, which)
	if err != nil || !slices.EqualFunc(plan.Going, want, func(p Past, number uint32) bool { return p.Number == number }) {
		w.Errorf("%+v lists %+v, %v; want %v", which, plan.Going, err, want)
	}
}

func TestAPlanListsACourseThatHasOnlyItsFullName(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		w.publish(alice, algebra.by(alice.Self.ID), 1)
		w.publish(alice, algebra.by(alice.Self.ID), 2)
		w.expectGoing(alice, algebra, Which{All: true}, 2, 1)
	})
}

func TestAPlanIsCompleteOrRefused(t *testing.T) {
	inWorld(t, func(w world) {
		alice := w.member(true)
		first := w.publish(alice, algebra, 1)
		w.publish(alice, algebra, 2)
		w.Outage(first.Record)
		if plan, err := alice.Plan(w.Context(), first.Name, Which{All: true}); !errors.Is(err, client.ErrRetryLater) {
			w.Errorf("with a record out of reach it is %+v, %v", plan, err)
		}
		w.Return()
		w.SetCopies(first.Record, 0)
		w.expectGoing(alice, algebra, Which{All: true}, 2, 1)
		w.expectGoing(alice, algebra, Which{Before: 2}, 1)
	})
}

func TestARetirementHoldsToItsList(t *testing.T) {
	inWorld(t, func(w world) {
		alice, all := w.member(true), Which{All: true}
		w.must(alice.RetireListed(w.Context(), Name{Title: "uploads"}, all, nil, nil))
		w.publish(alice, algebra, 1)
		w.publish(alice, algebra, 2)
		for _, shown := range [][]uint32{{}, {1}} {
			if _, err := alice.RetireListed(w.Context(), algebra, all, shown, nil); !errors.Is(err, client.ErrPrecondition) {
				w.Errorf("with the list %v it gives %v", shown, err)
			}
		}
		w.expect(algebra, 2)
		for range 2 { // as after an answer that was lost
			w.must(alice.RetireListed(w.Context(), algebra, all, []uint32{2, 1}, nil))
		}
		w.expectError(algebra, ErrWithdrawn)
	})
}

func TestAPlanListsWhatAnEarlierKeyHasRetired(t *testing.T) {
	inWorld(t, func(w world) {
		thief := w.member(true)
		w.publish(thief, algebra, 1)
		w.publish(thief, algebra, 2)
		w.must(thief.Retire(w.Context(), algebra, Which{Before: 2}, nil))
		w.expectGoing(thief, algebra, Which{Before: 1})
		alice := w.machine(w.withNewKey(thief.Self))
		w.expectGoing(alice, algebra, Which{Before: 1}, 1)
		w.must(alice.Retire(w.Context(), algebra, Which{Before: 1}, nil))
		w.expectGoing(alice, algebra, Which{Before: 1})
	})
}

func (w world) withNewKey(old member.Credential) member.Credential {
	self := w.issuer.Issue(old.Terms)
	self.Certificate = w.issuer.Certify(old.ID, self.Key, old.Terms)
	return self
}
