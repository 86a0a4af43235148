package quorum

import (
	"slices"
	"testing"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// afterRestart has every member of a history's one configuration come back, and hand off as an heir but for the last few.
func afterRestart(h History, run uint32, late int) History {
	next := Config{ConfigID: ConfigID{Epoch: h.Newest().Epoch + 1}, Open: true}
	for i, m := range h.Newest().Members {
		m.Incarnation = run + uint32(i)
		next.Members = append(next.Members, m)
	}
	h = h.With(next)
	for _, m := range next.Members[:len(next.Members)-late] {
		h = Vote{Member: m, History: h}.Inherit()
	}
	return h
}

func oneCampus(size int) History {
	c := Config{ConfigID: ConfigID{Epoch: 1}}
	for i := range size {
		c.Members = append(c.Members, Member{ID: ring.ID(i + 1), Disk: 1, Incarnation: 1})
	}
	return Found(c)
}

func TestManyRestartsKeepAHistorySmallAndTheLatestUnvouched(t *testing.T) {
	h := oneCampus(24)
	for night := range uint32(100) {
		h = afterRestart(h, 1_000_000-100*night, 0)
	}
	vouched := Vouched{}
	for _, run := range h.Unvouched(nil) {
		vouched[run] = true
	}
	if len(h.Gaps.Restarts) > maxRestarts || h.Gaps.Without(vouched).Any() {
		t.Fatalf("a vouch for all that it names leaves %v", h.Gaps.Without(vouched))
	}
	if !afterRestart(h, 2, 0).Gaps.Without(vouched).Any() {
		t.Error("the vouch covers a later restart")
	}
}

func TestGapsAndHeirsAreReadAsTheyWereWritten(t *testing.T) {
	h := afterRestart(afterRestart(oneCampus(6), 100, 0), 200, 1)
	h.Gaps.WrittenOff, h.Active[1].Away = true, []Member{{ID: 9, Campus: 2}}
	var w wire.Writer
	h.Write(&w, new(Known))
	r := wire.NewReader(w)
	if got := Read(r, new(Known)); !r.OK() || !got.Equal(h) || len(got.Gaps.Restarts) != 6 || !slices.Equal(got.Active[1].Away, h.Active[1].Away) ||
		!slices.Equal(got.Active[0].Heirs, []uint32{200, 201, 202, 203, 204}) {
		t.Errorf("wrote %+v\nread %+v", h, got)
	}
}

// Two of three have handed off. Under data format 3 the third could have recorded keys alone, and its disk may be an old copy.
func TestOneHeirAmongThreeLeavesAGapOnlyInALegacyConfiguration(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		h := oneCampus(3)
		h.Active[0].Legacy, h.Active[0].HandedOff = legacy, 0b110
		var w wire.Writer
		h.With(Config{ConfigID: ConfigID{Epoch: 2}, Members: h.Active[0].Members[1:], Open: true}).Write(&w, new(Known))
		heir := Vote{Member: Member{ID: 1, Disk: 1, Incarnation: 2}, History: Read(wire.NewReader(w), new(Known))}
		if h = heir.Inherit(); len(h.Active) != 1 || h.Gaps.Any() != legacy {
			t.Errorf("legacy: %v, and the history is %+v", legacy, h)
		}
	}
}

func TestStandbysAreReadAsTheyWereWritten(t *testing.T) {
	for id, sound := range map[ring.ID]bool{9: true, 1: false} { // the second is a member too
		h := oneCampus(4)
		h.Active[0].Standbys = []Member{{ID: id, Campus: 2, Disk: 7}}
		var w wire.Writer
		h.Write(&w, new(Known))
		r := wire.NewReader(w)
		if got := Read(r, new(Known)); r.OK() != sound || sound && !slices.Equal(got.Active[0].Standbys, h.Active[0].Standbys) {
			t.Errorf("wrote %+v\nread %+v", h, got)
		}
	}
}

// With one campus's old disks, the revoked member could still open a successor, and the standbys would not hear of it.
func TestAConfigurationWithStandbysWaitsForARevokedMember(t *testing.T) {
	h := oneCampus(4)
	h.Active[0].Members[3].Campus, h.Active[0].Standbys = 1, []Member{{ID: 9, Campus: 2, Disk: 7}}
	if gone := (WriteOffs{}).WithRevoked(map[ring.ID]bool{h.Active[0].Members[3].ID: true}, h); gone.Among(h.Active[0]) != 0 {
		t.Error("the revocation stands in for its hand-off")
	}
}

func TestLabsAreReadAsTheyWereWritten(t *testing.T) {
	for _, labs := range []Set{0, 0b0110, 0b1111} {
		h := oneCampus(4)
		h.Active[0].Labs = labs
		var w wire.Writer
		written, known := new(Known), new(Known)
		h.Write(&w, written)
		h.Write(&w, written) // without its members, this time
		r := wire.NewReader(w)
		for range 2 {
			if got := Read(r, known); !r.OK() || got.Active[0].Labs != labs {
				t.Errorf("wrote %+v\nread %+v", h, got)
			}
		}
	}
}
