//go:build unix

package fetch_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/course/manifest"
)

func TestAPartialFileThatAnotherLoginPlantedIsNotResumed(t *testing.T) {
	for name, keepHold := range map[string]func(partial string) error{
		"as its owner": func(partial string) error { return os.Chown(partial, os.Geteuid()+1, -1) },
		"by a link":    func(partial string) error { return os.Link(partial, partial+".link") },
	} {
		t.Run(name, func(t *testing.T) {
			store, folder := coursetest.NewStore(), t.TempDir()
			file, dest := store.AddFile([]byte("ab"), []byte("a"), []byte("b")), filepath.Join(folder, "file")
			os.Chmod(folder, os.ModeSticky|0o777)
			partial := filepath.Join(folder, fmt.Sprintf("%s%.24s.part", manifest.ReservedPrefix, blob.KeyOf([]byte("file"))))
			planted, err := os.Create(partial)
			if err != nil {
				t.Fatal(err)
			}
			defer planted.Close()
			if err := keepHold(partial); err != nil {
				t.Skip(err)
			}
			if _, err := fetchKey(t, store, file.Key, "", dest); err != nil {
				t.Fatal(err)
			}
			planted.WriteString("xy")
			coursetest.Tree{"file": []byte("ab")}.Check(t, copyOf(t, dest))
		})
	}
}

func TestAWholeFileThatAnotherLoginPlantedIsReplaced(t *testing.T) {
	store, folder := coursetest.NewStore(), t.TempDir()
	file, dest := store.AddFile([]byte("ab"), []byte("a"), []byte("b")), filepath.Join(folder, "file")
	planted, err := os.Create(dest)
	if err != nil {
		t.Fatal(err)
	}
	defer planted.Close()
	planted.WriteString("ab")
	if err := errors.Join(os.Chmod(folder, os.ModeSticky|0o777), planted.Chown(os.Geteuid()+1, -1)); err != nil {
		t.Skip(err)
	}
	if _, err := fetchKey(t, store, file.Key, "", dest); err != nil {
		t.Fatal(err)
	}
	planted.WriteString("xy")
	coursetest.Tree{"file": []byte("ab")}.Check(t, copyOf(t, dest))
}
