package node

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/fetch"
)

func TestAHolderBehindThousandsOfTakedownsPutsAndOffersAllButWhatIsDown(t *testing.T) {
	const count = 5000
	f, data, banned := newFleet(t).grow(4), randomBlob(1000), randomBlob(1000)
	for _, b := range [][]byte{data, banned} {
		f.put(f.nodes[0], b)
		f.awaitCopies(b, 4)
	}
	all := []member.Order{f.issuer.Order(member.TakedownOf(blob.KeyOf(banned)), time.UnixMilli(1))} // it comes last
	for i := range count {
		all = append(all, f.issuer.Order(member.TakedownOf(blob.Key{byte(i), byte(i >> 8)}), time.UnixMilli(int64(2+i))))
	}
	resume := f.interrupt(f.nodes[3])
	for _, n := range f.nodes {
		n.loop.enter(func(now peer.Time) {
			for _, order := range all {
				n.core.Orders.Restore(now, order)
			}
		})
	}
	resume()
	holder := f.nodes[len(f.nodes)-1]
	f.put(holder, randomBlob(1000))
	offers := func(data []byte) bool {
		has := make(chan bool, 1)
		holder.loop.enter(func(now peer.Time) {
			holder.core.Storage.Blobs.Fetcher.Answer(now, peer.Identity{}, fetch.Question{Key: blob.KeyOf(data)}, func(_ peer.Time, a fetch.Answer) { has <- a.Has })
		})
		return <-has
	}
	if offers(banned) {
		t.Error("it offers a blob that is down")
	}
	f.eventually(func() error {
		if !offers(data) {
			return core.ErrCatchingUp
		}
		return nil
	})
	if has := len(holder.Orders()); has > count {
		t.Errorf("it waited for all %d orders", has)
	}
}
