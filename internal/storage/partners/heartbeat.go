package partners

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
	"driftwood/internal/upkeep"
	"driftwood/internal/wire"
)

// watcher finds out which partners are there.
type watcher struct{ *Table }

// pulse is how one partner is watched.
type pulse struct {
	beatAt    peer.Time // zero if there is news of it
	heldFrom  peer.Time // since when that news has waited for the ceiling, or zero
	startedAt peer.Time // when this node, already settled, heard of its restart; or zero
	askedAt   peer.Time // when it was last sent a heartbeat, or heard
	owedFrom  peer.Time // when the first heartbeat began that it has been let off since it was heard, or zero
	givenUpAt peer.Time // by the view
	early     bool      // it fell silent in this node's first seconds, and has not been asked since
	accord    accord
	firstAt   peer.Time // see putsOff
	presumed  bool      // see presumeFar. It has yet to answer, or to miss a heartbeat
	inView    bool
	young     bool // by its gossip, since it was last heard here
	calling   bool
	needed    bool // a third copy waits to learn whether it is there
	doubted   bool // see doubtFellows. It has not been asked since
	sought    bool // its address, since it last missed a heartbeat
	disagreed bool // on the digest, at the last heartbeat
	restarted bool // or may have, either of the two, since their digests last agreed or were compared
}

const (
	// leastGap bounds how long a death or a lost copy goes unseen. The keepers' view tells of most within seconds.
	// With over sixty live partners the gap is longer, so that heartbeats take about 500 B/s at most.
	leastGap, gapPerPartner = budget.Refresh / 2, 500 * time.Millisecond
	// startUp is how long a node that has started may need to ask all its partners twice.
	startUp = 4 * budget.Settle
	// longestHeld is how long a heartbeat waits for room, if the partner's copies count as live.
	longestHeld = budget.Settle
	// A silent partner is called ever more rarely, up to this. It calls by itself when it is back.
	longestGap = 10 * time.Minute
	// A partner that has been silent for lostTouch is looked up before each call, and so are all in that much of a new run.
	lostTouch = 3 * budget.Refresh
	// A node with oversleep between two beats has slept. It is then deaf until it has asked for the authority's orders.
	oversleep = budget.Call
	// A lab's last answer is saved once the log's is staleAnswer old. After a restart its hours away run from the saved one, and so end that much early at most.
	staleAnswer = 15 * time.Minute
)

// heartbeat goes both ways.
type heartbeat struct {
	role   peer.Role
	off    placement.Hours
	shared keyset.Digest
	told   placement.Closure
	limit  int64 // see partner. It is optional, and follows a closure that may be empty
}

const heartbeatSize = 26

func (m heartbeat) Write(w *wire.Writer) {
	m.role.Write(w)
	w.Uvarint(uint64(m.off))
	m.shared.Write(w)
	if writeClosure(w, m.told); m.limit == 0 {
		return
	}
	if m.told.Until == 0 {
		w.U64(0)
	}
	w.Uvarint(uint64(m.limit))
}

// A closure is an optional last field.
func writeClosure(w *wire.Writer, c placement.Closure) {
	if c.Until != 0 {
		w.U32(c.From)
		w.U32(c.Until)
	}
}

func readClosure(r *wire.Reader) (c placement.Closure) {
	if r.More() {
		c.From, c.Until = r.U32(), r.U32()
	}
	return c
}

func (m *heartbeat) Read(r *wire.Reader) {
	m.role, m.off = peer.ReadRole(r), placement.Hours(r.Uvarint())
	m.shared.Read(r)
	if m.told, m.limit = readClosure(r), 0; r.More() {
		m.limit = int64(min(r.Uvarint(), 1<<50)) // so that no sum overflows
	}
}

// Follow takes up a change of the view: whoever has come, is missing from it, or has another role, is asked at once.
func (t *Table) Follow() {
	for _, p := range t.list {
		k, inView := t.Directory.InView(p.ID)
		switch {
		case inView && (p.Silent && !p.inView || k.Addr != p.Addr || k.Keeper != p.Keeper || k.Stable != p.Stable || k.Nightly != p.Nightly),
			!inView && p.inView && t.Overlay.Keepers().Arc.Contains(p.ID): // else newcomers have only pushed it out
			p.beatAt = 0
		}
		p.inView = inView
	}
}

// Restarted is told of a partner that may now have an old disk.
func (t *Table) Restarted(id ring.ID) {
	if p := t.find(id); p != nil {
		p.restarted = true
		p.suspect()
		if t.settled() {
			t.doubtFellows(p)
			p.startedAt, t.ChangedAt = t.now, t.now
		}
	}
}

// doubtFellows has the labs of a campus asked at once, when the first of them is seen to have restarted. Its power may have been cut,
// and the view is slow to tell who has not come back, since the restarts take its room. That is worth it if blobs are already a copy short.
func (t *Table) doubtFellows(restarted *partner) {
	isFellow := func(p *partner) bool { return p.Stable && p.Campus == restarted.Campus }
	if t.LatelyLost() == 0 || !restarted.Stable || slices.ContainsFunc(t.list, func(p *partner) bool { return isFellow(p) && t.Starting(p.ID) }) {
		return
	}
	for _, p := range t.list {
		if isFellow(p) && !p.Silent && !p.calling {
			p.beatAt, p.doubted = 0, true
		}
	}
}

// settled reports whether this node has run for long enough to repair.
func (t *Table) settled() bool { return t.now >= t.SettleAt }

// Starting reports whether a partner has restarted so lately that it repairs nothing yet.
func (t *Table) Starting(id ring.ID) bool {
	p := t.find(id)
	return p != nil && p.startedAt != 0 && t.now-p.startedAt < budget.Settle
}

// suspect has a partner asked at once, and its blobs compared.
func (p *partner) suspect() {
	p.beatAt, p.books = 0, books{news: p.news, checks: p.checks, yield: barren, waiting: p.waiting}
}

func (w watcher) heartbeatFor(id ring.ID) heartbeat {
	m := heartbeat{role: w.Role.Current(), off: w.Role.Off, shared: w.Inventory.Shared(id), told: w.Role.Closure}
	if used, limit := w.Bodies.Space(); placement.Filling(used, limit) {
		m.limit = limit
	}
	return m
}

// rank puts first the partners whose copies count, though they may be gone.
func (p *partner) rank() int {
	if p.restarted && !p.Silent {
		return 0
	}
	return 1
}

// beat calls those that are due: by rank, then news, and then whoever has waited longest.
func (w watcher) beat(now peer.Time) {
	w.watchView(now)
	var due []*partner
	var round time.Duration
	for _, p := range w.list {
		if !p.Silent {
			round += gapPerPartner
		}
	}
	// Under lag the view is slow to tell of a death, or never does. Machines fail together, so one miss has the others asked sooner.
	wary := w.Peers.Lagging(now) && (w.LatelyLost() > 0 || slices.ContainsFunc(w.list, func(p *partner) bool { return p.owedFrom != 0 }))
	prompt := w.viewIsPrompt(now)
	wasFilled := w.filled
	w.filled = w.filled || placement.Filling(w.Bodies.Space())
	for _, p := range w.list {
		if w.filled && !wasFilled && p.Judged && !p.Silent { // it must hear the store's size before that is reached
			p.beatAt = min(p.beatAt, now)
		}
		p.needed = p.needed && w.unasked(p)
		if now >= p.beatAt && prompt && w.isQuiet(now, p) {
			p.beatAt = now + budget.Call
		}
		if !p.calling && !w.putsOff(now, p) && (now >= p.beatAt || wary && !p.Silent && now-p.askedAt >= max(budget.Settle, round)) {
			due = append(due, p)
		}
	}
	w.gap = max(leastGap, round)
	slices.SortStableFunc(due, func(a, b *partner) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.beatAt, b.beatAt), cmp.Compare(a.askedAt, b.askedAt))
	})
	for _, p := range due {
		if !w.call(now, p) && p.beatAt == 0 {
			w.presume(now, p)
		}
	}
}

// putsOff spreads the first heartbeats of a run by lot, over the time before repair begins. If all machines have started together,
// the partner is up by then, gossip has paid for the handshake, and one of the two has spared the other its call.
// One that the view still lacks is asked early enough for a run that ends before repair begins to have missed it: see startingWait.
func (w watcher) putsOff(now peer.Time, p *partner) bool {
	return !p.Judged && now < p.firstAt && (p.inView || now-w.openedAt < (w.SettleAt-w.openedAt)*6/10)
}

// urgency is the priority of a heartbeat that is due. An account can stay in debt for as long as machines keep failing,
// so a copy that may be gone is not counted on for want of room.
func (p *partner) urgency(now peer.Time) upkeep.Priority {
	dueAt := cmp.Or(p.beatAt, p.heldFrom, now)
	switch {
	case p.needed, p.doubted, !p.Silent && now-dueAt > longestHeld:
		return upkeep.Vital
	case p.Silent && !p.inView && p.beatAt != 0 && now-p.AbsentFrom > budget.Settle:
		return upkeep.Routine
	}
	return upkeep.Holders
}

// call reports whether it could begin. A partner that may have moved beyond the view is looked up first.
func (w watcher) call(now peer.Time, p *partner) bool {
	at, priority := p.Contact, p.urgency(now)
	if k, inView := w.Directory.InView(p.ID); inView {
		at = k.Contact
	}
	if !at.Addr.IsValid() && p.isBeyondACut(now) {
		p.beatAt = now + time.Duration(w.Rand.Int64N(int64(budget.Refresh)))
		return false
	}
	beyond := !w.Overlay.Keepers().Arc.Contains(p.ID)
	if !p.sought && (!at.Addr.IsValid() || p.Silent && p.beatAt != 0 && beyond && w.mayBothHaveMoved(now, p)) {
		return w.seek(now, p, priority)
	}
	if !at.Addr.IsValid() && !p.Judged && now < w.SettleAt { // after a mass start, the ring and the view may have yet to find it
		p.sought = false
		return false
	} else if !at.Addr.IsValid() || w.isKnownSilent(now, p) {
		w.missed(now, p)
		return true
	}
	due, hearing := p.beatAt, w.heardAnyAt > p.owedFrom
	p.beatAt = now + w.gap
	p.calling = rpc.Maintain(w.Calls, now, at, rpc.Heartbeat, priority, w.heartbeatFor(p.ID), heartbeatSize, func(now peer.Time, m heartbeat, reply rpc.Reply) {
		if !reply.OK || m.shared != w.Inventory.Shared(p.ID) {
			p.accord = accord{}
		}
		w.judgeDisk(p, m, reply)
		switch p.calling = false; {
		case reply.OK:
			w.heard(now, p, reply.From, m)
			w.checkDigest(now, p, m.shared)
			// News waits for this call. Until it has gone the digests differ, and each side's heartbeat brings on the other's.
			reconciler(w).advance(now, p)
		case !w.letsOff(now, p, hearing):
			w.missed(now, p)
		case p.owedFrom == 0 && w.isLate(now, p):
			p.beatAt, p.owedFrom = min(p.beatAt, now), p.askedAt
		default:
			p.beatAt = min(p.beatAt, now+budget.Settle)
		}
	})
	if p.calling {
		p.askedAt, p.doubted = now, false
	} else {
		p.beatAt = due
	}
	return p.calling
}

// isBeyondACut reports whether a lookup of a partner would be in vain. Any lab of its campus shows when the cut has healed.
func (p *partner) isBeyondACut(now peer.Time) bool {
	return p.IsDark() && !p.doubted && now-p.AbsentFrom < lostTouch
}

// mayBothHaveMoved reports whether a silent partner is worth a lookup. One that is back at another address calls this node by itself,
// and one that was only cut off answers at its old one. Machines seldom move but as they start.
func (w watcher) mayBothHaveMoved(now peer.Time, p *partner) bool {
	return now-w.openedAt < lostTouch || now-p.AbsentFrom > lostTouch
}

// judgeDisk notes whether a partner says that most of the copies are gone, or refuses to speak of them, as one does that cannot read its disk.
// It may fall silent before a comparison has shown which.
func (w watcher) judgeDisk(p *partner, m heartbeat, reply rpc.Reply) {
	if answered := reply.From.ID == p.ID && !reply.Later; answered {
		mine := w.Inventory.Shared(p.ID)
		p.DiskGone = !reply.OK || mine.Count > 0 && mostlyMissing(mine, m.shared)
	}
}

// letsOff reports whether a partner that has missed a heartbeat may only be behind, or this node may be. Copies would add to that.
// It is not let off twice with no word between, if this node was hearing: another partner was heard before the second began.
func (w watcher) letsOff(now peer.Time, p *partner, hearing bool) bool {
	gone := p.owedFrom != 0 && hearing && w.Peers.Misses(p.ID) > 1
	return p.inView && !p.Silent && (w.Peers.Congested(now) || w.isLate(now, p)) && !gone
}

// isLate reports whether processors lag, or this node has slept through some of a heartbeat. Full links are another matter:
// they lose datagrams, so two misses prove little, and to ask again at once would add to the load.
func (w watcher) isLate(now peer.Time, p *partner) bool {
	return w.Peers.Lagging(now) || w.wokeAt > p.askedAt || now-w.now > oversleep
}

func (w watcher) seek(now peer.Time, p *partner, priority upkeep.Priority) bool {
	if w.Role.Current().Keeper && w.Overlay.Keepers().Copied && now < w.SettleAt { // its own view will soon show most
		return false
	}
	if w.Directory.NeedsLookup(now, p.ID) && !w.Ceiling.Fits(now, priority, budget.LookupBytes) {
		return false
	}
	p.calling = true
	w.Directory.Search(now, p.ID, func(now peer.Time, at peer.Contact, found bool) {
		if p.calling, p.sought = false, true; found { // else the ring may be wrong, and the old address right
			p.Addr = at.Addr
		}
	})
	return true
}

// presume takes the view's word for a partner that cannot be asked just now, so that no repair waits for the ceiling.
func (w watcher) presume(now peer.Time, p *partner) {
	p.heldFrom = cmp.Or(p.heldFrom, now)
	k, inView := w.Directory.InView(p.ID)
	missing := !inView && p.Judged && p.Keeper && w.Overlay.Keepers().Arc.Contains(p.ID)
	switch held := now - p.heldFrom; {
	case inView && !p.Judged:
		p.Info = k
		w.judge(now, p)
	case inView && p.Silent: // it is back, by the view or by its own call
		p.Role, p.heldFrom = k.Role, 0
		p.SeemsBack()
		w.judge(now, p)
	case !p.Silent && (missing && held > budget.Call || !p.Judged && held > leastGap):
		w.missed(now, p)
	}
}

// checkDigest begins a comparison once two heartbeats in a row disagree, since a copy on its way spoils one.
// After a restart one is enough: the copies that are on their way may be a repair that lasts for minutes.
func (w watcher) checkDigest(now peer.Time, p *partner, theirs keyset.Digest) {
	mine, again := w.Inventory.Shared(p.ID), p.disagreed
	switch p.disagreed = false; {
	case theirs == mine:
		p.agree(now, mine)
	case theirs.Count > mine.Count && !p.restarted:
	case mostlyMissing(mine, theirs) && !(p.wholesale && p.comparing()), p.restarted && !p.thorough:
		p.beginComparing(now, mine, theirs)
	case p.comparing() || p.news.Len() > 0:
	case now < p.compareAt: // while a repair runs, copies are always on their way
		p.beatAt = min(p.beatAt, p.compareAt)
	case again:
		p.beginComparing(now, mine, theirs)
	default:
		p.disagreed, p.beatAt = true, min(p.beatAt, now+budget.Call)
	}
}

// agree follows a heartbeat at which the digests were the same, which leaves nothing to check.
func (p *partner) agree(now peer.Time, digest keyset.Digest) {
	p.restarted, p.DiskGone, p.checks = false, false, keyset.Table[keyset.None]{}
	p.accord.renew(now, digest)
}

func (w watcher) missed(now peer.Time, p *partner) {
	p.Missed(w.moment(now))
	p.presumed = false
	gap := min(max(3*(now-p.AbsentFrom), budget.Call), longestGap)
	if p.inView {
		gap = min(gap, w.gap)
	} else if view := w.Overlay.Keepers(); view.Arc.Contains(p.ID) && !view.Copied { // the view has missed it too, and will tell of its return
		gap = max(gap, budget.Refresh)
	}
	if p.early = now < w.SettleAt && p.AbsentFrom >= w.openedAt; p.early {
		gap = min(gap, w.SettleAt-now)
	}
	if p.beatAt != 0 || !p.inView { // else it has come into view during the call
		p.beatAt = now + gap
	}
	p.restarted = p.restarted || p.HeardAt.IsZero() // only what it has said itself shows its next start
	p.sought, p.disagreed, p.doubted, p.heldFrom, p.owedFrom = false, false, false, 0, 0
	for key := range p.news.On(ring.Whole) {
		p.enter(key)
	}
	p.books = books{checks: p.checks, yield: barren}
	if p.Stable && p.Worth != placement.Out {
		w.save(now, p)
	}
	if w.survey(now); now-w.openedAt < startUp {
		w.ChangedAt = now // it is sure again
	}
}

// filling is how a run's view has grown.
type filling struct {
	largest int
	grownAt peer.Time
	slow    bool // it still does, and gossip has no room to hurry, so its holes are no deaths
}

// watchView mistrusts a view only while it is new and grows, since a node that keeps restarting must still replace the dead.
func (t *Table) watchView(now peer.Time) {
	v := &t.view
	if size := len(t.Overlay.Keepers().List); size > v.largest {
		v.largest, v.grownAt = size, now
	}
	was := v.slow
	v.slow = now-t.openedAt < leastGap && now-v.grownAt < 3*budget.Call && !t.Ceiling.Affords(now, upkeep.Ring, upkeep.MaxExchange)
	if was && !v.slow {
		t.ChangedAt = now
	}
}

// sure reports whether repair may act on a partner's state. Machines that start together miss each other at first,
// and have used up their ceilings by the time they should ask again. Until they have, that silence is no reason for a copy,
// unless the view has lost the partner too: a node that keeps restarting must still replace the dead.
func (t *Table) sure(p *partner) bool {
	if t.view.slow && p.Silent && !p.inView || p.InDoubt() {
		return false
	}
	return !t.unasked(p)
}

// unasked reports whether it takes one more heartbeat to be sure of a partner.
func (t *Table) unasked(p *partner) bool {
	missing := !p.inView && t.Overlay.Keepers().Arc.Contains(p.ID)
	return !p.Judged || p.Silent && p.early && !missing && t.now-t.openedAt < startUp
}

func (w watcher) heard(now peer.Time, p *partner, from peer.Identity, m heartbeat) {
	role, off := m.role, m.off
	if p.Stable != role.Stable || p.Nightly != role.Nightly || p.Off != off || p.Campus != from.Campus {
		w.ChangedAt, p.HeardAt = now, time.Time{}
	}
	unsaved := p.HeardAt.IsZero() || p.Addr != from.Addr || p.AbsentFrom != 0 || p.WrittenOff || p.Told != m.told
	unsaved = unsaved || role.Stable && w.Wall(now).Sub(p.savedAnswer) > staleAnswer
	p.Contact, p.Campus, p.Role, p.Off, p.Told, p.limit = from.Contact, from.Campus, role, off, m.told, m.limit
	p.Heard(w.moment(now))
	p.heldFrom, p.presumed = 0, false
	p.askedAt, p.owedFrom, p.young, p.doubted, w.heardAnyAt = now, 0, false, false, now
	if unsaved {
		w.save(now, p)
	}
	w.judge(now, p)
}

// serve counts a heartbeat as this side's too, if all is well. Otherwise this side has its own look.
func (w watcher) serve(now peer.Time, from peer.Identity, m heartbeat, respond rpc.Respond) {
	if !w.Role.CopiesCount() {
		respond(now, rpc.Raw{}) // which is no heartbeat, so the caller takes it for silence at once
		return
	}
	mine := w.heartbeatFor(from.ID)
	p := w.find(from.ID)
	if p != nil {
		if p.limit = m.limit; m.shared != mine.shared {
			p.accord = accord{}
		}
	}
	switch {
	case p == nil:
	case p.Silent: // A request does not show that the partner can hear this node, so it brings none back to life.
		p.Addr, p.beatAt = from.Addr, 0
	case m.shared == mine.shared && !p.calling && (p.inView || p.beatAt != 0 || !p.Judged):
		w.heard(now, p, from, m)
		p.beatAt, p.disagreed = now+w.gap+budget.Call, false
		p.agree(now+2*budget.Call, m.shared) // so that the same side calls again
	case m.shared != mine.shared && (m.shared.Count <= mine.shared.Count || p.restarted) && now >= p.compareAt && !p.disagreed && !p.comparing():
		p.beatAt = min(p.beatAt, now)
	}
	respond(now, mine)
}
