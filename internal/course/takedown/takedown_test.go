package takedown

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/names"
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

func TestAPartGoesWithTheLastOfTheFilesThatShareIt(t *testing.T) {
	store, intro := coursetest.NewStore(), []byte("intro ")
	film, talk := store.AddFile([]byte("intro film"), intro, []byte("film")), store.AddFile([]byte("intro talk"), intro, []byte("talk"))
	film.Name, talk.Name = "film", "talk"
	root := store.AddFolder("", film, talk).Key
	var plans []Plan
	for _, path := range []string{"film", "talk"} {
		plan, err := For(t.Context(), store, root, path)
		plans = append(plans, plan)
		if Together(plans); err != nil || slices.Contains(Keys(plans), blob.KeyOf(intro)) != (path == "talk") {
			t.Errorf("%+v, %v", plans, err)
		}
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

func TestNothingButTheFileGoesUnlessItsPartsAreAskedFor(t *testing.T) {
	store, lecture, clip := coursetest.NewStore(), []byte("lecture "), []byte("clip")
	film := store.AddFile([]byte("lecture clip"), lecture, clip)
	course.PostHint(t.Context(), store, film)
	film.Name = "film"
	for root, path := range map[blob.Key]string{film.Sum: "", film.Key: "", store.AddFolder("", film).Key: "film"} {
		plan, err := Alone(t.Context(), store, root, path)
		if err != nil || plan.Key != film.Key || !slices.Equal(plan.Sum, []blob.Key{film.Sum}) || plan.Parts != nil {
			t.Errorf("%s/%s: %+v, %v", root, path, plan, err)
		}
	}
}

func TestATrueSumErasesNoBlobThatHasItAsItsKey(t *testing.T) {
	store, handout := coursetest.NewStore(), []byte("a handout")
	bait := store.AddFile(handout, handout[:2], handout[2:])
	for _, copies := range []int{3, 0} {
		store.SetCopies(store.Add(handout), copies)
		if plan, err := Alone(t.Context(), store, bait.Key, ""); err != nil || plan.Sum != nil || plan.NoSum == nil {
			t.Errorf("with %d copies in reach: %+v, %v", copies, plan, err)
		}
	}
}

func TestAHostileManifestTakesNoNoteOrFolderWithIt(t *testing.T) {
	store := coursetest.NewStore()
	store.PostNote(t.Context(), "course/algebra", 1, []byte("x"))
	note, notes := store.Keys()[0], store.AddSmallFile("notes", "week 1")
	folder := store.AddFolder("", notes).Key

	bait := store.Add(manifest.File{Parts: manifest.List{{Key: note, Size: 1}}}.Encode())
	if plan, err := For(t.Context(), store, bait, ""); err != nil || plan.Parts != nil {
		t.Errorf("a note as a part: %+v, %v", plan, err)
	}
	for why, entry := range map[string]manifest.Entry{
		"a note as a file":              {Key: note, Sum: note, Size: 1},
		"a folder as a file":            {Key: folder, Sum: folder, Size: int64(len(manifest.Folder{notes}.Encode()))},
		"a folder as a file's manifest": {Key: folder, Size: 1},
	} {
		entry.Name, entry.Kind = "leak", manifest.KindFile
		if plan, err := For(t.Context(), store, store.AddFolder("", entry).Key, "leak"); err == nil {
			t.Errorf("%s: %+v", why, plan)
		}
	}
}

func TestAnEndlessFileCanBeTakenDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // its proof lingers
		store := coursetest.NewStore()
		file := store.AddFile(nil, slices.Repeat([][]byte{{1}}, 10_000)...)
		store.Before(func(coursetest.Call) error { time.Sleep(time.Second); return nil })
		began := time.Now()
		if plan, err := For(t.Context(), store, file.Key, ""); err != nil || plan.Key != file.Key || time.Since(began) > time.Minute {
			t.Errorf("%+v, %v after %v of simulated time", plan, err, time.Since(began))
		}
	})
}

func TestALargeFilesSumGoesInAGap(t *testing.T) {
	store, data := coursetest.NewStore(), make([]byte, manifest.MaxPartSize+1)
	film := store.AddFile(data, data[:1], data[1:])
	store.Before(func(call coursetest.Call) error {
		if call.Key == film.Sum {
			return client.ErrGapAfterReboots
		}
		return nil
	})
	if plan, err := Alone(t.Context(), store, film.Key, ""); err != nil || plan.Sum == nil {
		t.Errorf("%+v, %v", plan, err)
	}
}

func TestAnEditionThatIsNoLongerFoundMayHaveBeenSeen(t *testing.T) {
	store := coursetest.NewStore()
	editions := []names.Edition{{Number: 2, Key: store.Add([]byte("another's part"))}, {Number: 1, Key: blob.KeyOf([]byte("its hint is buried"))}}
	if CheckUnchanged(t.Context(), store, editions, "", editions[0].Key) == nil {
		t.Error("it is passed over")
	}
}

func TestAnEditionThatIsDownMayHaveBeenSeen(t *testing.T) {
	store := coursetest.NewStore()
	victim := store.AddSmallFile("a", "another's lecture")
	seen := store.AddFolder("week", store.AddSmallFile("a", "spam"))
	editions := []names.Edition{{Number: 2, Key: store.AddFolder("", store.AddFolder("week", victim)).Key}, {Number: 1, Key: store.AddFolder("", seen).Key}}
	for _, down := range []blob.Key{seen.Key, editions[1].Key} {
		if store.TakeDown(down); CheckUnchanged(t.Context(), store, editions, "week/a", victim.Key) == nil {
			t.Errorf("it is passed over once %s is down", down)
		}
	}
}

func TestAFileThatWasOnlyCutAnewIsUnchangedButOneThatClaimsItsSumIsNot(t *testing.T) {
	store, half := coursetest.NewStore(), coursetest.Random(1, 3<<20)
	whole := slices.Concat(half, half)
	file := store.AddFile(whole, half, half)
	for isSame, earlier := range map[bool]manifest.Entry{true: store.AddFile(whole, whole[:2<<20], whole[2<<20:]), false: store.AddFile(whole, half, coursetest.Random(2, 3<<20))} {
		earlier.Name = "a"
		editions := []names.Edition{{Number: 1, Key: store.AddFolder("", earlier).Key}}
		if err := CheckUnchanged(t.Context(), store, editions, "a", file.Key); (err == nil) != isSame {
			t.Errorf("with the same bytes %t, it gives %v", isSame, err)
		}
	}
}

func TestARestrictedEditionIsNotTakenToLackAPath(t *testing.T) {
	store := coursetest.NewStore()
	root := store.AddFolder("", store.AddFolder(manifest.RestrictedFolder, store.AddSmallFile("0", "ciphertext"))).Key
	if versions := Versions(t.Context(), store, []client.Edition{{Key: root.String()}}, "marks.csv"); len(versions) != 1 || versions[0].Unread == nil {
		t.Errorf("its versions are %+v", versions)
	}
	if _, err := Alone(t.Context(), store, root, "marks.csv"); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("its takedown gives %v", err)
	}
}
