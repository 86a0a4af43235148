package ledger

import (
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

func rosterFrom(generation uint32, ids []byte) Roster {
	r := Roster{RosterID: RosterID{Generation: generation}}
	for _, id := range ids[:min(len(ids), peer.WindowSize)] {
		r.Seats = append(r.Seats, Seat{ID: ring.ID(id / 2), Tag: uint32(id % 2)})
	}
	return r
}

// FuzzPatch demands the very seats in their order, for sign-offs go by position. It also reads any bytes as a patch.
func FuzzPatch(f *testing.F) {
	f.Add([]byte("abcdefghijklmnopqrstuvwx"), []byte("abdefAghijklmnoqrstuvwxy"))
	f.Add([]byte("abcdefgh"), []byte("habdcefg"))
	f.Add([]byte("aabbccdd"), []byte("aabbccdd"))
	f.Fuzz(func(t *testing.T, before, after []byte) {
		base, next := rosterFrom(1, before), rosterFrom(2, after)
		ReadPatch(wire.NewReader(after)).Apply([]Roster{base})
		patch, saves := PatchFor(next, []Roster{rosterFrom(3, nil), base})
		if !saves {
			return
		}
		var w wire.Writer
		patch.Write(&w)
		r := wire.NewReader(w)
		patch = ReadPatch(r)
		if got := patch.Apply([]Roster{base}); !r.OK() || got.RosterID != next.RosterID || !slices.Equal(got.Seats, next.Seats) {
			t.Errorf("got %v, want %v", got, next)
		}
		if got := patch.Apply(nil); got.Seats != nil {
			t.Errorf("without its base it gave %v", got)
		}
	})
}
