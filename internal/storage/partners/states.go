package partners

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

func (t *Table) moment(now peer.Time) presence.Moment {
	return presence.Moment{Running: now, Wall: t.Wall(now)}
}

func (t *Table) peers(yield func(*presence.Peer) bool) {
	for _, p := range t.list {
		if !yield(&p.Peer) {
			return
		}
	}
}

// otherLabs yields the campus of each lab in view that is no partner, this node too.
func (t *Table) otherLabs(yield func(peer.Campus) bool) {
	if t.Role.Current().Stable && !yield(t.Self.Campus) {
		return
	}
	for _, k := range t.Overlay.Keepers().List {
		if k.Stable && t.find(k.ID) == nil && !yield(k.Campus) {
			return
		}
	}
}

// survey judges all the absent partners, since the silence of one can explain another's.
func (t *Table) survey(now peer.Time) {
	t.presence.Self = placement.Habit{Campus: t.Self.Campus, Off: t.Role.Off}
	for _, wanted := range t.presence.Survey(t.moment(now), t.otherLabs) {
		if p := t.find(wanted.ID); !p.calling {
			p.beatAt, p.doubted = 0, true
		}
	}
	for _, p := range t.list {
		if p.AbsentFrom != 0 {
			t.judge(now, p)
		}
		if p.wasInDoubt && !p.InDoubt() {
			t.ChangedAt = now
		}
		if p.wasInDoubt = p.InDoubt(); p.Unsaved {
			t.save(now, p)
		}
	}
}

func (t *Table) judge(now peer.Time, p *partner) {
	if t.presence.Judge(t.moment(now), &p.Peer) {
		t.ChangedAt = now
	}
}

func (t *Table) save(now peer.Time, p *partner) {
	t.Log.Append(p.entry(now))
	p.Unsaved, p.savedAnswer = false, p.HeardAt
}

// SeesDarkness reports whether some partner's campus is dark.
func (t *Table) SeesDarkness() bool { return slices.ContainsFunc(t.list, (*partner).IsDark) }

// Away lists the partners that are presence.Away.
func (t *Table) Away() (labs []presence.Peer) {
	for _, p := range t.list {
		if p.State == presence.Away {
			labs = append(labs, p.Peer)
		}
	}
	return labs
}
