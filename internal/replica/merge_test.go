package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/call"
	"driftwood/internal/replica/ledger"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// nextSpan is the slices whose clerk is the keeper after the bench's node.
var nextSpan = placement.Span{First: 1, Last: 1 << 14}

func keyInNextSpan(i int) blob.Key {
	key := blob.KeyOf(binary.AppendUvarint(nil, uint64(i)))
	key[0] = 1 + key[0]%63
	return key
}

// mentor is a warm clerk of nextSpan that serves its names, and notes what the bench's node reports.
type mentor struct {
	*Node
	replies, unasked []report
}

func (b *bench) addMentor(keys ...blob.Key) *mentor {
	m := &mentor{Node: newBench(nil).node}
	m.pace.left.Burst = 1 << 30
	m.learnNames(0, keys...)
	m.standings.Set(nextSpan, ledger.Standing{Ledger: sampleLedger(2), Warm: true})
	self := peer.Identity{Contact: b.keepers[1].Contact}
	b.others[0] = call.NewEndpoint(self, post{b, self}, &b.alarms, 0, func(now peer.Time, from peer.Identity, kind call.Kind, body []byte, respond call.Respond) {
		if kind != kindReport {
			m.serve(now, from, kind, body, respond)
		} else if r, _ := decode[report](body); !r.asClerk && r.span == nextSpan {
			m.unasked = append(m.unasked, r)
		}
	})
	b.node.Start(0, Boot{Stable: true})
	mine := m.composeReport(nextSpan, nil)
	mine.asClerk = true
	b.others[0].Call(0, b.keepers[0].Contact, kindReport, encode(mine), promptly, func(_ peer.Time, reply call.Reply) {
		if r, ok := decode[report](reply.Body); ok {
			m.replies = append(m.replies, r)
		}
	})
	return m
}

func (b *bench) isWarm() bool { return b.node.standings.At(nextSpan.First).Warm }

func TestAMatchingFingerprintHidesNoName(t *testing.T) {
	b, theirs := newBench(nil), keyInNextSpan(0)
	lookalike := theirs
	lookalike[31]++
	b.node.names.Add(lookalike)
	b.addMentor(theirs)
	if b.run(time.Second); !b.node.names.Has(theirs) || !b.isWarm() {
		t.Errorf("it has the name: %t, and the ledger: %t", b.node.names.Has(theirs), b.isWarm())
	}
}

func TestAnAliasDoesNotPassForItsKeyInAMerge(t *testing.T) {
	key := keyInNextSpan(0)
	for _, theirs := range [][]blob.Key{{key}, {key, placement.Alias(key)}} {
		b, mentor := newBench(nil), newBench(nil).node
		b.node.names.Add(placement.Alias(key))
		mentor.learnNames(0, theirs...)
		self, merged := peer.Identity{Contact: b.keepers[1].Contact}, false
		b.others[0] = call.NewEndpoint(self, post{b, self}, &b.alarms, 0, mentor.serve)
		b.node.merge(0, &merge{from: self.Contact, report: mentor.composeReport(placement.Everything, nil)}, func(_ peer.Time, ok bool) { merged = ok })
		if b.run(time.Second); !merged || !b.node.names.Has(key) {
			t.Errorf("from a node with %d names: merged %t, and has the name %t", len(theirs), merged, b.node.names.Has(key))
		}
	}
}

func TestNamesThatBothHaveAreNotSent(t *testing.T) {
	const shared, lacking = 400, 40
	b := newBench(nil)
	var keys []blob.Key
	for i := range shared + lacking {
		if keys = append(keys, keyInNextSpan(i)); i < shared {
			b.node.names.Add(keys[i])
		}
	}
	b.addMentor(keys...)
	b.run(time.Second)
	if stats := b.node.Stats(); stats.Names != len(keys) || stats.NameBytes > shared*int64(len(blob.Key{}))/3 {
		t.Errorf("it has %d names of %d, for %d bytes", stats.Names, len(keys), stats.NameBytes)
	}
}

func TestALongMergeKeepsToTheBudgetAndTakesTheLedgerLast(t *testing.T) {
	const count, budget = 10_000, 5000
	b := newBench(nil)
	var keys []blob.Key
	for i := range count {
		keys = append(keys, keyInNextSpan(i))
	}
	m := b.addMentor(keys...)
	b.run(time.Minute)
	if stats := b.node.Stats(); stats.UpkeepBytes > 60*budget || stats.Names == 0 || b.isWarm() {
		t.Errorf("after a minute: %d bytes, %d names, warm %t", stats.UpkeepBytes, stats.Names, b.isWarm())
	}
	if len(m.replies) != 1 || !m.replies[0].behind || len(m.unasked) > 0 {
		t.Errorf("it should have said once that it is behind, and said %+v and %+v", m.replies, m.unasked)
	}
	if b.run(4 * time.Minute); b.node.names.Len() != count || !b.isWarm() || len(m.unasked) == 0 {
		t.Errorf("in the end: %d names, warm %t, %d reports", b.node.names.Len(), b.isWarm(), len(m.unasked))
	}
}

func TestAPatchedReportGivesEverySeat(t *testing.T) {
	seats := func(first, count int) (list []ledger.Seat) {
		for i := range count {
			list = append(list, ledger.Seat{ID: ring.ID(first + i), Tag: 1})
		}
		return list
	}
	// One proposal lies over two runs, and resembles both, one or neither of their rosters.
	for _, first := range []int{108, 115, 500} {
		clerk, reader := newBench(nil).node, newBench(nil).node
		for i, span := range []placement.Span{{First: 0, Last: 9}, {First: 10, Last: 19}} {
			old := ledger.Found(ledger.RosterID{Generation: 1, Lot: uint64(i)}, seats(100+5*i, 16))
			reader.standings.Set(span, ledger.Standing{Ledger: old})
			clerk.standings.Set(span, ledger.Standing{Ledger: old.With(ledger.Roster{RosterID: ledger.RosterID{Generation: 2}, Seats: seats(first, 16)})})
		}
		both := placement.Span{First: 0, Last: 19}
		theirs := reader.composeReport(both, nil)
		sent := clerk.composeReport(both, theirs.rosters())
		sent.patch()
		got, _ := decode[report](encode(sent))
		reader.adopt(got)
		for _, run := range reader.standings.In(both) {
			if !slices.Equal(run.Value.Ledger.Newest().Seats, seats(first, 16)) {
				t.Errorf("of the proposal from seat %d on, the reader has %v", first, run.Value.Ledger.Newest())
			}
		}
	}
}
