package storm

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/sim/luck"
	"driftwood/internal/sim/whole"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
)

func TestACutOffCampusFindsWhatALabCachedWhileTheHomeWasOff(t *testing.T) {
	t.Parallel()
	for name, student := range map[string]whole.Spec{"laptops": {}, "private nodes": {Private: true}} {
		t.Run(name, func(t *testing.T) {
			h := hallOf(t, 4, 2, student)
			home := h.home()
			home.Kill()
			h.Run(20 * time.Second)
			h.read(h.students[0])
			h.students[0].CutPower()
			home.Start()
			h.Run(45 * time.Second)
			h.cutOff()
			h.Run(20 * time.Second)
			h.read(h.students[1])
		})
	}
}

func TestACutOffCampusReadsFromALabThatHasARateLimit(t *testing.T) {
	h := hallOf(t, 1, 1, whole.Spec{})
	h.read(h.labs[0])
	h.labs[0].Process.Storage.Campus.Limit = 2e6
	h.cutOff()
	h.read(h.students[0])
}

func TestALargeCampusThatIsCutOffFindsWhatALabFollows(t *testing.T) { readFromAFollower(t, false) }

func TestALargeCampusFindsWhatALabFollowsAfterTheHomeHasRestarted(t *testing.T) {
	readFromAFollower(t, true)
}

// readFromAFollower has the campus's only copy on a lab that is none of the key's homes, last among 4,000 that it follows.
func readFromAFollower(t *testing.T, homeRestarts bool) {
	h := hallOf(t, 12, 1, whole.Spec{})
	homes := h.students[0].Process.Overlay.Homes(h.blob.Key.Position())
	follower := h.labs[slices.IndexFunc(h.labs, func(m *whole.Machine) bool {
		return !slices.ContainsFunc(homes, func(home peer.Info) bool { return home.ID == m.ID })
	})]
	h.home().CacheSize = 0
	h.read(follower)
	follower.Process.Storage.Campus.Followed = func() []blob.Key { return append(make([]blob.Key, 3999), h.blob.Key) }
	restart := func() { each([]*whole.Machine{h.home()}, kill, start) }
	restart() // so that it knows of the copy only by the follower's notice
	h.Run(30 * time.Second)
	if homeRestarts {
		restart()
	}
	h.Run(time.Minute)
	h.cutOff()
	h.read(h.students[0])
}

// unconvinced is the notary of a network that has no notes.
type unconvinced struct{ env.Notary }

func (unconvinced) Verify(blob.Key, string) bool { return false }

func TestACutOffCampusListsNoNoteThatALabHasMadeUp(t *testing.T) {
	h := hallOf(t, 1, 1, whole.Spec{})
	label := blob.LabelFor(blob.ExclusivePrefix + "course/algebra")
	var asked, answered bool
	h.labs[0].Process.Storage.Campus.FollowedNotes = func(blob.Key) keyindex.Records {
		asked = true
		return keyindex.Records{{Key: blob.NoteKey(blob.NewNote(label, h.labs[0].ID, 0, nil)), Proof: "my word"}}
	}
	h.cutOff()
	p := h.students[0].Process
	p.Storage.Campus.Notary = unconvinced{}
	p.Do(func(now peer.Time) {
		p.Storage.Blobs.Notes(now, label.FirstKey(0), func(_ peer.Time, keys []blob.Key, complete bool, _ error) {
			if answered = true; len(keys) > 0 || complete {
				t.Errorf("it lists %v, complete: %v", keys, complete)
			}
		})
	})
	if h.Run(10 * time.Second); !asked || !answered {
		t.Errorf("the lab was asked: %v, and the listing has ended: %v", asked, answered)
	}
}

func TestAHomeDoesNotRepeatASearchThatHasJustFailed(t *testing.T) {
	if luck.Rated(t, luck.Baseline{At: "51aabf68", Missed: 2, Of: 40, Logs: waitsLog}, luck.UpTo(2.5, `and the second after (\S+)`)) {
		return
	}
	h := hallOf(t, 4, 3, whole.Spec{})
	if slices.ContainsFunc(h.labs, func(m *whole.Machine) bool { return m.Has(h.blob) }) {
		t.Fatal("the campus has a copy")
	}
	heal := h.Sever(func(from, to *whole.Machine) bool { return (from.Campus == hallCampus) != (to.Campus == hallCampus) })
	var waits []time.Duration
	for i, student := range h.students[:2] {
		student.Get(h.blob, func(a whole.Answer) { waits = append(waits, a.Wait) })
		for len(waits) == i {
			h.Run(100 * time.Millisecond)
		}
	}
	if waits[1] > waits[0]/2 {
		t.Errorf("the first reader was refused after %v, and the second after %v", waits[0], waits[1])
	}
	heal()
	h.read(h.students[2]) // while the home still remembers
}

func TestAQuorumReadInACutLooksNobodyUp(t *testing.T) {
	s := story(t, shape{Size: 60, Campuses: 6, AlwaysOn: 1})
	s.Run(30 * time.Second)
	s.Sever(func(from, to *whole.Machine) bool { return from.Campus%2 != to.Campus%2 })
	s.Run(8 * time.Second)
	lookupBytes := func(m *whole.Machine) uint64 {
		traffic := m.Process.Overlay.Traffic()
		return traffic.Lookups - traffic.UpkeepLookups
	}
	const readers, aLookup = 10, 500
	var spent uint64
	for _, m := range s.Machines[:readers] {
		before := lookupBytes(m)
		_ = s.answerOf(m.Get, s.NewBlob(0)) // the world judges it
		spent += lookupBytes(m) - before
	}
	if spent > readers*aLookup {
		t.Errorf("each spends %d bytes on lookups", spent/readers)
	}
}
