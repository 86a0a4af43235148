package report

import (
	"testing"

	"driftwood/internal/storage/quorum"
)

func TestAnOldHistoryIsBroughtUnlessItsLeaderHasOutlivedIt(t *testing.T) {
	config := func(epoch, nonce uint32) quorum.Config {
		return quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch, Nonce: nonce}, Open: true}
	}
	old := quorum.History{Floor: 4, Founding: 1, Active: []quorum.Config{config(4, 1), config(5, 1)}}
	withGap := quorum.Found(config(9, 1))
	withGap.WrittenOff = true
	for name, c := range map[string]struct {
		leaders quorum.History
		want    bool
	}{
		"it has retired both":         {quorum.Found(config(6, 1)), true},
		"it has retired the older":    {quorum.Found(config(5, 1)), true},
		"it has none":                 {quorum.History{}, false},
		"it has an earlier one":       {quorum.Found(config(3, 1)), false},
		"it has a rival of the newer": {quorum.Found(config(5, 2)), false},
		"it waits for hand-offs":      {quorum.History{Floor: 5, Founding: 1, Active: []quorum.Config{config(5, 1), config(6, 1)}}, false},
		"it has started afresh":       {withGap, false},
	} {
		if got := outlives(c.leaders, old); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
