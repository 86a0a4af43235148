package rollcall

import (
	"reflect"
	"slices"
	"testing"

	"driftwood/internal/ring"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

type ids = []ring.ID

var (
	everything = []partition.Span{partition.Everything}
	low, high  = partition.Span{Last: 99}, partition.Span{First: 100, Last: partition.Everything.Last}
)

func runOf(id ring.ID) quorum.Member { return quorum.Member{ID: id, Disk: 1, Incarnation: uint32(id)} }

func list(epoch uint32, members ...ring.ID) quorum.History {
	c := quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch}}
	for _, id := range members {
		c.Members = append(c.Members, runOf(id))
	}
	return quorum.Found(c)
}

func entry(span partition.Span, h quorum.History, abandoned bool) partition.Run[Entry] {
	return partition.Run[Entry]{Span: span, Value: Entry{keyindex.State{History: h}, abandoned}}
}

func states(id ring.ID, runs ...partition.Run[Entry]) Statement {
	return Statement{Member: runOf(id), Runs: runs}
}

func writeOff(storers, named ids) *Call {
	gone := quorum.WriteOffs{}
	for _, id := range named {
		gone[id] = 1
	}
	return New(storers, named, gone)
}

func TestWhatARollCallAllows(t *testing.T) {
	type answers = map[ring.ID]quorum.History
	first, five := list(2, 1, 2, 3), ids{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		storers, named ids
		answers        answers
		want           Verdict
	}{
		"a quorum is left":                {five, ids{1}, answers{2: first, 3: first}, Verdict{}},
		"all answer":                      {five, ids{1, 2}, answers{3: first, 4: {}, 5: {}}, Verdict{Lost: everything}},
		"one is left out":                 {five, ids{1, 2}, answers{3: first, 4: {}}, Verdict{Lost: everything}},
		"two are left out":                {five, ids{1, 2}, answers{3: first}, Verdict{Absent: ids{4, 5}}},
		"one knows of a successor":        {five, ids{1, 2}, answers{3: first, 4: first, 5: list(3, 3, 4, 5)}, Verdict{}},
		"the named answer and vote":       {five, ids{1, 2}, answers{1: first, 2: first, 3: first, 4: {}}, Verdict{}},
		"a silent keeper is not named":    {five, ids{1}, answers{3: first, 4: {}, 5: {}}, Verdict{Awaited: ids{2}}},
		"nobody has a history":            {five, ids{1, 2}, answers{3: {}, 4: {}, 5: {}}, Verdict{Blank: everything}},
		"the one left out may have one":   {five, ids{1, 2}, answers{3: {}, 4: {}}, Verdict{Absent: ids{5}}},
		"one keeper forges a lost list":   {five, ids{4, 5}, answers{1: first, 2: first, 3: list(9, 3, 4, 5)}, Verdict{}},
		"the authority has forgotten two": {ids{1, 2, 3, 6}, ids{1, 2, 3}, answers{6: list(2, five...)}, Verdict{Absent: ids{4, 5}, Awaited: ids{4, 5}}},
	} {
		call := writeOff(c.storers, c.named)
		for id, h := range c.answers {
			call.Hear(states(id, entry(partition.Everything, h, false)))
		}
		if got := call.Verdict(); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAFreshStartMayLeaveOutOneThatIsKnownNotToBeTheFounder(t *testing.T) {
	for founder, want := range map[ring.ID]Verdict{1: {Blank: everything}, 3: {Absent: ids{3}}} {
		call, statement := writeOff(ids{1, 2, 3}, ids{1}), states(2, entry(partition.Everything, quorum.History{}, false))
		statement.Founder = founder
		statement, _ = Parse(2, statement.Marshal())
		if call.Hear(statement); !reflect.DeepEqual(call.Verdict(), want) {
			t.Errorf("with %v as the founder: got %+v, want %+v", founder, call.Verdict(), want)
		}
	}
}

func TestAStrangerShowsThatTheAuthoritysListIsOld(t *testing.T) {
	for _, c := range []struct {
		teller, member ring.ID
		want           bool
	}{{2, 3, false}, {4, 3, true}, {2, 4, true}} {
		call := writeOff(ids{1, 2, 3}, ids{1})
		if call.Hear(states(c.teller, entry(partition.Everything, list(2, 1, 2, c.member), false))); call.MetStrangers() != c.want {
			t.Errorf("%+v: it finds the opposite", c)
		}
	}
}

func TestNothingIsReplacedUntilThoseWhoAnsweredHaveTheGap(t *testing.T) {
	call := writeOff(ids{1, 2, 3, 4, 5, 6}, ids{1, 2, 5})
	hear := func(id ring.ID, abandoned bool) {
		call.Hear(states(id, entry(low, list(2, 1, 2, 3), abandoned), entry(high, list(3, 3, 4, 5), false)))
	}
	for _, id := range (ids{3, 4, 5}) {
		hear(id, false)
	}
	v := call.Verdict()
	if !slices.Equal(v.Abandoned(), []partition.Span{low}) {
		t.Fatalf("the verdict is %+v", v)
	}
	for _, id := range (ids{3, 4, 5}) { // the last is named, but runs
		if lacking, may := call.WithoutGap(v); may || lacking[0] != id {
			t.Fatalf("before %v has the gap, %v lack it, and it may go on: %t", id, lacking, may)
		}
		hear(id, true)
	}
	if lacking, may := call.WithoutGap(v); !may {
		t.Fatalf("it still waits for %v", lacking)
	}
}

func TestOnlyAWholeStatementOfOneRunIsCollected(t *testing.T) {
	rest := states(1, entry(high, list(2, 1, 2, 3), false))
	rebooted := rest
	rebooted.Member.Incarnation++
	for name, c := range map[string]struct {
		second Statement
		want   bool
	}{
		"whole": {rest, true}, "silent": {}, "rebooted": {second: rebooted}, "repeated": {second: states(1, entry(low, quorum.History{}, false))},
	} {
		got, ok := Collect(func(from partition.ID) (Statement, bool) {
			if from == 0 {
				return Parse(1, states(1, entry(low, list(2, 1, 2, 3), true)).Marshal())
			}
			return Parse(1, c.second.Marshal())
		})
		if ok != c.want || ok && (len(got.Runs) != 2 || !got.Runs[0].Value.Abandoned || !got.Runs[1].Value.History.Includes(runOf(3))) {
			t.Errorf("%s: got %+v, %t", name, got, ok)
		}
	}
}

func TestOnlyADisksOwnEarlierWordProvesItRestored(t *testing.T) {
	first, next := list(2, 1, 2, 3), list(3, 3, 4, 5)
	handedOff := quorum.Vote{Member: runOf(1), History: first.With(next.Current())}.HandOff(quorum.Orders{})
	for name, c := range map[string]struct {
		witness        quorum.History
		rebooted, want ids
	}{
		"it has only missed a change":    {first.With(next.Current()), ids{1, 2}, nil},
		"its hand-off is known":          {handedOff, ids{1, 2}, ids{1}},
		"the others could retire it":     {next, ids{1}, nil},
		"they could not":                 {next, ids{1, 2}, ids{1, 2}},
		"a write-off may have done that": {next.Merge(quorum.History{WrittenOff: true}), ids{1, 2}, nil},
	} {
		call := writeOff(nil, nil)
		call.Hear(states(4, entry(partition.Everything, c.witness, false)))
		for _, id := range c.rebooted {
			heir := states(id, entry(partition.Everything, first, false))
			heir.Member.Incarnation += 10
			call.Hear(heir)
		}
		if got := call.Restored([]uint32{11, 12}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(states(3, entry(low, list(2, 1, 2, 3), true), entry(high, list(3, 3, 4, 5), false)).Marshal())
	f.Fuzz(func(_ *testing.T, text []byte) {
		if s, ok := Parse(3, text); ok {
			call := writeOff(ids{1, 2, 3, 4}, ids{1, 2})
			call.Hear(states(4, entry(partition.Everything, list(2, 1, 2, 3), false)))
			call.Hear(s)
			call.WithoutGap(call.Verdict())
		}
	})
}
