package quorum

import (
	"math"
	"slices"

	"driftwood/internal/wire"
)

// A report has little else than the ids of configurations, and its runs repeat them. So a short id opens with a number
// that says which of these forms it has. The rest of that number is the epoch, or the place of the id that it repeats.
const (
	idRepeated = iota
	idOwnLine  // the nonce follows, and is also the line
	idSameLine // the nonce follows, and the line is that of the last new id, or zero
	idWithLine // both follow

	idForms
)

// maxNamed bounds the search for an id to repeat.
const maxNamed = 32

func (k *Known) lastLine() uint32 {
	if len(k.named) == 0 {
		return 0
	}
	return k.named[len(k.named)-1].Line
}

func (k *Known) name(id ConfigID) {
	k.named = append(k.named[max(0, len(k.named)+1-maxNamed):], id)
}

func (k *Known) writeID(w *wire.Writer, id ConfigID) {
	if !k.ShortIDs {
		id.write(w)
		return
	}
	if place := slices.Index(k.named, id); place >= 0 {
		w.Uvarint(uint64(place)*idForms + idRepeated)
		return
	}
	form := uint64(idWithLine)
	switch id.Line {
	case id.Nonce:
		form = idOwnLine
	case k.lastLine():
		form = idSameLine
	}
	w.Uvarint(uint64(id.Epoch)*idForms + form)
	w.U32(id.Nonce)
	if form == idWithLine {
		w.U32(id.Line)
	}
	k.name(id)
}

func (k *Known) readID(r *wire.Reader) ConfigID {
	if !k.ShortIDs {
		return readID(r)
	}
	first := r.Uvarint()
	form, number := first%idForms, first/idForms
	if number > math.MaxUint32 || form == idRepeated && number >= uint64(len(k.named)) {
		r.Fail()
		return ConfigID{}
	}
	if form == idRepeated {
		return k.named[number]
	}
	id := ConfigID{Epoch: uint32(number), Nonce: r.U32(), Line: k.lastLine()}
	switch form {
	case idOwnLine:
		id.Line = id.Nonce
	case idWithLine:
		id.Line = r.U32()
	}
	k.name(id)
	return id
}
