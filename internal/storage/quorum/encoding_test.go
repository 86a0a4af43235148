package quorum

import (
	"reflect"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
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
			h.Active[i].AsOf, h.Active[i].Fixed.Size = int64(i)<<40, uint8(i%2)
		}
		var w wire.Writer
		written, known := new(Known), new(Known)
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
		if got := Read(wire.NewReader(w[first:]), new(Known)); got.Complete() != h.Empty() {
			t.Fatalf("members came from nowhere: %s", describe(got))
		}
	}
}

func TestNeighbouringHistoriesSpellEachMemberOnce(t *testing.T) {
	const lists = 300 // more members than a byte can name
	var members []Member
	for i := range lists + peer.WindowSize {
		members = append(members, Member{ID: ring.ID(i + 1), Disk: 1})
	}
	history := func(i int) History {
		return Found(Config{ConfigID: ConfigID{Epoch: 1, Nonce: uint32(i)}, Members: members[i : i+peer.WindowSize]})
	}
	var w wire.Writer
	written, known := new(Known), new(Known)
	for i := range lists {
		before := len(w)
		if history(i).Write(&w, written); i == 1 && len(w)-before > before/6 {
			t.Errorf("the first took %d bytes, and the second %d", before, len(w)-before)
		}
	}
	r := wire.NewReader(w)
	for i := range lists {
		if got := Read(r, known); !r.OK() || !same(got, history(i)) {
			t.Fatalf("list %d is read as %s", i, describe(got))
		}
	}
}

// With no margin a cut-off campus records keys by itself, so a read that leaves it out proves nothing.
func TestAFixedThresholdHoldsForReads(t *testing.T) {
	c := configOn(slices.Repeat([]peer.Campus{0, 1, 2}, 8))
	for fixed, covered := range map[Threshold]bool{{Size: 7}: false, {}: true} {
		c.Fixed = fixed
		var read Tally
		for _, m := range c.Members {
			if m.Campus != 0 {
				read.Add(Vote{Member: m, History: Found(c)})
			}
		}
		if read.Covered() != covered {
			t.Errorf("with a margin of %d, two campuses of three cover it: %t", c.Margin(), !covered)
		}
	}
}

func FuzzRead(f *testing.F) {
	for i, h := range histories() {
		if i%50 == 0 {
			for _, short := range []bool{false, true} {
				var w wire.Writer
				h.Write(&w, &Known{ShortIDs: short})
				f.Add([]byte(w), short)
			}
		}
	}
	f.Fuzz(func(t *testing.T, message []byte, short bool) {
		r := wire.NewReader(message)
		h := Read(r, &Known{ShortIDs: short})
		if !r.OK() {
			return
		}
		var votes Tally
		for _, m := range h.Pending() {
			v := Vote{Member: m, History: h}
			v.History = v.HandOff(Orders{allVouched: len(message)%2 == 0}).Folded(1)
			votes.Add(v)
		}
		votes.Recorded()
		votes.Covered()
		votes.Gap()
		h.Reboots()
		if !h.Valid() || !votes.History.Valid() || !h.Merge(h).Equal(h) {
			t.Fatalf("took %s", describe(h))
		}
		if !h.Complete() {
			return
		}
		var w wire.Writer
		h.Write(&w, &Known{ShortIDs: short})
		r = wire.NewReader(w)
		if again := Read(r, &Known{ShortIDs: short}); !r.OK() || !same(again, h) {
			t.Fatalf("took %s\npassed on %s", describe(h), describe(again))
		}
	})
}
