package fetch

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
)

type silent struct{}

func (silent) Begin(int64)           {}
func (silent) Advance(int64, bool)   {}
func (silent) Notify(Notice, string) {}

func TestAFileIsSyncedBeforeItGetsItsNameAndItsFolderAfter(t *testing.T) {
	store, dest := coursetest.NewStore(), filepath.Join(t.TempDir(), "exam")
	var named []bool
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(*os.File) error {
		_, err := os.Stat(dest)
		named = append(named, err == nil)
		return nil
	}
	want := []bool{false, true}
	if runtime.GOOS == "windows" {
		want = want[:1]
	}
	if _, err := Key(t.Context(), course.NewLibrary(store), store.Add([]byte("exam")), "", dest, silent{}, Options{}); err != nil || !slices.Equal(named, want) {
		t.Errorf("at each sync it had its name: %v, %v", named, err)
	}
}
