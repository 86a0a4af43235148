package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/outage"
)

func TestADrainWaitsForFilesThatCannotBeReadJustNow(t *testing.T) {
	f, data := newFleet(t).grow(5), randomBlob(100)
	leaver := f.node(f.put(f.nodes[0], data).Holders[0])
	mem := leaver.config.Disk.(*vfs.Mem)
	mem.Inject(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && strings.HasPrefix(name, "store/") {
			return syscall.EIO
		}
		return nil
	})
	if _, err := leaver.Local(context.Background(), blob.KeyOf(data)); err == nil {
		t.Fatal("the disk was to fail")
	}
	leaver.Drain()
	f.eventually(func() (err error) {
		leaver.loop.enter(func(peer.Time) {
			err = demand(leaver.core.Storage.Inventory.Len() == 0 && leaver.core.Storage.Released(), "it has not handed its keys over")
		})
		return err
	})
	if status := leaver.Status(); status.Drained || !troubled(leaver, "unreadable") {
		t.Errorf("with a file set aside: drained %t, troubles %v", status.Drained, status.Troubles)
	}
	mem.Inject(nil)
	f.eventually(func() error {
		return demand(leaver.Status().Drained, "the drain does not end once the disk has recovered")
	})
}

// All of a blob's holders keep their stores on one volume, which is taken away.
func TestADrainWaitsForFilesWhoseVolumeIsAway(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"while it runs": false, "as it starts": true} {
		t.Run(name, func(t *testing.T) {
			f, data := newFleet(t).grow(4), randomBlob(100)
			key := blob.KeyOf(data)
			leaver := f.node(f.put(f.nodes[0], data).Holders[0])
			f.awaitCopies(data, 4)
			file := "store/" + disk.CopyName(key, 100)
			var holders []*Node
			for _, n := range f.nodes {
				if n.config.Disk.Rename(file, "away") == nil && n != leaver {
					holders = append(holders, n)
				}
			}
			if restart {
				f.eventually(func() (err error) {
					leaver.loop.enter(func(peer.Time) {
						err = demand(len(leaver.core.Storage.Inventory.Others(key)) > 0, "its log lacks the copy")
					})
					return err
				})
				leaver.Close()
				f.nodes = holders
				leaver = f.restart(leaver.config)
			} else if _, err := leaver.Local(t.Context(), key); err == nil {
				t.Fatal("the file was to be gone")
			}
			leaver.Drain()
			f.eventually(func() (err error) {
				leaver.loop.enter(func(peer.Time) {
					err = demand(leaver.core.Storage.Inventory.Len() == 0 && leaver.core.Storage.Released(), "it has not handed its keys over")
				})
				return err
			})
			if status := leaver.Status(); status.Drained || !troubled(leaver, "vanished") {
				t.Errorf("with the last copies out of sight: drained %t, troubles %v", status.Drained, status.Troubles)
			}
			for _, n := range holders {
				n.config.Disk.Rename("away", file)
			}
			f.eventually(func() error {
				return demand(leaver.Status().Drained, "the drain does not end once the others have their copies back")
			})
		})
	}
}

func TestANodeThatMayNotHandOverItsCopiesRefusesToDrain(t *testing.T) {
	f := newFleet(t).grow(3)
	f.put(f.nodes[0], randomBlob(100))
	config := f.cutPower(f.nodes[2])
	config.Credential = f.issuer.Issue(member.Terms{Campus: "campus-2"})
	if err := f.restart(config).Drain(); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("got %v", err)
	}
}

func TestADrainWaitsForOneFileOfSeveralThatWentTwoStartsAgo(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	key, n := blob.KeyOf(data), f.nodes[0]
	for _, data := range [][]byte{data, randomBlob(100), randomBlob(100)} {
		f.put(n, data)
	}
	f.eventually(func() (err error) {
		n.loop.enter(func(peer.Time) { err = demand(len(n.core.Storage.Inventory.Others(key)) > 0, "its log lacks the copy") })
		return err
	})
	n.journal.Journal.Sync()
	config := f.cutPower(n)
	for len(f.nodes) > 0 {
		f.cutPower(f.nodes[0])
	}
	config.Disk.Remove("store/" + disk.CopyName(key, 100))
	config.Disk.SyncDir("store")
	n = f.restart(config)
	n.config.Disk.Remove(journalFile) // which has it rewritten
	n.config.Disk.SyncDir(".")
	f.awaitRecordOf(n, journalFile, key)
	if n = f.restart(f.cutPower(n)); !slices.Contains(n.folder.store.Vanished(), key) {
		t.Error("a drain would not wait for it")
	}
}

func TestADrainHandsOverAFileThatWasJustPutIntoTheStore(t *testing.T) {
	f, data := newFleet(t).grow(4), randomBlob(100)
	f.put(f.nodes[0], randomBlob(100))
	leaver := f.nodes[3]
	leaver.Drain()
	drained := func() error { return demand(leaver.Status().Drained, "the drain does not end") }
	f.eventually(drained)
	vfs.WriteFile(leaver.config.Disk, "store/"+disk.CopyName(blob.KeyOf(data), 100), data)
	if f.eventually(drained); f.copies(data) < 3 {
		t.Errorf("it is drained, and the blob has %d copies", f.copies(data))
	}
}

func TestADrainWaitsForLastCopiesThatAreAwayWithTheJournal(t *testing.T) {
	f, data := newLoneFleet(t).grow(4), randomBlob(100)
	f.put(f.nodes[0], data)
	f.awaitCopies(data, 4)
	config := f.cutPower(f.nodes[3])
	for _, n := range f.nodes {
		n.config.Disk.Remove("store/" + disk.CopyName(blob.KeyOf(data), 100))
	}
	config.Disk = vfs.NewMem(1 << 40) // the bare mount point
	leaver := f.restart(config)
	f.grow(4)
	leaver.Drain()
	f.eventually(func() error {
		return demand(leaver.Status().Drained || troubled(leaver, "vanished"), "the drain says nothing")
	})
	if leaver.Status().Drained {
		t.Error("it is drained, with the last copy on its disk")
	}
}

func obstacleToWiping(n *Node) outage.Obstacle {
	found := make(chan outage.Obstacle, 1)
	n.loop.enter(func(now peer.Time) { n.judgeFiles(now, func(_ peer.Time, o outage.Obstacle) { found <- o }) })
	return <-found
}

func TestMachinesThatCameBackEmptyMayBeWipedOnlyOnceWhatTheyHeldIsSafe(t *testing.T) {
	f, data := newFleet(t).grow(9), randomBlob(100)
	key := blob.KeyOf(data)
	id := f.put(f.nodes[0], data).Holders[0]
	f.awaitCopies(data, 4)
	for _, n := range f.nodes {
		f.awaitRecordOf(n, journalFile, key)
	}
	for _, n := range f.nodes {
		n.config.Disk.Remove("store/" + disk.CopyName(key, 100))
	}
	f.copies(data) // so that each misses its own
	config := f.cutPower(f.node(id))
	config.Disk = vfs.NewMem(1 << 40)
	f.must(f.restart(config).Close())
	f.nodes = f.nodes[:8]
	leaver := f.restart(config)
	var obstacle outage.Obstacle
	f.grow(9).eventually(func() error {
		obstacle = obstacleToWiping(leaver)
		return demand(obstacle != outage.Unsettled, "it does not learn what it held")
	})
	if obstacle != outage.Vanished {
		t.Fatalf("the obstacle is %d", obstacle)
	}
	f.put(f.nodes[0], data)
	f.eventually(func() error { return demand(obstacleToWiping(leaver) == outage.NoObstacle, "it still objects") })
}

func TestVanishedCopiesShowWithoutADrainUntilTheyAreAccountedFor(t *testing.T) {
	f := newFleet(t).grow(3)
	n := f.nodes[0]
	if n.folder.store.SetVanished(blob.KeyOf([]byte("of a put that was refused")), true); !troubled(n, "vanished") {
		t.Error("it does not say so")
	}
	f.eventually(func() error { return demand(!troubled(n, "vanished"), "it still says so") })
}

func TestANewLabIsNotHeldBackByBlobsThatWereLostBeforeItCame(t *testing.T) {
	f := newFleet(t).grow(3)
	for range 3 {
		data := randomBlob(100)
		f.put(f.nodes[0], data)
		for _, n := range f.nodes {
			n.config.Disk.Remove("store/" + disk.CopyName(blob.KeyOf(data), 100))
		}
		f.copies(data) // so that each misses its own
	}
	config := f.config()
	config.MountsFile = t.TempDir() + "/mounts"
	for _, want := range []outage.Obstacle{outage.NoObstacle, outage.Vanished} { // the second time it has come back empty
		config.Disk = vfs.NewMem(1 << 40)
		leaver := f.start(config)
		var obstacle outage.Obstacle
		f.grow(4).eventually(func() error {
			obstacle = obstacleToWiping(leaver)
			return demand(obstacle != outage.Unsettled && obstacle != outage.Reading, "it does not learn what it held")
		})
		if obstacle != want {
			t.Fatalf("the obstacle is %d, not %d", obstacle, want)
		}
		config.Listen = leaver.sockets.main.Addr()
		f.must(leaver.Close())
		f.nodes = f.nodes[:3]
	}
}

func TestANodeSaysSoWhileItMayNotReadFilesOfItsStore(t *testing.T) {
	f, data := newFleet(t).grow(3), randomBlob(100)
	n := f.node(f.put(f.nodes[0], data).Holders[0])
	mem := n.config.Disk.(*vfs.Mem)
	mem.Inject(func(op vfs.Op, name string) error {
		if op == "open" && name == "store/"+disk.CopyName(blob.KeyOf(data), 100) {
			return syscall.EACCES
		}
		return nil
	})
	f.eventually(func() error {
		_, _ = n.Local(context.Background(), blob.KeyOf(data))
		return demand(troubled(n, "denied"), "it says nothing")
	})
	mem.Inject(nil)
	f.eventually(func() error { return demand(!troubled(n, "denied"), "it still complains") })
}
