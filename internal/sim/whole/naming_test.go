package whole

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// scene is a blob whose body is synced, in a fleet whose first five machines are every slice's roster.
type scene struct {
	*World
	b     *Blob
	alias blob.Key
}

const quorum = 3

func newScene() scene {
	w := New(1)
	b := w.NewBlob(1)
	var seats []ledger.Seat
	for range 5 {
		seats = append(seats, ledger.Seat{ID: w.Add(Spec{}).ID})
		b.syncedBy = append(b.syncedBy, seats[len(seats)-1].ID)
	}
	w.Add(Spec{})
	for _, m := range w.Machines {
		m.ledgers = ledgersOf(1, seats)
	}
	w.byAlias[placement.Alias(b.Key)] = b
	return scene{w, b, placement.Alias(b.Key)}
}

func ledgersOf(generation uint32, seats []ledger.Seat) []placement.Run[ledger.Standing] {
	l := ledger.Found(ledger.RosterID{Generation: generation}, seats)
	return []placement.Run[ledger.Standing]{{Span: placement.Everything, Value: ledger.Standing{Ledger: l}}}
}

func (s scene) sync(name blob.Key, machines ...*Machine) {
	for _, m := range machines {
		j := &journal{p: &Process{m: m}}
		replica.WriteNames([]blob.Key{name}, func(record []byte) { j.pending = []journalWrite{{records: [][]byte{record}}} })
		j.flush(1)
	}
}

func (s scene) acknowledge() { s.judgeAck(s.Machines[0], s.b, s.b.syncedBy) }

func TestAnAliasStandsForTheNameOnlyOnAQuorumOfSeats(t *testing.T) {
	for first, enough := range map[int]bool{2: true, 3: false} { // the last machine has no seat
		s := newScene()
		s.sync(s.alias, s.Machines[first:]...)
		if s.acknowledge(); (s.Broken == nil) != enough {
			t.Errorf("with the alias on %d seats, the breach is %v", 5-first, s.Broken)
		}
	}
}

func TestAMishapInTheAnnexExcusesOnlyWhatTheAnnexMayHaveAccepted(t *testing.T) {
	mishaps := map[string]func(scene){
		"a write-off": func(s scene) {
			clerk := peer.Info{Contact: peer.Contact{ID: s.alias.Position()}}
			view := peer.Keepers{Arc: ring.Arc{First: placement.SliceOf(s.alias).Start(), Last: clerk.ID}, List: []peer.Info{clerk}}
			s.history.writeOffs = []writeOff{{clerk.ID, view}}
		},
		"an old disk": func(s scene) { s.Machines[1].RollBack(Image{newDisk()}) },
		"a clone's sign-off": func(s scene) {
			s.history.ghosts = []ghost{{s.Machines[1], ledgersOf(2, []ledger.Seat{{ID: 1}})}}
		},
		"a second founding": func(s scene) {
			annex := placement.SliceOf(s.alias)
			for _, m := range s.Machines {
				s.history.converts[convert{m.ID, placement.Span{First: annex, Last: annex}}] = true
			}
		},
	}
	for mishap, strike := range mishaps {
		for _, c := range []struct {
			aliased []int // seats that have the alias, at each acknowledgement
			excused bool
		}{{[]int{quorum}, true}, {[]int{0}, false}, {[]int{quorum - 1}, false}, {[]int{0, quorum}, false}} {
			s := newScene()
			s.sync(s.b.Key, s.Machines[0])
			for _, seats := range c.aliased {
				s.sync(s.alias, s.Machines[1:1+seats]...)
				strike(s)
				s.acknowledge()
			}
			if s.judgeFalseNotFound(s.Machines[0], s.b); (s.Broken == nil) != c.excused {
				t.Errorf("after %s, with the alias on %v seats, the breach is %v", mishap, c.aliased, s.Broken)
			}
		}
	}
}
