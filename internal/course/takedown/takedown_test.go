package takedown

import (
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

func TestEveryWayToNameAFileLeadsToAllOfIt(t *testing.T) {
	store, intro, rest := coursetest.NewStore(), []byte("intro "), []byte("film")
	film, talk := store.AddFile([]byte("intro film"), intro, rest), store.AddFile([]byte("intro talk"), intro, []byte("talk"))
	course.PostHint(t.Context(), store, film)
	film.Name, talk.Name = "film", "talk"
	root := store.AddFolder("", film, talk).Key
	both := []blob.Key{blob.KeyOf(intro), blob.KeyOf(rest)}
	for _, c := range []struct {
		root  blob.Key
		path  string
		parts []blob.Key
	}{{film.Sum, "", both}, {film.Key, "", both}, {root, "film", both[1:]}} {
		plan, err := For(t.Context(), store, c.root, c.path)
		if err != nil || plan.Key != film.Key || !slices.Equal(plan.Sum, []blob.Key{film.Sum}) || !slices.Equal(plan.Parts, c.parts) {
			t.Errorf("%s/%s: %+v, %v", c.root, c.path, plan, err)
		}
	}

	store.TakeDown(film.Sum, both[0]) // and there the command was interrupted
	if plan, err := For(t.Context(), store, film.Key, ""); err != nil || !slices.Equal(plan.Parts, both) {
		t.Errorf("again: %+v, %v", plan, err)
	}
}

func TestALieTakesDownNothingElse(t *testing.T) {
	store := coursetest.NewStore()
	lie := store.AddFile([]byte("innocent"), []byte("pirated"))
	course.PostHint(t.Context(), store, lie)
	if plan, err := For(t.Context(), store, lie.Key, ""); err != nil || plan.Sum != nil {
		t.Errorf("a manifest that states another's sum: %+v, %v", plan, err)
	}
	if plan, err := For(t.Context(), store, lie.Sum, ""); err == nil {
		t.Errorf("a hint that names another's parts: %+v", plan)
	}
}
