package reconfig

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/known"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/exchange"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/operator"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/storage/role"
	"driftwood/internal/upkeep"
)

// These test the parts that are pure. The stories of package storm play the whole protocol.

func members(count int) (list []quorum.Member) {
	for i := range count {
		list = append(list, quorum.Member{ID: ring.ID(1 + i), Campus: peer.Campus(i % 4), Disk: 1, Incarnation: uint32(100 + i)})
	}
	return list
}

func config(epoch uint32, open bool, members []quorum.Member) quorum.Config {
	return quorum.Config{ConfigID: quorum.ConfigID{Epoch: epoch, Nonce: epoch}, Members: members, Open: open}
}

// bare has no history, and can send no report.
func bare(e *env.Env) *Reconfigurer {
	table := neighbours.New(e, new(keyindex.Index), new(role.Role), nil)
	if e.Calls != nil {
		table.Directory = directory.New(e)
	}
	return &Reconfigurer{Exchanger: &exchange.Exchanger{Table: table}, Operator: &operator.Operator{Table: table}, Waits: DefaultWaits()}
}

func TestWhatIsNewsToAFollower(t *testing.T) {
	all := members(25)
	old, proposal, next := config(1, true, all[:24]), config(2, false, all[1:]), config(2, true, all[1:])
	first, heir := quorum.Found(old), all[1]
	heir.Incarnation++
	for name, c := range map[string]struct {
		mine, theirs quorum.History
		them         quorum.Member
		want         bool
	}{
		"they agree":               {first, first, all[1], false},
		"a proposal":               {first.With(proposal), first, all[1], true},
		"that it is open":          {first.With(next), first.With(proposal), all[1], true},
		"a retirement":             {quorum.Found(next), first.With(next), all[1], false},
		"a retirement, to an heir": {quorum.Found(next), first.With(next), heir, true},
	} {
		if got := isNews(c.mine, c.theirs, c.them); got != c.want {
			t.Errorf("%s: news is %t", name, got)
		}
	}
}

// pieceWith has so many configurations in doubt, and votes from the first members of the current one.
func pieceWith(doubts, voters int) piece {
	all := members(24)
	var h quorum.History
	for epoch := range uint32(doubts + 1) {
		h = h.With(config(1+epoch, true, all))
	}
	p := piece{span: partition.Everything}
	for _, m := range all[:voters] {
		p.votes = append(p.votes, quorum.Vote{Member: m, History: h})
	}
	return p
}

func TestALongHistoryGrowsOnlyToKeepPutsGoingAndNotWithoutEnd(t *testing.T) {
	for _, c := range []struct {
		doubts, voters int
		want           bool
	}{{0, 10, true}, {manyInDoubt, 24, true}, {manyInDoubt, 10, true}, {maxInDoubt - 1, 24, true}, {maxInDoubt - 1, 10, false}} {
		if got := pieceWith(c.doubts, c.voters).mayGrow(); got != c.want {
			t.Errorf("with %d in doubt and %d voters it has room: %t", c.doubts, c.voters, got)
		}
	}
}

// Each list loses half of its members before it is replaced, so it always leaves a quorum and is never retired.
// See journal/bugs/three-limits-of-a-history.md.
func TestAQuorumCanReplaceItsListHoweverManyEarlierOnesAreInDoubt(t *testing.T) {
	known.Issue(t, "list 32 cannot be replaced")
	const lists, size = 40, 12
	all := members((lists + 2) * size / 2)
	h := quorum.Found(config(1, true, all[:size]))
	for epoch := uint32(1); epoch <= lists; epoch++ {
		next, p := config(epoch+1, false, all[epoch*size/2:][:size]), piece{}
		for _, m := range next.Members {
			p.votes = append(p.votes, quorum.Vote{Member: m, History: h})
		}
		if p.plan(next, false) != stepPropose {
			t.Fatalf("list %d cannot be replaced", epoch)
		}
		next.Open = true
		h = h.With(next)
	}
}

func TestAProposalWhoseNewcomerHasGoneIsMadeAgain(t *testing.T) {
	all := members(6)
	proposal := config(2, false, all)
	h := quorum.Found(config(1, true, all[:5])).With(proposal)
	p := piece{votes: []quorum.Vote{{Member: all[0], History: h}}}
	for name, c := range map[string]struct {
		id     ring.ID
		report *report.Report
		want   bool
	}{
		"the newcomer stays":      {all[5].ID, &report.Report{Keeper: true}, false},
		"it has resigned":         {all[5].ID, &report.Report{}, true},
		"it is silent":            {all[5].ID, nil, true},
		"an old member is silent": {all[4].ID, nil, false},
	} {
		if got := p.lostNewcomer(proposal, []*follower{{Contact: peer.Contact{ID: c.id}, report: c.report}}); got != c.want {
			t.Errorf("%s: a newcomer is lost: %t", name, got)
		}
	}
}

func TestWhenADeputyStandsIn(t *testing.T) {
	for name, c := range map[string]struct {
		restarts, deadFor int // seconds, from the start
		least, most       int // seconds that it stands in, of 200
	}{
		"one restart":                          {1, 0, 0, 0},
		"dead members that are soon replaced":  {0, 12, 0, 0},
		"a crash loop":                         {200, 0, 180, 200},
		"dead members that nobody can replace": {0, 200, 20, 60},
	} {
		var d deputy
		stood := 0
		for second := range 200 {
			now := time.Duration(1+second) * time.Second
			if second < c.restarts && second%4 == 0 {
				d.restartedAt = now
			}
			if d.review(now, second < c.deadFor, false, false); d.until != 0 {
				stood++
			}
		}
		if stood < c.least || stood > c.most {
			t.Errorf("%s: it stood in for %d s", name, stood)
		}
	}
}

// vainOverlay finds nobody, and notes when it was asked.
type vainOverlay struct {
	env.Overlay
	lookups *[]peer.Time
}

func (vainOverlay) Population() float64   { return 10 }
func (vainOverlay) Keepers() peer.Keepers { return peer.Keepers{} }

func (o vainOverlay) Search(now peer.Time, _ ring.ID, done func(peer.Time, peer.Found)) {
	*o.lookups = append(*o.lookups, now)
	done(now, peer.Found{})
}

// The leader's back-off starts again when a cut heals, but the directory still remembers its vain searches.
func TestALeaderInDoubtLooksForAMemberOnceAMinute(t *testing.T) {
	var lookups []peer.Time
	e := &env.Env{Overlay: vainOverlay{lookups: &lookups}, Alarms: new(rpc.Alarms), Budget: budget.New(), Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling)}
	e.Calls = rpc.NewEndpoint(rpc.Config{Alarms: e.Alarms, Peers: e.Peers, Ceiling: e.Ceiling})
	l := &leader{Reconfigurer: bare(e), counts: counts{doubting: 1}, followers: []*follower{{Contact: peer.Contact{ID: 1}}}}
	for now := time.Second; now < 30*time.Minute; now += time.Second {
		if now%(200*time.Second) == 0 {
			l.searchAfresh()
		}
		l.holdRound(now)
		if e.Alarms.Ring(now); now-lookups[len(lookups)-1] > budget.Refresh {
			t.Fatalf("by %v it has looked at %v", now, lookups)
		}
	}
}

func TestARetirementIsToldWhereTheOldListBoreLess(t *testing.T) {
	all := members(25)
	restarted := slices.Clone(all[:24])
	restarted[0].Incarnation++
	twoCampuses := slices.DeleteFunc(slices.Clone(all[:24]), func(m quorum.Member) bool { return m.Campus > 1 })
	for name, c := range map[string]struct {
		old, next []quorum.Member
		dead      ring.ID
		want      bool
	}{
		"the old list had no margin": {twoCampuses, all[:24], 0, true},
		"it has a dead member":       {all[:24], all[1:], all[0].ID, true},
		"it has one that restarted":  {all[:24], restarted, 0, true},
		"one was only pushed out":    {all[:24], all[1:], 0, false},
		"neither has a margin":       {twoCampuses, twoCampuses[1:], all[0].ID, false},
	} {
		next, backer := config(2, true, c.next), follower{report: &report.Report{Member: all[1]}}
		theirs := quorum.Found(config(1, true, c.old)).With(next)
		if got := backer.lacks(quorum.Found(next), theirs, func(id ring.ID) bool { return id == c.dead }); got != c.want {
			t.Errorf("%s: a backer is told: %t", name, got)
		}
	}
}

func TestAReportsCountIsJudgedOnItsOwnSpanToo(t *testing.T) {
	l := &leader{Reconfigurer: bare(new(env.Env)), span: partition.Span{First: 9, Last: 12}}
	wider := partition.Span{First: 7, Last: 12}
	if !l.countsOtherKeys(&report.Report{Span: wider, Keys: keyset.Digest{Count: 2}}, 2) {
		t.Error("a count of another span passes for that of the leader's")
	}
	if l.countsOtherKeys(&report.Report{Span: wider}, 0) {
		t.Error("a report that agrees on both spans is taken to differ")
	}
}

// See journal/bugs/a-write-off-waited-for-a-machine-with-no-say.md.
func TestAWriteOffWaitsOnlyForThoseWhoMayYetHaveASay(t *testing.T) {
	all := members(10)
	h := quorum.Found(config(1, true, all[:5])).With(config(2, true, all[5:]))
	pieces := []piece{{span: partition.Everything, votes: []quorum.Vote{{Member: all[5], History: h}}}}
	heir, emptied := all[0], all[0]
	heir.Incarnation++
	emptied.Incarnation, emptied.Disk = heir.Incarnation, heir.Disk+1
	for name, c := range map[string]struct {
		member            quorum.Member
		listed, isAwaited bool
	}{
		"a former member":         {all[0], false, true},
		"its heir":                {heir, false, true},
		"its new disk, on a list": {emptied, true, true},
		"its new disk, off it":    {emptied, false, false},
	} {
		f := follower{listed: c.listed, report: &report.Report{Member: c.member, CatchingUp: true}}
		if f.mayYetHaveASay(pieces) != c.isAwaited {
			t.Errorf("%s is waited for: %v", name, !c.isAwaited)
		}
	}
}
