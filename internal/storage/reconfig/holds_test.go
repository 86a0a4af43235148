package reconfig

import (
	"slices"
	"testing"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/report"
	"driftwood/internal/storage/wal"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// leaderOf24 leads a configuration on four campuses, all of whose members have just reported. Its list has long been still.
func leaderOf24(now peer.Time) (*leader, quorum.History) {
	all := members(24)
	h, view := quorum.Found(config(1, true, all)), peer.Keepers{Arc: ring.Whole}
	e := &env.Env{Self: peer.Identity{Contact: peer.Contact{ID: all[0].ID}}, Alarms: new(rpc.Alarms), Peers: new(rpc.Peers), Ceiling: new(upkeep.Ceiling)}
	e.Calls = rpc.NewEndpoint(rpc.Config{Alarms: e.Alarms, Peers: e.Peers, Ceiling: e.Ceiling})
	l := &leader{Reconfigurer: bare(e), span: partition.Everything, change: change{wantedAt: now}}
	l.Index.Restore(wal.History, wire.NewReader(keyindex.StateEntry(wal.History, partition.Everything, keyindex.State{History: h})[1:]))
	l.Index.Member, l.Role.Stable = all[0], true
	for _, m := range all {
		view.List = append(view.List, peer.Info{Contact: peer.Contact{ID: m.ID}})
		if m != all[0] {
			l.followers = append(l.followers, &follower{Contact: peer.Contact{ID: m.ID}, listed: true, link: reported, report: &report.Report{Member: m}, heardAt: now})
		}
	}
	l.list, e.Overlay = view.List, fixedView{view: view}
	return l, h
}

type fixedView struct {
	env.Overlay
	view peer.Keepers
}

func (o fixedView) Keepers() peer.Keepers { return o.view }

func TestEachHoldOnAChangeAndWhatEndsIt(t *testing.T) {
	const now = time.Hour
	all := members(24)
	type scene func(l *leader, next *quorum.Config)
	silence := func(gone func(quorum.Member) bool) scene {
		return func(l *leader, next *quorum.Config) {
			for _, m := range slices.DeleteFunc(slices.Clone(all), func(m quorum.Member) bool { return !gone(m) }) {
				find(l.followers, m.ID).step(callEnded, nil)
			}
			next.Members = slices.DeleteFunc(next.Members, gone)
		}
	}
	reboot := func(l *leader, next *quorum.Config) {
		next.Members[1].Incarnation++
		l.Meet(next.Members[1])
	}
	var (
		crashLoop scene = func(l *leader, _ *quorum.Config) {
			l.restless, l.restlessFor, l.change.proposedAt = []ring.ID{all[1].ID}, 2, now
		}
		moving      scene = func(l *leader, _ *quorum.Config) { l.move(now, l.Waits) }
		justChanged scene = func(l *leader, _ *quorum.Config) { l.restlessFor, l.change.proposedAt = 1, now }
		inDoubt     scene = func(l *leader, _ *quorum.Config) { l.counts.doubting = 1 }
		putsWait    scene = func(l *leader, _ *quorum.Config) { l.counts.refusing = 1 }
		twoCampuses       = silence(func(m quorum.Member) bool { return m.Campus > 1 })
		most              = silence(func(m quorum.Member) bool { return m.ID > 10 })
		three             = silence(func(m quorum.Member) bool { return m.ID > 21 })
		aNeighbour        = silence(func(m quorum.Member) bool { return m == all[5] })
	)
	wantedFor := func(d time.Duration) scene { return func(l *leader, _ *quorum.Config) { l.change.wantedAt = now - d } }
	seen := map[hold]bool{}
	for name, c := range map[string]struct {
		scenes []scene
		want   hold
	}{
		"a reboot":                          {[]scene{reboot}, noHold},
		"the third of one member":           {[]scene{reboot, crashLoop}, "one member keeps restarting"},
		"for which puts wait":               {[]scene{reboot, crashLoop, putsWait}, noHold},
		"two campuses fall silent":          {[]scene{twoCampuses}, "a silent campus may only be cut off"},
		"the list has just moved":           {[]scene{moving}, "the list is still moving"},
		"by a third death":                  {[]scene{moving, three}, noHold},
		"most members fall silent":          {[]scene{most}, "a split may heal"},
		"and stay so":                       {[]scene{most, wantedFor(DefaultWaits().Drift)}, noHold},
		"a change follows another in a cut": {[]scene{aNeighbour, justChanged, inDoubt}, "it has just been changed behind a cut"},
		"or where 404s do not wait":         {[]scene{aNeighbour, justChanged}, noHold},
		"a reboot beside a silent machine":  {[]scene{reboot, aNeighbour}, "the rest of a campus may be booting"},
		"which has had a second to follow":  {[]scene{reboot, aNeighbour, wantedFor(time.Second)}, noHold},
		"the ceiling is full":               {[]scene{func(l *leader, _ *quorum.Config) { l.Ceiling.Charge(now, 1<<30) }}, noHold},
	} {
		l, h := leaderOf24(now)
		next := config(2, false, slices.Clone(all))
		for _, scene := range c.scenes {
			scene(l, &next)
		}
		p := piece{span: l.span, votes: []quorum.Vote{{Member: all[0], History: h}}}
		for _, m := range next.Members[1:] {
			p.votes = append(p.votes, quorum.Vote{Member: m, History: h})
		}
		got := l.holdOn(now, proposal{pieces: []piece{p}, next: next})
		if seen[c.want] = true; got != c.want {
			t.Errorf("%s: the hold is %q", name, got)
		}
	}
	for _, row := range holds {
		if !seen[row.hold] {
			t.Errorf("no case has the hold %q", row.hold)
		}
	}
}
