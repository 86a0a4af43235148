package member

import (
	"crypto/ed25519"
	"time"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A Warrant is the authority's word that one node may ask for the keys of lost blobs, until some time. It is no order, and nobody keeps it.
type Warrant []byte

func warrantStatement(node ring.ID, until uint64) []byte {
	w := wire.Writer("driftwood warrant 1\x00")
	w.U64(uint64(node))
	w.U64(until)
	return w
}

// Warrant signs one.
func (i Issuer) Warrant(node ring.ID, until time.Time) Warrant {
	var w wire.Writer
	w.U64(uint64(until.Unix()))
	w.Raw(ed25519.Sign(ed25519.PrivateKey(i), warrantStatement(node, uint64(until.Unix()))))
	return Warrant(w)
}

// Warranted reports whether a warrant is this network's, is for that node, and still holds.
func (n Network) Warranted(warrant Warrant, node ring.ID, now time.Time) bool {
	r := wire.NewReader(warrant)
	until := r.U64()
	return now.Unix() < int64(until) && ed25519.Verify(n[:], warrantStatement(node, until), r.Rest())
}
