package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestARunFolderThatCannotBeUsedStopsNoNode(t *testing.T) {
	f := newFleet(t)
	config := f.config()
	config.RunDir = filepath.Join(t.TempDir(), "a file")
	if err := os.WriteFile(config.RunDir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	n := f.start(config)
	f.grow(3).put(n, randomBlob(10))
	f.eventually(func() error {
		if status := n.Status(); !slices.Contains(status.Troubles, "run-folder") {
			return fmt.Errorf("its warnings are %q", status.Warnings)
		}
		return nil
	})
}

func TestANoteProvesARestartOnlyOnTheFilesThatItsProcessLeft(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"untouched": "restart", "copied": "reboot", "another run folder": "reboot", "no run folder": "reboot"} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			n := f.thirdOnARealDisk()
			f.must(n.Close())
			switch dir, other := n.config.DataDir, n.config; name {
			case "copied":
				f.must(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
			case "another run folder", "no run folder":
				if other.RunDir = ""; name == "another run folder" {
					other.RunDir = t.TempDir()
				}
				journal, _ := os.ReadFile(dir + "/journal")
				mark, _ := os.ReadFile(dir + "/journal.synced")
				f.must(f.start(other).Close(), os.WriteFile(dir+"/journal", journal, 0), os.WriteFile(dir+"/journal.synced", mark, 0))
			}
			if got := f.start(n.config).Status().Start; got != want {
				t.Errorf("the start is a %s", got)
			}
		})
	}
}

func TestAJournalWithoutItsMarkIsDamagedUnlessTheNoteProvesIt(t *testing.T) {
	f := newFleet(t)
	n := f.thirdOnARealDisk()
	config, disk := n.config, diskOf(n)
	for _, step := range []struct{ losesMark, reboots, damaged bool }{{true, false, false}, {false, true, false}, {true, true, true}} {
		if f.must(n.Close()); step.losesMark {
			f.must(os.Truncate(config.DataDir+"/journal.synced", 0))
		}
		if step.reboots {
			config.RunDir = t.TempDir()
		}
		if n = f.start(config); (diskOf(n) != disk) != step.damaged {
			t.Fatalf("want %+v", step)
		}
	}
}
