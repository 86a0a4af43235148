package quorum

import (
	"testing"

	"driftwood/internal/wire"
)

var threeMembers = []Member{{ID: 1}, {ID: 2}, {ID: 3}}

// renewed opens one more configuration, in the line that a leader would choose. The last is retired, or stays in doubt.
func renewed(h History, retire bool) History {
	last := h.Current()
	line, heldUp := h.Line()
	next := Config{ConfigID: ConfigID{Epoch: last.Epoch + 1, Nonce: 1000 + last.Epoch, Line: line}, Members: threeMembers, Open: true}
	if heldUp {
		next.Line = next.Nonce
	}
	if retire {
		last.HandedOff = last.all()
	}
	return h.With(next).With(last)
}

func TestAHistoryStaysSmallAndForgetsNothingHoweverLongADoubtLasts(t *testing.T) {
	doubted := Config{ConfigID: ConfigID{Epoch: 1, Nonce: 1}, Members: threeMembers, Open: true}
	past := []History{renewed(Found(doubted), false)}
	for range 1000 {
		past = append(past, renewed(past[len(past)-1], true))
	}
	h := past[len(past)-1]
	if len(h.Active) != 2 || len(h.Retired) > heldUpAfter+2 {
		t.Fatalf("it has %d configurations and %d retirements", len(h.Active), len(h.Retired))
	}
	var w wire.Writer
	if h.Write(&w, new(Known)); !Read(wire.NewReader(w), new(Known)).Equal(h) {
		t.Error("its encoding loses something")
	}
	for i, stale := range past {
		if !h.Merge(stale).Equal(h) || !stale.Merge(h).Equal(h) {
			t.Fatalf("the history of %d changes ago brought a configuration back", len(past)-1-i)
		}
	}

	// The other side of the cut has gone on meanwhile, through the same epochs.
	for _, line := range []uint32{0, 77} {
		rival := Config{ConfigID: ConfigID{Epoch: 500, Nonce: 77, Line: line}, Members: threeMembers, Open: true}
		doubted.HandedOff = doubted.all()
		if merged := h.Merge(Found(rival).With(doubted)); !merged.Knows(rival.ConfigID) {
			t.Errorf("a rival of line %d was taken for retired", line)
		}
	}
}

func TestOnlyItsOwnLineOpensAProposalThatContinuesOne(t *testing.T) {
	old := Config{ConfigID: ConfigID{Epoch: 1, Nonce: 1}, Members: threeMembers}
	for line, want := range map[uint32]bool{0: true, 2: true, 9: false} {
		proposal := Config{ConfigID: ConfigID{Epoch: 2, Nonce: 2, Line: line}, Members: threeMembers}
		var tally Tally
		for _, m := range threeMembers {
			tally.Add(Vote{Member: m, History: Found(old).With(proposal)})
		}
		if tally.MayOpen(proposal.ConfigID) != want {
			t.Errorf("a proposal of line %d may open: %t", line, !want)
		}
	}
}

func TestOnlyALaterHistoryHasRetiredAllOfAnother(t *testing.T) {
	first := Found(Config{ConfigID: ConfigID{Epoch: 1, Nonce: 1}, Members: threeMembers})
	if (History{}).HasRetiredAllOf(first) {
		t.Error("an empty history has retired something")
	}
	for name, start := range map[string]History{"by the floor": first, "above a doubt": renewed(first, false)} {
		past := []History{start}
		for range 3 * heldUpAfter {
			past = append(past, renewed(past[len(past)-1], true))
		}
		for i, h := range past {
			for j, other := range past {
				if got := h.HasRetiredAllOf(other); got != (i >= j) {
					t.Errorf("%s: %d retirements include %d: %t", name, i, j, got)
				}
			}
		}
	}
}
