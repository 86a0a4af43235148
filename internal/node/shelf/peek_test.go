package shelf

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

func TestAnEnclosedBodyIsTakenOnTheSpotOnlyIfItIsTheKeys(t *testing.T) {
	for sent, want := range map[string]error{string(body): nil, string(bytes.ToUpper(body)): env.ErrWrongBytes} {
		onBench(t, func(t *testing.T, b *bench) {
			followed, outcome := false, errUnfinished
			b.Follow = func(call func(peer.Time)) { followed = true; b.Enter(call) }
			source := env.Source{Contact: peer.Contact{ID: 2}, Offer: env.Offer{Body: []byte(sent)}}
			b.Shelf.Fetch(key, int64(len(body)), env.ForClient, source, func(_ peer.Time, f env.Fetched) { outcome = f.Err })
			b.letIn()
			b.letIn()
			_, cached := b.Cache.Size(key)
			if sound := want == nil; !errors.Is(outcome, want) || followed != sound || cached != sound {
				t.Errorf("%q ended with %v; on the spot: %t; cached: %t", sent, outcome, followed, cached)
			}
		})
	}
}

func TestABodyThatIsReadInRangesStaysInHandOnlyForAMoment(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		data := make([]byte, 300<<10)
		key := blob.KeyOf(data)
		w, _ := b.Store.Create(key, int64(len(data)))
		w.Write(data)
		if err := w.Commit(); err != nil {
			t.Fatal(err)
		}
		readings := map[*shared]bool{}
		for range 30 {
			handle, err := b.Open(t.Context(), key)
			if err != nil {
				t.Fatal(err)
			}
			readings[handle.entry] = true
			b.ReadInPart(key)
			handle.Close()
			time.Sleep(110 * time.Millisecond)
		}
		if len(readings) != 2 {
			t.Errorf("it was read from the disk %d times in three seconds", len(readings))
		}
	})
}
