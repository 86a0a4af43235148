package tag

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"driftwood/internal/wire"
)

// Wants is what a key's record says of who wants its blob. Unlike a copy's tags it is kept by a quorum, so it outlasts the holders' disks.
// It takes 12 bytes, since a lab machine has millions. Wants only grow, by Merge, and the order of merges does not matter.
//
// The zero Wants is Permanent. So whatever comes from a program that knows no wants, or cannot be read, is kept for ever.
type Wants struct {
	wanters [maxWants]uint32 // rising
	stamps  [maxWants]uint16 // zero where there is no want
}

// A third wanter makes a record permanent. lastingStamp stands for itself and every higher one, and is for ever.
const maxWants, lastingStamp = 2, math.MaxUint16

var (
	// Permanent is above all other wants.
	Permanent = Wants{}
	// NoWants adds nothing in a merge. It says that nothing is known, and not that nobody wants the blob.
	NoWants = Wants{stamps: [maxWants]uint16{0, 1}}
)

type want struct {
	wanter uint32
	stamp  uint16
}

// WantOf is what a tag comes to in the record of a key. The wanter is its course, whoever pays, or else the payer of a raw put.
// The key is hashed with that, so two wanters that collide do so for one blob.
func WantOf(key [32]byte, t Tag) Wants {
	wanter, stamp := t.Course, t.Stamp
	if t.IsRaw() {
		wanter = Course{Owner: t.Payer}
	}
	if t.IsRaw() || stamp == 0 {
		stamp = ForEver
	}
	text := append(make([]byte, 0, 128), key[:]...)
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(text, uint64(wanter.Owner)), wanter.Title...))
	return wantsOf([]want{{binary.BigEndian.Uint32(sum[:]), uint16(min(stamp, lastingStamp))}})
}

// Wants is what all of a copy's tags come to.
func (s Set) Wants(key [32]byte) Wants {
	if s.IsPermanent() {
		return Permanent
	}
	all := NoWants
	for _, t := range s.Tags() {
		all = all.Merge(WantOf(key, t))
	}
	return all
}

func wantsOf(list []want) (w Wants) {
	slices.SortFunc(list, func(a, b want) int { return cmp.Or(cmp.Compare(a.wanter, b.wanter), cmp.Compare(b.stamp, a.stamp)) })
	if list = slices.CompactFunc(list, func(a, b want) bool { return a.wanter == b.wanter }); len(list) > maxWants {
		return Permanent
	}
	for i, one := range list {
		w.wanters[i], w.stamps[i] = one.wanter, one.stamp
	}
	return w
}

func (w Wants) appendTo(list []want) []want {
	for i := 0; i < maxWants && w.stamps[i] != 0; i++ {
		list = append(list, want{w.wanters[i], w.stamps[i]})
	}
	return list
}

// Merge returns the wants of both, each with the higher of its stamps.
func (w Wants) Merge(other Wants) Wants {
	switch {
	case w == other || w == Permanent || other == NoWants:
		return w
	case other == Permanent || w == NoWants:
		return other
	}
	return wantsOf(other.appendTo(w.appendTo(make([]want, 0, 2*maxWants))))
}

// Covers reports whether a record with these wants keeps its blob for as long as one with the others.
func (w Wants) Covers(other Wants) bool { return w.Merge(other) == w }

func (w Wants) String() string {
	if w == Permanent {
		return "permanent"
	}
	return fmt.Sprintf("%x", w.appendTo(nil))
}

// A number comes first: one of these, or else a stamp and a bit that says whether a second want follows.
const permanentCode, noWantsCode, firstStampCode = 0, 1, 2

// Write takes five bytes for a want of one of a course's first sixty editions, or of a raw put.
func (w Wants) Write(out *wire.Writer) {
	switch w {
	case Permanent:
		out.Uvarint(permanentCode)
	case NoWants:
		out.Uvarint(noWantsCode)
	}
	list := w.appendTo(make([]want, 0, maxWants))
	for i, one := range list {
		out.Uvarint(firstStampCode + uint64(one.stamp%lastingStamp)<<1 + uint64(len(list)-1-i))
		out.U32(one.wanter)
	}
}

// Size is about the bytes that Write takes for the wants themselves.
func (w Wants) Size() int { return 5 * len(w.appendTo(make([]want, 0, maxWants))) }

// ReadWants takes what Write wrote.
func ReadWants(r *wire.Reader) Wants {
	for list := make([]want, 0, maxWants); len(list) < maxWants; {
		code := r.Uvarint()
		if code == noWantsCode && len(list) == 0 {
			return NoWants
		}
		if code < firstStampCode || code >= firstStampCode+2*lastingStamp {
			break
		}
		code -= firstStampCode
		if list = append(list, want{r.U32(), cmp.Or(uint16(code>>1), lastingStamp)}); code&1 == 0 && r.OK() {
			return wantsOf(list)
		}
	}
	return Permanent
}
