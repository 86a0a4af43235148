// Package reconfig runs the quorum rule: it keeps each partition's configuration close to its preference list,
// and its members' histories merged.
//
// There is one kind of exchange: two nodes swap reports, and each takes over the other's records and then its
// history (exchange.go). The first keeper of a preference list is its leader, and starts most of them (leader.go); it also
// proposes and opens configurations (decide.go). Any other node reports when its leader might not think
// to ask (member.go). Leadership is only a habit: two leaders do no harm (deputy.go).
// While a fleet grows, a few leaders act for all (growth.go).
package reconfig

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
)

// Reconfigurer is one node's part: as the leader of some partitions, and as a member of others.
type Reconfigurer struct {
	exchanger
	leaders []*leader
	member  member
	deputy  deputy
	resets  int // of the index, that it has seen
	stats   Stats
	counted bool // see Starting
	standingVouch
	searchAt peer.Time                // see maySearch
	caller   ring.ID                  // of the latest roll call
	guests   map[ring.ID]peer.Contact // that have come to this node's
}

// Stats is a snapshot for status pages and metrics.
type Stats struct {
	// Partitions are those that this node leads. Some of them may refuse puts, or withhold not-found.
	Partitions, RefusingPuts, InDoubt int
	// AwaitingVouch counts those whose puts or 404s wait for the operator to vouch for reboots.
	AwaitingVouch int
	// Opened and Refounded count configurations: those that this node opened, and those that it started afresh.
	Opened, Refounded int64
}

// New begins to serve.
func New(parts Parts) *Reconfigurer {
	parts.Waits = cmp.Or(parts.Waits, DefaultWaits())
	r := &Reconfigurer{exchanger: exchanger{Parts: parts, met: map[ring.ID]quorum.Member{}, fellows: map[ring.ID]bool{}, writeOffs: newWriteOffs(parts.Index.Orders)}}
	r.standing, r.guests = map[int64]bool{}, map[ring.ID]peer.Contact{}
	r.outbox = map[peer.Contact]*letter{}
	r.merged, r.refused, r.silent, r.member.exchanger = r.heardUnasked, r.outbid, r.findsSilent, &r.exchanger
	r.renewed = r.askAgain
	r.deputy = deputy{mute: map[ring.ID]bool{}, unfit: map[ring.ID]peer.Time{}, restarts: map[ring.ID][2]peer.Time{}}
	r.tasks, r.bringing.work = map[task]*rounds{}, func(now peer.Time, done func(peer.Time)) { r.bringFrom(now, 0, 0, done) }
	r.pulled, r.calledUp, r.awaiting = map[pulled]bool{}, map[ring.ID]peer.Time{}, map[ring.ID][]func(peer.Time){}
	r.Puller.MayList = r.mayList
	rpc.Handle(r.Calls, rpc.CallUp, r.serveCallUp)
	rpc.Handle(r.Calls, rpc.Bring, r.serveBring)
	rpc.Handle(r.Calls, rpc.Report, r.serve)
	rpc.Handle(r.Calls, rpc.Reports, r.servePair)
	rpc.Handle(r.Calls, rpc.Roll, r.serveRoll)
	rpc.Handle(r.Calls, rpc.Statement, r.serveStatement)
	rpc.Handle(r.Calls, rpc.Attend, r.serveAttend)
	return r
}

// Follow takes up a change of the role or of the view.
func (r *Reconfigurer) Follow(now peer.Time) {
	r.writeOffs.note(now, r.Wall(now), r.Overlay.Keepers())
	if r.Role.Current().Keeper {
		for _, k := range r.Overlay.Keepers().List {
			r.noteFellow(k.ID)
		}
	}
	r.growth.note(now, r.Overlay.Keepers(), r.Self.ID, r.isBack)
	r.member.follow(now)
	r.deputy.lookAt = 0
	r.takePosts(now)
}

// takePosts has a leader for each range that this node leads.
func (r *Reconfigurer) takePosts(now peer.Time) {
	old := r.leaders
	r.leaders = slices.DeleteFunc(slices.Clone(old), func(l *leader) bool { return !l.isHead() })
	old = slices.DeleteFunc(old, (*leader).isHead)
	for _, own := range r.Role.Ranges() {
		if !r.leads(own) {
			continue
		}
		l := &leader{Reconfigurer: r, startAt: now + budget.Answer, openedAt: now}
		if i := slices.IndexFunc(old, func(l *leader) bool { return l.span.Last == own.Last && l.span.First <= own.First }); i >= 0 {
			l = old[i] // its votes cover what is left of its partitions
		}
		if !slices.EqualFunc(l.list, own.Keepers, func(a, b peer.Info) bool { return a.Contact == b.Contact }) {
			l.move(now, r.Waits)
		}
		if l.list == nil || !l.holdsOn(now) {
			l.span = own.Span
		}
		l.list, l.reviewAt = own.Keepers, 0
		r.leaders = append(r.leaders, l)
	}
}

// Beat compares what is with what should be.
func (r *Reconfigurer) Beat(now peer.Time) {
	if r.resets != r.Index.Resets { // whatever it knew of others, it knew as somebody else
		r.resets, r.leaders, r.member.spoken = r.Index.Resets, nil, partition.Map[spoken]{}
		r.Follow(now)
	}
	changed := r.watchLeaders(now)
	if changed || slices.ContainsFunc(r.leaders, func(l *leader) bool { return l.hasOverstayed(now) }) {
		r.takePosts(now)
	}
	r.reviewHead(now)
	for i := 0; i < len(r.leaders); i++ { // one may add a head
		r.leaders[i].work(now)
	}
	r.member.work(now)
}

// anyKept reports whether the history of some partition that this node keeps passes a test.
func (r *Reconfigurer) anyKept(test func(quorum.History) bool) bool {
	return slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool { return r.anyHistory(own.Span, test) })
}

func (r *Reconfigurer) heardUnasked(now peer.Time, from peer.Contact, theirs *report) {
	r.deputy.lookAt = 0
	if theirs.asLeader {
		if r.deputy.disbelieved == from.ID {
			r.deputy.disbelieved = 0
		}
		r.member.spoke(now, theirs.span, true)
		for _, l := range r.leaders {
			l.overhear(now, from, theirs)
		}
		return
	}
	for _, l := range r.leaders {
		if l.span.Overlaps(theirs.span) {
			l.heardUnasked(now, from, theirs)
		}
	}
}

// askAgain drops what a keeper's former run has reported. An heir tells only the first keeper of each list, and a quick reboot
// does not show in the view. So a deputy would go on proposing the former run for a minute.
func (r *Reconfigurer) askAgain(now peer.Time, m quorum.Member) {
	r.deputy.lookAt = 0
	for _, l := range r.leaders {
		f := find(l.followers, m.ID)
		if f != nil && !f.calling && leaderOf(l.list).ID != r.Self.ID {
			*f = follower{Contact: f.Contact, listed: f.listed, notUntil: max(now, f.heardAt+budget.Call)} // clones may take turns
			l.reviewAt = 0
		}
	}
}

func (r *Reconfigurer) findsSilent(p partition.ID, id ring.ID) bool {
	return slices.ContainsFunc(r.leaders, func(l *leader) bool {
		f := find(l.followers, id)
		return l.span.Contains(p) && f != nil && f.silent
	})
}

// outbid has the leader raise the floor above configurations that it would not take. Nothing else retires them,
// since their other members may never hear of them. Meanwhile their teller leaves every read in doubt, and cannot drain.
func (r *Reconfigurer) outbid(refused *rumour) {
	const maxLeap = 1 << 10        // or a forger could use the epochs up
	if len(refused.configs) == 0 { // it told of a gap
		return
	}
	epoch := refused.configs[len(refused.configs)-1].Epoch
	if epoch > r.Index.Vote(refused.First).History.Newest().Epoch+maxLeap {
		return
	}
	if refused.byLeader && refused.dispensable && r.isDeputyOf(refused.teller) {
		r.deputy.disbelieved = refused.teller
	}
	for _, l := range r.leaders {
		if l.span.Overlaps(refused.Span) {
			l.refusedEpoch = max(l.refusedEpoch, epoch)
			if f := find(l.followers, refused.teller); f != nil {
				f.disbelieved = true
			}
		}
	}
}

// Settling reports whether the keepers have just changed, and some of this node's partitions still have no history,
// or a configuration that bears fewer crashes than the fleet could. At worst that is the founder's, of one member.
func (r *Reconfigurer) Settling(now peer.Time) bool {
	if r.Role.Idle() || r.Role.Reviewed() && now-r.member.movedAt > 2*budget.Call {
		return false
	}
	enough := min(int(r.Overlay.Population()+0.5), quorum.BearsTwoCrashes)
	frail := func(h quorum.History) bool {
		return h.Empty() || slices.ContainsFunc(h.Active, func(c quorum.Config) bool { return len(c.Members) < enough })
	}
	return len(r.Role.Ranges()) == 0 || slices.ContainsFunc(r.Role.Ranges(), func(own placement.Range) bool { return r.anyHistory(own.Span, frail) })
}

// Founding reports whether the node leads partitions that have yet to take their first put, as far as it knows.
func (r *Reconfigurer) Founding() bool { return slices.ContainsFunc(r.leaders, (*leader).isFounding) }

// Voting reports whether the node has its votes after a reboot: the configurations of its former runs wait for nobody, nor for a call-up, and this run
// is a member wherever the node keeps, unless a large configuration is complete without it.
// The next machine can then reboot, or fail, at no more than its own cost.
func (r *Reconfigurer) Voting() bool {
	self := r.Index.Member
	for _, run := range r.Index.In(partition.Everything) {
		for _, c := range run.Value.History.Active {
			concerned := r.Role.Ranges().At(run.First) != nil || run.Value.History.Awaits(self)
			if concerned && (!c.Settled() || r.Index.Orders.Standing) && slices.ContainsFunc(c.Members, self.HeirOf) {
				return false
			}
		}
	}
	for _, own := range r.Role.Ranges() {
		for _, run := range r.Index.In(own.Span) {
			members := run.Value.History.Current().Members
			needed := len(members) < peer.WindowSize || hasID(members, self.ID)
			if needed && !slices.Contains(members, self) { // under a Disk that it has given up, it would have no heir
				return false
			}
		}
	}
	return r.Role.Spare() || len(r.Role.Ranges()) > 0
}

// Released reports whether no configuration that is still active has this node, and the leaders know it,
// so that it will not be missed.
func (r *Reconfigurer) Released() bool {
	return !r.anyHistory(partition.Everything, func(h quorum.History) bool { return h.Includes(r.Index.Member) }) &&
		!slices.ContainsFunc(r.untold.In(partition.Everything), func(run partition.Run[flag]) bool { return bool(run.Value) })
}

// WriteOff takes the operator's word that a machine will not come back.
func (r *Reconfigurer) WriteOff(now peer.Time, id ring.ID, issued time.Time) {
	if id == r.Self.ID { // its disk may have been restored
		r.Index.Resign(issued.UnixMilli())
	}
	// An order that reaches a node which has long been running is fresh, whatever its clock says. That only hurries things.
	isNews := r.member.readyAt != 0 && now-r.member.readyAt > budget.Refresh
	if r.writeOffs.add(r.Overlay.Keepers(), id, issued); isNews {
		r.writeOffs.namedAt[id] = now
	}
	if isNews || r.Wall(now).Sub(issued).Abs() < orderInForce { // whoever has a history now brings it to the leader
		r.orderedAt = now
	}
	r.reviewNow()
}

func (r *Reconfigurer) reviewNow() {
	for _, l := range r.leaders {
		l.reviewAt = 0
	}
}

// Revoke takes the operator's word that a member is expelled. See quorum.WriteOffs.WithRevoked for who still waits for it.
func (r *Reconfigurer) Revoke(id ring.ID) {
	r.writeOffs.revoked[id] = true
	r.reviewNow()
}

// Abandon takes an order on partitions that are lost: see keyindex.Index.Abandon.
func (r *Reconfigurer) Abandon(now peer.Time, span partition.Span, allowed keyindex.Ruling) {
	r.Index.Abandon(span, allowed)
	if r.member.readyAt != 0 { // it did not come from this node's disk, and only this node may have the history that is to be replaced
		r.orderedAt = now
	}
	r.reviewNow()
}

// RollCalled takes the runs that answered the write-off of that date.
func (r *Reconfigurer) RollCalled(now peer.Time, runs []uint32, issued time.Time) {
	for _, run := range runs {
		r.writeOffs.called[calledRun{issued.UnixMilli(), run}] = now
	}
	r.reviewNow()
}

func hasID(members []quorum.Member, id ring.ID) bool {
	return slices.ContainsFunc(members, func(m quorum.Member) bool { return m.ID == id })
}

// Missing lists the machines that a write-off would name: the lab machines that have left this node's view,
// and the members that its partitions wait for and that are gone, or have another disk. hasDrained knows of drains that this node did not see.
func (r *Reconfigurer) Missing(hasDrained func(ring.ID) bool) []ring.ID {
	missing := slices.DeleteFunc(r.writeOffs.vanished(r.Overlay.Keepers()), hasDrained)
	for _, run := range r.Index.In(partition.Everything) {
		h := run.Value.History
		for _, c := range h.Active {
			for _, m := range c.Pending() {
				if _, drains := r.writeOffs.draining[m.ID]; (drains || hasDrained(m.ID)) && r.Role.Ranges().At(run.First) == nil { // this history may be old
					continue
				}
				emptied := slices.ContainsFunc(h.Newest().Members, func(now quorum.Member) bool { return now.ID == m.ID && !now.ActsFor(m) })
				if r.writeOffs.gone[m.ID] <= c.AsOf && (emptied || m.ID != r.Self.ID && r.hasLeftView(m.ID)) {
					missing = append(missing, m.ID)
				}
			}
		}
	}
	for _, l := range r.leaders {
		missing = append(missing, l.absentees()...)
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

// Starting reports whether a keeper has yet to hear from the members of what it leads, for the first time since its start.
// Until then its Stats show nothing that waits, whatever does.
func (r *Reconfigurer) Starting() bool {
	isOwn := func(own placement.Range) bool { return leaderOf(own.Keepers).ID == r.Self.ID }
	return !r.counted && (len(r.Role.Ranges()) == 0 || slices.ContainsFunc(r.Role.Ranges(), isOwn))
}

// Stats takes a snapshot.
func (r *Reconfigurer) Stats() Stats {
	s := r.stats
	for _, l := range r.leaders {
		if leaderOf(l.list).ID != r.Self.ID || l.isHead() { // it only stands in
			continue
		}
		s.Partitions += l.span.Len()
		s.RefusingPuts += l.refusing
		s.InDoubt += l.doubting
		s.AwaitingVouch += l.unvouched
	}
	return s
}
