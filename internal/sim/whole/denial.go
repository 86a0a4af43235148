package whole

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"driftwood/internal/mux"
	"driftwood/internal/overlay"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
)

// RingTime is promise T3: how long after a fault a node may still be unknown to the others.
const RingTime = 40 * overlay.DefaultRound

// A denial is a 404 for a blob that had been acknowledged when the get began. The contract excuses it "only when
// every node that recorded the key is silent, written off, emptied or rolled back, and either a write-off names
// one of them, or disks were rolled back on two campuses at once and no node that answers saw their later life".
type denial struct {
	*World
	*inquiry
	recorders []recorder
}

// A life is some processes, each as far as one of its writes to the disk.
type life map[*Process]time.Duration

// A past is the life that has written a disk, and the open configurations that it learnt of.
type past struct {
	lived   life
	configs map[quorum.ConfigID]bool
}

func (p past) clone() past { return past{maps.Clone(p.lived), maps.Clone(p.configs)} }

// A rollback is a stretch of one machine's life that a disk with its identity knows nothing of.
// A clone makes two, which never end: neither disk knows what the other goes on to do.
type rollback struct {
	of          *Machine
	from, until time.Duration
	kept, later past    // of the old disk, and of the one that it forgets
	recorded    blobSet // by the old disk
}

// noteRollback is told of an old disk that is about to replace the machine's. It may be from a life that was
// itself rolled back, and then it forgets more than what came after it.
func (m *Machine) noteRollback(old disk) {
	r := rollback{m, peer.Never, m.w.now, old.past, m.disk.past, old.recorded}
	for p, at := range r.later.lived {
		if at > r.kept.lived[p] {
			r.from = min(r.from, max(r.kept.lived[p], p.startedAt))
		}
	}
	if r.from != peer.Never {
		m.w.rollbacks = append(m.w.rollbacks, r)
	}
}

func (m *Machine) noteClone() {
	old := m.disk.clone()
	m.w.rollbacks = append(m.w.rollbacks, rollback{m, m.w.now, peer.Never, old.past, m.disk.past, old.recorded})
}

func (w *World) judgeDenial(get *inquiry) {
	b := get.blob
	d := denial{w, get, slices.DeleteFunc(slices.Clone(b.recorders), func(r recorder) bool { return r.first > get.began })}
	breach := func(why string) {
		w.tellHistories(partition.Of(b.Key))
		w.Break(NoFalse404, "%v said that %v does not exist, %s", get.asker.m, b, why)
	}
	var excuse Excuse
	switch unseen, unwarned := d.unwitnessed(saw), d.unwitnessed(couldWarn); {
	case slices.ContainsFunc(d.recorders, func(r recorder) bool { return w.writtenOff(r.Machine) }):
		excuse = WrittenOff
	case onTwoCampusesAtOnce(unseen):
		excuse = RolledBack
	case d.undoneOnOneCampus(unseen):
		excuse = UndoneOnOneCampus
	case d.splitByWriteOff():
		excuse = SplitByWriteOff
	case onTwoCampusesAtOnce(unwarned) || d.undoneOnOneCampus(unwarned):
		excuse = LateWitness
	default:
		breach(fmt.Sprint("which was recorded by ", d.recorders))
		w.Tell("unwitnessed rollbacks: %v of %v", unwarned, w.rollbacks)
		return
	}
	if i := slices.IndexFunc(d.recorders, d.couldTell); i >= 0 {
		breach(fmt.Sprint("though ", d.recorders[i], " could have told it"))
		return
	}
	w.Excused[excuse]++
}

// couldTell reports whether a recorder is neither silent, written off, emptied nor rolled back.
func (d denial) couldTell(r recorder) bool {
	forgetful := func(m *Machine) bool { return m.ID == r.ID && m.Process != nil && !m.disk.recorded.has(d.blob) }
	return !d.silent(r.Machine) && !d.writtenOff(r.Machine) && r.latest <= d.began && !slices.ContainsFunc(d.Machines, forgetful)
}

// silent reports whether a fault has kept a machine from the asker, during the get or too shortly before it
// for the ring to have mended. One that answered this very get is not silent, whatever else befell it, and nor is the asker.
func (d denial) silent(m *Machine) bool {
	if m == d.asker.m || slices.Contains(d.answerers, m) {
		return false
	}
	asker, since := d.asker.m, d.began-RingTime
	lost := max(m.lostAt[asker], asker.lostAt[m])
	return !m.Running() || max(m.Process.wokeAt(), d.asker.wokeAt()) > since || lost >= d.began || d.foulAt > since ||
		d.severedSince(since, asker, m) || d.severedSince(since, m, asker)
}

// unwitnessed lists the rollbacks that bear on the key, and have no witness among those who answered.
func (d denial) unwitnessed(witness func(*Machine, rollback) bool) []rollback {
	return slices.DeleteFunc(slices.Clone(d.rollbacks), func(r rollback) bool {
		return !slices.ContainsFunc(d.recorders, func(made recorder) bool { return r.from <= made.latest }) || !r.erased(d.blob) ||
			slices.ContainsFunc(d.Machines, func(m *Machine) bool { return d.answered(m) && witness(m, r) })
	})
}

// erased reports whether the rollback took a blob's record from its machine, or a configuration in which the
// key was recorded. Once the machine has recorded the key afresh, the rollback is mended and explains nothing.
func (r rollback) erased(b *Blob) bool {
	if i := slices.IndexFunc(b.recorders, func(made recorder) bool { return made.Machine == r.of }); i >= 0 {
		if b.recorders[i].latest > r.until {
			return false
		}
		if !r.recorded.has(b) && b.recorders[i].latest >= r.from {
			return true
		}
	}
	return slices.ContainsFunc(b.configs, func(c quorum.ConfigID) bool { return r.later.configs[c] && !r.kept.configs[c] })
}

// saw is the contract's witness: the machine saw the later life, and its own disk has not gone back since.
func saw(m *Machine, r rollback) bool { return r.shownBy(m.disk.seen) }

// couldWarn is a witness that has not restarted since, and has been in reach ever since the old disk was started.
func couldWarn(m *Machine, r rollback) bool {
	if m.Process == nil || !r.shownBy(m.Process.seen) {
		return false
	}
	return !slices.ContainsFunc(m.w.Machines, func(old *Machine) bool {
		if old.ID != r.of.ID || old == r.of && r.until == peer.Never {
			return false
		}
		since := max(old.revivedAt, r.from)
		return m.w.foulAt > since || m.Process.resumedAt > since || m.w.severedSince(since+time.Second, m, old) || m.w.severedSince(since+time.Second, old, m)
	})
}

func (r rollback) shownBy(seen life) bool {
	for p, at := range r.later.lived {
		if min(at, seen[p]) > max(r.kept.lived[p], r.restored(p)) {
			return true
		}
	}
	return false
}

// restored is how much of an erased life the machine has since been given back, by another old disk.
func (r rollback) restored(p *Process) time.Duration {
	if r.until == peer.Never {
		return 0
	}
	return r.of.disk.lived[p]
}

func onTwoCampusesAtOnce(rollbacks []rollback) bool {
	return slices.ContainsFunc(rollbacks, func(a rollback) bool {
		return slices.ContainsFunc(rollbacks, func(b rollback) bool { return a.of.Campus != b.of.Campus && a.from < b.until && b.from < a.until })
	})
}

// undoneOnOneCampus reports whether the recorders are all on one campus, and a rollback has undone their records,
// but for those who have lost their disks or whom nobody that answered has heard of. Nothing in reach is then any
// different from a world without the put.
func (d denial) undoneOnOneCampus(rollbacks []rollback) bool {
	undone := 0
	for _, r := range d.recorders {
		switch {
		case r.Campus != d.recorders[0].Campus:
			return false
		case slices.ContainsFunc(rollbacks, func(back rollback) bool {
			return back.of == r.Machine && !back.recorded.has(d.blob) && r.first <= back.until
		}):
			undone++
		case r.disk.recorded.has(d.blob) && slices.ContainsFunc(d.Machines, func(m *Machine) bool { return d.answered(m) && m.disk.seen.has(r.Machine) }):
			return false
		case !r.disk.recorded.has(d.blob) && r.emptiedAt < r.first: // its rollback has a witness
			return false
		}
	}
	return undone > 0
}

func (l life) has(m *Machine) bool {
	for p := range l {
		if p.m == m {
			return true
		}
	}
	return false
}

// splitByWriteOff reports whether an order has named machines that went on living, out of the other side's
// hearing: one has answered this get, or a recorder has seen more of one's life than any who answered.
// Each side then takes itself for the whole network, as the operator has told one of them to.
func (d denial) splitByWriteOff() bool {
	answerers := d.Select(d.answered)
	if slices.ContainsFunc(d.recorders, func(r recorder) bool { return !d.silent(r.Machine) }) {
		return false
	}
	return slices.ContainsFunc(answerers, d.writtenOff) || slices.ContainsFunc(d.recorders, func(r recorder) bool {
		for p, at := range r.disk.seen {
			if d.writtenOff(p.m) && !slices.ContainsFunc(answerers, func(m *Machine) bool { return m.disk.seen[p] >= at }) {
				return true
			}
		}
		return false
	})
}

func (d denial) answered(m *Machine) bool { return d.asker.answeredAt[m] >= d.began }

// overhear notes who has seen how much of whose life, and who has answered a quorum read.
func (p *Process) overhear(layer mux.LayerID, from peer.Identity, message []byte) {
	sender := p.m.w.byAddr[from.Addr]
	if layer != mux.Storage || sender == nil || sender.Process == nil {
		return
	}
	lived := sender.Process.shown[p.m]
	p.m.disk.seen[sender.Process], p.seen[sender.Process] = lived, lived
	if message[0] == replyFrame|byte(rpc.Read) {
		p.answeredAt[sender] = p.m.w.now
	}
	p.noteAnswer(sender, message)
}

func (r rollback) String() string {
	return fmt.Sprintf("%v from %.1f to %.1f s", r.of, r.from.Seconds(), min(r.until, r.of.w.now).Seconds())
}
