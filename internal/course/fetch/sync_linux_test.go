package fetch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"driftwood/internal/course"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

func TestSmallFilesGetTheirNamesOnlyAfterTheSyncThatTheyShare(t *testing.T) {
	probe, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if _, ok := diskOf(probe); !ok {
		t.Skip("this disk has each file synced by itself")
	}
	store := coursetest.NewStore()
	var sheets []manifest.Entry
	for i := range 100 {
		sheets = append(sheets, store.AddSmallFile(fmt.Sprintf("sheet%03d", i), fmt.Sprint(i)))
	}
	defer func(real func(*os.File) error) { syncDisk = real }(syncDisk)
	for outcome, wantNamed := range map[error]int{nil: len(sheets), syscall.EIO: 0} {
		synctest.Test(t, func(t *testing.T) {
			dest, syncs := t.TempDir(), 0
			count := func(pattern string) int {
				found, _ := filepath.Glob(filepath.Join(dest, pattern))
				return len(found)
			}
			syncDisk = func(*os.File) error {
				if syncs++; count("sheet*") > 0 || count("*.part") != len(sheets) {
					t.Errorf("at the sync %d have their names, and %d wait", count("sheet*"), count("*.part"))
				}
				return outcome
			}
			_, err := Key(t.Context(), course.NewLibrary(store), store.AddFolder("", sheets...).Key, "", dest, silent{}, Options{})
			if !errors.Is(err, outcome) || syncs != 1 || count("sheet*") != wantNamed {
				t.Errorf("after %d syncs %d have their names: %v", syncs, count("sheet*"), err)
			}
		})
	}
}
