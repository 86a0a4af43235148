// Package partners watches the other holders of this node's blobs: whether they are there, and whether they
// still hold what they are thought to.
//
// A heartbeat (heartbeat.go) carries a digest of the blobs that two nodes share. While the digests agree, that is all.
// When they do not, as after rot, a rollback or an emptied disk, each side finds the blobs that differ (reconcile.go).
// What each answer or silence means is for package presence to say (states.go).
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
	"driftwood/internal/storage/presence"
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
	presence   presence.Table
	lost       int       // see LatelyLost
	searched   int       // bytes of comparisons and checks that have yet to find anything
	checkAt    peer.Time // see extrasGap
	view       filling
	filled     bool // the store has been placement.Filling in this run
}

type partner struct {
	presence.Peer
	limit       int64     // of its store, if that is placement.Filling
	savedAnswer time.Time // the last that the log has
	wasInDoubt  bool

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
	t.presence = presence.Table{Peers: t.peers, OutAfter: t.OutAfter}
	t.Log.Attach(t)
	rpc.Handle(t.Calls, rpc.Heartbeat, watcher{t}.serve)
	rpc.Handle(t.Calls, rpc.Compare, reconciler{t}.serveCompare)
	rpc.Handle(t.Calls, rpc.Sift, reconciler{t}.serveSift)
	rpc.Handle(t.Calls, rpc.Share, reconciler{t}.serveShare)
	rpc.Handle(t.Calls, rpc.Check, reconciler{t}.serveCheck)
	rpc.Handle(t.Calls, rpc.Tags, reconciler{t}.serveTags)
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
			p.AbsentFrom = min(p.AbsentFrom, -leastGap)
		}
		if p.Resume(t.moment(now)); p.AbsentFrom != 0 {
			p.AbsentFrom += now
			if now-p.AbsentFrom >= longAbsence { // a restart has better uses for the ceiling, and the view shows most that are back
				p.Silent, p.beatAt = true, now+budget.Refresh
				t.judge(now, p)
			}
		}
	}
	t.list = slices.DeleteFunc(t.list, func(p *partner) bool { return t.Inventory.Shared(p.ID).Count == 0 })
	t.presumeFar(now)
}

// startingWait is how long repair lets the machines that were switched on together with this one come up.
// It is short if the last run ended soon after a partner was missed, since this run may end as soon.
func (t *Table) startingWait() time.Duration {
	if slices.ContainsFunc(t.list, func(p *partner) bool {
		return p.AbsentFrom != 0 && -p.AbsentFrom < longAbsence && t.Inventory.Shared(p.ID).Count > 0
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
		p := &partner{Peer: presence.Peer{Worth: placement.Down}}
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
	if t.Note(key, holder.ID, true); ask || t.find(holder.ID).Silent {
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

// An Absence is a holder's word that a lab is presence.Away. The zero Absence says that it is not.
type Absence struct {
	Campus peer.Campus
	For    time.Duration // since its last answer
}

// Await takes another holder's word that a stranger is a lab machine that is down, and so is waited for.
func (t *Table) Await(now peer.Time, id ring.ID, away Absence) {
	if p := t.find(id); p != nil && !p.Judged && !p.inView && !p.calling {
		p.Stable = true
		watcher{t}.missed(now, p)
		p.beatAt = now + leastGap
		if away.For > 0 {
			p.SaidAway(away.Campus, t.Wall(now).Add(-away.For))
			t.judge(now, p)
		}
	}
}

// AbsenceOf is what Await is to be told of a partner.
func (t *Table) AbsenceOf(now peer.Time, id ring.ID) Absence {
	if p := t.find(id); p != nil && p.State == presence.Away {
		return Absence{p.Campus, max(time.Second, t.Wall(now).Sub(p.LastAnswer()))}
	}
	return Absence{}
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
	if p := t.meet(keeper.ID); p != nil && !p.Judged {
		p.Info, p.State, p.Worth, p.Judged = keeper, presence.Alive, placement.Live, true
	} else if p != nil && p.Worth != placement.Live {
		watcher{t}.heard(now, p, peer.Identity{Contact: keeper.Contact, Campus: keeper.Campus}, heartbeat{role: keeper.Role, off: p.Off, told: p.Told, limit: p.limit})
	}
	t.Note(key, keeper.ID, true)
}

func (t *Table) stateOf(id ring.ID) placement.State {
	if p := t.find(id); p != nil {
		return p.Worth
	}
	return placement.Out
}

// Absent reports whether a node is a partner that does not answer, and for how long it has not.
func (t *Table) Absent(id ring.ID) (absent bool, since time.Duration) {
	if p := t.find(id); p != nil && p.Silent {
		return true, t.now - p.AbsentFrom
	}
	return false, 0
}

// NotClosed counts the partners that are there or are waited for, but for labs that are off at their usual hour.
// It lists the sizes of the stores that have told theirs.
func (t *Table) NotClosed() (count int, limits []int64) {
	for _, p := range t.list {
		if p.Worth != placement.Out && (p.AbsentFrom == 0 || !p.Habit().ExpectsOff(t.Wall(t.now))) {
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
	var unsure, presumed []*partner
	live := 1 // this node's
	for _, id := range t.Inventory.Others(key) {
		p := t.find(id)
		switch {
		case p == nil: // forgotten
			t.Inventory.Note(key, id, false)
			continue
		case p.presumed:
			presumed = append(presumed, p)
		case !t.sure(p):
			unsure = append(unsure, p)
		case p.Worth >= placement.Leaving:
			live++
		}
		if p.Worth != placement.Out {
			copies = append(copies, placement.Copy{Info: p.Info, State: p.Worth})
		}
	}
	if len(unsure) == 0 {
		unsure = t.inDoubt(presumed, live)
		for _, p := range unsure {
			p.doubt()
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
		idle := p.Judged && p.beatAt != 0 && now >= p.beatAt && !p.disagreed && p.news.Len() == 0 && t.Inventory.Shared(p.ID).Count == 0
		// It is remembered for an hour beyond being out, so that its return costs no reconciling. A lab is remembered until it is given up.
		forgotten := p.Worth == placement.Out && now-p.AbsentFrom > time.Hour && (!p.Stable || now-p.AbsentFrom > t.OutAfter+time.Hour)
		return !p.calling && (idle && !t.owesWord(p) || forgotten && !t.isMissed(p))
	})
	watcher{t}.beat(now)
	t.survey(now)
	t.lost = t.presence.LatelyLost
	for _, p := range t.list {
		reconciler{t}.advance(now, p)
	}
}

// logAbsences saves each absence as it becomes long, and half way there, since the next heartbeat may be a minute off.
// Otherwise a node that keeps restarting would take every partner that ever died for news, in every run.
func (t *Table) logAbsences(now peer.Time) {
	for _, p := range t.list {
		reaches := func(d time.Duration) bool { return t.now-p.AbsentFrom < d && now-p.AbsentFrom >= d }
		if p.Silent && (reaches(longAbsence/2) || reaches(longAbsence)) {
			t.save(now, p)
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
	if p := t.find(id); p != nil && placement.IsGivenUp(p.HeardAt, issued) {
		p.WrittenOff = true
		if p.Judged && !p.Silent { // if it still runs, as after a restore, this node must hear so before it is next switched off
			p.beatAt = 0
		}
	} else if p != nil { // it has answered while the order was on its way, and the next run must know that too
		t.save(t.now, p)
	}
}

// Entry is what the log holds of a partner that is there.
func Entry(info peer.Info, heardAt time.Time) wire.Writer {
	return (&partner{Peer: presence.Peer{Info: info, HeardAt: heardAt}}).entry(0)
}

// entry has how long this node has waited for the partner. Only its own running time counts, so that the first
// machine to be switched on after a weekend does not give all the others up.
func (p *partner) entry(now peer.Time) wire.Writer {
	var waited time.Duration
	if p.AbsentFrom != 0 {
		waited = max(time.Second, now-p.AbsentFrom)
	}
	w := wire.Writer{wal.Partner}
	p.Info.Write(&w)
	w.U32(uint32(p.Off))
	w.Uvarint(uint64(waited / time.Second))
	w.Uvarint(uint64(max(0, p.HeardAt.Add(time.Second-1).Unix()))) // rounded up, or an answer just after a write-off would seem to come before it
	if writeClosure(&w, p.Told); p.HasSilence() {                  // an optional last field, which follows a closure that may be empty
		if p.Told.Until == 0 {
			w.U64(0)
		}
		p.WriteSilence(&w)
	}
	return w
}

// Restore implements wal.Keeper. What it keeps is a partner's habits and absence, for it may be away when this node starts.
func (t *Table) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Partner {
		info, off := peer.ReadInfo(r), placement.Hours(r.U32())
		waited, heardAt := time.Duration(r.Uvarint())*time.Second, time.Time{}
		if seconds := int64(r.Uvarint()); seconds > 0 { // else it is known only by another's word
			heardAt = time.Unix(seconds, 0)
		}
		if p := t.meet(info.ID); p != nil {
			p.Info, p.Off, p.AbsentFrom, p.HeardAt, p.Told = info, off, -waited, heardAt, readClosure(r)
			p.savedAnswer = heardAt
			p.ReadSilence(r)
		}
	}
}

// Snapshot implements wal.Keeper.
func (t *Table) Snapshot(emit func(wire.Writer)) {
	for _, p := range t.list {
		emit(p.entry(t.now))
	}
}
