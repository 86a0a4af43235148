package rpc

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Witness lets nodes show each other what they have lived through. Every message opens with its sender's stamp,
// and with the last stamp that it had from the receiver. A node that is shown a stamp of its own from later
// than its disk remembers knows that the disk was rolled back, before it answers.
type Witness struct {
	// Stamp is this node's, or nil if it has nothing to forget. It begins with four bytes that are new at each start.
	Stamp func() []byte
	// Shown is given each stamp that a peer says was this node's.
	Shown func(now peer.Time, stamp []byte)
	// Restarted is told when a peer's stamp shows a new start.
	Restarted func(now peer.Time, id ring.ID)

	recent, older map[ring.ID][]byte
	unsaved       bool
}

// SaveStampsEvery is how often the host saves the stamps, so that a witness of ten seconds ago is one after a power cut.
const SaveStampsEvery = 4 * time.Second

const (
	startBytes, maxStamp = 4, 24
	// maxWitnessed peers fill the recent stamps, which then become the older ones.
	maxWitnessed = 1024
)

func (w *Witness) latest(id ring.ID) []byte {
	if stamp := w.recent[id]; stamp != nil {
		return stamp
	}
	return w.older[id]
}

// Unsaved returns all the stamps for the host to save, or nil if none has changed since the last call.
func (w *Witness) Unsaved() (saved wire.Writer) {
	if !w.unsaved {
		return nil
	}
	w.unsaved = false
	for _, stamps := range []map[ring.ID][]byte{w.recent, w.older} {
		saved.Uvarint(uint64(len(stamps)))
		for _, id := range slices.Sorted(maps.Keys(stamps)) {
			saved.U64(uint64(id))
			saved.Bytes(stamps[id])
		}
	}
	return saved
}

// Load takes back what Unsaved returned. Damage does no harm, for only a stamp's maker believes it, by its seal.
func (w *Witness) Load(saved []byte) {
	r := wire.NewReader(saved)
	w.recent, w.older = map[ring.ID][]byte{}, map[ring.ID][]byte{}
	for _, stamps := range []map[ring.ID][]byte{w.recent, w.older} {
		for range r.Count(maxWitnessed) {
			if id, stamp := ring.ID(r.U64()), r.Raw(r.Count(maxStamp)); len(stamp) >= startBytes {
				stamps[id] = stamp
			}
		}
	}
}

func (w *Witness) begin(theirs []byte) (message wire.Writer) {
	var own []byte
	if w.Stamp != nil {
		own = w.Stamp()
	}
	message.Bytes(own)
	message.Bytes(theirs)
	return message
}

// take reads what begin wrote. If the sender has restarted, it returns the last stamp of its former run.
func (w *Witness) take(now peer.Time, from peer.Identity, r *wire.Reader) (former []byte) {
	theirs, own := r.Raw(r.Count(maxStamp)), r.Raw(r.Count(maxStamp))
	if len(own) > 0 && w.Shown != nil {
		w.Shown(now, own)
	}
	if len(theirs) < startBytes || !from.MayStore {
		return nil
	}
	last := w.latest(from.ID)
	if w.recent == nil || len(w.recent) == maxWitnessed {
		w.recent, w.older = map[ring.ID][]byte{}, w.recent
	}
	w.recent[from.ID], w.unsaved = bytes.Clone(theirs), w.unsaved || !bytes.Equal(last, theirs)
	if last == nil || bytes.Equal(last[:startBytes], theirs[:startBytes]) {
		return nil
	}
	if w.Restarted != nil {
		w.Restarted(now, from.ID)
	}
	return last
}
