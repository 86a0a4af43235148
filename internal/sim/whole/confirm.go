package whole

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// smallFleet is the most machines for which the judge keeps who confirmed what.
// In a larger fleet nothing excuses a false 404, and gaps are not judged.
const smallFleet = 1000

func (w *World) keepsPast() bool { return len(w.Machines) <= smallFleet }

// A write is a moment at which a process synced something.
type write struct {
	by *Process
	at time.Duration
}

// A confirmation is a put or a change of keepers, and the keepers on whose word it was made.
type confirmation struct {
	by         *Machine
	at         time.Duration
	partition  partition.ID
	keepers    list // of that time
	confirmers []write
	counted    list // those of them who had a vote
	sufficed   bool // those were a quorum
}

// leaves reports whether a history has a newer open list than the one that confirmed.
func (e historyEntry) leaves(c confirmation) bool {
	return e.span.Contains(c.partition) && e.Current().Compare(c.keepers.id) > 0
}

// count leaves out the confirmers that knew when they were asked that they had left the list, and those that had
// rebooted and were not vouched for.
func (w *World) count(c confirmation, asked func(write) time.Duration) confirmation {
	c.counted = c.keepers.where(func(member quorum.Member) bool {
		return slices.ContainsFunc(c.confirmers, func(word write) bool {
			left := func(e historyEntry) bool { return e.at < asked(word) && e.leaves(c) && word.by.remembers(e.write) }
			return word.by.m.ID == member.ID && w.couldVote(word.by.m, member, asked(word), c.at) && !slices.ContainsFunc(word.by.m.histories, left)
		})
	})
	c.sufficed = c.keepers.hasQuorumOf(func(member quorum.Member) bool { return c.counted.has(member.ID) })
	return c
}

// remembers reports whether a process made a write of its machine's itself, or started on a sound disk that had it.
func (p *Process) remembers(w write) bool {
	return w.by == p || w.at <= p.startedAt && !slices.ContainsFunc(p.m.mishaps, func(at time.Duration) bool { return w.at <= at && at <= p.startedAt })
}

// An ack is one acknowledgement of a blob, with each list in which it had a quorum.
type ack struct {
	by      *Machine
	at      time.Duration
	quorums []confirmation
}

// A listing is a list that was open in a partition of a blob's, where and when its key was recorded.
type listing struct {
	partition partition.ID
	quorum.Config
}

// noteLists adds the open lists that a machine knows of for a partition of b's.
func (m *Machine) noteLists(b *Blob, p partition.ID) {
	if m.Process == nil || !m.w.keepsPast() {
		return
	}
	b.lists = withOpen(b.lists, p, m.Process.Storage.Index.Vote(p).History)
}

func withOpen(lists []listing, p partition.ID, h quorum.History) []listing {
	for _, c := range h.Active {
		if c.Open && !c.Nameless && !slices.ContainsFunc(lists, func(l listing) bool { return l.ConfigID == c.ConfigID && l.partition == p }) {
			lists = append(lists, listing{p, c})
		}
	}
	return lists
}

// listsSince adds the open lists that a machine's disk has had for a partition at any time since then.
// One that had the key already writes nothing to confirm a put, and may be dead by the time that the put ends.
func (m *Machine) listsSince(lists []listing, p partition.ID, then time.Duration) []listing {
	for _, e := range slices.Backward(m.histories) {
		if e.span.Contains(p) {
			if lists = withOpen(lists, p, e.History); e.at < then {
				break
			}
		}
	}
	return lists
}

// judgeQuorum demands that those who had synced the key, and then answered the put, are a quorum of one of its
// lists, with the margin. So no campus takes a put alone whose keepers are spread, and no rebooted keeper counts without a vouch.
func (w *World) judgeQuorum(by *Process, b *Blob, began time.Duration) {
	put := ack{by: by.m, at: w.now}
	defer func() { b.acks = append(b.acks, put) }()
	if !w.keepsPast() || slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Conduct != Honest }) {
		return
	}
	var confirmers []write
	lists := slices.Clone(b.lists)
	for _, r := range b.recorders {
		if r.Machine == by.m || by.confirmedAt[r.Machine] >= max(began, r.first) {
			confirmers = append(confirmers, write{r.lastProcess, r.latest})
			for _, p := range partitionsOf(b) {
				if lists = r.listsSince(lists, p, began); r.confirmedFromAnOldDisk(by) { // which brings a list back with no write
					lists = withOpen(lists, p, r.Process.Storage.Index.Vote(p).History)
				}
				r.noteLists(b, p)
			}
		}
	}
	for _, l := range lists {
		c := confirmation{by: by.m, at: w.now, partition: l.partition, keepers: w.listOf(l.Config)}
		c.confirmers = slices.DeleteFunc(slices.Clone(confirmers), func(w write) bool { return !c.keepers.has(w.by.m.ID) })
		c = w.count(c, func(write) time.Duration { return began })
		if c.sufficed {
			put.quorums = append(put.quorums, c)
		}
	}
	if len(put.quorums) == 0 {
		w.tellHistories(partition.Of(b.Key))
		w.Break(PutHasQuorum, "%v acknowledged %v on the word of %v, who are no quorum of its keepers with their margin", by.m, b, confirmers)
	}
}

// confirmedFromAnOldDisk reports whether the process that runs on a machine is the one that answered a putter, and its disk was ever restored or cloned.
func (m *Machine) confirmedFromAnOldDisk(putter *Process) bool {
	answered := m.Process == putter || m.Process != nil && m.Process.startedAt <= putter.confirmedAt[m]
	return answered && slices.ContainsFunc(m.w.runs[m.ID], func(r *run) bool { return r.m == m && r.onOldDisk })
}

func (w write) String() string { return w.by.m.String() }

// A historyEntry is one history as a machine synced it.
type historyEntry struct {
	write
	span partition.Span
	quorum.History
}

// An opening is the first time that any disk had a list as open, on some span.
type opening struct {
	entry int                        // of the world's histories
	heard map[*Machine]time.Duration // when its writer had last heard from each
}

func (m *Machine) noteHistory(span partition.Span, h quorum.History) {
	w, p := m.w, m.lastProcess
	for _, c := range h.Active {
		covers := func(o opening) bool {
			return w.histories[o.entry].span.Contains(span.First) && w.histories[o.entry].span.Contains(span.Last)
		}
		if c.Open && !slices.ContainsFunc(w.openings[c.ConfigID], covers) {
			w.openings[c.ConfigID] = append(w.openings[c.ConfigID], opening{len(w.histories), maps.Clone(p.heardAt)})
		}
	}
	entry := historyEntry{write{p, w.now}, span, h}
	w.histories, m.histories = append(w.histories, entry), append(m.histories, entry)
}

// changesBehind lists every change of keepers on which a put rests: the one that opened its list, and so on back.
func (w *World) changesBehind(put confirmation) (changes []confirmation) {
	for todo := []quorum.ConfigID{put.keepers.id}; ; {
		next := len(changes)
		for _, id := range todo {
			changes = append(changes, w.changesTo(id, put.partition)...)
		}
		todo = nil
		for _, c := range changes[next:] {
			if id := c.keepers.id; !slices.Contains(todo, id) && !slices.ContainsFunc(changes[:next], func(c confirmation) bool { return c.keepers.id == id }) {
				todo = append(todo, id)
			}
		}
		if len(todo) == 0 {
			return changes
		}
	}
}

// changesTo finds who confirmed a list, in each older one that its opener knew: those keepers who had synced the
// proposal, and had been heard since.
func (w *World) changesTo(id quorum.ConfigID, p partition.ID) (changes []confirmation) {
	i := slices.IndexFunc(w.openings[id], func(o opening) bool { return w.histories[o.entry].span.Contains(p) })
	if _, afresh := w.startedAfresh(id, p); i < 0 || afresh {
		return nil
	}
	o := w.openings[id][i]
	opened := w.histories[o.entry]
	known := opened.Active
	var backers []write
	for _, e := range w.histories[:o.entry] {
		if !e.span.Contains(p) {
			continue
		}
		if e.by.m == opened.by.m { // the opening itself may have retired some
			known = slices.Concat(opened.Active, e.Active)
		}
		if e.Knows(id) && (e.by == opened.by || o.heard[e.by.m] >= e.at) && !slices.ContainsFunc(backers, func(b write) bool { return b.by.m == e.by.m }) {
			backers = append(backers, e.write)
		}
	}
	backers = append(backers, opened.write)
	for _, older := range known {
		listed := slices.ContainsFunc(changes, func(c confirmation) bool { return c.keepers.id == older.ConfigID })
		if older.Open && !older.Settled() && older.Compare(id) < 0 && !listed {
			c := confirmation{by: opened.by.m, at: opened.at, partition: p, keepers: w.listOf(older)}
			c.confirmers = slices.DeleteFunc(slices.Clone(backers), func(b write) bool { return !c.keepers.has(b.by.m.ID) })
			changes = append(changes, w.count(c, func(b write) time.Duration { return b.at }))
		}
	}
	return changes
}

// startedAfresh reports whether a list began a history anew after an order, and where. No disk ever had it as a proposal.
func (w *World) startedAfresh(id quorum.ConfigID, p partition.ID) (first write, afresh bool) {
	for _, e := range w.histories {
		if c, known := e.Find(id); known && !c.Nameless && e.span.Contains(p) {
			ordered := func(o *order) bool { return len(o.gone) > 0 && o.at <= e.at }
			forged := slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return len(w.runs[m.ID]) == 0 })
			unproposed := c.Open && e.Floor == id.Epoch && len(c.Members) > 1
			return e.write, unproposed && !forged && slices.ContainsFunc(w.orders, ordered)
		}
	}
	return write{}, false
}

// partitionsOf is a blob's own partition, and its fallback.
func partitionsOf(b *Blob) []partition.ID {
	return []partition.ID{partition.Of(b.Key), partition.Of(partition.Fallback(b.Key))}
}
