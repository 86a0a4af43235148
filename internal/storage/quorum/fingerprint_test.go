package quorum

import (
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

func onThreeCampuses(count int) (members []Member) {
	for i := range count {
		members = append(members, Member{ID: ring.ID(1 + i), Campus: peer.Campus(i % 3), Disk: 1, Incarnation: uint32(100 + i)})
	}
	return members
}

func TestFingerprintsGiveTheRightMembersOrNone(t *testing.T) {
	members := onThreeCampuses(24)
	h := Found(Config{ConfigID: ConfigID{Epoch: 1, Nonce: 1}, Members: members})
	var brief, full wire.Writer
	h.Write(&brief, &Known{Brief: true})
	if h.Write(&full, new(Known)); 3*len(brief) > len(full) {
		t.Errorf("fingerprints take %d bytes, and the members %d", len(brief), len(full))
	}
	impostor := members[0]
	impostor.ID += 1000
	for name, c := range map[string]struct {
		met     []Member
		puzzled bool
	}{
		"it has met them all":     {members, false},
		"it has missed one":       {members[1:], true},
		"an impostor for that":    {append([]Member{impostor}, members[1:]...), true},
		"an impostor besides one": {append([]Member{impostor}, members...), true},
	} {
		known := &Known{Others: slices.Values(c.met)}
		got := Read(wire.NewReader(brief), known)
		if known.Puzzled != c.puzzled || c.puzzled && got.Complete() || !c.puzzled && !same(got, h) {
			t.Errorf("%s: it is puzzled: %t, and has read %v", name, known.Puzzled, got)
		}
	}
}

func TestNoReadIsCoveredWithoutABacker(t *testing.T) {
	for size := BearsTwoCrashes; size <= peer.WindowSize; size++ {
		c := Config{Members: onThreeCampuses(size)}
		oneCampusFirst := slices.SortedStableFunc(slices.Values(c.Members), func(a, b Member) int { return int(a.Campus) - int(b.Campus) })
		for _, order := range [][]Member{c.Members, oneCampusFirst} {
			backers, enough := c.Backers(order)
			if !enough || len(backers) == size || c.RetirableBy(order[len(backers):]) {
				t.Errorf("of %d members, the first %d are no fit backers", size, len(backers))
			}
		}
	}
}
