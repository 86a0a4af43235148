package fetch_test

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/fetch"
	"driftwood/internal/course/publish"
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

// publish makes a tree the edition that the name leads to.
func (r *reader) publish(number uint32, tree string) client.Edition {
	published, err := publish.Path(r.Context(), r.store, treeOf(tree).Write(r.T), publish.Options{})
	if err != nil {
		r.Fatal(err)
	}
	edition := client.Edition{Number: number, Key: published.Root.Key.String(), Confirmed: true}
	r.options.LookUp = func() (client.Edition, error) { return edition, nil }
	return edition
}

// fetchPart fetches a path of an edition to its place in the copy.
func (r reader) fetchPart(edition client.Edition, path string) {
	key, _ := blob.ParseKey(edition.Key)
	r.options.Edition, r.options.Patience = &edition, time.Hour
	if _, err := fetch.Key(r.Context(), course.NewLibrary(r.store), key, path, filepath.Join(r.dest, path), &notices{}, r.options); err != nil {
		r.Errorf("fetching edition %d: %v", edition.Number, err)
	}
}

func TestFetchesThatOverlapLeaveTheNewerEdition(t *testing.T) {
	const newest = "week/new=2 week/sheet=right"
	for name, c := range map[string]struct {
		older, newer                     string // what each fetches
		olderWaits, otherLogin, lockless bool
	}{
		"the older waits":          {olderWaits: true},
		"another login's waits":    {olderWaits: true, otherLogin: true},
		"no locks":                 {lockless: true},
		"one file twice":           {older: "week/sheet", newer: "week/sheet"},
		"an older file in a copy":  {older: "week/sheet"},
		"an older copy in another": {older: "week"},
		"a newer copy in another":  {newer: "week"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newReader(t)
				older, newer := r.publish(1, "week/old=late week/sheet=wrong"), r.publish(2, newest)
				delays := map[blob.Key]time.Duration{blob.KeyOf([]byte("right")): time.Minute, blob.KeyOf([]byte("late")): 2 * time.Minute, blob.KeyOf([]byte("wrong")): 3 * time.Minute}
				r.store.Before(func(call coursetest.Call) error { time.Sleep(delays[call.Key]); return nil })
				late := *r
				if c.otherLogin {
					late.options.Receipts = fetch.Receipts(t.TempDir())
				}
				if c.lockless {
					fetch.WithoutLocks(t)
				}
				var beside sync.WaitGroup
				beside.Go(func() {
					if c.olderWaits {
						time.Sleep(2 * time.Second)
					}
					late.fetchPart(older, c.older)
				})
				time.Sleep(time.Second)
				r.fetchPart(newer, c.newer)
				beside.Wait()
				if c.newer == "week/sheet" {
					r.has("week/sheet=right")
				} else {
					r.has(newest)
				}
			})
		})
	}
}

func TestACopyGoesBackOnceTheNewerRecordIsTakenDown(t *testing.T) {
	r := newReader(t)
	r.fetchPart(r.publish(2, "a=2 b=2"), "")
	first := r.publish(1, "a=1")
	r.fetchPart(first, "")
	r.has("a=1")
}
