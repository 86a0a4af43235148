package keyindex

import (
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// Start is how a process began.
type Start uint8

const (
	// FirstStart is on a log that no process has written to.
	FirstStart Start = iota
	// Reboot is on a log that may be an old copy. It begins a new run, which is only the heir of the former ones.
	Reboot
	// Restart is on a log that is proved to have all that was synced. It goes on as the same run.
	Restart
)

func (s Start) String() string { return [...]string{"first", "reboot", "restart"}[s] }

// Founding is a process's part in beginning the network.
type Founding uint8

const (
	// NoFounder has none.
	NoFounder Founding = iota
	// Founder starts from the very folder that the authority has just prepared.
	Founder
	// FoundersHeir starts from what may be a copy of that folder, whose original has founded a network already.
	// Like any heir it opens no configuration, and so takes no put and denies no key, until it is vouched for.
	FoundersHeir
)

// maxLineage is how many reboots a node may take to hear that it was a member. After more it takes that member for a clone.
const maxLineage = 64

// identity is who this node is to the quorum rule.
type identity struct {
	Member quorum.Member
	// Start is how this process began.
	Start Start
	// Resets counts the times that this process has become another member.
	Resets int

	obeyed  int64    // the date of the last write-off of this machine that it has obeyed
	lineage []uint32 // the latest incarnations that have had this Disk, ending with this run's
	writers writers
}

// IdentityEntry is the log's entry for a disk that has obeyed its write-offs up to a date, and whose last run is unknown.
func IdentityEntry(disk uint32, obeyed int64) wire.Writer {
	return (&identity{Member: quorum.Member{Disk: disk}, obeyed: obeyed, lineage: []uint32{0}}).entry()
}

func (i *identity) entry() wire.Writer {
	w := wire.Writer{wal.Identity}
	w.U32(i.Member.Disk)
	w.U64(uint64(i.obeyed))
	w.U64(i.writers.last)
	w.U64(i.writers.before)
	w.Uvarint(uint64(len(i.lineage)))
	for _, run := range i.lineage {
		w.U32(run)
	}
	return w
}

func (i *identity) read(r *wire.Reader) {
	i.Member.Disk, i.obeyed = r.U32(), int64(r.U64())
	i.writers = writers{last: r.U64(), before: r.U64()}
	i.lineage = nil
	for range r.Count(maxLineage) {
		i.lineage = append(i.lineage, r.U32())
	}
}

// Open ends the restoring. It goes on with the run of the note that the last process left, or else begins a new one.
func (x *Index) Open(lastNote []byte, founding Founding) {
	x.Member.ID, x.Member.Campus = x.env.Self.ID, x.env.Self.Campus
	x.Serial = x.env.Rand.Uint32()
	x.Digest(ring.Whole, keyset.KeysAlone) // the first digests take a second on a full machine, and nobody waits yet
	x.Digest(ring.Whole, keyset.WithValues)
	if last, ok := readNote(lastNote); ok && x.isProvedBy(last) {
		x.resumeRun(last.run)
		return
	}
	x.beginRun()
	if founding != NoFounder && x.Start == FirstStart && !x.log.Damaged {
		x.found(founding)
	}
	x.keepNote(x.writers.last)
}

// found starts the first history of every partition, with one member: this run, or else a made-up one that it is heir to.
func (x *Index) found(founding Founding) {
	founder := x.Member
	if founding == FoundersHeir {
		founder.Incarnation = ^x.Member.Incarnation
		x.lineage = []uint32{founder.Incarnation, x.Member.Incarnation}
		x.log.Append(x.entry())
	}
	first := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1, Nonce: x.env.Rand.Uint32()}, Members: []quorum.Member{founder}}
	x.Amend(partition.Everything, func(quorum.History) quorum.History { return quorum.Found(first) })
}

func (x *Index) beginRun() {
	x.Member.Incarnation = max(1, x.env.Rand.Uint32())
	x.writers = writers{last: x.drawWriter()}
	if x.Member.Disk != 0 {
		x.Start = Reboot
	}
	if x.Start == Reboot && !x.log.Damaged {
		x.lineage = append(x.lineage[max(0, len(x.lineage)+1-maxLineage):], x.Member.Incarnation)
		x.log.Append(x.entry())
		return
	}
	x.states = partition.Map[State]{} // a history that may have lost records is worse than none
	clear(x.receipts)
	x.disinherit()
	x.log.Rewrite()
}

// Resign obeys the write-off of this machine with that date, once: it descends from no earlier run any more.
// If its lists name only this very run, and those in use are later than the order, they take no notice of it, and the run keeps its own heirs.
func (x *Index) Resign(date int64) {
	if date <= x.obeyed {
		return
	}
	isAffected := func(own partition.Run[State]) bool {
		h := own.Value.History
		isEarlier := func(c quorum.Config) bool { return c.AsOf < date && c.Includes(x.Member) }
		return len(h.RunsOf(x.Member)) > 0 || isEarlier(h.Current()) || isEarlier(h.Newest())
	}
	isMember := func(own partition.Run[State]) bool { return own.Value.History.Includes(x.Member) }
	if all := x.In(partition.Everything); slices.ContainsFunc(all, isAffected) || !slices.ContainsFunc(all, isMember) {
		x.disinherit()
	}
	x.obeyed, x.lineage = date, []uint32{x.Member.Incarnation} // so disownForks finds any earlier run in a history that comes later
	x.log.Append(x.entry())
}

// Obeyed is the date of the last write-off of this machine that it has obeyed, or zero.
func (i *identity) Obeyed() int64 { return i.obeyed }

// HasRebooted reports whether there are earlier runs that this one may be heir to.
func (i *identity) HasRebooted() bool { return len(i.lineage) > 1 }

// disownForks disinherits the node if a history that it is about to take has a run of its disk from which it does not descend.
// See quorum.History.RunsOf. It descends from all that its own histories have.
func (x *Index) disownForks(h quorum.History) {
	for _, run := range h.RunsOf(x.Member) {
		has := func(own partition.Run[State]) bool { return slices.Contains(own.Value.History.RunsOf(x.Member), run) }
		if !slices.Contains(x.lineage, run) && !slices.ContainsFunc(x.In(partition.Everything), has) {
			x.disinherit()
			x.log.Append(x.entry())
			return
		}
	}
}

// disinherit makes the node heir to nobody, as an emptied disk would. It keeps its records and its
// history, which are no worse for being old, and may be the only ones left.
func (x *Index) disinherit() {
	x.Member.Disk, x.lineage = x.env.Rand.Uint32()|1, []uint32{x.Member.Incarnation}
	x.Revision++
	x.Resets++
}
