package keyindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/wire"
)

// fullPage is neighbouring records of a full lab machine.
func fullPage() (page Records) {
	const gap = 1 << 64 / 200_000_000 // between the consortium's keys
	random := rand.New(rand.NewPCG(1, 1))
	for i := range keyset.MaxKeys {
		key := blob.KeyOf([]byte{byte(i)})
		start := keyset.FirstAt(ring.ID(1<<60 + i*gap + random.IntN(gap)))
		copy(key[:8], start[:])
		var holders []ring.ID
		for _, keeper := range random.Perm(peer.WindowSize)[:placement.Copies] {
			holders = append(holders, ring.ID(1+keeper)<<52)
		}
		page = append(page, Record{Key: key, Location: NewLocation(uint32(1+i%3), holders)})
	}
	return page
}

func encode(records Records) (w wire.Writer) {
	records.Write(&w)
	return w
}

func decode(text []byte) (records Records, ok bool) {
	r := wire.NewReader(text)
	records.Read(r)
	return records, r.OK()
}

func TestRecordsReadBackAsTheyWereWritten(t *testing.T) {
	page := fullPage()
	odd := Records{{}, {}, page[1], page[0], page[0], {Key: page[2].Key, Location: NewLocation(1<<32-1, []ring.ID{7})}}
	for _, records := range []Records{nil, page, odd} {
		if got, ok := decode(encode(records)); !ok || !slices.Equal(got, records) {
			t.Errorf("%d records came back as %d others", len(records), len(got))
		}
	}
}

// Beyond that, sending it would count as maintenance.
func TestARecordInAPageTakesAtMostAQuarterMoreThanItsKey(t *testing.T) {
	if each := float64(len(encode(fullPage()))) / keyset.MaxKeys; each > 35 {
		t.Errorf("a record takes %.1f bytes, which leaves too few of 40 for the headers", each)
	}
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte(encode(fullPage()[:3])))
	f.Fuzz(func(t *testing.T, text []byte) {
		if records, ok := decode(text); ok {
			if again, ok := decode(encode(records)); !ok || !slices.Equal(again, records) {
				t.Errorf("%v came back as %v", records, again)
			}
		}
	})
}

func TestAHolderKeepsItsPlaceOnlyWhileARecordNamesIt(t *testing.T) {
	h, page := newHolders(), fullPage()
	var entries []entry
	for i, record := range slices.Concat(page, page) {
		record.Location = NewLocation(1, append(record.Holders()[:2:2], ring.ID(1+i)))
		if i >= len(page) {
			h.leave(entries[i-len(page)])
		}
		if entries = append(entries, h.enter(record)); h.location(entries[i]) != record.Location {
			t.Fatalf("%v came back as %v", record.Location, h.location(entries[i]))
		}
	}
	for i, e := range entries[len(page):] {
		if h.location(e).Hash() != e.Hash() {
			t.Fatalf("record %d has come to name other holders", i)
		}
		h.leave(e)
	}
	if len(h.places) > 0 || len(h.byPlace) > 1+len(page)+peer.WindowSize {
		t.Errorf("%d holders are left, in %d places", len(h.places), len(h.byPlace))
	}
}
