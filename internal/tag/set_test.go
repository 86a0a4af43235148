package tag

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

func algebra(stamp Stamp) Claim { return Claim{Course{7, "algebra"}, stamp} }

func TestATagKeepsItsHigherStamp(t *testing.T) {
	got := Of(7, algebra(9)).Merge(Of(8, Claim{})).Merge(Of(7, algebra(3))).Merge(Of(8, algebra(ForEver))).Merge(Of(8, algebra(4)))
	want := []Tag{{7, algebra(9)}, {8, Claim{Stamp: ForEver}}, {8, algebra(ForEver)}}
	if !slices.Equal(got.Tags(), want) || got.IsPermanent() {
		t.Errorf("got %v, want %v", got, want)
	}
	if !got.Covers(Of(7, algebra(9))) || got.Covers(Of(7, algebra(10))) || got.Covers(Untagged) || !Untagged.Covers(got) {
		t.Errorf("%v covers the wrong sets", got)
	}
}

func TestASetOfOverEightTagsIsPermanent(t *testing.T) {
	set := Nothing
	for payer := range ring.ID(MaxTags + 1) {
		if set.IsPermanent() {
			t.Fatalf("%v is", set)
		}
		set = set.Merge(Of(100-payer, algebra(1)))
	}
	if tags := set.Tags(); !set.IsPermanent() || set.Hash() != 0 || len(tags) != MaxTags || tags[0].Payer != 100-MaxTags {
		t.Errorf("got %v", set)
	}
}

func TestTheOrderOfMergesDoesNotMatter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var sets []Set
		for range 1 + random.IntN(14) {
			claim := Claim{Course{ring.ID(random.IntN(2)), []string{"", "a", "b"}[random.IntN(3)]}, Stamp(random.IntN(4))}
			sets = append(sets, []Set{Untagged, Nothing, Of(ring.ID(random.IntN(4)), claim)}[min(random.IntN(20), 2)])
		}
		merge := func() Set {
			left := slices.Clone(sets)
			for len(left) > 1 {
				random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
				left = append(left[2:], left[0].Merge(left[1]))
			}
			return left[0]
		}
		one, other := merge(), merge()
		if one != other || parse([]byte(one)) != one || slices.ContainsFunc(sets, func(s Set) bool { return !one.Covers(s) }) {
			t.Fatalf("%v merge to %v, and to %v", sets, one, other)
		}
	}
}

func resend(sets Sets) (got Sets, size int) {
	var w wire.Writer
	sets.Write(&w)
	got.Read(wire.NewReader(w))
	return got, len(w)
}

func TestSetsTakeLittleRoomInAMessage(t *testing.T) {
	if _, size := resend(Sets{Untagged, Untagged}); size != 0 {
		t.Errorf("untagged copies take %d bytes", size)
	}
	sets := append(slices.Repeat(Sets{Of(7, algebra(3))}, 50), Nothing, Untagged)
	if got, size := resend(sets); !slices.Equal(got, sets) || size > 80 {
		t.Errorf("got %v in %d bytes", got, size)
	}
}

func TestTheLargestSetsFitAMessageOrArePermanent(t *testing.T) {
	for count, want := range map[int]bool{FullSets: true, 256: false} {
		sets := slices.Repeat(Sets{Nothing}, count)
		for i := range count * MaxTags {
			sets[i%count] = sets[i%count].Merge(Of(ring.ID(i+1), Claim{Course{0, strings.Repeat("x", 63)}, ForEver}))
		}
		got, size := resend(sets)
		if slices.Equal(got, sets) != want || !got.At(0).Covers(sets[0]) || size > maxSetsSize {
			t.Errorf("%d sets take %d bytes, and the first is %v", count, size, got.At(0))
		}
	}
}

func FuzzSets(f *testing.F) {
	var w wire.Writer
	Sets{Of(7, algebra(3)).Merge(Of(8, algebra(300))), Of(1, Claim{}).Merge(Untagged)}.Write(&w)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, text []byte) {
		var sets Sets
		sets.Read(wire.NewReader(text))
		for _, s := range sets {
			if s != normal(s.Tags(), s.IsPermanent()) || len(s.Tags()) > MaxTags {
				t.Errorf("%q is taken for a set", string(s))
			}
		}
	})
}

func TestASetThatCannotBeReadIsPermanent(t *testing.T) {
	sound := string(Of(7, algebra(3)))
	for _, text := range []string{sound[:len(sound)-1], sound + "\x00", "\x02" + sound[1:], strings.ToUpper(sound), sound + sound[1:]} {
		if got := parse([]byte(text)); got != Untagged {
			t.Errorf("%q is taken for %v", text, got)
		}
	}
}

func FuzzParseClaim(f *testing.F) {
	f.Add(algebra(3).String())
	f.Add("Algebra@7/0")
	f.Fuzz(func(t *testing.T, text string) {
		claim, err := ParseClaim(text)
		var w wire.Writer
		var sent Claim
		claim.Write(&w)
		sent.Read(wire.NewReader(w))
		if again, _ := ParseClaim(claim.String()); again != claim || sent != claim || claim.IsRaw() != (err != nil) {
			t.Errorf("%q is taken for %v, then for %v, and arrives as %v", text, claim, again, sent)
		}
	})
}
