package shelf

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/cache"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/store"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/wal"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/bulk"
	"driftwood/internal/transport/pull"
)

var (
	body = []byte("a blob's body")
	key  = blob.KeyOf(body)
)

// bench plays the network and the layers. What the shelf has for the layers waits until the test lets it in.
type bench struct {
	*Shelf
	disk       *vfs.Mem
	sends      []byte // nil: never a byte
	waiting    chan func(peer.Time)
	lost, back int
}

func onBench(t *testing.T, test func(*testing.T, *bench)) {
	synctest.Test(t, func(t *testing.T) {
		b, roomy := &bench{disk: vfs.NewMem(1 << 30), sends: body, waiting: make(chan func(peer.Time), 10)}, disk.Limits{Size: 1 << 20}
		config := Config{
			Self: 1, Transport: b, Log: slog.New(slog.DiscardHandler),
			Enter: func(call func(peer.Time)) { b.waiting <- call },
			Changed: func(_ peer.Time, _ blob.Key, kept bool) {
				if kept {
					b.back++
				} else {
					b.lost++
				}
			},
		}
		config.Spool, _ = spool.Open(b.disk, 1<<20, roomy)
		config.Store, _ = store.Open(b.disk, config.Spool, roomy)
		config.Cache, _ = cache.Open(b.disk, config.Spool, roomy)
		b.Shelf = New(config)
		defer b.Close()
		test(t, b)
	})
}

func (b *bench) Busy() bool    { return false }
func (b *bench) Engaged() bool { return false }

func (b *bench) Grant(blob.Key, int64, peer.Identity) []byte { return nil }

func (b *bench) Fetch(ctx context.Context, _ bulk.Request, w io.Writer) (bulk.Report, error) {
	if b.sends == nil {
		<-ctx.Done()
		return bulk.Report{}, ctx.Err()
	}
	for _, piece := range blob.Pieces(b.sends) {
		_, err := w.Write(piece)
		if errors.Is(err, blob.ErrWrongPiece) {
			return bulk.Report{Shares: []bulk.Share{{Share: pull.Share{Fault: pull.Lied}}}}, bulk.ErrStalled
		} else if err != nil {
			return bulk.Report{}, err
		}
	}
	return bulk.Report{}, nil
}

func (b *bench) Enclose(int64) bool { return true }

func (b *bench) Relay(blob.Key, int64) bulk.Relay { return unread{} }

type unread struct{}

func (unread) Grant(peer.Identity) []byte { return nil }
func (unread) Grow(int)                   {}
func (unread) Abandon()                   {}

func (b *bench) letIn() {
	synctest.Wait()
	for len(b.waiting) > 0 {
		(<-b.waiting)(0)
	}
}

var errUnfinished = errors.New("not done yet")

func (b *bench) fetch(purpose env.Purpose) (env.Transfer, *error) {
	outcome := errUnfinished
	source := env.Source{Contact: peer.Contact{ID: 2}}
	return b.Shelf.Fetch(key, int64(len(body)), purpose, source, func(_ peer.Time, f env.Fetched) { outcome = f.Err }), &outcome
}

func (b *bench) mustStore(t *testing.T) {
	_, outcome := b.fetch(env.ForPut)
	if b.letIn(); *outcome != nil {
		t.Fatal(*outcome)
	}
}

func TestNoSuccessIsReportedForACopyDeletedMeanwhile(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		_, outcome := b.fetch(env.ForPut)
		synctest.Wait()
		sound := true
		b.Check(key, func(_ peer.Time, s bool) { sound = s })
		synctest.Wait()
		b.Delete(key)
		if b.letIn(); *outcome == nil || sound {
			t.Errorf("the fetch gave %v, and the check %v", *outcome, sound)
		}
	})
}

func TestAFetchAfterADeleteLeavesACopy(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		for range 200 {
			b.Delete(key)
			if _, offered := b.Offer(key, peer.Identity{}); offered {
				t.Fatal("a deleted copy was offered")
			}
			if b.mustStore(t); b.Store.Check(key) != nil {
				t.Fatal("the delete overtook the fetch")
			}
		}
	})
}

func TestALossIsReportedUnlessTheCopyIsBackAlready(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		rot := func() { b.disk.Flip("store/"+disk.CopyName(key, int64(len(body))), 0) }
		b.mustStore(t)
		rot()
		if b.mustStore(t); b.lost != 0 || b.Store.Check(key) != nil {
			t.Errorf("a put over a bad copy: %d losses, and the check gives %v", b.lost, b.Store.Check(key))
		}
		rot()
		b.Open(t.Context(), key)
		if b.letIn(); b.lost != 1 {
			t.Errorf("a read of a bad copy: %d losses", b.lost)
		}
	})
}

func TestFailuresAreBlamedOnTheRightSideAndLeaveNothing(t *testing.T) {
	for _, c := range []struct {
		harm    func(*bench)
		purpose env.Purpose
		want    error
	}{
		{func(b *bench) { b.sends = []byte("another body!") }, env.ForClient, env.ErrWrongBytes},
		{func(b *bench) { b.sends = []byte("another body!") }, env.ForSpareCopy, env.ErrWrongBytes},
		{func(b *bench) { b.sends = []byte("a body that is too long") }, env.ForPut, env.ErrWrongBytes},
		{func(b *bench) { b.disk.Inject(vfs.FailEvery(vfs.OpWrite)) }, env.ForPut, env.ErrNoRoom},
		{func(b *bench) { b.disk.Inject(vfs.FailEvery(vfs.OpSync)) }, env.ForPut, env.ErrNoRoom},
		{func(b *bench) { b.sends = nil }, env.ForClient, context.Canceled},
	} {
		onBench(t, func(t *testing.T, b *bench) {
			c.harm(b)
			transfer, outcome := b.fetch(c.purpose)
			synctest.Wait()
			transfer.Cancel()
			time.Sleep(env.Linger)
			b.letIn()
			memory, _ := b.Spool.InUse()
			_, stored := b.Store.Usage()
			if _, offered := b.Offer(key, peer.Identity{}); !errors.Is(*outcome, c.want) || offered || memory+stored != 0 {
				t.Errorf("got %v, want %v; offered: %v; %d bytes held", *outcome, c.want, offered, memory+stored)
			}
		})
	}
}

// gatedDisk holds each Open back until the gate is closed.
type gatedDisk struct {
	vfs.FS
	gate  chan struct{}
	opens atomic.Int32
}

func (d *gatedDisk) Open(name string) (vfs.File, error) {
	d.opens.Add(1)
	<-d.gate
	return d.FS.Open(name)
}

func TestACrowdThatComesAtOnceCostsOneRead(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const crowd = 100
		b.mustStore(t)
		slow := &gatedDisk{FS: b.disk, gate: make(chan struct{})}
		b.Store, _ = store.Open(slow, b.Spool, disk.Limits{Size: 1 << 20})
		handles := make(chan *Handle, crowd)
		for range crowd {
			go func() {
				handle, _ := b.Open(t.Context(), key)
				handles <- handle
			}()
		}
		synctest.Wait()
		close(slow.gate)
		for range crowd {
			defer (<-handles).Close()
		}
		if reads := slow.opens.Load(); reads != 1 {
			t.Errorf("%d reads", reads)
		}
	})
}

func (b *bench) audit() {
	time.Sleep(leastAuditGap)
	b.Audit()
	b.letIn()
}

func TestAPassingErrorDropsNoCopy(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.mustStore(t)
		copies := inventory.New(b.Shelf, wal.New(nil))
		copies.Add(key)
		b.disk.Inject(func(vfs.Op, string) error { return syscall.EMFILE })
		copies.Check(key, func(peer.Time, bool) {})
		if b.audit(); !copies.Has(key) || b.lost > 0 {
			t.Error("the copy was dropped")
		}
	})
}

func TestACopyThatCannotBeReadCountsAgainOnceItCan(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.mustStore(t)
		b.disk.Inject(vfs.FailEvery(vfs.OpRead))
		b.Open(t.Context(), key)
		if b.audit(); b.lost != 1 || b.back != 0 {
			t.Errorf("while it cannot be read: %d lost, %d back", b.lost, b.back)
		}
		b.disk.Inject(nil)
		if b.audit(); b.back != 1 || b.Store.Check(key) != nil {
			t.Errorf("afterwards: %d back, and the check gives %v", b.back, b.Store.Check(key))
		}
	})
}

func TestASweptStoreIsNoticed(t *testing.T) {
	for name, read := range map[string]bool{"at once if a copy is read": true, "in time if none is": false} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				const copies = 5
				var last blob.Key
				for i := range byte(copies) {
					last = blob.KeyOf([]byte{i})
					w, _ := b.Store.Create(last, 1)
					w.Write([]byte{i})
					w.Commit()
				}
				b.audit()
				b.disk.List("store", func(name string) { b.disk.Remove("store/" + name) })
				if read {
					b.Open(t.Context(), last)
				} else {
					time.Sleep(leastAuditGap)
				}
				b.Audit()
				b.letIn()
				if left, _ := b.Store.Usage(); b.lost != copies || left != 0 {
					t.Errorf("%d of %d were reported lost, and %d are still counted", b.lost, copies, left)
				}
			})
		})
	}
}

func TestAStoreThatRefusesACopySaysSoUntilItIsMended(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.disk.Inject(vfs.FailEvery(vfs.OpWrite))
		b.fetch(env.ForSpareCopy)
		b.letIn()
		if b.MeasureSpace(); b.Writable() {
			t.Error("it is writable while it fails")
		}
		b.disk.Inject(nil)
		if b.MeasureSpace(); !b.Writable() {
			t.Error("it is not writable afterwards")
		}
	})
}

func TestARepairIsGivenUpOnlyWhenItsTransferStalls(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.sends = nil // and the transport finds no fault
		_, outcome := b.fetch(env.ForSpareCopy)
		time.Sleep(time.Hour)
		if b.letIn(); *outcome != errUnfinished {
			t.Errorf("it ended with %v", *outcome)
		}
	})
}

// The reader has given up by the time that the body is ready, and asks again a little later.
func TestALargeBodyThatWasSlowToOpenIsReadyForTheNextTry(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		large := make([]byte, 9<<20)
		roomy := disk.Limits{Size: 1 << 30}
		b.Store, _ = store.Open(b.disk, b.Spool, roomy)
		w, _ := b.Store.Create(blob.KeyOf(large), int64(len(large)))
		if w.Write(large); w.Commit() != nil {
			t.Fatal("it cannot be stored")
		}
		defer b.disk.Hang(func(vfs.Op) bool { time.Sleep(100 * time.Millisecond); return false })()
		for try := range 2 {
			began := time.Now()
			body, _, err := b.Upload(t.Context(), blob.KeyOf(large), traffic.Client)
			if err != nil {
				t.Fatal(err)
			}
			if slow := time.Since(began) > time.Second; slow != (try == 0) {
				t.Errorf("try %d took %v", try, time.Since(began))
			}
			body.Close()
			time.Sleep(30 * time.Second)
		}
		if time.Sleep(5 * time.Minute); b.InHand(blob.KeyOf(large)) != nil {
			t.Error("it stays in hand for ever")
		}
	})
}

func TestATakedownErasesAFileThatIsSetAside(t *testing.T) {
	name := "store/" + disk.CopyName(key, int64(len(body)))
	for when, play := range map[string]func(*testing.T, *bench){
		"before the order": func(t *testing.T, b *bench) {
			b.mustStore(t)
			b.disk.Inject(vfs.FailEvery(vfs.OpRead))
			if b.Store.Check(key); b.Store.Unreadable() != 1 {
				t.Fatal("the file was to be set aside")
			}
			b.Ban(key)
			b.letIn()
		},
		"after a deletion that failed": func(t *testing.T, b *bench) {
			b.mustStore(t)
			b.disk.Inject(vfs.FailEvery(vfs.OpRemove))
			b.Ban(key)
			b.Delete(key)
			b.letIn()
			b.disk.Inject(vfs.FailEvery(vfs.OpRead))
			b.audit()
		},
		"after it, as its volume returns": func(_ *testing.T, b *bench) {
			b.Ban(key)
			vfs.WriteFile(b.disk, name, body)
			b.disk.Inject(vfs.FailEvery(vfs.OpRead))
			b.audit()
		},
	} {
		t.Run(when, func(t *testing.T) {
			onBench(t, func(t *testing.T, b *bench) {
				play(t, b)
				b.disk.Inject(nil)
				if _, err := b.disk.Open(name); err == nil || !b.Store.Empty() {
					t.Errorf("the file is still there, or a drain waits for it: %v", err)
				}
			})
		})
	}
}

func TestManyCancelledGetsLeaveRoomForTheNext(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		const size = 1000
		b.sends = nil
		for i := range byte(100) {
			transfer := b.Shelf.Fetch(blob.Key{i}, size, env.ForClient, env.Source{Contact: peer.Contact{ID: 2}}, func(peer.Time, env.Fetched) {})
			if i == 0 {
				b.Offer(blob.Key{i}, peer.Identity{})
			}
			transfer.Cancel()
			b.letIn()
		}
		_, relayed := b.Holds(blob.Key{0})
		if memory, _ := b.Spool.InUse(); memory != (maxParked+1)*size || !relayed {
			t.Errorf("%d bytes linger, and the one that another node reads: %v", memory, relayed)
		}
	})
}
