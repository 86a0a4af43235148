// Package migrate is all that Driftwood knows of its old data formats, so that no protocol has to.
//
//	format  last written by  what becomes of it
//	1       a816f19          it belongs to a network that cannot go on, so its blobs are put anew (package format1)
//	2       be7d431          as 3, but its quorums had no margin
//	3       7103b56          as 4, but one keeper of three was a quorum, and a write-off left no gap
//	4       cf50dd8          its journal is translated as it is read
//	5, 6    v0.3.0, v0.3.1   they are read as they are. Their copies have no tags, which means kept for ever and charged to nobody
//	7       ff820281         it is read as it is. Its key records have no wants, which means kept for ever, as do those of all before it
//
// A kind of record gets a new number whenever its encoding changes. So a journal may hold old records and new ones,
// and the upgrade has nothing to write: it works on a full disk, and no crash can leave it half done.
// The old records go at the journal's next compaction.
package migrate

import (
	"errors"
	"io/fs"

	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member"
	"driftwood/internal/peer"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/wal"
	"driftwood/internal/wire"
)

// The kinds of record that only formats 2 to 4 have.
const (
	oldIdentity   = 2
	oldHistory    = 4
	oldForgotten  = 5
	oldPartner    = 7
	oldCrowdedOut = 10 // restarts that a history had no room to name
)

// stampsFile told how far other nodes' journals had got.
const stampsFile = "stamps"

// Open readies a folder that this process has claimed. It returns what to replay the journal through,
// so that restore sees records of the present format only.
func Open(fsys vfs.FS, restore func(record []byte)) (*Replayer, error) {
	_ = fsys.Remove(stampsFile) // nothing reads it, so it may as well stay on a disk that takes no writes

	var t translator
	err := ReadOrders(fsys, func(order member.Order) {
		if order.Kind == member.WriteOff || order.Kind == member.LegacyWriteOff {
			t.lastWriteOff = max(t.lastWriteOff, order.Issued)
		}
		t.unmarkedWriteOff = t.unmarkedWriteOff || order.Kind == member.LegacyWriteOff
	})
	if vfs.IsDamage(err) { // which loses the orders, as a bad sector would
		err = nil
	}
	return &Replayer{translator: t, restore: restore}, err
}

// A Replayer translates one journal.
type Replayer struct {
	translator
	restore func(record []byte)
	isOld   bool
}

// Replay takes the journal's next record.
func (r *Replayer) Replay(record []byte) {
	if kind := wire.NewReader(record).U8(); kind == oldIdentity || kind == wal.Identity {
		r.isOld = kind == oldIdentity
	}
	if translated, kept := r.translate(record); kept {
		r.restore(translated)
	}
}

// MayPredateMarks reports whether a program of an older format has written the journal last. Format 2 kept no mark beside it.
func (r *Replayer) MayPredateMarks() bool { return r.isOld }

// ReadOrders visits those of a folder. It checks no signature: the node that wrote the folder did that.
func ReadOrders(fsys vfs.FS, visit func(member.Order)) error {
	err := journal.Read(fsys, disk.OrdersFile, func(record []byte) {
		r := wire.NewReader(record)
		if order := member.ReadOrder(r); r.OK() {
			visit(order)
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// A translator has what old records leave unsaid, from the folder's orders.
type translator struct {
	lastWriteOff     int64 // the old program has obeyed all up to this date, so the node must not resign for them again
	unmarkedWriteOff bool  // one was obeyed under format 2 or 3
}

// translate passes a record of the present format as it is. So it does one that it cannot read, which the log then takes for damage.
func (t translator) translate(record []byte) (translated []byte, kept bool) {
	r := wire.NewReader(record)
	switch r.U8() {
	case oldIdentity:
		translated = keyindex.IdentityEntry(r.U32(), t.lastWriteOff)
	case oldHistory:
		translated = t.state(wal.History, r)
	case oldForgotten:
		translated = t.state(wal.Forgotten, r)
	case oldPartner:
		translated = partner(r)
	case oldCrowdedOut:
		return nil, false
	}
	if translated == nil || !r.OK() {
		return record, true
	}
	return translated, true
}

func (t translator) state(kind wal.Kind, r *wire.Reader) []byte {
	span, minEpoch := partition.ReadSpan(r), uint32(r.Uvarint())
	return keyindex.StateEntry(kind, span, keyindex.State{MinEpoch: minEpoch, History: readHistory(r, t.unmarkedWriteOff)})
}

func partner(r *wire.Reader) []byte {
	w := wire.Writer{wal.Partner}
	peer.ReadInfo(r).Write(&w)
	w.U32(r.U32())
	if !r.More() { // format 2 kept neither how long it had waited for the partner, nor when it had last heard it
		return append(w, 0, 0)
	}
	return append(w, r.Rest()...)
}
