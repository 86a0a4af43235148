package directory

import (
	"testing"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/partition"
)

// gap is between the keepers of a ring of about 4,000.
const gap = 1 << 52

func keepersFrom(first ring.ID) (list []peer.Info) {
	for i := range ring.ID(peer.WindowSize) {
		list = append(list, peer.Info{Contact: peer.Contact{ID: first + (i+1)*gap}})
	}
	return list
}

// overlay is that of a node at zero, whose lookups bring whatever answer says.
type overlay struct {
	env.Overlay
	answer func(target ring.ID) []peer.Info
}

func (overlay) Keepers() peer.Keepers {
	return peer.Keepers{Arc: ring.Arc{Last: peer.WindowSize * gap}, List: keepersFrom(0)}
}

func (o overlay) Lookup(now peer.Time, target ring.ID, _ bool, done func(peer.Time, peer.Found)) {
	done(now, peer.Found{OK: true, Window: o.answer(target)})
}

func TestOneAnswerCannotSpeakForTheWholeRing(t *testing.T) {
	const asked, far partition.ID = 0x4000, 0xc000
	o := &overlay{answer: keepersFrom}
	d := &Directory{Env: &env.Env{Overlay: o}}
	if d.Locate(0, asked, func(peer.Time, Located) {}); d.Guess(0, asked+1) == nil {
		t.Error("a true list was not remembered")
	}
	o.answer = func(target ring.ID) []peer.Info {
		list := keepersFrom(target)
		list[len(list)-1].ID = target - 1
		return list
	}
	if d.Locate(0, asked, func(peer.Time, Located) {}); d.Guess(0, far) != nil {
		t.Error("a made-up list is used for a partition that it was never asked about")
	}
}
