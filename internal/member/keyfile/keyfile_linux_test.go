package keyfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"driftwood/internal/host/sticktest"
)

func TestASecretIsCreatedOnceOnExFAT(t *testing.T) {
	stick := sticktest.Mount(t)
	path := filepath.Join(stick, "secret")
	first, second := Create(path, []byte("first")), Create(path, []byte("second"))
	got, _ := os.ReadFile(path)
	left, _ := os.ReadDir(stick)
	if first != nil || !errors.Is(second, fs.ErrExist) || string(got) != "first" || len(left) != 1 {
		t.Errorf("%v and %v left %q in %v", first, second, got, left)
	}
}
