package quorum

import (
	"reflect"
	"testing"

	"driftwood/internal/wire"
)

// histories is what honest nodes come to know in a few walks.
func histories() (all []History) {
	for seed := range uint64(12) {
		w := newWalk(seed, []int{3, 8, 24}[seed%3], "", &walkTotals{excused: map[excuse]int{}})
		for i := range 150 {
			_ = w.step() // TestRandomWalks judges the steps
			all = append(all, w.runs[i%len(w.runs)].History)
		}
	}
	return all
}

func same(a, b History) bool {
	return a.Equal(b) && (a.Empty() || reflect.DeepEqual(a.Active, b.Active))
}

func TestAHistoryIsReadAsItWasWritten(t *testing.T) {
	for _, h := range histories() {
		h = h.Merge(History{}) // a copy
		for i := range h.Active {
			h.Active[i].AsOf = int64(i) << 40
		}
		var w wire.Writer
		written, known := Known{}, Known{}
		h.Write(&w, written)
		first := len(w)
		h.Write(&w, written) // without its members, this time
		r := wire.NewReader(w)
		for range 2 {
			if got := Read(r, known); !r.OK() || !same(got, h) {
				t.Fatalf("wrote %s\nread %s", describe(h), describe(got))
			}
		}
		if r.More() {
			t.Fatal("bytes are left")
		}
		if got := Read(wire.NewReader(w[first:]), Known{}); got.Complete() != h.Empty() {
			t.Fatalf("members came from nowhere: %s", describe(got))
		}
	}
}

func FuzzRead(f *testing.F) {
	for i, h := range histories() {
		if i%50 == 0 {
			var w wire.Writer
			h.Write(&w, Known{})
			f.Add([]byte(w))
		}
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		r := wire.NewReader(message)
		h := Read(r, Known{})
		if !r.OK() {
			return
		}
		var votes Tally
		for _, m := range h.Pending() {
			v := Vote{Member: m, History: h}
			v.History = v.HandOff()
			votes.Add(v)
		}
		votes.Recorded()
		votes.Covered()
		if !h.Valid() || !votes.History.Valid() || !h.Merge(h).Equal(h) {
			t.Fatalf("took %s", describe(h))
		}
		if !h.Complete() {
			return
		}
		var w wire.Writer
		h.Write(&w, Known{})
		r = wire.NewReader(w)
		if again := Read(r, Known{}); !r.OK() || !same(again, h) {
			t.Fatalf("took %s\npassed on %s", describe(h), describe(again))
		}
	})
}
