package keyindex

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// maxFormer is two months of mornings.
const maxFormer = 64

// A clock that is over clockSlack seconds behind the last life cannot date the next, which is then drawn from so many.
const clockSlack, datesByLot = 30, 1024

// openEnd was added by 5c20fcf to the end of a life under a program that dated no runs. It means nothing now.
const openEnd = 1 << 48

// A life is a past run that wrote to the disk.
type life struct {
	began uint32 // see rpc.Mark
	// end is how long it left the log. That is kept until a later run has waited for its witnesses, and is zero from then on.
	// A run that is cut short writes too, and would else take their proof away.
	end uint64
}

// identity is who this node is to the quorum rule.
type identity struct {
	Member quorum.Member
	// Resets counts the times that this run has become another member.
	Resets int

	obeyed         int64
	secret         [16]byte // seals this disk's stamps
	generation     uint64   // zero, or a clock's reading when the disk was last found to be old or damaged
	renewed        bool     // that was in this run
	life, lastLife uint32   // see rpc.Mark: this run's, and the disk's when it began
	former         []life   // the disk's latest lives before this one, in order, and the lost ones that have proved it old
	heard          bool     // this run has waited for its witnesses
	incarnations   []uint32 // of this run
	startedAt      uint64   // the length of the log when this run began
	stamp          []byte
	stampedAt      uint64
}

func (i *identity) entry() wire.Writer {
	w := wire.Writer{wal.Identity}
	w.U32(i.Member.Disk)
	w.U32(i.Member.Reboots)
	w.U64(uint64(i.obeyed))
	w.Raw(i.secret[:])
	w.Uvarint(i.generation)
	w.U32(i.life)
	for _, l := range i.former {
		if i.heard {
			l.end = 0
		}
		w.U32(l.began)
		w.Uvarint(l.end)
	}
	return w
}

func (i *identity) read(r *wire.Reader) {
	i.Member.Disk, i.Member.Reboots, i.obeyed = r.U32(), r.U32(), int64(r.U64())
	if r.Fill(i.secret[:]); r.More() {
		i.generation = r.Uvarint()
	}
	if r.More() {
		i.life = r.U32()
	}
	for i.former = nil; r.More() && len(i.former) < maxFormer; {
		i.former = append(i.former, life{r.U32(), r.Uvarint() % openEnd})
	}
}

// Open ends the restoring and begins a new incarnation.
// The founder starts the first history of every partition, with itself as the only member.
func (x *Index) Open(now peer.Time, founder bool) {
	x.Member.ID, x.Member.Campus = x.env.Self.ID, x.env.Self.Campus
	x.Serial, x.startedAt = x.env.Rand.Uint32(), x.log.Appended()
	if x.lastLife = x.life; x.Restarted() {
		x.Member.Reboots++
		last := life{began: x.life}
		if x.Stamp() != nil { // else this run may never wait for witnesses
			last.end = x.startedAt
		}
		if x.crashLooped() { // the life before the loop stays
			x.former = slices.Delete(x.former, 1, 2)
		}
		x.former = append(x.former[max(0, len(x.former)+1-maxFormer):], last)
		wall := uint32(max(0, x.env.Wall(now).Unix()))
		if x.life > wall+clockSlack { // two lives that go on from one image must not get the same date
			x.life += x.Serial % datesByLot
		}
		x.life = max(x.life+1, wall)
		x.log.Append(x.entry())
	}
	x.reincarnate()
	x.Digest(ring.Whole, keyset.KeysAlone) // the first digests take a second on a full machine, and nobody waits yet
	x.Digest(ring.Whole, keyset.WithValues)
	blank := x.Member.Disk == 0
	if blank || x.log.Damaged { // a history that may have lost records is worse than none
		x.states = partition.Map[State]{}
		x.reset(now, 0)
	}
	if founder && blank && !x.log.Damaged {
		first := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1, Nonce: x.env.Rand.Uint32()}, Members: []quorum.Member{x.Member}}
		x.Amend(partition.Everything, func(quorum.History) quorum.History { return quorum.Found(first) })
	}
}

// Incarnations lists those that this run has had.
func (i *identity) Incarnations() []uint32 { return slices.Clone(i.incarnations) }

// FoundOld reports whether this run has found its disk to be an old copy, or damaged.
func (i *identity) FoundOld() bool { return i.renewed }

func (x *Index) reincarnate() {
	x.Member.Incarnation, x.stamp = x.env.Rand.Uint32(), nil
	x.incarnations = append(x.incarnations, x.Member.Incarnation)
}

// Resign obeys the write-off of this machine with that date, once: the node becomes nobody's heir.
func (x *Index) Resign(date int64) {
	if date <= x.obeyed {
		return
	}
	x.obeyed, x.Member.Disk, x.Member.Reboots = date, x.env.Rand.Uint32()|1, 0
	x.log.Append(x.entry())
	x.Revision++
	x.Resets++
}

// reset makes the node heir to nobody, as an emptied disk would. It keeps its records and its
// history, which are no worse for being old, and may be the only ones left.
// It keeps its secret too, so that an older copy of the disk can still check the stamps of this life.
func (x *Index) reset(now peer.Time, shownGeneration uint64) {
	random := x.env.Rand
	if x.Member.Disk == 0 {
		binary.BigEndian.PutUint64(x.secret[:], random.Uint64())
		binary.BigEndian.PutUint64(x.secret[8:], random.Uint64())
	} else {
		x.generation, x.renewed = max(x.generation+1, shownGeneration+1, uint64(x.life), uint64(max(0, x.env.Wall(now).Unix()))), true
	}
	x.Member.Disk, x.stamp = random.Uint32()|1, nil
	for i := range x.former {
		x.former[i].end = 0
	}
	x.Revision++
	x.Resets++
	x.log.Rewrite()
}

// Stamp says how far this run's log is synced, under a seal that only this disk can make. See rpc.Witness.
func (x *Index) Stamp() []byte {
	if x.Len() == 0 && x.states.Len() == 1 && x.states.At(0).History.Empty() {
		return nil
	}
	if x.stamp == nil || x.stampedAt != x.log.Synced() {
		x.stamp, x.stampedAt = x.seal(x.mark(x.log.Synced()).Text()), x.log.Synced()
	}
	return x.stamp
}

func (i *identity) mark(synced uint64) rpc.Mark {
	m := rpc.Mark{Run: i.Member.Incarnation, Synced: synced, Generation: i.generation, Life: i.lastLife}
	if synced > i.startedAt {
		m.Life = i.life
	}
	return m
}

// Began is where the log was when this run began, or the first of those just before it that were cut short.
// Whoever has a stamp of another run from beyond that may have proof of an old disk.
func (i *identity) Began() rpc.Mark {
	m := i.mark(i.startedAt)
	if at := slices.IndexFunc(i.former, func(l life) bool { return l.end > 0 }); at >= 0 {
		m.Life, m.Synced = i.former[at].began, i.former[at].end
	}
	return m
}

// Restarted reports whether another run has used this disk.
func (i *identity) Restarted() bool { return i.startedAt > 0 }

func (i *identity) seal(text []byte) []byte {
	mac := hmac.New(sha256.New, i.secret[:])
	mac.Write(text)
	return mac.Sum(text[:len(text):len(text)])[:len(text)+rpc.SealSize]
}

// missed reports whether a mark is from beyond the end of a life that the disk remembers, or from one that is dated among those and is none of them.
// A life from before the disk was last found old has been paid for, unless a witness says that it came later than its date.
func (i *identity) missed(m rpc.Mark, late bool) bool {
	if i.renewed {
		return false
	}
	at, had := i.findLife(m.Life)
	if had {
		return i.former[at].end > 0 && m.Generation == i.generation && m.Synced > i.former[at].end
	}
	paidFor := m.Generation < i.generation && uint64(m.Life) <= i.generation && !late
	return 0 < at && at < len(i.former) && (at > 1 || !i.crashLooped()) && !paidFor
}

func (i *identity) findLife(began uint32) (at int, had bool) {
	return slices.BinarySearchFunc(i.former, began, func(l life, began uint32) int { return cmp.Compare(l.began, began) })
}

// crashLooped reports whether all the runs that the disk remembers were cut short. Some after the first may then be forgotten.
func (i *identity) crashLooped() bool { return len(i.former) == maxFormer && i.former[0].end > 0 }

// Shown takes a stamp that a peer had from this node. One from another run, which had got further than this
// one started, proves that the disk is an old copy or a clone. It then speaks for no former member.
// So does one that no earlier run of this disk can have made, whatever the clock said then.
// A later generation proves it too, but only once in a run, or two clones would reset each other for ever.
// A peer's word that it came late counts only for a life that was truly lost, so no liar can make an honest disk old.
// It reports whether this run's stamps prove all that this one does.
func (x *Index) Shown(now peer.Time, stamp []byte, late bool) (superseded bool) {
	shown := rpc.MarkOf(stamp)
	if shown.Run == x.Member.Incarnation || !hmac.Equal(stamp, x.seal(shown.Text())) {
		return false
	}
	later := shown.After(x.mark(x.startedAt)) && (shown.Generation == x.generation || !x.renewed) || x.missed(shown, late)
	if later && !slices.Contains(x.incarnations, shown.Run) {
		x.noteLost(shown.Life)
		x.reset(now, shown.Generation)
	}
	return !shown.After(x.mark(x.log.Synced()))
}

// noteLost remembers both this life and a lost one, or the same stamp could prove the next restart too.
func (i *identity) noteLost(lost uint32) {
	if at, had := i.findLife(min(i.life, lost)); !had && at > 0 && lost != i.life {
		i.former = slices.Insert(i.former, at, life{began: min(i.life, lost)})
		i.former = i.former[max(0, len(i.former)-maxFormer):]
	}
	i.life = max(i.life, lost)
}
