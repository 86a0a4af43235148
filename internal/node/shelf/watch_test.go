package shelf

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/storage/env"
	"driftwood/internal/traffic"
	"driftwood/internal/transport/bulk"
)

func claimOf(body []byte) blob.Claim {
	key, proof := blob.Digest(body)
	return blob.Claim{Key: key, Size: int64(len(body)), Proof: proof}
}

// withLinks is a body's pieces, and then its links.
func withLinks(body []byte) [][]byte {
	_, links := blob.LinksOf(body)
	return append(blob.Pieces(body), links.Bytes())
}

// senderOf offers whatever pieces under the lecture's key. It has so many of them, until it is told to grow.
func senderOf(t *testing.T, pieces [][]byte, has int, reader member) (env.Source, bulk.Relay) {
	size := blob.ChainSize(lectureSize)
	transport, id := listen(t, func(context.Context, blob.Key, traffic.Class) (bulk.Body, int64, error) {
		return struct {
			io.ReaderAt
			io.Closer
		}{bytes.NewReader(slices.Concat(pieces...)), io.NopCloser(nil)}, size, nil
	})
	relay := transport.Relay(lectureKey, size)
	relay.Grow(has)
	return env.Source{Contact: id.Contact, Offer: env.Offer{Size: lectureSize, Ticket: relay.Grant(reader.id)}}, relay
}

type viewer struct {
	*Watch
	from, to int64
	ready    atomic.Int64
}

func (m member) watch(t *testing.T, claim blob.Claim, from, to int64, whole func()) *viewer {
	v := &viewer{from: from, to: to}
	v.ready.Store(from)
	v.Watch = m.Watch(blob.Range{Claim: claim, From: from, To: to}, func(ready int64) {
		if v.ready.Store(ready); ready == to {
			whole()
		}
	})
	if v.Watch == nil {
		t.Fatal("the watch was declined")
	}
	return v
}

// expect compares all that the viewer has been told of.
func (v *viewer) expect(t *testing.T, body []byte) {
	t.Helper()
	got := make([]byte, v.ready.Load()-v.from)
	if _, err := v.ReadAt(got, v.from); err != nil || !bytes.Equal(got, body[v.from:v.ready.Load()]) {
		t.Errorf("wrong bytes from %d to %d: %v", v.from, v.ready.Load(), err)
	}
}

// getRange leaves as soon as it has the range.
func (m member) getRange(t *testing.T, claim blob.Claim, from, to int64, source env.Source) (*viewer, env.Fetched) {
	transfers := make(chan env.Transfer, 1)
	v := m.watch(t, claim, from, to, func() { (<-transfers).Cancel() })
	transfer, outcome := m.get(t, source)
	transfers <- transfer
	return v, <-outcome
}

func TestARangeCostsOnlyItsOwnStepsAndIsKept(t *testing.T) {
	const from, to = 5*blob.BlockSize - 10, 6*blob.BlockSize + 10
	holder, reader := newMember(t, 1<<24), newMember(t, 1<<24)
	source, _ := senderOf(t, withLinks(lecture), 21, holder)
	_, stocked := holder.get(t, source)
	<-stocked
	eventually(holder.isEmpty)

	v, fetched := reader.getRange(t, claimOf(lecture), from, to, holder.offerTo(t, reader))
	if v.expect(t, lecture); v.ready.Load() != to || len(fetched.Shares) != 1 || fetched.Shares[0].Bytes > 9*blob.StepSize/2 {
		t.Errorf("it has got to %d by %+v, want four steps and the links", v.ready.Load(), fetched)
	}
	v.Close()
	again := reader.watch(t, claimOf(lecture), from+5, to+5, func() {})
	if again.expect(t, lecture); again.ready.Load() != to+5 {
		t.Error("the blocks were not kept")
	}
	if holding, _ := reader.Holds(lectureKey); holding.Proven > 0 {
		t.Errorf("it would pass on %d bytes that the key has not proven", holding.Proven)
	}
	reader.Ban(lectureKey)
	if _, err := again.ReadAt(make([]byte, 1), from+5); err == nil || reader.Watch(blob.Range{Claim: claimOf(lecture), To: 1}, nil) != nil {
		t.Error("a range can be read after a takedown")
	}
}

func TestABodyThatCameForwardsIsWholeAndCameOnce(t *testing.T) {
	for _, memory := range []int64{1 << 24, 0} {
		for _, from := range []int64{0, 7*blob.BlockSize + 1} {
			reader := newMember(t, memory)
			v := reader.watch(t, claimOf(lecture), from, lectureSize, func() {})
			source, relay := senderOf(t, withLinks(lecture), 4, reader)
			_, outcome := reader.get(t, source)
			reader.awaitPieces(4) // which is all that the relay has
			relay.Grow(21)
			fetched, sent := <-outcome, int64(0)
			for _, share := range fetched.Shares {
				sent += share.Bytes
			}
			if v.expect(t, lecture); fetched.Err != nil || v.ready.Load() != lectureSize || sent > lectureSize*11/10 {
				t.Errorf("from %d it has got to %d by %+v", from, v.ready.Load(), fetched)
			}
		}
	}
}

func TestAWrongPieceIsNeverShownAndTheReadGoesOnFromAnother(t *testing.T) {
	for _, place := range []int{21, 18, 0} {
		reader, spoilt := newMember(t, 1<<24), withLinks(lecture)
		spoilt[place][100]++
		spoilt[17][100]++
		v := reader.watch(t, claimOf(lecture), 0, lectureSize, func() {})
		liar, _ := senderOf(t, spoilt, 21, reader)
		_, outcome := reader.get(t, liar)
		fetched := <-outcome
		if !errors.Is(fetched.Err, env.ErrWrongBytes) || v.ready.Load() > 3*blob.BlockSize {
			t.Errorf("with piece %d wrong it has got to %d by %+v", place, v.ready.Load(), fetched)
		}
		honest, _ := senderOf(t, withLinks(lecture), 21, reader)
		_, outcome = reader.get(t, honest)
		if fetched := <-outcome; fetched.Err != nil {
			t.Error(fetched.Err)
		}
		v.expect(t, lecture)
	}
}

func TestAFalseProofBlamesNoSourceAndSpoilsNoBlob(t *testing.T) {
	other := bytes.Clone(lecture)
	slices.Reverse(other)
	lie := claimOf(other)
	lie.Key = lectureKey
	for _, accomplice := range []bool{false, true} {
		reader := newMember(t, 1<<24)
		if accomplice { // the links and a block are there before a sound holder is asked
			source, _ := senderOf(t, withLinks(other), 21, reader)
			v, _ := reader.getRange(t, lie, 0, 10, source)
			v.expect(t, other)
			if reader.Watch(blob.Range{Claim: claimOf(lecture), To: 10}, nil) != nil {
				t.Error("a reader with the true proof was let in on the false one's blocks")
			}
		}
		v := reader.watch(t, lie, blob.BlockSize, lectureSize, func() {})
		honest, _ := senderOf(t, withLinks(lecture), 21, reader)
		_, outcome := reader.get(t, honest) // which checks the blob's bytes
		fetched := <-outcome
		if blamed := slices.ContainsFunc(fetched.Shares, func(s env.Share) bool { return s.Fault == env.Lied }); fetched.Err != nil || blamed || v.ready.Load() > v.from {
			t.Errorf("it has got to %d by %+v", v.ready.Load(), fetched)
		}
	}
}

func TestASourceWithoutLinksSendsTheWholeChain(t *testing.T) {
	reader := newMember(t, 1<<24)
	reader.watch(t, claimOf(lecture), 0, 10, func() {})
	source, _ := senderOf(t, blob.Pieces(lecture), 21, reader)
	source.Ticket = source.Ticket[:len(source.Ticket)-1] // as v0.3.1 grants it
	if _, outcome := reader.get(t, source); (<-outcome).Err != nil {
		t.Error("the get failed")
	}
}

func TestASeekRedirectsAFetchThatIsUnderWay(t *testing.T) {
	reader := newMember(t, 1<<24)
	reader.watch(t, claimOf(lecture), 0, 10*blob.BlockSize, func() {}).Close()
	first := reader.watch(t, claimOf(lecture), 0, 10*blob.BlockSize, func() {})
	source, relay := senderOf(t, withLinks(lecture), 0, reader)
	transfer, outcome := reader.get(t, source)
	eventually(func() bool { return reader.fetches.Load() == 1 })
	second := reader.watch(t, claimOf(lecture), 15*blob.BlockSize, 16*blob.BlockSize, transfer.Cancel)
	first.Close()
	eventually(func() bool { return len(transfer.(*fetch).sources) == 0 })
	relay.Grow(21)
	<-outcome
	if second.expect(t, lecture); second.ready.Load() != second.to || second.excerpt.piece(claimOf(lecture).CutOf(18).Place) != nil {
		t.Error("the second range waited for the first")
	}
}

func TestABodyThatAnotherNodeWaitsForComesAsAChain(t *testing.T) {
	first, second := newMember(t, 1<<24), newMember(t, 1<<24)
	first.watch(t, claimOf(lecture), 0, 10, func() {})
	source, relay := senderOf(t, withLinks(lecture), 0, first)
	_, atFirst := first.get(t, source)
	_, atSecond := second.get(t, first.offerTo(t, second))
	relay.Grow(8)
	eventually(func() bool { h, _ := second.Holds(lectureKey); return h.Proven > 0 || len(atSecond) > 0 })
	relay.Grow(21)
	if err := errors.Join((<-atFirst).Err, (<-atSecond).Err); err != nil {
		t.Error(err)
	}
}

func TestExcerptsAreBounded(t *testing.T) {
	reader := newMember(t, 1<<24)
	watch := func(i int) *Watch {
		return reader.Watch(blob.Range{Claim: blob.Claim{Key: blob.Key{byte(i)}, Size: maxExcerpted / 4}, To: 1}, nil)
	}
	first := watch(0)
	if watch(1) == nil || watch(2) == nil || watch(3) == nil || watch(4) != nil {
		t.Fatal("want room for exactly four")
	}
	if first.Close(); watch(4) == nil || watch(0) != nil {
		t.Error("one that nobody watches did not make way")
	}
}
