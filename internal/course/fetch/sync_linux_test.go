package fetch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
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
		for wasEmpty, wantPartial := range map[bool]int{false: len(sheets), true: 0} {
			synctest.Test(t, func(t *testing.T) {
				dest := t.TempDir()
				if !wasEmpty {
					os.WriteFile(filepath.Join(dest, "notes"), nil, 0o666)
				}
				count := func(pattern string) int {
					found, _ := filepath.Glob(filepath.Join(dest, pattern))
					return len(found)
				}
				var atSyncs [][2]int
				syncDisk = func(*os.File) error {
					atSyncs = append(atSyncs, [2]int{count("sheet*"), count("*.part")})
					return outcome
				}
				want := [][2]int{{0, wantPartial}}
				if wasEmpty && outcome == nil {
					want = append(want, [2]int{len(sheets), 0})
				}
				_, err := Key(t.Context(), course.NewLibrary(store), store.AddFolder("", sheets...).Key, "", dest, silent{}, Options{})
				if !errors.Is(err, outcome) || !slices.Equal(atSyncs, want) || count("sheet*") != wantNamed {
					t.Errorf("named and partial at each sync: %v; %d have their names: %v", atSyncs, count("sheet*"), err)
				}
			})
		}
	}
}

func TestWhatTheUserSavesDuringAFetchIsKept(t *testing.T) {
	store, dest := coursetest.NewStore(), t.TempDir()
	save := sync.OnceValue(func() error { return os.WriteFile(filepath.Join(dest, "sheet"), []byte("mine"), 0o666) })
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(*os.File) error { return save() }
	_, err := Key(t.Context(), course.NewLibrary(store), store.AddFolder("", store.AddSmallFile("sheet", "theirs")).Key, "", dest, silent{}, Options{})
	fetched, _ := os.ReadFile(filepath.Join(dest, "sheet"))
	kept, _ := os.ReadFile(filepath.Join(dest, "sheet.~1~"))
	if all, _ := os.ReadDir(dest); err != nil || string(fetched) != "theirs" || string(kept) != "mine" || len(all) != 2 {
		t.Errorf("fetched %q and kept %q, in %v: %v", fetched, kept, all, err)
	}
}
