package quorum

import (
	"math"
	"math/rand/v2"
	"testing"

	"driftwood/internal/wire"
)

func TestShortIDsAreReadAsTheyWereWritten(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	pick := func() uint32 { return []uint32{0, 1, 2, 3, math.MaxUint32}[dice.IntN(5)] } // more ids than are remembered, and many repeats
	var ids []ConfigID
	var short, long wire.Writer
	written, known := &Known{ShortIDs: true}, &Known{ShortIDs: true}
	for range 2000 {
		id := ConfigID{Epoch: pick(), Nonce: pick(), Line: pick()}
		ids = append(ids, id)
		written.writeID(&short, id)
		id.write(&long)
	}
	r := wire.NewReader(short)
	for i, id := range ids {
		if got := known.readID(r); !r.OK() || got != id {
			t.Fatalf("id %d is %v, and is read as %v", i, id, got)
		}
	}
	if r.More() || 3*len(short) > 2*len(long) {
		t.Errorf("they take %d bytes in place of %d, and some are left: %t", len(short), len(long), r.More())
	}
}

func TestAShortIDRepeatsOnlyWhatTheMessageHasNamed(t *testing.T) {
	r := wire.NewReader([]byte{idOwnLine, 0, 0, 0, 1, 1*idForms + idRepeated})
	known := &Known{ShortIDs: true}
	if known.readID(r); !r.OK() {
		t.Fatal("the first is refused")
	}
	if id := known.readID(r); r.OK() {
		t.Errorf("the second is read as %v", id)
	}
}
