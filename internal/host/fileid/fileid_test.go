package fileid

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsToldFromItsCopy(t *testing.T) {
	path, twin := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "file")
	identify := func(errs ...error) ID {
		id, err := At(path)
		if err := errors.Join(append(errs, err)...); err != nil {
			t.Fatal(err)
		}
		return id
	}
	original := identify(os.WriteFile(path, []byte("text"), 0o600))
	if again := identify(); again != original {
		t.Errorf("one file is %q and %q", original, again)
	}
	if identify(os.WriteFile(twin, []byte("text"), 0o600), os.Rename(twin, path)) == original {
		t.Error("a copy passes for the file")
	}
}
