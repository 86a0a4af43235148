package reconfig

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// An order that speaks of the present cannot say so by its date, for any clock may be wrong and any order replayed.
// It names runs instead, by their incarnations, which the operator's command collects in a roll call.

// Roll is some keepers' answers to a roll call.
type Roll struct {
	Running   []uint32 // their own runs
	Unvouched []uint32 // the runs that have left a gap in their histories, or may yet
	Restored  []uint32 // those of their own runs that a witness has shown to be on an old disk
	Lacking   bool     // one of them keeps a partition of which it has no history
}

// maxRoll is several times the runs that one keeper's histories can name.
const maxRoll = 1024

func (m Roll) Write(w *wire.Writer) {
	w.Flags(m.Lacking)
	for _, runs := range [][]uint32{m.Running, m.Unvouched, m.Restored} {
		runs = runs[max(0, len(runs)-maxRoll):]
		w.Uvarint(uint64(len(runs)))
		for _, run := range runs {
			w.U32(run)
		}
	}
}

func (m *Roll) Read(r *wire.Reader) {
	r.Flags(&m.Lacking)
	for _, runs := range []*[]uint32{&m.Running, &m.Unvouched, &m.Restored} {
		for range r.Count(maxRoll) {
			*runs = append(*runs, r.U32())
		}
	}
}

// With returns the runs of both, each once.
func (m Roll) With(other Roll) Roll {
	union := func(a, b []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	return Roll{union(m.Running, other.Running), union(m.Unvouched, other.Unvouched), union(m.Restored, other.Restored), m.Lacking || other.Lacking}
}

// Roll is this node's own answer.
func (r *Reconfigurer) Roll() Roll {
	m := Roll{Running: r.Index.Incarnations(), Lacking: r.anyKept(quorum.History.Empty)}
	if r.Index.FoundOld() {
		m.Restored = m.Running
	}
	for _, run := range r.Index.In(partition.Everything) {
		m.Unvouched = append(m.Unvouched, run.Value.History.Unvouched(r.Index.Vouched)...)
	}
	m = m.With(Roll{})
	earlier := r.Index.CrowdedOut.Without(r.Index.Vouched) // those that do not fit are left for the next call
	return m.With(Roll{Unvouched: earlier[:min(len(earlier), max(0, maxRoll-len(m.Unvouched)))]})
}

// answer is what one node says to a roll call.
type answer struct {
	Roll
	disk    uint32          // zero if it fails
	pending []quorum.Member // whom its histories wait for, by id and disk
}

func (m answer) Write(w *wire.Writer) {
	m.Roll.Write(w)
	w.U32(m.disk)
	w.Uvarint(uint64(len(m.pending)))
	for _, member := range m.pending {
		w.U64(uint64(member.ID))
		w.U32(member.Disk)
	}
}

func (m *answer) Read(r *wire.Reader) {
	m.Roll.Read(r)
	m.disk = r.U32()
	for range r.Count(maxAsked) {
		m.pending = append(m.pending, quorum.Member{ID: ring.ID(r.U64()), Disk: r.U32()})
	}
}

func (r *Reconfigurer) serveRoll(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	m := answer{Roll: r.Roll()}
	if r.Log.Healthy() {
		m.disk = r.Index.Member.Disk
	}
	for _, run := range r.Index.In(partition.Everything) {
		for _, member := range run.Value.History.Pending() {
			if member = (quorum.Member{ID: member.ID, Disk: member.Disk}); len(m.pending) < maxAsked && !slices.Contains(m.pending, member) {
				m.pending = append(m.pending, member)
			}
		}
	}
	respond(now, m)
}

// RollPage is the answers of one preference list, and of the members that it waits for.
type RollPage struct {
	Roll
	// Of the nodes that answered, Present have the disks that the histories know them by, and Replaced have not.
	Present, Replaced []ring.ID
	Silent            []ring.ID    // were asked or sought in vain
	Next              partition.ID // where the next page begins, or zero after the last
}

const (
	// maxAsked bounds the nodes of one page.
	maxAsked = 256
	// rollTime leaves slack within the ten seconds in which every call must be answered.
	rollTime = 7 * time.Second
)

// A rollCall asks the keepers of a list, and then whoever they wait for: a restarted member may be no keeper yet.
type rollCall struct {
	*Reconfigurer
	page    RollPage
	asked   []ring.ID
	disks   map[ring.ID]uint32
	pending []quorum.Member
	waiting int
	done    func(peer.Time, RollPage) // nil once it has been called
}

// CallRoll asks the keepers of a partition, and calls done once.
func (r *Reconfigurer) CallRoll(now peer.Time, p partition.ID, done func(peer.Time, RollPage)) {
	c := &rollCall{Reconfigurer: r, disks: map[ring.ID]uint32{}, waiting: 1, done: done}
	r.Alarms.SetUnless(now+rollTime, func() bool { return c.done == nil }, c.end)
	r.Directory.Locate(now, p, func(now peer.Time, found directory.Located) {
		// Pages overlap by one keeper. The last is the one whose list goes past zero.
		wraps := slices.ContainsFunc(found.Keepers, func(k peer.Info) bool { return k.ID < p.Start() })
		if len(found.Keepers) > 0 && !wraps && p < partition.Everything.Last {
			c.page.Next = max(partition.At(found.Keepers[len(found.Keepers)-1].ID), p+1)
		}
		for _, k := range found.Keepers {
			c.asked = append(c.asked, k.ID)
			c.ask(now, k.Contact, true)
		}
		c.step(now)
	})
}

func (c *rollCall) ask(now peer.Time, to peer.Contact, listed bool) {
	c.waiting++
	rpc.Call(c.Calls, now, to, rpc.Roll, rpc.Raw{}, func(now peer.Time, m answer, reply rpc.Reply) {
		if reply.OK {
			c.page.Roll, c.disks[to.ID], c.pending = c.page.With(m.Roll), m.disk, append(c.pending, m.pending...)
		}
		for _, member := range m.pending {
			if listed && c.done != nil && len(c.asked) < maxAsked && !slices.Contains(c.asked, member.ID) {
				c.seek(now, member.ID)
			}
		}
		c.step(now)
	})
}

// seek does not ask the directory, which remembers for a minute whom it has missed.
func (c *rollCall) seek(now peer.Time, id ring.ID) {
	c.asked = append(c.asked, id)
	if k, inView := c.Directory.InView(id); inView {
		c.ask(now, k.Contact, false)
		return
	}
	c.waiting++
	c.Overlay.Search(now, id, func(now peer.Time, found peer.Found) {
		if found.OK && found.Owner.ID == id {
			c.ask(now, found.Owner.Contact, false)
		}
		c.step(now)
	})
}

func (c *rollCall) step(now peer.Time) {
	if c.waiting--; c.waiting == 0 && c.done != nil {
		c.end(now)
	}
}

func (c *rollCall) end(now peer.Time) {
	page, done := c.page, c.done
	for _, id := range slices.Sorted(maps.Keys(c.disks)) {
		if disk := c.disks[id]; disk == 0 || slices.ContainsFunc(c.pending, func(m quorum.Member) bool { return m.ID == id && m.Disk != disk }) {
			page.Replaced = append(page.Replaced, id)
		} else {
			page.Present = append(page.Present, id)
		}
	}
	page.Silent = slices.DeleteFunc(slices.Clone(c.asked), func(id ring.ID) bool { _, answered := c.disks[id]; return answered })
	c.done = nil
	done(now, page)
}

// Vouch takes the operator's word that these runs started on their own latest disks.
func (r *Reconfigurer) Vouch(runs []uint32) {
	for _, run := range runs {
		r.Index.Vouched[run] = true
	}
	r.Index.Amend(partition.Everything, func(h quorum.History) quorum.History { return h })
}

// DoubtFounding gives the founder's history the gap of a restart, since its folder may be a copy of one that has run.
func (r *Reconfigurer) DoubtFounding() {
	r.Index.Amend(partition.Everything, func(h quorum.History) quorum.History {
		h.Gaps = h.Gaps.Merge(quorum.Gaps{Restarts: []quorum.Restart{{Epoch: h.Floor, Incarnation: r.Index.Member.Incarnation}}})
		return h
	})
}
