package keyindex

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// identity is who this node is to the quorum rule.
type identity struct {
	Member quorum.Member
	// Resets counts the times that this run has become another member.
	Resets int

	secret       [16]byte // seals this disk's stamps
	incarnations []uint32 // of this run
	startedAt    uint64   // the length of the log when this run began
	stamp        []byte
	stampedAt    uint64
}

func (i *identity) entry() wire.Writer {
	w := wire.Writer{wal.Identity}
	w.U32(i.Member.Disk)
	w.Raw(i.secret[:])
	return w
}

func (i *identity) read(r *wire.Reader) {
	i.Member.Disk = r.U32()
	r.Fill(i.secret[:])
}

// Open ends the restoring and begins a new incarnation.
// The founder starts the first history of every partition, with itself as the only member.
func (x *Index) Open(founder bool) {
	x.Member.ID, x.Member.Campus = x.env.Self.ID, x.env.Self.Campus
	x.Serial, x.startedAt = x.env.Rand.Uint32(), x.log.Appended()
	x.reincarnate()
	x.Digest(ring.Whole, keyset.KeysAlone) // the first digests take a second on a full machine, and nobody waits yet
	x.Digest(ring.Whole, keyset.WithValues)
	blank := x.Member.Disk == 0
	if blank || x.log.Damaged { // a history that may have lost records is worse than none
		x.states = partition.Map[State]{}
		x.reset()
	}
	if founder && blank && !x.log.Damaged {
		first := quorum.Config{ConfigID: quorum.ConfigID{Epoch: 1, Nonce: x.env.Rand.Uint32()}, Members: []quorum.Member{x.Member}}
		x.Amend(partition.Everything, func(quorum.History) quorum.History { return quorum.Found(first) })
	}
}

func (x *Index) reincarnate() {
	x.Member.Incarnation, x.stamp = x.env.Rand.Uint32(), nil
	x.incarnations = append(x.incarnations, x.Member.Incarnation)
}

// Resign ends the node's memberships as a restart would, so that it is only their heir, and a new configuration is due.
func (x *Index) Resign() {
	x.reincarnate()
	x.Revision++
	x.Resets++
}

// reset makes the node heir to nobody, as an emptied disk would. It keeps its records and its
// history, which are no worse for being old, and may be the only ones left.
func (x *Index) reset() {
	random := x.env.Rand
	x.Member.Disk = random.Uint32() | 1
	binary.BigEndian.PutUint64(x.secret[:], random.Uint64())
	binary.BigEndian.PutUint64(x.secret[8:], random.Uint64())
	x.stamp = nil
	x.Revision++
	x.Resets++
	x.log.Rewrite()
}

// sealSize makes a forged stamp one chance in 2^48.
const sealSize = 6

// Stamp says how far this run's log is synced, under a seal that only this disk can make. See rpc.Witness.
func (x *Index) Stamp() []byte {
	if x.Len() == 0 && x.states.Len() == 1 && x.states.At(0).History.Empty() {
		return nil
	}
	if x.stamp == nil || x.stampedAt != x.log.Synced() {
		var w wire.Writer
		w.U32(x.Member.Incarnation)
		w.Uvarint(x.log.Synced())
		x.stamp, x.stampedAt = x.seal(w), x.log.Synced()
	}
	return x.stamp
}

func (i *identity) seal(text []byte) []byte {
	mac := hmac.New(sha256.New, i.secret[:])
	mac.Write(text)
	return mac.Sum(text[:len(text):len(text)])[:len(text)+sealSize]
}

// Shown takes a stamp that a peer had from this node. One from another run, which had got further than this
// one started, proves that the disk is an old copy or a clone. It then speaks for no former member.
func (x *Index) Shown(stamp []byte) {
	r := wire.NewReader(stamp)
	incarnation, synced := r.U32(), r.Uvarint()
	if len(r.Rest()) == sealSize && !slices.Contains(x.incarnations, incarnation) && synced > x.startedAt &&
		hmac.Equal(stamp, x.seal(stamp[:len(stamp)-sealSize])) {
		x.reset()
	}
}
