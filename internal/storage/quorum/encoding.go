package quorum

import (
	"iter"
	"math"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Known is the configurations whose members need not be sent, since the reader of a message has them or
// has met them earlier in it. Write and Read add to it.
type Known struct {
	Histories []History
	// Brief has a writer give new members by their fingerprints. A reader looks for those in Histories and in Others,
	// which may be nil. It sets Puzzled if it misses one, and what it has read is then of no use.
	Brief, Puzzled bool
	Others         iter.Seq[Member]
	// ShortIDs must be the same for the writer and the reader. The log on disk does not use them.
	ShortIDs bool

	spelt    []Member   // by the message so far
	named    []ConfigID // the same
	founding uint32     // of the last history, which the next one need not repeat
}

// Add notes the configurations of a history. For a writer's purposes their members may be missing.
func (k *Known) Add(h History) { k.Histories = append(k.Histories, h) }

func (k *Known) find(id ConfigID) (found Config, has bool) {
	for _, h := range k.Histories {
		for i := range h.Active {
			if h.Active[i].ConfigID == id {
				if found, has = h.Active[i], true; found.Members != nil {
					return found, true
				}
			}
		}
	}
	return found, has
}

// Write appends the history. Each configuration is given as a change of the one before: a byte for a member
// that stays, and 19 for a new one. Neighbouring histories share most members, so one that an earlier history
// of the message has spelt out takes a byte too.
func (h History) Write(w *wire.Writer, known *Known) {
	w.Uvarint(uint64(h.Floor))
	w.Flags(h.WrittenOff, h.Abandoned, h.Founding != known.founding)
	if h.Founding != known.founding {
		known.founding = h.Founding
		w.U32(h.Founding)
	}
	w.Uvarint(uint64(len(h.Active)))
	before, earlier := []Member(nil), known.earlier()
	for _, c := range h.Active {
		_, omitted := known.find(c.ConfigID)
		brief := known.Brief && !omitted && c.where(func(m Member) bool { return placeOf(m, before, earlier) == 0 }).len() >= briefFrom
		known.writeID(w, c.ConfigID)
		isFixed, hasOthers := c.Fixed != Threshold{} && !omitted, c.Inherited|c.GivenUp != 0
		w.Flags(c.Open, omitted, brief, hasOthers, isFixed, c.Nameless)
		w.Uvarint(uint64(c.HandedOff))
		if hasOthers {
			w.Uvarint(uint64(c.GivenUp))
			w.Uvarint(uint64(c.Inherited))
			for _, run := range c.Heirs {
				w.U32(run)
			}
		}
		if !omitted {
			known.spelt = append(known.spelt, c.writeMembers(w, before, earlier, brief)...)
		}
		if isFixed {
			w.U8(c.Fixed.Size)
			w.U8(c.Fixed.Margin)
		}
		before = c.Members
	}
	w.Uvarint(uint64(len(h.Retired)))
	for _, id := range h.Retired {
		known.writeID(w, id)
	}
	known.Add(h)
}

// earlier is the members whose places follow those of the configuration before.
func (k *Known) earlier() []Member { return k.spelt[:min(len(k.spelt), math.MaxUint8-peer.WindowSize)] }

func placeOf(m Member, before, earlier []Member) int {
	if i := slices.Index(earlier, m); i >= 0 {
		return peer.WindowSize + 1 + i
	}
	return slices.Index(before, m) + 1
}

func (c Config) writeMembers(w *wire.Writer, before, earlier []Member, brief bool) (spelt []Member) {
	w.Uvarint(uint64(c.AsOf))
	w.Uvarint(uint64(len(c.Members)))
	for _, m := range c.Members {
		place := placeOf(m, before, earlier)
		if w.U8(uint8(place)); place != 0 {
			continue
		}
		if spelt = append(spelt, m); brief {
			fingerprint := m.fingerprint()
			w.Raw(fingerprint[:])
		} else {
			m.write(w)
		}
	}
	if brief {
		w.U64(checksum(spelt))
	}
	return spelt
}

func (m Member) write(w *wire.Writer) {
	w.U64(uint64(m.ID))
	w.U16(uint16(m.Campus))
	w.U32(m.Disk)
	w.U32(m.Incarnation)
}

// readFixed takes no threshold that all the members together would miss.
func (c *Config) readFixed(r *wire.Reader) {
	c.Fixed = Threshold{r.U8(), r.U8()}
	if c.Fixed.Size == 0 || c.Fixed.Margin > MaxMargin || c.Members != nil && !c.rule().quorum(c.all()) {
		r.Fail()
	}
}

// repeats reports whether a node has two places, and so might be a quorum by itself.
func repeats(members []Member) bool {
	for i, m := range members {
		if slices.ContainsFunc(members[:i], func(other Member) bool { return other.ID == m.ID }) {
			return true
		}
	}
	return false
}

// hasLine is added to the epoch of an id whose line is not zero, and follows its nonce.
const hasLine = 1 << 32

func (id ConfigID) write(w *wire.Writer) {
	if id.Line == 0 {
		w.Uvarint(uint64(id.Epoch))
		w.U32(id.Nonce)
		return
	}
	w.Uvarint(uint64(id.Epoch) + hasLine)
	w.U32(id.Nonce)
	w.U32(id.Line)
}

// Read takes what Write wrote, if an honest node could have. The result is not Complete if the writer took
// for known what is not.
func Read(r *wire.Reader, known *Known) History {
	h := History{Floor: readNumber(r)}
	var hasFounding bool
	if r.Flags(&h.WrittenOff, &h.Abandoned, &hasFounding); hasFounding {
		known.founding = r.U32()
	}
	h.Abandoned, h.Founding = h.Abandoned && h.WrittenOff, known.founding
	before, earlier := []Member(nil), known.earlier()
	for range r.Count(MaxActive) {
		c := Config{ConfigID: known.readID(r)}
		var omitted, brief, hasOthers, isFixed bool
		r.Flags(&c.Open, &omitted, &brief, &hasOthers, &isFixed, &c.Nameless)
		c.HandedOff = Set(readNumber(r))
		if hasOthers {
			others := Config{GivenUp: Set(readNumber(r)), Inherited: Set(readNumber(r))}
			for range others.Inherited.len() {
				others.Heirs = append(others.Heirs, r.U32())
			}
			c = c.merge(others)
		}
		if !omitted {
			known.spelt = append(known.spelt, c.readMembers(r, known, before, earlier, brief)...)
		}
		if isFixed {
			c.readFixed(r)
		}
		if had, _ := known.find(c.ConfigID); had.Members != nil {
			c.spellAs(had)
		}
		h.Active, before = append(h.Active, c), c.Members
	}
	for range r.Count(maxRetired) {
		h.Retired = append(h.Retired, known.readID(r))
	}
	if h = h.Merge(History{}); !h.Valid() { // merging puts it in order, whatever the sender did
		r.Fail()
	}
	known.Add(h)
	return h
}

func (c *Config) readMembers(r *wire.Reader, known *Known, before, earlier []Member, brief bool) (spelt []Member) {
	c.AsOf = int64(r.Uvarint() & math.MaxInt64)
	complete := true
	count := r.Count(peer.WindowSize)
	c.Members = slices.Grow(c.Members, count)
	for range count {
		switch place := int(r.U8()); {
		case place == 0 && brief:
			var f fingerprint
			r.Fill(f[:])
			spelt = append(spelt, known.recall(f))
			c.Members = append(c.Members, spelt[len(spelt)-1])
		case place == 0:
			spelt = append(spelt, Member{ring.ID(r.U64()), peer.Campus(r.U16()), r.U32(), r.U32()})
			c.Members = append(c.Members, spelt[len(spelt)-1])
		case place > peer.WindowSize && place-peer.WindowSize <= len(earlier):
			c.Members = append(c.Members, earlier[place-peer.WindowSize-1])
		case place <= len(before):
			c.Members = append(c.Members, before[place-1])
		default:
			complete = false
		}
	}
	if brief && r.U64() != checksum(spelt) {
		known.Puzzled, complete = true, false
	}
	if !complete {
		c.Members = nil
	}
	if repeats(c.Members) {
		r.Fail()
	}
	return spelt
}

func readID(r *wire.Reader) ConfigID {
	epoch := r.Uvarint()
	id := ConfigID{Epoch: uint32(epoch), Nonce: r.U32()}
	if epoch >= 2*hasLine {
		r.Fail()
	} else if epoch >= hasLine {
		id.Line = r.U32()
	}
	return id
}

func readNumber(r *wire.Reader) uint32 {
	n := r.Uvarint()
	if n > math.MaxUint32 {
		r.Fail()
	}
	return uint32(n)
}
