package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

// slowDirectory makes durable only the names that were there when a sync began.
type slowDirectory struct {
	vfs.FS
	names, durable atomic.Int64
}

func (d *slowDirectory) SyncDir(string) error {
	covered := d.names.Load()
	time.Sleep(time.Millisecond)
	d.durable.Store(covered)
	return nil
}

func TestNoCopyRestsOnASyncThatBeganBeforeItsName(t *testing.T) {
	d := new(slowDirectory)
	shared := committer{fs: d}
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for range 20 {
				name := d.names.Add(1)
				if err := shared.syncDir(); err != nil || d.durable.Load() < name {
					t.Errorf("name %d is not durable: %v", name, err)
				}
			}
		})
	}
	writers.Wait()
}

// putInACrowd puts small copies at once, all of which would share syncs of the volume.
func putInACrowd(s *Store) (acknowledged map[blob.Key]bool) {
	s.committer.small.Store(crowd)
	acknowledged = map[blob.Key]bool{}
	var mu sync.Mutex
	var writers sync.WaitGroup
	for seed := range byte(crowdSize) {
		writers.Go(func() {
			if data := body(seed, 3000); put(s, data) == nil {
				mu.Lock()
				defer mu.Unlock()
				acknowledged[blob.KeyOf(data)] = true
			}
		})
	}
	writers.Wait()
	return acknowledged
}

const crowdSize = 8

func TestCopiesThatShareSyncsSurviveAFaultAtEveryOperation(t *testing.T) {
	for _, lasting := range []bool{true, false} {
		for at, reached := 0, true; reached; at++ {
			synctest.Test(t, func(t *testing.T) {
				mem := vfs.NewMem(1 << 20)
				s := open(t, mem, roomy)
				reached = false
				mem.Inject(vfs.FailAt(at, lasting, &reached))
				time.AfterFunc(volumePatience/2, mem.Hang(func(op vfs.Op) bool { return op == vfs.OpSyncVolume })) // so that a group gathers
				acknowledged := putInACrowd(s)
				if copies, _ := s.Usage(); copies != len(acknowledged) || s.reserved != 0 || !reached && copies != crowdSize {
					t.Fatalf("fault at %d: %d copies for %d acknowledged, %d bytes still reserved", at, copies, len(acknowledged), s.reserved)
				}
				checkAfterCrash(t, mem.Crash(nil), acknowledged)
				for seed := range uint64(5) {
					checkAfterCrash(t, mem.Crash(rand.New(rand.NewPCG(seed, 0))), acknowledged)
				}
			})
		}
	}
}

func TestNoCopyRestsOnASharedSyncThatFailed(t *testing.T) {
	for _, op := range []vfs.Op{vfs.OpSyncVolume, "checkwritten", vfs.OpSyncDir} {
		synctest.Test(t, func(t *testing.T) {
			mem := vfs.NewMem(1 << 20)
			s := open(t, mem, roomy)
			mem.Inject(vfs.FailEvery(op))
			if acknowledged := putInACrowd(s); len(acknowledged)+files(mem) > 0 {
				t.Errorf("%s fails: %d were acknowledged, and %d files are left", op, len(acknowledged), files(mem))
			}
		})
	}
}

func TestCopiesDoNotWaitLongForOtherProgramsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem(1 << 20)
		s := open(t, mem, roomy)
		release := mem.Hang(func(op vfs.Op) bool { return op == vfs.OpSyncVolume })
		began := time.Now()
		acknowledged := putInACrowd(s)
		if took := time.Since(began); len(acknowledged) != crowdSize || took != volumePatience {
			t.Errorf("%d were acknowledged after %v", len(acknowledged), took)
		}
		checkAfterCrash(t, mem.Crash(nil), acknowledged)
		release()
		if time.Sleep(time.Minute); s.committer.shunned.Load() {
			t.Error("the volume is still not synced as a whole")
		}
	})
}
