package fetch

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"driftwood/internal/blob"
)

// Each job stands for a process of its own, which sets the user's file aside and puts the course's in its place.
func TestFetchesAtOnceLoseNoFileOfTheUsers(t *testing.T) {
	for range 500 {
		dir := t.TempDir()
		root, err := os.OpenRoot(dir)
		if err != nil || root.WriteFile("sheet", []byte("answers"), 0o666) != nil {
			t.Fatal("cannot make the folder:", err)
		}
		var fetches sync.WaitGroup
		for _, partial := range []string{"a", "b", "c", "d"} {
			fetches.Go(func() {
				j := newJob(t.Context(), nil, root, silent{})
				if root.WriteFile(partial, []byte("questions"), 0o666) == nil && j.keepUsersFile("sheet", blob.KeyOf([]byte("questions"))) == nil {
					root.Rename(partial, "sheet")
				}
			})
		}
		fetches.Wait()
		root.Close()
		aside, _ := filepath.Glob(filepath.Join(dir, "sheet.*"))
		if !slices.ContainsFunc(aside, func(path string) bool { text, _ := os.ReadFile(path); return string(text) == "answers" }) {
			t.Fatal("the answers are in none of", aside)
		}
	}
}
