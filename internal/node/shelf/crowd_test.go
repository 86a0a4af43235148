package shelf

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/disk/spool"
	"driftwood/internal/peer"
	"driftwood/internal/storage/env"
)

// Fetches of one key share its arrival, whatever their sources send and whenever they end. Each get checks its own bytes.
func TestFetchesThatOverlapAmongLiarsBringOnlyTheKeysBytes(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newMember(t, int64(seed%2)<<24)
		var all sync.WaitGroup
		for range 6 {
			source, lasts := anySource(t, random, m), time.Duration(random.IntN(60))*time.Millisecond
			stored := make(chan error)
			get, got := m.get(t, source)
			put := m.Fetch(lectureKey, lectureSize, env.ForPut, anySource(t, random, m), func(_ peer.Time, f env.Fetched) { stored <- f.Err })
			all.Go(func() {
				time.Sleep(lasts)
				get.Cancel()
				put.Cancel()
				<-got
				if <-stored == nil && m.Store.Check(lectureKey) != nil {
					t.Error("a put was taken without a sound copy")
				}
			})
			time.Sleep(lasts / 4)
		}
		all.Wait()
		if err := m.Store.Check(lectureKey); errors.Is(err, spool.ErrCorrupt) {
			t.Error("wrong bytes were stored")
		}
		_, got := m.get(t, sourceOf(t, blob.Pieces(lecture), 21, m))
		if f := <-got; errors.Is(f.Err, env.ErrWrongBytes) || errors.Is(f.Err, errOtherSize) {
			t.Errorf("an honest source was then refused: %v", f.Err)
		}
	}
}

func anySource(t *testing.T, random *rand.Rand, reader member) env.Source {
	pieces, at := blob.Pieces(lecture), 1+random.IntN(19)
	has, size := len(pieces), int64(lectureSize)
	switch random.IntN(6) {
	case 0:
		pieces[at][random.IntN(blob.PieceSize)]++
	case 1:
		pieces[at], pieces[at+1] = pieces[at+1], pieces[at]
	case 2:
		has = at
	case 3: // the true chain's start, as if it were all
		pieces = pieces[:at]
		has, size = at, blob.BodySize(int64(len(bytes.Join(pieces, nil))))
	case 4:
		pieces[at][0]++
	}
	source := sourceOf(t, pieces, has, reader)
	source.Size = size
	return source
}
