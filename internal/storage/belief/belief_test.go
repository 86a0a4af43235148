package belief

import (
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// Node 1 judges, among twelve keepers whose ids are their numbers. Each has a block of its own. They all come after the partition in question, so node 1 is first in its list.
const self, keepers = 1, 12

// late is long after the node's start.
const late = time.Minute

func memberOf(id ring.ID) quorum.Member {
	return quorum.Member{ID: id << 56, Disk: 1, Incarnation: uint32(id)}
}

func configOf(epoch uint32, ids ...ring.ID) quorum.Config {
	c := quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch, Nonce: epoch}, Open: true}
	for _, id := range ids {
		c.Members = append(c.Members, memberOf(id))
	}
	return c
}

type fixedView struct {
	env.Overlay
	view peer.Keepers
}

func (o fixedView) Keepers() peer.Keepers { return o.view }

// judgeWith has a history on its disk, and has met the keepers up to some number.
func judgeWith(h quorum.History, met ring.ID) *Judge {
	view := peer.Keepers{Arc: ring.Whole, Cards: map[ring.ID]peer.Card{}}
	for id := ring.ID(1); id <= keepers; id++ {
		view.List = append(view.List, peer.Info{Contact: peer.Contact{ID: memberOf(id).ID}})
		view.Cards[memberOf(id).ID] = peer.Card{Grain: peer.FinestGrain}
	}
	j := judgeIn(view, h)
	for id := ring.ID(1); id <= met; id++ {
		j.Meet(memberOf(id))
	}
	return j
}

func (j *Judge) remember(h quorum.History) {
	j.Index.Restore(wal.History, wire.NewReader(keyindex.StateEntry(wal.History, partition.Everything, keyindex.State{History: h})[1:]))
}

func judgeIn(view peer.Keepers, h quorum.History) *Judge {
	e := &env.Env{Self: peer.Identity{Contact: view.List[0].Contact}, Overlay: fixedView{view: view}, Alarms: new(rpc.Alarms)}
	e.Calls = rpc.NewEndpoint(rpc.Config{Alarms: e.Alarms, Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling)})
	table := neighbours.New(e, new(keyindex.Index), nil, directory.New(e))
	j := &Judge{Table: table, WriteOffs: operator.NewWriteOffs(nil), Disbelieved: func(partition.ID, ring.ID) bool { return false }}
	j.remember(h)
	j.Index.Member, j.Index.Start = memberOf(self), keyindex.Reboot
	return j
}

func reportOf(teller ring.ID, span partition.Span, h quorum.History) *report.Report {
	return &report.Report{Member: memberOf(teller), Span: span, Runs: []report.Run{{Span: span, Value: keyindex.State{History: h}}}}
}

var (
	sound     = quorum.Found(configOf(1, 1, 2, 3, 4, 5, 6, 7, 8))
	strangers = configOf(2, 101, 102, 103, 104, 105)
)

func TestWhichReportsNeedWitnesses(t *testing.T) {
	withGap := sound
	withGap.WrittenOff = true
	datedAhead := configOf(2, 1, 2, 3, 4, 5, 6, 7, 8)
	datedAhead.AsOf = 1
	for name, c := range map[string]struct {
		told   quorum.History
		met    ring.ID
		now    peer.Time
		needed int // witnesses, or zero if it is believed
	}{
		"nothing new":                       {sound, keepers, late, 0},
		"keepers that could retire it":      {sound.With(configOf(2, 2, 3, 4, 5, 6, 7, 8, 9)), keepers, late, 0},
		"strangers":                         {sound.With(strangers), keepers, late, 1},
		"one that no write-off could reach": {sound.With(datedAhead), keepers, late, 1},
		"a gap that no order explains":      {withGap, keepers, late, 1},
		"strangers, and few keepers met":    {sound.With(strangers), 2, late, 2},
		"the same, just after a reboot":     {sound.With(strangers), 2, time.Second, 2},
	} {
		needed := 0
		if r := judgeWith(sound, c.met).RumourIn(c.now, reportOf(12, partition.Span{}, c.told)); r != nil {
			needed = r.Needed
		}
		if needed != c.needed {
			t.Errorf("%s: it needs %d witnesses", name, needed)
		}
	}
}

func TestWhichWitnessesConfirmARumour(t *testing.T) {
	forged := strangers
	forged.Members = forged.Members[1:]
	for name, c := range map[string]struct {
		its  quorum.History
		want bool
	}{
		"it has the configuration": {sound.With(strangers), true},
		"it has retired it":        {quorum.Found(configOf(3, 1, 2, 3, 4, 5)), true},
		"it has never heard of it": {sound, false},
		"it knows other members":   {sound.With(forged), false},
		"it has no history":        {quorum.History{}, false},
	} {
		j := judgeWith(sound, keepers)
		r := j.RumourIn(late, reportOf(12, partition.Span{}, sound.With(strangers)))
		if j.Hear(r, c.its); r.Needed == 0 != c.want {
			t.Errorf("%s: %d more are needed", name, r.Needed)
		}
	}
}

func TestWhoHasASayOnAPartition(t *testing.T) {
	ledBy := func(id ring.ID) partition.Span {
		return partition.Span{First: partition.At(memberOf(id-1).ID) + 1, Last: partition.At(memberOf(id).ID)}
	}
	for name, c := range map[string]struct {
		teller ring.ID
		span   partition.Span
		want   bool
	}{
		"its leader":                          {3, ledBy(3), true},
		"a deputy":                            {5, ledBy(3), true},
		"a keeper far down its list":          {11, ledBy(3), false},
		"that keeper, where this node leads":  {11, ledBy(self), true},
		"a leader, beyond its own partitions": {3, partition.Span{First: ledBy(3).First, Last: ledBy(4).Last}, false},
	} {
		if got := judgeWith(sound, keepers).HasSay(reportOf(c.teller, c.span, sound)); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestWhoHasASayOnABlock(t *testing.T) {
	for teller, want := range map[ring.ID]bool{2: true, 6: true, 7: false, 12: false} {
		j := judgeWith(sound, keepers)
		clear(j.Overlay.Keepers().Cards) // so the ring is one block, whose list begins with node 1
		j.Self.ID = memberOf(9).ID
		if got := j.HasSay(reportOf(teller, partition.Everything, sound)); got != want {
			t.Errorf("keeper %d of its list: %t", teller, got)
		}
	}
}

// The keepers remember blocks from when they were more. A former one that did not hear their leaders would never hand off.
func TestAFormerKeeperHearsTheLeaderOfABlockThatItsCopyDoesNotShow(t *testing.T) {
	j := judgeWith(quorum.History{}, 0)
	view := j.Overlay.Keepers()
	view.Copied, view.Cards = true, nil
	j.Overlay, j.Self.ID = fixedView{view: view}, memberOf(9).ID
	block := partition.Block(partition.At(memberOf(10).ID), 512)
	if !j.HasSay(reportOf(11, block, quorum.Found(configOf(2, 9, 10, 11)))) || j.HasSay(reportOf(11, block, quorum.Found(configOf(2, 10, 11, 12)))) {
		t.Error("it should hear just the history that waits for it")
	}
}

// It heard such a member on the whole ring wherever that lay before the list, which is most of the ring.
func TestAMemberThatKeepsNothingLeadsNothing(t *testing.T) {
	for _, count := range []int{4, keepers, peer.WindowSize, peer.WindowSize + 2} {
		view := peer.Keepers{Arc: ring.Whole}
		for i := range count {
			view.List = append(view.List, peer.Info{Contact: peer.Contact{ID: memberOf(1 + ring.ID(i)*ring.ID(256/count)).ID}})
		}
		j := judgeIn(view, quorum.History{})
		var all quorum.Config
		for _, k := range view.List {
			j.Meet(memberOf(k.ID >> 56))
			all.Members = append(all.Members, memberOf(k.ID>>56))
		}
		all.Epoch, all.Members = 1, all.Members[:min(count, peer.WindowSize)]
		j.remember(quorum.Found(all))
		all.Epoch = 1000
		for teller := range ring.ID(256) {
			forged := reportOf(teller, partition.Everything, quorum.Found(all))
			if !j.InView(forged.Member.ID) && j.HasSay(forged) && j.RumourIn(late, forged) == nil {
				t.Fatalf("among %d keepers, member %d is believed on the whole ring", count, teller)
			}
		}
	}
}

// A member that is neither a keeper nor awaited says that the old configuration has been handed off.
func TestAnOutsiderRetiresNothing(t *testing.T) {
	next := configOf(2, 2, 3, 4, 5, 6, 7, 8, 9)
	had, told := sound.With(next), quorum.Found(next)
	told.Founding = had.Founding
	for its, confirms := range map[*quorum.History]bool{&had: false, &told: true} {
		j := judgeWith(had, keepers)
		r := j.RumourIn(late, reportOf(50, partition.Span{}, told))
		if r == nil {
			t.Fatal("it is believed")
		}
		j.Hear(r, *its)
		if j.Hear(r, *its); r.Needed == 0 != confirms {
			t.Errorf("%d more witnesses are needed, after two that have %v", r.Needed, *its)
		}
	}
}

// It has no history, and nor have its witnesses.
func TestANewcomerTakesStrangersOnlyFromAWitnessThatHasThem(t *testing.T) {
	for its, confirms := range map[*quorum.History]bool{{}: false, new(quorum.Found(strangers)): true} {
		j := judgeWith(quorum.History{}, keepers)
		r := j.RumourIn(time.Second, reportOf(2, partition.Span{}, quorum.Found(strangers)))
		j.Hear(r, *its)
		if j.Hear(r, *its); r.Needed == 0 != confirms {
			t.Errorf("%d more witnesses are needed, after two that have %v", r.Needed, *its)
		}
		if !confirms && len(j.Unproved(r)) != 1 {
			t.Error("it would not ask the strangers themselves")
		}
	}
}
