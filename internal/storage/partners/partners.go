// Package partners watches the other holders of this node's blobs: whether they are there, and whether they
// still hold what they are thought to.
//
// A heartbeat carries a digest of the blobs that two nodes share. While the digests agree, that is all. When they
// do not, as after rot, a rollback or an emptied disk, each side finds the blobs that differ (reconcile.go).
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
	"driftwood/internal/storage/keyset"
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
	// Changed is told when some partner's copies are worth more or less than before, and Review when one blob's holders change.
	Changed func(now peer.Time)
	Review  func(now peer.Time, key blob.Key)

	list    []*partner // by id
	revoked map[ring.ID]bool
	now     peer.Time // of the last beat
}

type partner struct {
	peer.Info
	off   placement.Hours
	state placement.State
	tried bool // in this run; until then its state is a guess

	heardAt    time.Time // by the calendar
	writtenOff bool      // since then

	silent      bool      // the last heartbeat got no reply
	absentFrom  peer.Time // since when it has been silent, or a lab machine that does not keep; or zero
	inView      bool
	prompted    bool // by news, and not by the time
	calling     bool
	beatAt      peer.Time
	disagreed   bool // on the digest, at the last heartbeat
	reconciling bool
	reconcileAt peer.Time // not again before

	outbox  keyset.Table[keyset.None] // to share
	sharing bool
}

const (
	// heartbeatGap bounds how long a death or a lost copy goes unseen. The keepers' view tells of most within seconds.
	heartbeatGap = budget.Refresh / 2
	// A silent partner is called ever more rarely, up to this. It calls by itself when it is back.
	longestGap  = 10 * time.Minute
	maxPartners = 4096
)

// New begins to serve.
func New(parts Parts) *Table {
	t := &Table{Parts: parts, revoked: map[ring.ID]bool{}}
	t.Log.Attach(t)
	rpc.Handle(t.Calls, rpc.Heartbeat, t.serveHeartbeat)
	rpc.Handle(t.Calls, rpc.Compare, func(now peer.Time, from peer.Identity, arc keyset.Arc, respond rpc.Respond) {
		respond(now, digests(t.Inventory, from.ID, arc))
	})
	rpc.Handle(t.Calls, rpc.Share, t.serveShare)
	return t
}

// Open ends the loading. The waits for absent partners go on from where they were.
func (t *Table) Open(now peer.Time) {
	t.now = now
	for _, p := range t.list {
		if p.absentFrom != 0 {
			p.absentFrom += now
		}
	}
	for _, id := range t.Inventory.Partners() {
		t.meet(id)
	}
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
		p.Info, _ = t.Directory.InView(id)
		p.ID = id
		t.list = slices.Insert(t.list, i, p)
	}
	return t.list[i]
}

// Introduce takes a holder that another member names, unless that one has named too many strangers.
func (t *Table) Introduce(now peer.Time, by, id ring.ID) bool {
	_, inView := t.Directory.InView(id)
	return inView || t.find(id) != nil || t.Budget.Grant(now, by, budget.Introductions, 1) && t.meet(id) != nil
}

// Note says whether another node holds a blob that this one does.
func (t *Table) Note(now peer.Time, key blob.Key, id ring.ID, holds bool) {
	if holds && !t.Inventory.Has(key) || holds && t.meet(id) == nil {
		return
	}
	if others := t.Inventory.Others(key); holds && len(others) == inventory.MaxOthers && !slices.Contains(others, id) {
		t.Inventory.Note(key, slices.MinFunc(others, func(a, b ring.ID) int { return int(t.StateOf(a)) - int(t.StateOf(b)) }), false)
	}
	if t.Inventory.Note(key, id, holds) {
		t.Review(now, key)
	}
}

// StateOf says what a partner's copies are worth. A stranger's are Out.
func (t *Table) StateOf(id ring.ID) placement.State {
	if p := t.find(id); p != nil {
		return p.state
	}
	return placement.Out
}

// Absent reports whether a node is a partner that does not answer.
func (t *Table) Absent(id ring.ID) bool {
	p := t.find(id)
	return p != nil && p.silent
}

// Others appends a blob's other copies that are not Out. It is not sure until each of their holders has been tried.
func (t *Table) Others(key blob.Key, copies []placement.Copy) (_ []placement.Copy, sure bool) {
	sure = true
	for _, id := range t.Inventory.Others(key) {
		switch p := t.find(id); {
		case p == nil: // forgotten
			t.Inventory.Note(key, id, false)
		case p.state != placement.Out:
			copies, sure = append(copies, placement.Copy{Info: p.Info, State: p.state}), sure && p.tried
		}
	}
	return copies, sure
}

// Follow takes up a change of the view: whoever has come or gone, or has another role, is asked at once.
func (t *Table) Follow() {
	for _, p := range t.list {
		k, inView := t.Directory.InView(p.ID)
		if inView != p.inView || inView && (k.Addr != p.Addr || k.Stable != p.Stable || k.Nightly != p.Nightly) {
			p.inView, p.beatAt = inView, 0
		}
	}
}

// Suspect has a partner asked at once.
func (t *Table) Suspect(id ring.ID) {
	if p := t.find(id); p != nil {
		p.beatAt, p.reconcileAt = 0, 0
	}
}

// Beat sends what is due, and lets time tell on those that are absent.
func (t *Table) Beat(now peer.Time) {
	t.now = now
	t.list = slices.DeleteFunc(t.list, func(p *partner) bool {
		idle := p.tried && t.Inventory.Shared(p.ID).Count == 0 && p.outbox.Len() == 0 && !p.disagreed && now >= p.beatAt && p.beatAt != 0
		return !p.calling && (idle || p.state == placement.Out && now-p.absentFrom > p.remembered(t.OutAfter))
	})
	for _, p := range t.list {
		if p.absentFrom != 0 {
			t.judge(now, p)
		}
		p.prompted = p.prompted && p.calling
		news := p.beatAt == 0 || p.disagreed
		if !p.calling && now >= p.beatAt && (news || t.Budget.Allows(now, p.account())) {
			p.prompted = news
			t.sendHeartbeat(now, p)
		}
		t.share(now, p)
	}
}

// remembered is how long a partner is after it falls silent: an hour beyond being out, so that its return
// costs no reconciling.
func (p *partner) remembered(outAfter time.Duration) time.Duration {
	if p.Stable {
		return outAfter + time.Hour
	}
	return time.Hour
}

func (p *partner) account() budget.Account {
	if p.silent || p.prompted {
		return budget.Absentees
	}
	return budget.Heartbeats
}

func (t *Table) judge(now peer.Time, p *partner) {
	state := placement.Live
	switch {
	case p.absentFrom != 0 && p.writtenOff:
		state = placement.Out
	case p.absentFrom != 0:
		state = placement.StateOfSilent(p.Role, p.habit(), now-p.absentFrom, t.OutAfter, t.Wall(now), t.labs)
	case !p.Keeper:
		state = placement.Leaving
	}
	if state != p.state || !p.tried {
		p.state, p.tried = state, true
		t.Changed(now)
	}
}

func (p *partner) habit() placement.Habit { return placement.Habit{Campus: p.Campus, Off: p.off} }

// labs yields this node and the lab machines that it still counts on, each with whether it is absent.
func (t *Table) labs(yield func(placement.Habit, bool) bool) {
	more := yield(placement.Habit{Campus: t.Self.Campus, Off: t.Role.Off}, false)
	for _, p := range t.list {
		if more && p.Stable && p.tried && p.state != placement.Out {
			more = yield(p.habit(), p.absentFrom != 0)
		}
	}
}

// heartbeat goes both ways.
type heartbeat struct {
	role   peer.Role
	off    placement.Hours
	shared keyset.Digest
}

func (m heartbeat) Write(w *wire.Writer) {
	m.role.Write(w)
	w.Uvarint(uint64(m.off))
	m.shared.Write(w)
}

func (m *heartbeat) Read(r *wire.Reader) {
	m.role, m.off = peer.ReadRole(r), placement.Hours(r.Uvarint())
	m.shared.Read(r)
}

func (t *Table) heartbeatFor(id ring.ID) heartbeat {
	return heartbeat{t.Role.Current(), t.Role.Off, t.Inventory.Shared(id)}
}

// sendHeartbeat looks the partner up first, if the view does not have it and it is not known to be at its address.
func (t *Table) sendHeartbeat(now peer.Time, p *partner) {
	p.calling, p.beatAt = true, now+heartbeatGap
	_, p.inView = t.Directory.InView(p.ID)
	if !p.inView && p.Addr.IsValid() && !p.silent {
		t.callPartner(now, p, p.Contact)
		return
	}
	if !p.inView {
		t.Budget.Spend(now, p.account(), budget.LookupBytes)
		t.Calls.Wasted(now, budget.LookupBytes)
	}
	t.Directory.Search(now, p.ID, func(now peer.Time, at peer.Contact, found bool) {
		if !found {
			at = p.Contact // the ring may be wrong
		}
		if at.Addr.IsValid() {
			t.callPartner(now, p, at)
		} else {
			t.missed(now, p)
		}
	})
}

func (t *Table) callPartner(now peer.Time, p *partner, at peer.Contact) {
	rpc.Call(t.Calls, now, at, rpc.Heartbeat, t.heartbeatFor(p.ID), func(now peer.Time, m heartbeat, reply rpc.Reply) {
		t.Budget.Spend(now, p.account(), reply.Cost)
		if !reply.OK {
			t.missed(now, p)
			return
		}
		p.calling = false
		t.heard(now, p, reply.From, m.role, m.off)
		switch agree := m.shared == t.Inventory.Shared(p.ID); {
		case agree || p.reconciling || p.outbox.Len() > 0:
			p.disagreed = false
		case now < p.reconcileAt: // while a repair runs, copies on their way always make the digests differ
			p.disagreed, p.beatAt = false, min(p.beatAt, p.reconcileAt)
		case !p.disagreed:
			p.disagreed, p.beatAt = true, now+budget.Call
		default:
			p.disagreed, p.reconcileAt = false, now+heartbeatGap
			t.reconcile(now, p)
		}
	})
}

func (t *Table) missed(now peer.Time, p *partner) {
	if p.absentFrom == 0 {
		p.absentFrom = now
	}
	if p.beatAt != 0 {
		p.beatAt = now + min(max(now-p.absentFrom, budget.Call), longestGap)
		if p.inView {
			p.beatAt = min(p.beatAt, now+heartbeatGap)
		}
	}
	p.calling, p.silent, p.disagreed, p.outbox = false, true, false, keyset.Table[keyset.None]{}
	if p.Stable && p.state != placement.Out {
		t.Log.Append(p.entry(now))
	}
	t.judge(now, p)
}

func (t *Table) heard(now peer.Time, p *partner, from peer.Identity, role peer.Role, off placement.Hours) {
	changed := p.Stable != role.Stable || p.Nightly != role.Nightly || p.off != off || p.Campus != from.Campus
	unsaved := changed || p.Addr != from.Addr || p.absentFrom != 0 || p.writtenOff || p.heardAt.IsZero()
	p.Contact, p.Campus, p.Role, p.off, p.silent = from.Contact, from.Campus, role, off, false
	p.heardAt, p.writtenOff = t.Wall(now), false
	if resting := role.Stable && !role.Keeper; !resting {
		p.absentFrom = 0
	} else if p.absentFrom == 0 {
		p.absentFrom = now
	}
	if unsaved {
		t.Log.Append(p.entry(now))
	}
	if changed {
		t.Changed(now)
	}
	t.judge(now, p)
}

// serveHeartbeat counts as this side's too, if all is well. Otherwise this side has its own look.
func (t *Table) serveHeartbeat(now peer.Time, from peer.Identity, m heartbeat, respond rpc.Respond) {
	mine := t.heartbeatFor(from.ID)
	if p := t.find(from.ID); p != nil {
		// A request does not show that the partner can hear this node, so it brings none back to life.
		if p.tried && !p.silent && m.shared == mine.shared && m.role == p.Role && from.Addr == p.Addr && p.beatAt != 0 {
			p.beatAt, p.disagreed = now+heartbeatGap+budget.Call, false
		} else {
			p.beatAt = min(p.beatAt, now)
		}
		if p.silent {
			p.Addr = from.Addr
		}
	}
	respond(now, mine)
}

// entry has how long this node has waited for the partner. Only its own running time counts, so that the first
// machine to be switched on after a weekend does not give all the others up.
func (p *partner) entry(now peer.Time) wire.Writer {
	var waited time.Duration
	if p.absentFrom != 0 {
		waited = max(0, now-p.absentFrom)
	}
	w := wire.Writer{wal.Partner}
	p.Info.Write(&w)
	w.U32(uint32(p.off))
	w.Uvarint(uint64(waited / time.Second))
	w.Uvarint(uint64(max(0, p.heardAt.Unix())))
	return w
}

// Restore implements wal.Keeper. What it keeps is a partner's habits and absence, for it may be away when this node starts.
func (t *Table) Restore(kind wal.Kind, r *wire.Reader) {
	if kind == wal.Partner {
		info, off := peer.ReadInfo(r), placement.Hours(r.U32())
		tail := wire.NewReader(r.Rest()) // format 2 has none, which reads as zeros
		waited, heardAt := time.Duration(tail.Uvarint())*time.Second, time.Unix(int64(tail.Uvarint()), 0)
		if p := t.meet(info.ID); p != nil {
			p.Info, p.off, p.absentFrom, p.heardAt = info, off, -waited, heardAt
		}
	}
}

// Snapshot implements wal.Keeper.
func (t *Table) Snapshot(emit func(wire.Writer)) {
	for _, p := range t.list {
		emit(p.entry(t.now))
	}
}

// Add notes a keeper that has just said that it has stored a blob, which shows as much as a heartbeat would.
func (t *Table) Add(now peer.Time, key blob.Key, keeper peer.Info) {
	if p := t.meet(keeper.ID); p != nil && !p.tried {
		p.Info, p.state, p.tried = keeper, placement.Live, true
	}
	t.Note(now, key, keeper.ID, true)
}

// Revoke has a member's copies count for nothing, at once and for good.
func (t *Table) Revoke(now peer.Time, id ring.ID) {
	t.revoked[id] = true
	if i, found := t.search(id); found {
		t.list = slices.Delete(t.list, i, i+1)
		t.Changed(now)
	}
}

// WriteOff has a partner not waited for, unless it has answered since the order was issued.
func (t *Table) WriteOff(id ring.ID, issued time.Time) {
	if p := t.find(id); p != nil && issued.After(p.heardAt) {
		p.writtenOff = true
	}
}
