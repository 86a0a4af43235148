package node

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/known"
	"driftwood/internal/member"
)

// The disk is mended only once every call has had its answer, so a call that waits for it never ends.
// The calls about courses are in package follows' TestEveryCallAboutCoursesIsAnsweredInTimeWhateverTheDiskDoes.
func TestANodeWhoseDiskFailsAnswersEveryCallAndRecovers(t *testing.T) {
	t.Parallel()
	isWrite := func(op vfs.Op) bool {
		return !slices.Contains([]vfs.Op{"open", vfs.OpRead, "size", "free", "close", "list"}, op)
	}
	for fault, c := range map[string]struct {
		strikes func(vfs.Op) bool
		with    error // or else it hangs
	}{
		"hangs":     {strikes: func(vfs.Op) bool { return true }},
		"frozen":    {strikes: isWrite},
		"fails":     {func(vfs.Op) bool { return true }, syscall.EIO},
		"read-only": {isWrite, syscall.EROFS},
		"full":      {func(op vfs.Op) bool { return op == vfs.OpWrite }, syscall.ENOSPC},
	} {
		t.Run(fault, func(t *testing.T) {
			f, held := newFleet(t).grow(4), randomBlob(100)
			sick := f.nodes[1]
			f.put(f.nodes[0], held)
			f.awaitCopies(held, 4)
			mend := harm(sick.config.Disk.(*vfs.Mem), c.strikes, c.with)
			defer mend()

			f.answered(f.everyCall(sick, blob.KeyOf(held))...)
			fresh := randomBlob(100)
			f.put(f.nodes[0], fresh)
			f.eventually(func() error { return demand(troubled(sick, "disk"), "it reports no trouble") })
			f.answered(f.everyCall(sick, blob.KeyOf(held))...)
			f.get(sick, held)
			f.get(sick, fresh)

			mend()
			f.eventually(func() error { return demand(!troubled(sick, "disk") && sick.Status().Voting, "it has not recovered") })
			later := randomBlob(100)
			f.put(sick, later)
			f.awaitCopies(later, 4)
		})
	}
}

func TestANodeStartsOnAFrozenDisk(t *testing.T) {
	known.Issue(t, "it waits for the disk")
	f := newFleet(t).grow(1)
	config := f.cutPower(f.nodes[0])
	thaw := config.Disk.(*vfs.Mem).Hang(func(op vfs.Op) bool { return op == "create" })
	var isThawed atomic.Bool
	defer time.AfterFunc(3*vfs.Patience, func() { isThawed.Store(true); thaw() }).Stop()
	defer thaw()
	if f.start(config); isThawed.Load() {
		t.Error("it waits for the disk")
	}
}

func harm(disk *vfs.Mem, strikes func(vfs.Op) bool, with error) (mend func()) {
	if with == nil {
		return disk.Hang(strikes)
	}
	disk.Inject(func(op vfs.Op, _ string) error {
		if strikes(op) {
			return with
		}
		return nil
	})
	return func() { disk.Inject(nil) }
}

// everyCall has those of a node that can reach its disk. A copy that cannot be read is no longer local.
func (f *fleet) everyCall(n *Node, held blob.Key) []func() error {
	ctx, label := context.Background(), blob.LabelFor("label")
	return []func() error{
		func() error { _, err := putOnce(n, randomBlob(100)); return err },
		func() error { _, err := n.PostNote(ctx, label, 1, randomBlob(10)); return err },
		func() error { return getOnce(n, held) },
		func() error {
			if body, err := n.Local(ctx, held); err == nil {
				return checkBody(body, held)
			}
			return nil
		},
		func() error { _, err := n.TakenDown(ctx, held); return err },
		func() error {
			return n.Submit(f.issuer.Order(member.TakedownOf(blob.KeyOf(randomBlob(10))), time.Now()).Marshal())
		},
		func() error { troubled(n, "disk"); return nil },
	}
}
