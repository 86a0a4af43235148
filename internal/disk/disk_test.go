package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

func TestOneProcessToAFolder(t *testing.T) {
	fsys, _ := vfs.OS(t.TempDir())
	first, err := Claim(fsys)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Claim(fsys); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a second claim: %v", err)
	}
	first.Close()
	again, err := Claim(fsys)
	if err != nil {
		t.Fatalf("after the first has ended: %v", err)
	}
	again.Close()
}

func TestANewerFormatIsRefusedUntouched(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, formatFile), []byte("driftwood data format 2\n"), 0o600)
	fsys, _ := vfs.OS(dir)
	_, err := Claim(fsys)
	if entries, _ := os.ReadDir(dir); !errors.Is(err, ErrNewerFormat) || len(entries) != 1 {
		t.Errorf("Claim = %v, leaving %v", err, entries)
	}
}

func TestADamagedFormatFileDoesNotStopAStart(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte("drift\xffood"))
	if _, err := Claim(mem); err != nil {
		t.Error(err)
	}
}

func TestNoFlippedBitPassesForANewerFormat(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte("driftwood data format 1\n")) // as v0.1.0 wrote it
	claim := func() []byte {
		lock, err := Claim(mem)
		if err != nil {
			t.Fatal(err)
		}
		lock.Close()
		text, _ := vfs.ReadFile(mem, formatFile, blockSize)
		return text
	}
	sound := string(claim())
	for bit := range 8 * len(sound) {
		damaged := []byte(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		vfs.WriteFile(mem, formatFile, damaged)
		if got := string(claim()); got != sound {
			t.Fatalf("%q was mended to %q", damaged, got)
		}
	}
	vfs.WriteFile(mem, formatFile, []byte(strings.ReplaceAll(sound, "1", "3")))
	if _, err := Claim(mem); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("a newer format: %v", err)
	}
}

func FuzzParseCopyName(f *testing.F) {
	f.Add(CopyName(blob.KeyOf(nil), 12))
	f.Add(blob.KeyOf(nil).String() + ".+12")
	f.Fuzz(func(t *testing.T, name string) {
		if key, size, ok := ParseCopyName(name); ok && CopyName(key, size) != name {
			t.Errorf("%q was taken for %q", name, CopyName(key, size))
		}
	})
}
