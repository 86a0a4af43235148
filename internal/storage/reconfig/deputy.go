package reconfig

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/neighbours"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/upkeep"
)

// A keeper in a crash loop stays first in its list, and never finishes a change. So the second keeper, its deputy,
// leads as well when the first has kept restarting, or has left dead members in place: it may crash before it says a word.
// It does so too while the first tells of a configuration that nobody believes, which only another leader can outbid.
// A member that has rebooted cannot wait so long, for a few more would leave a gap. So the deputy then greets the leader, and soon
// stands in if that keeps restarting. Silence is not enough: on full links, more leaders only make it worse.
// But a leader on a very slow link stays in view and finishes nothing, so long silence counts while a change waits and links have room.
// A later keeper is a deputy too, while it has found all those ahead of it to be unfit.
type deputy struct {
	restartedAt peer.Time // when the leader was last seen to restart
	troubledAt  peer.Time // since when either sign has shown, or zero
	waitingAt   peer.Time // since when a change has waited, or zero
	stalledAt   peer.Time // since when a change has waited for leaders in crash loops, or zero
	until       peer.Time // it stands in until then, or zero
	restedAt    peer.Time // dead members may be beyond any leader's help, so they count again only from then

	disbelieved ring.ID // the leader, if its last report was refused

	unfit    map[ring.ID]peer.Time    // when each of the keepers just ahead last restarted, or left a greeting unanswered
	restarts map[ring.ID][2]peer.Time // the last two of each keeper in view, the later first
	mute     map[ring.ID]bool         // whether each has left the last greeting unanswered
	probeAt  peer.Time
	lookAt   peer.Time // in a calm it looks only now and then
}

const (
	// deputyPatience outlasts any change that a well leader makes.
	deputyPatience = 15 * time.Second
	standIn        = 2 * budget.Settle
)

// review reports whether the deputy has begun or ceased to stand in.
func (d *deputy) review(now peer.Time, hasDead, stalled, mute bool) (changed bool) {
	was := d.until != 0
	d.stalledAt = cmp.Or(d.stalledAt, now)
	if !stalled {
		d.stalledAt = 0
	} else if now-d.stalledAt >= budget.Call {
		d.until = now + standIn
	}
	looping := d.restartedAt != 0 && now-d.restartedAt < budget.Settle
	if d.troubledAt = cmp.Or(d.troubledAt, now); !looping && !mute && d.disbelieved == 0 && (!hasDead || now < d.restedAt) {
		d.troubledAt = 0
	}
	if d.troubledAt != 0 && now-d.troubledAt >= deputyPatience {
		d.until, d.restedAt = now+standIn, now+standIn+budget.Refresh
	} else if now >= d.until {
		d.until = 0
	}
	maps.DeleteFunc(d.unfit, func(_ ring.ID, at peer.Time) bool { return now-at >= standIn })
	maps.DeleteFunc(d.restarts, func(_ ring.ID, at [2]peer.Time) bool { return now-at[0] >= standIn })
	return was != (d.until != 0)
}

func (d *deputy) isFit(k peer.Info) bool { return d.unfit[k.ID] == 0 }

func (d *deputy) answers(k peer.Info) bool { return !d.mute[k.ID] }

func (d *deputy) staysUp(k peer.Info) bool { return d.restarts[k.ID][1] == 0 }

// ahead lists the keepers before this node in a list, if it is near enough to the first to be believed as a leader.
func (r *Reconfigurer) ahead(own placement.Range) []peer.Info {
	if rank := slices.IndexFunc(own.Keepers, func(k peer.Info) bool { return k.ID == r.Self.ID }); rank >= 0 && rank < neighbours.MayLead {
		return own.Keepers[:rank]
	}
	return nil
}

// leads reports whether this node is a list's leader, or stands in for those ahead of it.
func (r *Reconfigurer) leads(own placement.Range) bool {
	if neighbours.LeaderOf(own.Keepers).ID == r.Self.ID {
		return true
	}
	able := neighbours.WithSoundDisks(r.ahead(own))
	return r.deputy.until != 0 && len(able) > 0 && (len(able) == 1 || !slices.ContainsFunc(able, r.deputy.isFit))
}

// watchLeaders reports whether this node should lead other lists than it does.
func (r *Reconfigurer) watchLeaders(now peer.Time) (changed bool) {
	d := &r.deputy
	if now < d.lookAt {
		return false
	}
	if d.disbelieved != 0 && !r.isDeputyOf(d.disbelieved) {
		d.disbelieved = 0
	}
	signs := r.signsOfTrouble(now)
	neglected := slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool { return r.neglected(now, own) })
	changed = d.review(now, neglected, signs.stalled, signs.mute)
	if d.waitingAt = cmp.Or(d.waitingAt, now); !signs.changeWaits {
		d.waitingAt = 0
	}
	watching := signs.heirWaits || signs.changeWaits && now-d.waitingAt >= budget.Settle || d.troubledAt != 0 || d.until != 0
	if !watching {
		clear(d.mute)
		d.lookAt = now + budget.Call
	}
	if !watching || now < d.probeAt {
		return changed
	}
	r.greetThoseAhead(now)
	return changed || d.until != 0
}

// signs are what a deputy sees in the lists of the keepers just ahead of it.
type signs struct {
	changeWaits bool // a well leader would soon change one
	heirWaits   bool // and a member of that one has rebooted
	stalled     bool // a change waits, and all those ahead keep restarting
	mute        bool // a change waits, and none of those ahead answers
}

func (r *Reconfigurer) signsOfTrouble(now peer.Time) (s signs) {
	for _, own := range r.Role.Ranges() {
		able, h := neighbours.WithSoundDisks(r.ahead(own)), r.Index.Vote(own.Last).History
		if len(able) > 0 && r.awaitsChange(now, h, len(own.Keepers)-len(able)) {
			s.changeWaits, s.heirWaits = true, s.heirWaits || r.HasRebooted(h)
			s.stalled = s.stalled || !slices.ContainsFunc(able, r.deputy.staysUp)
			s.mute = s.mute || !slices.ContainsFunc(able, r.deputy.answers) && !r.Peers.Congested(now)
		}
	}
	return s
}

// greetThoseAhead calls the nearest first, up to one that seems fit. A reply also shows a new process.
func (r *Reconfigurer) greetThoseAhead(now peer.Time) {
	d := &r.deputy
	d.probeAt = now + budget.Call
	for _, k := range slices.Backward(r.justAhead()) {
		rpc.Call(r.Calls, now, k.Contact, rpc.Greet, rpc.Raw{}, func(now peer.Time, _ rpc.Raw, reply rpc.Reply) {
			if d.mute[k.ID] = !reply.OK; !reply.OK {
				d.unfit[k.ID] = now
			}
		})
		if d.isFit(k) && !k.Failing {
			break
		}
	}
}

// justAhead lists the few keepers before this node on the ring, the nearest last.
func (r *Reconfigurer) justAhead() (longest []peer.Info) {
	for _, own := range r.Role.Ranges() {
		if ahead := r.ahead(own); len(ahead) > len(longest) {
			longest = ahead
		}
	}
	return longest
}

// isDeputy reports whether just one keeper that can sync is ahead of this node in a list, and which.
func (r *Reconfigurer) isDeputy(own placement.Range) (leader ring.ID, is bool) {
	able := neighbours.WithSoundDisks(r.ahead(own))
	if len(able) != 1 {
		return 0, false
	}
	return able[0].ID, true
}

func (r *Reconfigurer) isDeputyOf(id ring.ID) bool {
	return slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool {
		leader, is := r.isDeputy(own)
		return is && leader == id
	})
}

// Restarted is told when a node's messages show a new process.
func (r *Reconfigurer) Restarted(now peer.Time, id ring.ID) {
	r.deputy.lookAt = 0
	for _, l := range r.leaders {
		if f := find(l.followers, id); f != nil {
			f.changedAt = cmp.Or(f.changedAt, now)
		}
	}
	if placement.Includes(r.justAhead(), id) {
		r.deputy.unfit[id] = now
	}
	if r.InView(id) {
		r.deputy.restarts[id] = [2]peer.Time{now, r.deputy.restarts[id][0]}
	}
	if r.isDeputyOf(id) {
		r.deputy.restartedAt = now
	}
}

// neglected reports whether a range's newest configuration has more dead members than a leader would leave.
func (r *Reconfigurer) neglected(now peer.Time, own placement.Range) bool {
	leader, is := r.isDeputy(own)
	if !is {
		return false
	}
	c := r.Index.Vote(own.Last).History.Newest()
	if dead := r.CountGone(c.Members); dead < deadMembers || dead == deadMembers && !r.Role.Stable {
		return false
	}
	present := slices.DeleteFunc(slices.Clone(c.Members), func(m quorum.Member) bool { return r.HasLeftView(m.ID) })
	return c.RetirableBy(present) || r.Ceiling.Welcomes(now, leader, upkeep.Routine) // else the change is in no hurry
}

// awaitsChange reports whether a well leader would soon replace the current configuration: a member has rebooted,
// a few labs have gone, it has fewer members than so many keepers, nobody has told this newcomer of it, or a change is half done.
func (r *Reconfigurer) awaitsChange(now peer.Time, h quorum.History, keepers int) bool {
	gone := r.CountGone(h.Current().Members)
	return r.HasRebooted(h) || r.Role.Stable && gone > 0 && gone <= deadMembers ||
		(r.Growth.Small || h.Empty() && !r.Growth.Lately(now, neighbours.GrowthTime)) && len(h.Current().Members) < keepers ||
		r.deputy.until != 0 && !h.Newest().Open
}
