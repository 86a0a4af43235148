package tag

import (
	"testing"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

func wantFor(payer ring.ID, title string, stamp Stamp) Wants {
	if title == "" {
		return WantOf([32]byte{}, Tag{Payer: payer})
	}
	return WantOf([32]byte{}, Tag{payer, Claim{Course{7, title}, stamp}})
}

func someWants() []Wants {
	ones := []Wants{Permanent, NoWants, wantFor(1, "", 0), wantFor(2, "", 0), wantFor(1, "tides", 3)}
	for _, stamp := range []Stamp{1, 2, 62, 63, lastingStamp - 1, ForEver} {
		ones = append(ones, wantFor(1, "algebra", stamp))
	}
	var all []Wants
	for _, a := range ones {
		for _, b := range ones {
			all = append(all, a.Merge(b))
		}
	}
	return all
}

func TestWantsOnlyGrowInWhateverOrderTheyAreMerged(t *testing.T) {
	all := someWants()
	for _, a := range all {
		for _, b := range all {
			both := a.Merge(b)
			if both != b.Merge(a) || !both.Covers(a) {
				t.Fatalf("%v and %v give %v", a, b, both)
			}
			for _, c := range all[:33] {
				if both.Merge(c) != a.Merge(b.Merge(c)) {
					t.Fatalf("the order matters for %v, %v and %v", a, b, c)
				}
			}
		}
	}
}

func TestWhoCountsAsAWanter(t *testing.T) {
	algebra, tides := wantFor(1, "algebra", 1), wantFor(1, "tides", 1)
	for name, holds := range map[string]bool{
		"an assistant is the same as the owner": wantFor(2, "algebra", 1) == algebra,
		"a later stamp is more":                 !algebra.Covers(wantFor(1, "algebra", 2)),
		"a stamp that is too large is for ever": wantFor(1, "algebra", 1<<16+1) == wantFor(1, "algebra", ForEver),
		"each payer of a raw put is one":        !wantFor(1, "", 0).Covers(wantFor(2, "", 0)),
		"two fit":                               algebra.Merge(tides) != Permanent,
		"a third makes the record permanent":    algebra.Merge(tides).Merge(wantFor(1, "", 0)) == Permanent,
		"and so does a copy with no tags":       Untagged.Wants([32]byte{}) == Permanent,
	} {
		if !holds {
			t.Errorf("it is not so that %s", name)
		}
	}
}

func FuzzWants(f *testing.F) {
	for _, wants := range someWants() {
		var w wire.Writer
		if wants.Write(&w); ReadWants(wire.NewReader(w)) != wants {
			f.Errorf("%v came back as %v", wants, ReadWants(wire.NewReader(w)))
		}
		if len(w) > 1 && ReadWants(wire.NewReader(w[:len(w)-1])) != Permanent {
			f.Errorf("%v is not permanent once it is cut short", wants)
		}
		f.Add([]byte(w))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var w wire.Writer
		wants := ReadWants(wire.NewReader(text))
		if wants.Write(&w); ReadWants(wire.NewReader(w)) != wants {
			t.Errorf("%v does not come back", wants)
		}
	})
}
