package keyset

import (
	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Digest stands for some entries, in any order.
type Digest struct {
	Count uint32
	Sum   uint64
}

// With is the digest of one more entry, given its Hash.
func (d Digest) With(hash uint64) Digest { return Digest{d.Count + 1, d.Sum + hash} }

// Without undoes With.
func (d Digest) Without(hash uint64) Digest { return Digest{d.Count - 1, d.Sum - hash} }

func (d Digest) Write(w *wire.Writer) { w.Uvarint(uint64(d.Count)); w.U64(d.Sum) }
func (d *Digest) Read(r *wire.Reader) { d.Count, d.Sum = uint32(r.Uvarint()), r.U64() }

// Digests are those of the parts of an Arc.
type Digests []Digest

func (m Digests) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, d := range m {
		d.Write(w)
	}
}

func (m *Digests) Read(r *wire.Reader) {
	*m = make(Digests, r.Count(fanout))
	for i := range *m {
		(*m)[i].Read(r)
	}
}

// Arc is a stretch of the ring that does not wrap, as two nodes compare it.
type Arc ring.Arc

// fanout is how many parts Split makes: their digests fit a small datagram, and five levels of them
// find one key among a million.
const fanout = 16

// Split cuts the arc into equal parts.
func (a Arc) Split() (parts []ring.Arc) {
	step := a.First.DistanceTo(a.Last) / fanout
	for a.First.DistanceTo(a.Last) > step {
		parts = append(parts, ring.Arc{First: a.First, Last: a.First + ring.ID(step)})
		a.First += ring.ID(step) + 1
	}
	return append(parts, ring.Arc(a))
}

func (a Arc) Write(w *wire.Writer) { w.U64(uint64(a.First)); w.U64(uint64(a.Last)) }

func (a *Arc) Read(r *wire.Reader) {
	if a.First, a.Last = ring.ID(r.U64()), ring.ID(r.U64()); a.Last < a.First {
		r.Fail()
	}
}

// MaxKeys is how many keys one message may carry: ten datagrams.
const MaxKeys = 256

// Keys is a list of them in a message.
type Keys []blob.Key

func (m Keys) Write(w *wire.Writer) {
	w.Uvarint(uint64(len(m)))
	for _, key := range m {
		w.Raw(key[:])
	}
}

func (m *Keys) Read(r *wire.Reader) {
	*m = make(Keys, r.Count(MaxKeys))
	for i := range *m {
		r.Fill((*m)[i][:])
	}
}
