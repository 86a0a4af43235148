package node

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

// The test is not parallel, since it measures the whole process's heap. The disks are real for the same reason.
func TestMemoryStaysBoundedUnderManyOfTheLargestTransfers(t *testing.T) {
	if testing.Short() {
		t.Skip("moves a gigabyte")
	}
	f := newLoneFleet(t)
	for range 4 {
		config := f.config()
		config.Disk, config.DataDir, config.CacheSize = nil, t.TempDir(), 0
		if len(f.nodes) == 0 {
			folder, _ := vfs.OS(config.DataDir)
			f.prepare(folder)
		}
		if len(f.nodes) == 3 {
			config.StoreSize = 0 // so that its gets cross the network
		}
		f.start(config)
	}
	outsider := f.grow(4).nodes[3]
	peak := watchHeap(t)

	// One blob crosses the network. Others are only offered to a node, which hashes and refuses them.
	var clients sync.WaitGroup
	for seed := range byte(6) {
		clients.Go(func() {
			_, err := outsider.Put(t.Context(), largest(seed), []int64{blob.MaxSize, -1}[seed%2], new(blob.Key))
			if !errors.Is(err, client.ErrWrongHash) {
				t.Error(err)
			}
		})
	}
	var receipt client.Receipt
	f.eventually(func() (err error) {
		receipt, err = f.nodes[0].Put(t.Context(), largest(9), blob.MaxSize, nil)
		return err
	})
	key, _ := blob.ParseKey(receipt.Key)
	for i := range 12 {
		clients.Go(func() {
			if err := f.retry(func() error { return getOnce(f.nodes[i%4], key) }); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	if heap := peak(); heap >= blob.MaxSize {
		t.Errorf("four nodes had %d MiB of live heap", heap>>20)
	} else {
		t.Logf("peak of live heap: %d MiB", heap>>20)
	}
}

func largest(seed byte) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), blob.MaxSize)
}

// watchHeap returns a function that gives the most bytes that have been live since.
func watchHeap(t *testing.T) (peak func() uint64) {
	highest := make(chan uint64)
	go func() {
		var most uint64
		for live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			runtime.GC()
			metrics.Read(live)
			most = max(most, live[0].Value.Uint64())
			select {
			case highest <- most:
				return
			case <-t.Context().Done():
				return
			case <-time.After(250 * time.Millisecond):
			}
		}
	}()
	return func() uint64 { return <-highest }
}
