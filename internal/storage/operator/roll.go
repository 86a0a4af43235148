package operator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/directory"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/wire"
)

// An order that speaks of the present cannot say so by its date, for any clock may be wrong and any order replayed.
// It names runs instead, by their incarnations, which the operator's command collects in a roll call.

// Roll is some keepers' answers to a roll call.
type Roll struct {
	Running []uint32        // their own runs
	Reboots []quorum.Reboot // that have left a gap in their histories, or may yet
	Lacking bool            // one of them keeps a partition of which it has no history
}

// maxRoll is several times the runs that one keeper's histories can name.
const maxRoll = 1024

func (m Roll) Write(w *wire.Writer) {
	w.Flags(m.Lacking)
	w.Uvarint(uint64(len(m.Running)))
	for _, run := range m.Running {
		w.U32(run)
	}
	reboots := m.Reboots[:min(len(m.Reboots), maxRoll)] // the rest are left for the next call
	w.Uvarint(uint64(len(reboots)))
	for _, run := range reboots {
		w.U64(uint64(run.ID))
		w.U32(run.Incarnation)
		w.Uvarint(uint64(run.AsOf))
		w.U8(run.StandsFor)
	}
}

func (m *Roll) Read(r *wire.Reader) {
	r.Flags(&m.Lacking)
	for range r.Count(maxRoll) {
		m.Running = append(m.Running, r.U32())
	}
	for range r.Count(maxRoll) {
		m.Reboots = append(m.Reboots, quorum.Reboot{ID: ring.ID(r.U64()), Incarnation: r.U32(), AsOf: int64(r.Uvarint()), StandsFor: r.U8()})
	}
}

// With returns the runs of both, each once.
func (m Roll) With(other Roll) Roll {
	running, reboots := slices.Concat(m.Running, other.Running), slices.Concat(m.Reboots, other.Reboots)
	slices.Sort(running)
	slices.SortFunc(reboots, func(a, b quorum.Reboot) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.ID, b.ID), cmp.Compare(a.AsOf, b.AsOf))
	})
	return Roll{slices.Compact(running), slices.Compact(reboots), m.Lacking || other.Lacking}
}

// Roll is this node's own answer.
func (o *Operator) Roll() Roll {
	self, orders := o.Index.Member, o.Index.Orders
	lacksHistory := func(own placement.Range) bool { return o.AnyHistory(own.Span, quorum.History.Empty) }
	m := Roll{Running: []uint32{self.Incarnation}, Lacking: slices.ContainsFunc(o.Role.Ranges(), lacksHistory)}
	if o.Index.HasRebooted() {
		m.Reboots = []quorum.Reboot{{ID: self.ID, Incarnation: self.Incarnation, AsOf: orders.Gone[self.ID]}}
	}
	for _, run := range o.Index.In(partition.Everything) {
		m.Reboots = append(m.Reboots, run.Value.History.Reboots()...)
	}
	m.Reboots = slices.DeleteFunc(m.Reboots, func(run quorum.Reboot) bool { return !orders.MayVouchFor(run) })
	return m.With(Roll{})
}

// Vouchable lists the runs that a vouch should name, by the orders of the node that has called the roll.
func (m Roll) Vouchable(orders quorum.Orders) (runs []uint32) {
	for _, run := range m.Reboots {
		if orders.MayVouchFor(run) {
			runs = append(runs, run.Incarnation)
		}
	}
	return slices.Compact(runs)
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

func (o *Operator) serveRoll(now peer.Time, _ peer.Identity, _ rpc.Raw, respond rpc.Respond) {
	m := answer{Roll: o.Roll()}
	if o.log.Healthy() {
		m.disk = o.Index.Member.Disk
	}
	for _, run := range o.Index.In(partition.Everything) {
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
	Unvouched []uint32 // see Roll.Vouchable
	// Of the nodes that answered, Present have the disks that the histories know them by, and Replaced have not.
	Present, Replaced []ring.ID
	Failing           []ring.ID    // those of Replaced whose disks take no writes. They keep their votes
	Silent            []ring.ID    // were asked or sought in vain
	Next              partition.ID // where the next page begins, or zero after the last
}

const (
	// maxAsked bounds the nodes of one page.
	maxAsked = 256
	// rollTime leaves slack within the ten seconds in which every call must be answered.
	rollTime = 7 * time.Second
)

// A rollCall asks the keepers of a list, and then whoever they wait for: a rebooted member may be no keeper yet.
type rollCall struct {
	*Operator
	page    RollPage
	asked   []ring.ID
	disks   map[ring.ID]uint32
	pending []quorum.Member
	waiting int
	done    func(peer.Time, RollPage) // nil once it has been called
}

// CallRoll asks the keepers of a partition, and calls done once.
func (o *Operator) CallRoll(now peer.Time, p partition.ID, done func(peer.Time, RollPage)) {
	c := &rollCall{Operator: o, disks: map[ring.ID]uint32{}, waiting: 1, done: done}
	o.Alarms.SetUnless(now+rollTime, func() bool { return c.done == nil }, c.end)
	o.Directory.Locate(now, p, func(now peer.Time, found directory.Located) {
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

func (c *rollCall) seek(now peer.Time, id ring.ID) {
	c.asked = append(c.asked, id)
	c.waiting++
	c.locate(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if found {
			c.ask(now, at, false)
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
		if c.disks[id] == 0 {
			page.Failing = append(page.Failing, id)
		}
		if disk := c.disks[id]; disk == 0 || slices.ContainsFunc(c.pending, func(m quorum.Member) bool { return m.ID == id && m.Disk != disk }) {
			page.Replaced = append(page.Replaced, id)
		} else {
			page.Present = append(page.Present, id)
		}
	}
	page.Silent = slices.DeleteFunc(slices.Clone(c.asked), func(id ring.ID) bool { _, answered := c.disks[id]; return answered })
	page.Unvouched, c.done = page.Vouchable(c.Index.Orders), nil
	done(now, page)
}
