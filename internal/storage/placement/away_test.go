package placement

import (
	"strings"
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

func TestAwayCopiesMakeABlobStrandedAndNotSafe(t *testing.T) {
	lab := peer.Role{Keeper: true, Stable: true, Weight: 1}
	choice := ChoiceAmong([]peer.Info{{Campus: 9, Role: lab}})
	// A copy is a campus's digit, and then Live, Away, Down or aSleep.
	for text, want := range map[string]Need{
		"1L 2L 3L 4A": {},
		"1L 2L 3A 4A": {Reason: Stranded},
		"1L 2L 3A 4D": {Reason: Stranded},
		"1L 2A 3A 4D": {Reason: Stranded, Last: true},
		"1L 2A 3D 4D": {Reason: Critical},
		"1L 2L 3D 4D": {Reason: Urgent},
		"1L 1L 2L 3A": {Reason: Stranded, campus: true},
		"1L 1L 2L 2A": {Reason: Spread, campus: true},
		"1L 2L 3S 4A": {Reason: Stranded},
		"1L 2S 3S 4A": {Reason: Night},
	} {
		var copies []Copy
		for i, c := range strings.Fields(text) {
			holder := peer.Info{Contact: peer.Contact{ID: ring.ID(1 + i)}, Campus: peer.Campus(c[0] - '0'), Role: lab}
			copies = append(copies, Copy{holder, map[byte]State{'L': Live, 'A': Away, 'D': Down, 'S': Asleep}[c[1]]})
		}
		if got := NeedOf(copies, choice); got != want {
			t.Errorf("%s: %+v", text, got)
		}
	}
}

func TestStrandedCopiesHaveATwentiethAndNoReserve(t *testing.T) {
	for _, c := range []struct{ held, used, reserve, want int64 }{
		{0, 500, 50, 50}, {30, 530, 50, 20}, {50, 550, 50, 0}, {0, 730, 250, 20}, {0, 760, 250, 0}, {0, 920, 0, 9},
	} {
		if got := StrandedRoom(c.held, c.used, 1000, c.reserve); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}
