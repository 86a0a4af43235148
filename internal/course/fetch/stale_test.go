package fetch_test

import (
	"errors"
	"testing"

	"driftwood/client"
)

func TestAnEditionThatMayBeStaleOnlyAdds(t *testing.T) {
	for _, stale := range []client.Edition{{Number: 1, InDoubt: true}, {Number: 3, InDoubt: true}, {Number: 1}} {
		r := newReader(t)
		r.options.Edition = &client.Edition{Number: 2, Confirmed: true}
		r.fetch("syllabus=2 week/sheet=2", "")
		r.options.Edition = &stale
		for _, tree := range []string{"syllabus=1 week/sheet=2", "syllabus=2", "syllabus/a=1 week/sheet=2", "syllabus=2 week=1"} {
			if _, err := r.try(tree); !errors.Is(err, client.ErrRetryLater) {
				t.Errorf("fetching %s as %+v: %v", tree, stale, err)
			}
			r.has("syllabus=2 week/sheet=2")
		}
		r.fetch("more=1 syllabus=2 week/sheet=2", "")
		r.has("more=1 syllabus=2 week/sheet=2")
	}
}

func TestACopyIsUpdatedInAGap(t *testing.T) {
	r := newReader(t)
	r.options.Edition = &client.Edition{Number: 1}
	r.fetch("a=1 b=1", "")
	r.options.Edition.Number++
	r.fetch("b=2", "removed a")
	r.has("b=2")
}
