package pull

import (
	"testing"

	"driftwood/internal/known"
)

// Five readers pull fifty bodies each, as fast as they are served. The source has files for all, and nobody else wants one.
func TestHonestReadersAreNotTrimmedWhileNobodyWaits(t *testing.T) {
	known.Issue(t, "transfers were cut off")
	const short, readers, each = 224, 5, 50
	n := newNetwork(1)
	source := n.add(laptop, 0)
	source.server.Short = func() bool {
		open := 0
		for _, u := range source.server.uploads {
			if u.sent > 0 {
				open++
			}
		}
		return open > short
	}
	var transfers []*transfer
	for range readers {
		reader := n.add(laptop, 0)
		for range each {
			transfers = append(transfers, reader.get(200_000, source))
		}
	}
	cut := 0
	for _, transfer := range transfers {
		if !transfer.wait().whole() {
			cut++
		}
	}
	if cut > 0 {
		t.Errorf("%d of %d transfers were cut off", cut, len(transfers))
	}
}
