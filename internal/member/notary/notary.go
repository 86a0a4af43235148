// Package notary proves that a note was filed by its author, from the note's key alone.
//
// A blob's key is its own proof, but a note's is chosen, and readers go by it even if the body is lost. So its
// record carries three signatures of the key, end to end: the author's, and those of two other keepers that the
// author asked in person. Their links refuse a revoked member, so the proof also shows what no date could: that the
// author was not yet revoked. One witness would not do, for it could be the rogue.
package notary

import (
	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const purpose = "note key 1"

// Notary signs as one member, and checks the signatures of its network.
type Notary struct{ Self member.Credential }

// Sign returns this member's signature of a note's key, with its certificate: about 180 bytes.
func (n Notary) Sign(note blob.Key) string {
	var w wire.Writer
	w.Bytes(n.Self.Sign(purpose, note[:]))
	return string(w)
}

// Witness returns who made a signature, if that member can be a witness of the note.
func (n Notary) Witness(note blob.Key, signature string) (id ring.ID, ok bool) {
	r := wire.NewReader([]byte(signature))
	id, ok = n.witness(note, r)
	return id, ok && !r.More()
}

func (n Notary) witness(note blob.Key, r *wire.Reader) (ring.ID, bool) {
	signer, err := n.Self.Network.Verify(purpose, note[:], r.Bytes())
	return signer.ID, err == nil && signer.MayStore && signer.ID != note.Author()
}

// Verify reports whether a proof holds. A note outlives the certificates of all who signed it.
func (n Notary) Verify(note blob.Key, proof string) bool {
	r := wire.NewReader([]byte(proof))
	if author, err := n.Self.Network.Verify(purpose, note[:], r.Bytes()); err != nil || !author.MayPublish || author.ID != note.Author() {
		return false
	}
	seen := map[ring.ID]bool{}
	for range blob.NoteWitnesses {
		id, ok := n.witness(note, r)
		if !ok || seen[id] {
			return false
		}
		seen[id] = true
	}
	return !r.More()
}
