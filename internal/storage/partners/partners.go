// Package partners watches the other holders of this node's blobs: whether they are there, and whether they
// still hold what they are thought to.
//
// A heartbeat (heartbeat.go) carries a digest of the blobs that two nodes share. While the digests agree, that is all.
// When they do not, as after rot, a rollback or an emptied disk, each side finds the blobs that differ (reconcile.go).
package partners

import (
	"cmp"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/inventory"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/role"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// Parts is what the watching works with.
type Parts struct {
	*env.Env
	Log       *wal.Log
	Inventory *inventory.Inventory
	Role      *role.Role
	Directory *directory.Directory
	// OutAfter is how long a silent lab machine is waited for.
	OutAfter time.Duration
}

// Table is one node's partners.
type Table struct {
	Parts
	// ChangedAt is when some partner's copies last became worth more or less.
	ChangedAt peer.Time
	// SettleAt is when the repair of the copies that the node started with may begin.
	SettleAt peer.Time

	list       []*partner // by id
	revoked    map[ring.ID]bool
	now        peer.Time // of the last beat
	openedAt   peer.Time
	wokeAt     peer.Time
	heardAnyAt peer.Time     // from a partner
	gap        time.Duration // between two heartbeats to one partner
	lost       int           // see LatelyLost
	dyingOn    []peer.Campus // see watchLosses
	searched   int           // bytes of comparisons and checks that have yet to find anything
	view       filling
	filled     bool // the store has been placement.Filling in this run
}

type partner struct {
	peer.Info
	off        placement.Hours
	told       placement.Closure
	limit      int64 // of its store, if that is placement.Filling
	state      placement.State
	tried      bool      // in this run; until then its state is a guess
	silent     bool      // the last heartbeat got no reply
	absentFrom peer.Time // since when it has been silent, or a lab machine that does not keep; or zero
	heardAt    time.Time // by the calendar
	writtenOff bool      // since then

	pulse
	books
}

const (
	maxPartners = 4096
	// A partner that has been away for longAbsence is taken to be so still after a restart.
	longAbsence = 2 * budget.Settle
)

// New begins to serve.
func New(parts Parts) *Table {
	t := &Table{Parts: parts, gap: leastGap, revoked: map[ring.ID]bool{}}
	t.Log.Attach(t)
	rpc.Handle(t.Calls, rpc.Heartbeat, watcher{t}.serve)
	rpc.Handle(t.Calls, rpc.Compare, reconciler{t}.serveCompare)
	rpc.Handle(t.Calls, rpc.Sift, reconciler{t}.serveSift)
	rpc.Handle(t.Calls, rpc.Share, reconciler{t}.serveShare)
	rpc.Handle(t.Calls, rpc.Check, reconciler{t}.serveCheck)
	return t
}

// Open ends the loading. The waits for absent partners go on from where they were.
func (t *Table) Open(now peer.Time) {
	wait := t.startingWait()
	t.now, t.openedAt, t.SettleAt = now, now, now+wait
	for _, id := range t.Inventory.Partners() {
		p := t.meet(id)
		if p == nil {
			continue
		}
		t.Restarted(id)
		p.firstAt = now + wait*4/10 + time.Duration(t.Rand.Int64N(int64(wait*4/10))) // at first the link challenges every hello
		if p.Stable && !p.Addr.IsValid() {                                           // it was down already when this node was told of it: see Await
			p.absentFrom = min(p.absentFrom, -leastGap)
		}
		if p.absentFrom != 0 {
			p.absentFrom += now
			if now-p.absentFrom >= longAbsence { // a restart has better uses for the ceiling, and the view shows most that are back
				p.silent, p.beatAt = true, now+budget.Refresh
				t.judge(now, p)
			}
		}
	}
	t.list = slices.DeleteFunc(t.list, func(p *partner) bool { return t.Inventory.Shared(p.ID).Count == 0 })
}

// startingWait is how long repair lets the machines that were switched on together with this one come up.
// It is short if the last run ended soon after a partner was missed, since this run may end as soon.
func (t *Table) startingWait() time.Duration {
	if slices.ContainsFunc(t.list, func(p *partner) bool {
		return p.absentFrom != 0 && -p.absentFrom < longAbsence && t.Inventory.Shared(p.ID).Count > 0
	}) {
		return budget.Settle / 3
	}
	return budget.Settle
}

func (t *Table) search(id ring.ID) (int, bool) {
	return slices.BinarySearchFunc(t.list, id, func(p *partner, id ring.ID) int { return cmp.Compare(p.ID, id) })
}

func (t *Table) find(id ring.ID) *partner {
	if i, found := t.search(id); found {
		return t.list[i]
	}
	return nil
}

// meet returns a partner, or nil if it cannot be one. Only one that is known to be a lab machine is waited for.
func (t *Table) meet(id ring.ID) *partner {
	i, found := t.search(id)
	if !found {
		if len(t.list) == maxPartners || id == t.Self.ID || t.revoked[id] {
			return nil
		}
		p := &partner{state: placement.Down}
		p.Info, p.inView = t.Directory.InView(id)
		p.ID = id
		t.list = slices.Insert(t.list, i, p)
	}
	return t.list[i]
}

// Believe takes a member's word that another node holds a blob. If that is news, and the holder is to be asked, it soon is.
// Otherwise heartbeats will show if the word was wrong. It is for word that comes once, with a new copy or a new record.
// A holder that is silent is always asked, since it may come back with an old disk.
func (t *Table) Believe(now peer.Time, by ring.ID, key blob.Key, holder peer.Contact, ask bool) {
	if !t.introduce(now, by, key, holder) {
		return
	}
	if t.Note(key, holder.ID, true); ask || t.find(holder.ID).silent {
		t.Tell(key, holder.ID)
	}
}

// Inquire is Believe for word that a member can repeat at will. The holder is asked, and counts only if it says so itself.
func (t *Table) Inquire(now peer.Time, by ring.ID, key blob.Key, holder peer.Contact) {
	if t.introduce(now, by, key, holder) {
		t.Tell(key, holder.ID)
	}
}

// introduce makes a partner of a holder that a member has named, unless that is no news, or it has named too many strangers.
func (t *Table) introduce(now peer.Time, by ring.ID, key blob.Key, holder peer.Contact) bool {
	_, inView := t.Directory.InView(holder.ID)
	stranger := !inView && t.find(holder.ID) == nil
	known := holder.ID == t.Self.ID || !t.Inventory.Has(key) || slices.Contains(t.Inventory.Others(key), holder.ID)
	if known || stranger && !t.Budget.Grant(now, by, budget.Introductions, 1) {
		return false
	}
	p := t.meet(holder.ID)
	if stranger && p != nil {
		p.Addr = holder.Addr
	}
	return p != nil
}

// Await takes another holder's word that a stranger is a lab machine that is down, and so is waited for.
func (t *Table) Await(now peer.Time, id ring.ID) {
	if p := t.find(id); p != nil && !p.tried && !p.inView && !p.calling {
		p.Stable = true
		watcher{t}.missed(now, p)
		p.beatAt = now + leastGap
	}
}

// Note says whether another node holds a blob that this one does.
func (t *Table) Note(key blob.Key, id ring.ID, holds bool) {
	if holds && (!t.Inventory.Has(key) || t.meet(id) == nil) {
		return
	}
	if others := t.Inventory.Others(key); holds && len(others) == inventory.MaxOthers && !slices.Contains(others, id) {
		t.Inventory.Note(key, slices.MinFunc(others, func(a, b ring.ID) int { return int(t.stateOf(a)) - int(t.stateOf(b)) }), false)
	}
	t.Inventory.Note(key, id, holds)
}

// Add notes a keeper that has just said that it has stored a blob, which shows as much as a heartbeat would.
func (t *Table) Add(now peer.Time, key blob.Key, keeper peer.Info) {
	if p := t.meet(keeper.ID); p != nil && !p.tried {
		p.Info, p.state, p.tried = keeper, placement.Live, true
	} else if p != nil && p.state != placement.Live {
		watcher{t}.heard(now, p, peer.Identity{Contact: keeper.Contact, Campus: keeper.Campus}, heartbeat{role: keeper.Role, off: p.off, told: p.told, limit: p.limit})
	}
	t.Note(key, keeper.ID, true)
}

func (t *Table) stateOf(id ring.ID) placement.State {
	if p := t.find(id); p != nil {
		return p.state
	}
	return placement.Out
}

// Absent reports whether a node is a partner that does not answer, and for how long it has not.
func (t *Table) Absent(id ring.ID) (absent bool, since time.Duration) {
	if p := t.find(id); p != nil && p.silent {
		return true, t.now - p.absentFrom
	}
	return false, 0
}

// NotClosed counts the partners that are there or are waited for, but for labs that are off at their usual hour.
// It lists the sizes of the stores that have told theirs.
func (t *Table) NotClosed() (count int, limits []int64) {
	for _, p := range t.list {
		if p.state != placement.Out && (p.absentFrom == 0 || !p.habit().ExpectsOff(t.Wall(t.now))) {
			if count++; p.limit > 0 {
				limits = append(limits, p.limit)
			}
		}
	}
	return count, limits
}

// LatelyLost counts the partners that have fallen silent in the last five minutes, as of the last beat.
func (t *Table) LatelyLost() int { return t.lost }

// Others appends a blob's other copies that are not Out. It is not sure until each of their holders has been tried.
// If the blob may be short of live copies, those that have yet to be are asked whatever the room.
func (t *Table) Others(key blob.Key, copies []placement.Copy) (_ []placement.Copy, sure bool) {
	var unsure []*partner
	live := 1 // this node's
	for _, id := range t.Inventory.Others(key) {
		p := t.find(id)
		switch {
		case p == nil: // forgotten
			t.Inventory.Note(key, id, false)
			continue
		case !t.sure(p):
			unsure = append(unsure, p)
		case p.state >= placement.Leaving:
			live++
		}
		if p.state != placement.Out {
			copies = append(copies, placement.Copy{Info: p.Info, State: p.state})
		}
	}
	if live < placement.SafeCopies && t.settled() {
		for _, p := range unsure {
			p.needed = true
		}
	}
	return copies, len(unsure) == 0
}

// Beat sends what is due, and lets time tell on those that are absent.
func (t *Table) Beat(now peer.Time) {
	if end := t.openedAt + startUp; t.now < end && now >= end {
		t.ChangedAt = now // every silence counts from now on
	}
	if now-t.now > oversleep {
		t.wokeAt = now
	}
	t.logAbsences(now)
	t.now = now
	t.list = slices.DeleteFunc(t.list, func(p *partner) bool {
		idle := p.tried && p.beatAt != 0 && now >= p.beatAt && !p.disagreed && p.news.Len() == 0 && t.Inventory.Shared(p.ID).Count == 0
		// It is remembered for an hour beyond being out, so that its return costs no reconciling. A lab is remembered until it is given up.
		forgotten := p.state == placement.Out && now-p.absentFrom > time.Hour && (!p.Stable || now-p.absentFrom > t.OutAfter+time.Hour)
		return !p.calling && (idle && !t.owesWord(p) || forgotten && !t.isMissed(p))
	})
	watcher{t}.beat(now)
	t.watchLosses(now)
	for _, p := range t.list {
		if p.absentFrom != 0 {
			t.judge(now, p)
		}
		reconciler{t}.advance(now, p)
	}
}

// logAbsences saves each absence as it becomes long, and half way there, since the next heartbeat may be a minute off.
// Otherwise a node that keeps restarting would take every partner that ever died for news, in every run.
func (t *Table) logAbsences(now peer.Time) {
	for _, p := range t.list {
		reaches := func(d time.Duration) bool { return t.now-p.absentFrom < d && now-p.absentFrom >= d }
		if p.silent && (reaches(longAbsence/2) || reaches(longAbsence)) {
			t.Log.Append(p.entry(now))
		}
	}
}

func (t *Table) judge(now peer.Time, p *partner) {
	state := placement.Live
	switch {
	case p.absentFrom != 0 && p.writtenOff, t.isGivenUp(now, p):
		state = placement.Out
	case p.absentFrom != 0:
		state = placement.StateOfSilent(p.Role, p.habit(), now-p.absentFrom, t.OutAfter, t.Wall(now), t.labs)
	case !p.Keeper:
		state = placement.Leaving
	}
	if state != p.state || !p.tried {
		p.state, p.tried, t.ChangedAt = state, true, now
	}
}

func (p *partner) habit() placement.Habit {
	return placement.Habit{Campus: p.Campus, Off: p.off, Told: p.told}
}

// labs yields this node and the lab machines that it still counts on, each with whether it is absent.
func (t *Table) labs(yield func(placement.Habit, bool) bool) {
	more := yield(placement.Habit{Campus: t.Self.Campus, Off: t.Role.Off}, false)
	for _, p := range t.list {
		if more && p.Stable && p.tried && p.state != placement.Out {
			more = yield(p.habit(), p.absentFrom != 0)
		}
	}
}

// Revoke has a member's copies count for nothing, at once and for good.
func (t *Table) Revoke(now peer.Time, id ring.ID) {
	t.revoked[id] = true
	if i, found := t.search(id); found {
		t.list, t.ChangedAt = slices.Delete(t.list, i, i+1), now
	}
}

// WriteOff has a partner not waited for, unless it has answered since the order was issued.
func (t *Table) WriteOff(id ring.ID, issued time.Time) {
	if p := t.find(id); p != nil && placement.IsGivenUp(p.heardAt, issued) {
		p.writtenOff = true
		if p.tried && !p.silent { // if it still runs, as after a restore, this node must hear so before it is next switched off
			p.beatAt = 0
		}
	} else if p != nil { // it has answered while the order was on its way, and the next run must know that too
		t.Log.Append(p.entry(t.now))
	}
}

// Entry is what the log holds of a partner that is there.
func Entry(info peer.Info, heardAt time.Time) wire.Writer {
	return (&partner{Info: info, heardAt: heardAt}).entry(0)
}

// entry has how long this node has waited for the partner. Only its own running time counts, so that the first
// machine to be switched on after a weekend does not give all the others up.
func (p *partner) entry(now peer.Time) wire.Writer {
	var waited time.Duration
	if p.absentFrom != 0 {
		waited = max(time.Second, now-p.absentFrom)
	}
	w := wire.Writer{wal.Partner}
	p.Info.Write(&w)
	w.U32(uint32(p.off))
	w.Uvarint(uint64(waited / time.Second))
	w.Uvarint(uint64(max(0, p.heardAt.Add(time.Second-1).Unix()))) // rounded up, or an answer just after a write-off would seem to come before it
	writeClosure(&w, p.told)
	return w
}

// Restore implements wal.Keeper. What it keeps is a partner's habits and absence, for it may be away when this node starts.
func (t *Table) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Partner {
		info, off := peer.ReadInfo(r), placement.Hours(r.U32())
		waited, heardAt := time.Duration(r.Uvarint())*time.Second, time.Unix(int64(r.Uvarint()), 0)
		if p := t.meet(info.ID); p != nil {
			p.Info, p.off, p.absentFrom, p.heardAt, p.told = info, off, -waited, heardAt, readClosure(r)
		}
	}
}

// Snapshot implements wal.Keeper.
func (t *Table) Snapshot(emit func(wire.Writer)) {
	for _, p := range t.list {
		emit(p.entry(t.now))
	}
}
