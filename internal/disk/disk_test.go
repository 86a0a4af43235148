package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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

func TestAnotherFormatIsRefusedUntouched(t *testing.T) {
	for version, want := range map[int]error{oldestFormat - 1: ErrOlderFormat, Format + 1: ErrNewerFormat} {
		dir, text := t.TempDir(), strings.Repeat(fmt.Sprintf("driftwood data format %d\n", version), 2)
		os.WriteFile(filepath.Join(dir, formatFile), []byte(text), 0o600)
		fsys, _ := vfs.OS(dir)
		_, err := Claim(fsys)
		after, _ := os.ReadFile(filepath.Join(dir, formatFile))
		if entries, _ := os.ReadDir(dir); !errors.Is(err, want) || len(entries) != 1 || string(after) != text {
			t.Errorf("Claim = %v, leaving %v and %q", err, entries, after)
		}
	}
}

func TestADamagedFormatFileDoesNotStopAStart(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte("drift\xffood"))
	if _, err := Claim(mem); err != nil {
		t.Error(err)
	}
}

func TestNoFlippedBitPassesForAnotherFormat(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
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

func TestTheFormatBeforeIsTakenOverForGood(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte(strings.Repeat("driftwood data format 2\n", 2)))
	_, err := Claim(mem)
	if text, _ := vfs.ReadFile(mem, formatFile, blockSize); err != nil || formatOf(string(text)) != Format {
		t.Errorf("Claim = %v, leaving %q", err, text)
	}
}

func TestAFullDiskIsTakenOver(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte(strings.Repeat("driftwood data format 3\n", 2)))
	mem.Inject(func(_ vfs.Op, name string) error {
		if strings.HasSuffix(name, vfs.TempSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := Claim(mem)
	if text, _ := vfs.ReadFile(mem, formatFile, blockSize); err != nil || formatOf(string(text)) != Format {
		t.Errorf("Claim = %v, leaving %q", err, text)
	}
}

// A program of format 5 takes a history that names its founding for damage, and writes the journal anew without it.
func TestAFolderOfFormat5IsMarkedSoThatItsProgramRefusesIt(t *testing.T) {
	mem := vfs.NewMem(1 << 20)
	vfs.WriteFile(mem, formatFile, []byte(strings.Repeat("driftwood data format 5\n", 2)))
	_, err := Claim(mem)
	if text, _ := vfs.ReadFile(mem, formatFile, blockSize); err != nil || formatOf(string(text)) <= 5 || strings.Contains(string(text), "5") {
		t.Errorf("Claim = %v, leaving %q", err, text)
	}
}

// A program of an earlier format would drop the records that it does not know: tags in format 6, and wants in format 7.
func TestAnUpgradeFromFormat6Or7SurvivesAPowerCutAtEveryStep(t *testing.T) {
	upgradeAmidPowerCuts(t, 6)
	upgradeAmidPowerCuts(t, 7)
}

func upgradeAmidPowerCuts(t *testing.T, from int) {
	for steps, done := 0, false; !done; steps++ {
		mem := vfs.NewMem(1 << 20)
		vfs.WriteFile(mem, formatFile, []byte(strings.Repeat(fmt.Sprintln("driftwood data format", from), 2)))
		left := steps
		mem.Inject(func(vfs.Op, string) error {
			if left--; left < 0 {
				return syscall.ENODEV
			}
			return nil
		})
		_, err := Claim(mem)
		done = left >= 0

		mem = mem.Crash(nil)
		text, _ := vfs.ReadFile(mem, formatFile, blockSize)
		if got := formatOf(string(text)); got != 8 && (done || got != from) {
			t.Fatalf("after %d steps Claim = %v, and a power cut leaves %q", steps, err, text)
		}
		if _, err := Claim(mem); err != nil {
			t.Fatalf("after %d steps the next start fails: %v", steps, err)
		}
	}
}
