package shelf

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/peer"
	"driftwood/internal/traffic"
)

// spin stores some blobs, and has the disk take 33 ms to open each file from then on, one after another. It counts those.
func (b *bench) spin(t *testing.T, count int) (keys []blob.Key, opened *atomic.Int32) {
	for i := range count {
		data := fmt.Append(nil, "blob ", i)
		keys = append(keys, blob.KeyOf(data))
		body := b.Spool.Adopt(keys[i], data)
		if err := b.Store.Put(keys[i], body); err != nil || body.Close() != nil {
			t.Fatal(err)
		}
	}
	opened, arm := new(atomic.Int32), make(chan struct{}, 1)
	b.disk.Hang(func(op vfs.Op) bool {
		if op == "open" {
			arm <- struct{}{}
			time.Sleep(33 * time.Millisecond)
			opened.Add(1)
			<-arm
		}
		return false
	})
	if err := b.upload(t.Context(), keys[0], traffic.Client); err != nil { // which shows its pace
		t.Fatal(err)
	}
	opened.Store(0)
	return keys[1:], opened
}

func (b *bench) upload(ctx context.Context, key blob.Key, class traffic.Class) error {
	body, _, err := b.Upload(ctx, key, class)
	if err != nil {
		return err
	}
	return body.Close()
}

func TestAReadIsDroppedOnlyOnceAllItsReadersHaveLeft(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		keys, opened := b.spin(t, 11)
		ctx, leave := context.WithCancel(t.Context())
		for _, key := range keys {
			go b.upload(ctx, key, traffic.Client)
			synctest.Wait()
		}
		time.AfterFunc(time.Millisecond, leave)
		if err := b.upload(t.Context(), keys[9], traffic.Client); err != nil {
			t.Errorf("the reader that has stayed: %v", err)
		}
		if time.Sleep(time.Second); opened.Load() != 3 {
			t.Errorf("%d files were read, where two had been begun and one was still wanted", opened.Load())
		}
	})
}

func TestAGetOvertakesRepairEvenOfItsOwnBlob(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		keys, opened := b.spin(t, 31)
		for _, key := range keys {
			go b.upload(t.Context(), key, traffic.Background)
			synctest.Wait()
		}
		if err := b.upload(t.Context(), keys[29], traffic.Client); err != nil || opened.Load() > 4 {
			t.Errorf("after %d reads: %v", opened.Load(), err)
		}
		time.Sleep(2 * time.Second)
	})
}

func TestASwampedDiskSaysSoAndRefusesThoseWhoComeAnyway(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		keys, _ := b.spin(t, 42)
		if offer, _ := b.Offer(keys[40], peer.Identity{}); offer.Wait.Round(time.Millisecond) != 33*time.Millisecond || offer.Busy {
			t.Errorf("while it is idle, it offers %+v", offer)
		}
		for _, key := range keys[:40] {
			go b.upload(t.Context(), key, traffic.Client)
			synctest.Wait()
		}
		if offer, _ := b.Offer(keys[40], peer.Identity{}); !offer.Swamped || !offer.Busy {
			t.Errorf("it offers %+v", offer)
		}
		if offer, _ := b.Offer(keys[5], peer.Identity{}); offer.Swamped {
			t.Error("it turns away a second reader of a body that it is about to read")
		}
		began := time.Now()
		if err := b.upload(t.Context(), keys[40], traffic.Client); err != spool.ErrBusy || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(2 * time.Second)
	})
}
