package migrate

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"driftwood/internal/wire"
)

// Each line has the members, quorum and margin of a configuration, and its history, all as cf50dd8 gave them.
func TestAnOldConfigurationKeepsItsQuorum(t *testing.T) {
	text, err := os.ReadFile("testdata/quorums.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var members, size, margin int
		var history []byte
		if _, err := fmt.Sscanf(line, "%d %d %d %x", &members, &size, &margin, &history); err != nil {
			t.Fatal(err)
		}
		r := wire.NewReader(history)
		c := readHistory(r, false).Current()
		if r.More() || len(c.Members) != members || c.Quorum() != size || c.Margin() != margin {
			t.Errorf("%.20s… became %d members with a quorum of %d and a margin of %d", line, len(c.Members), c.Quorum(), c.Margin())
		}
	}
}

// A journal may hold old records and new ones, so a new one must never be taken for old.
func FuzzTranslate(f *testing.F) {
	for _, kind := range []byte{oldIdentity, oldHistory, oldForgotten, oldPartner} {
		f.Add(append([]byte{kind}, make([]byte, 40)...))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		once, _ := translator{}.translate(record)
		if twice, _ := (translator{}).translate(once); !bytes.Equal(once, twice) {
			t.Errorf("%x became %x, and then %x", record, once, twice)
		}
	})
}
