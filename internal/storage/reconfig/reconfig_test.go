package reconfig

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// These test the parts that are pure. The stories of package storm play the whole protocol.

func members(count int) (list []quorum.Member) {
	for i := range count {
		list = append(list, quorum.Member{ID: ring.ID(1 + i), Campus: peer.Campus(i % 4), Disk: 1, Incarnation: uint32(100 + i)})
	}
	return list
}

func config(epoch uint32, open bool, members []quorum.Member) quorum.Config {
	return quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch, Nonce: epoch}, Members: members, Open: open}
}

func viewOf(random *rand.Rand, count int) peer.Keepers {
	view := peer.Keepers{Arc: ring.Whole}
	for range count {
		view.List = append(view.List, peer.Info{Contact: peer.Contact{ID: ring.ID(random.Uint64())}})
	}
	slices.SortFunc(view.List, func(a, b peer.Info) int { return int(a.ID>>2) - int(b.ID>>2) })
	return view
}

func TestBlocksCoverTheRingAndHaveAFewKeepersEach(t *testing.T) {
	for _, count := range []int{1, 7, 24, 600} {
		view, blocks := viewOf(rand.New(rand.NewPCG(1, uint64(count))), count), 0
		for p := 0; p < partition.Everything.Len(); blocks++ {
			block, known := blockOf(view, partition.ID(p))
			if last, _ := blockOf(view, block.Last); !known || int(block.First) != p || last != block || keepersOn(view, block.Arc()) > blockKeepers {
				t.Fatalf("among %d keepers, partition %d is in %v", count, p, block)
			}
			p += block.Len()
		}
		if blocks > 1+count/3 {
			t.Errorf("%d keepers have %d blocks", count, blocks)
		}
	}
}

func TestAPartialViewGivesTheTrueBlockOrNone(t *testing.T) {
	whole := viewOf(rand.New(rand.NewPCG(2, 2)), 600)
	part := peer.Keepers{List: whole.List[100:153], Arc: ring.Arc{First: whole.List[100].ID, Last: whole.List[152].ID}}
	for i, k := range part.List {
		want, _ := blockOf(whole, partition.At(k.ID))
		if got, known := blockOf(part, partition.At(k.ID)); known && got != want || !known && i == len(part.List)/2 {
			t.Errorf("keeper %d is in %v (known: %t), want %v", i, got, known, want)
		}
	}
}

func TestWhatAFollowerNeedsToHear(t *testing.T) {
	all := members(25)
	old, proposal, next := config(1, true, all[:24]), config(2, false, all[1:]), config(2, true, all[1:])
	first, heir := quorum.Found(old), all[1]
	heir.Incarnation++
	for name, c := range map[string]struct {
		mine, theirs quorum.History
		them         quorum.Member
		want         need
	}{
		"they agree":                    {first, first, all[1], nothing},
		"a member may back a proposal":  {first.With(proposal), first, all[1], spare},
		"a newcomer must know of it":    {first.With(proposal), first, all[24], pressing},
		"a member must hand off":        {first.With(next), first.With(proposal), all[1], handOff},
		"a retirement can wait":         {quorum.Found(next), first.With(next), all[1], nothing},
		"but an heir waits for the one": {quorum.Found(next), first.With(next), heir, routine},
	} {
		if got := needOf(c.mine, c.theirs, c.them); got != c.want {
			t.Errorf("%s: the need is %d, want %d", name, got, c.want)
		}
	}
}

func TestASketchIsReadOnlyWhereEveryMemberIsMadeOut(t *testing.T) {
	all := members(24)
	sent := report{runs: []run{{Span: partition.Everything, Value: keyindex.State{History: quorum.Found(config(1, true, all))}}}, known: quorum.Known{}}
	var full, brief wire.Writer
	sent.Write(&full)
	sent.sketched = worthSketching(sent.runs, sent.known)
	if sent.Write(&brief); 2*len(brief) > len(full) {
		t.Errorf("a sketch takes %d bytes, and the members %d", len(brief), len(full))
	}
	for name, change := range map[string]func(map[ring.ID]quorum.Member){
		"":                func(map[ring.ID]quorum.Member) {},
		"one is unmet":    func(met map[ring.ID]quorum.Member) { delete(met, 5) },
		"one is imitated": func(met map[ring.ID]quorum.Member) { met[99] = quorum.Member{ID: 99, Incarnation: all[5].Incarnation} },
	} {
		met := map[ring.ID]quorum.Member{}
		for _, m := range all {
			met[m.ID] = m
		}
		change(met)
		got, ok := readReport([]byte(brief), peer.Identity{}, quorum.Known{}, met)
		if read := got.runs[0].Value.History.Current().Members; !ok || name == "" && !slices.Equal(read, all) || name != "" && read != nil {
			t.Errorf("%s: read %v", name, read)
		}
	}
}

// pieceWith has so many configurations in doubt, and votes from the first members of the current one.
func pieceWith(doubts, voters int) piece {
	all := members(24)
	var h quorum.History
	for epoch := range uint32(doubts + 1) {
		h = h.With(config(1+epoch, true, all))
	}
	p := piece{span: partition.Everything}
	for _, m := range all[:voters] {
		p.votes = append(p.votes, quorum.Vote{Member: m, History: h})
	}
	return p
}

func TestALongHistoryGrowsOnlyToKeepPutsGoingAndNotWithoutEnd(t *testing.T) {
	for _, c := range []struct {
		doubts, voters int
		want           bool
	}{{0, 10, true}, {manyInDoubt, 24, true}, {manyInDoubt, 10, true}, {maxInDoubt - 1, 24, true}, {maxInDoubt - 1, 10, false}} {
		if got := pieceWith(c.doubts, c.voters).hasRoom(nil); got != c.want {
			t.Errorf("with %d in doubt and %d voters it has room: %t", c.doubts, c.voters, got)
		}
	}
}

// A member that has begun to drain could otherwise be switched off, unaware that it is waited for.
func TestAProposalOpensOnlyOnceItsNewcomersKnowOfIt(t *testing.T) {
	all := members(6)
	proposal := config(2, false, all)
	before := quorum.Found(config(1, true, all[:5]))
	p := piece{votes: []quorum.Vote{{Member: all[0], History: before.With(proposal)}, {Member: all[5], History: before}}}
	if new(leader).newcomersKnow(p, proposal) {
		t.Error("it may open")
	}
	if p.votes[1].History = before.With(proposal); !new(leader).newcomersKnow(p, proposal) {
		t.Error("it may not open")
	}
}
