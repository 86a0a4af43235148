package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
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

// A note that can be neither written nor erased would pass a rollback of the data folder off as a restart.
func TestANodeWhoseRunFolderHangsServesButVouchesForNoSyncUntilItIsBack(t *testing.T) {
	f, data := newFleet(t), randomBlob(10)
	n := f.thirdOnARealDisk()
	f.put(n, data)
	anchor, err := vfs.Identify(n.Disk(), runFile)
	f.must(err)
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	n.loop.enter(func(peer.Time) {
		n.run.diskless = false
		if n.run.use(func() error { <-released; return nil }) == nil || n.run.Write(n.run.last) == nil {
			t.Error("it has not given up")
		}
	})
	(&housekeeper{Node: n}).mendRun()
	n.loop.enter(func(peer.Time) {
		if n.run.Write(n.run.last) == nil || n.run.anchor != anchor {
			t.Error("it goes on beside its old note")
		}
	})
	f.get(n, data)

	release()
	f.putAndRecord(n, randomBlob(10))
	f.must(n.Close())
	if start := f.start(n.config).Status().Start; start != "restart" {
		t.Error("once the folder is back, the start is a", start)
	}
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
