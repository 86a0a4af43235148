package replica

import (
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
)

// leftBehind is a node that keeps no more. It knows a name, and a ledger of generation 5 in which it has no seat.
func leftBehind() (*bench, blob.Key) {
	b, key := newBench(nil), blob.KeyOf(nil)
	b.node.WriteOffAfter = looksPerWriteOff * time.Minute / (idleBeatPeriod / beatPeriod) // a look a minute
	b.node.SetResting(true)
	b.node.Start(0, Boot{})
	b.node.learnNames(0, key)
	b.tell(5, ledger.Seat{ID: 7})
	return b, key
}

// tell gives the node a warm ledger of one roster, and reports whether that made it warm.
func (b *bench) tell(generation uint32, seat ledger.Seat) bool {
	b.node.amend(placement.Everything, func(s ledger.Standing) ledger.Standing {
		return ledger.Standing{Ledger: s.Ledger.Merge(ledger.Found(ledger.RosterID{Generation: generation}, []ledger.Seat{seat})), Warm: true}
	})
	return b.node.standings.At(0).Warm
}

func (b *bench) restarted() *bench {
	next := newBench(nil)
	for _, record := range b.records {
		next.node.Restore(record)
	}
	next.node.Start(0, Boot{})
	return next
}

func TestANodeForgetsWhatItHasLeftAndStaysBehindItsFence(t *testing.T) {
	b, key := leftBehind()
	life := b.node.life
	if b.run(90 * time.Second); !b.node.names.Has(key) {
		t.Fatal("it forgot at its first look")
	}
	b.run(time.Minute)
	if b.node.life == life {
		t.Error("a node that was copying its names would not notice that they went")
	}
	replayed := b.restarted()
	b.node.rewriteJournal()
	for when, b := range map[string]*bench{"running": b, "restarted": replayed, "restarted after a rewrite": b.restarted()} {
		if b.node.names.Has(key) || !b.node.standings.At(0).Ledger.Empty() {
			t.Errorf("%s, it has the name or the ledger", when)
		}
		if b.tell(4, b.node.seat()) || !b.tell(5, ledger.Seat{ID: 7}) {
			t.Errorf("%s, it must be warm from generation 5 on, and not before", when)
		}
	}
}

func TestANodeForgetsNothingThatIsInUse(t *testing.T) {
	for use, begin := range map[string]func(*bench, blob.Key){
		"a seat":   func(b *bench, _ blob.Key) { b.tell(6, b.node.seat()) },
		"a window": func(b *bench, _ blob.Key) { b.node.SetResting(false); b.node.SetStable(true) },
		"a copy":   func(b *bench, key blob.Key) { b.node.Stored(key) },
		"a merge": func(b *bench, _ blob.Key) {
			b.node.merges = []*merge{{n: b.node, report: report{span: placement.Everything}, pulling: true}}
		},
	} {
		b, key := leftBehind()
		begin(b, key)
		if b.run(3 * time.Minute); !b.node.names.Has(key) {
			t.Errorf("it forgot a slice where it has %s", use)
		}
	}
}

func TestANodeGivesItsClerkTimeHoweverShortTheWriteOff(t *testing.T) {
	b, key := leftBehind()
	b.node.WriteOffAfter = time.Second
	if b.run(refresh); !b.node.names.Has(key) {
		t.Error("it forgot before a clerk could have asked for its sign-offs")
	}
}
