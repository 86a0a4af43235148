package tag

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// A Set is the tags of one copy. It is held as its own encoding, about 30 bytes, since a lab machine has 270,000.
// Equal sets have equal bytes. Sets only grow, by Merge, and the order of merges does not matter.
type Set string

const (
	// Untagged is the set of a copy of which nobody can say who wants it. It is permanent, as is every set that it is merged into.
	Untagged Set = ""
	// Nothing adds nothing in a merge. It stands for a copy that is not there.
	Nothing Set = "\x00"

	// MaxTags is the most that a set lists. With more it keeps the lowest, and is permanent.
	MaxTags = 8
)

// The first byte of a set, and the bits of the first byte of each tag. The rest of that byte is its title's length.
const (
	permanentFlag = 1
	othersCourse  = 1 << 7
)

// Of returns the set of one tag.
func Of(payer ring.ID, claim Claim) Set {
	if claim.IsRaw() {
		claim = Claim{}
	}
	if claim.Stamp == 0 {
		claim.Stamp = ForEver
	}
	return encode([]Tag{{payer, claim}}, false)
}

// IsPermanent reports whether the copy is kept whatever becomes of the tags that the set lists.
func (s Set) IsPermanent() bool { return s == Untagged || s[0] == permanentFlag }

// IsLasting reports whether no course's retirement can end the copy.
func (s Set) IsLasting() bool { return s.IsPermanent() || slices.ContainsFunc(s.Tags(), Tag.IsRaw) }

// Tags lists them by payer, and then by course.
func (s Set) Tags() []Tag { return s.AppendTags(nil) }

// AppendTags is Tags into a given slice.
func (s Set) AppendTags(tags []Tag) []Tag {
	for r := wire.NewReader([]byte(s[min(1, len(s)):])); r.More(); {
		head := r.U8()
		t := Tag{Payer: ring.ID(r.U64()), Claim: Claim{Stamp: ForEver}}
		if length := int(head &^ othersCourse); length > 0 {
			if t.Owner = t.Payer; head&othersCourse != 0 {
				t.Owner = ring.ID(r.U64())
			}
			t.Title, t.Stamp = string(r.Raw(length)), Stamp(r.Uvarint())
		}
		tags = append(tags, t)
	}
	return tags
}

func encode(tags []Tag, permanent bool) Set {
	if permanent && len(tags) == 0 {
		return Untagged
	}
	w := make(wire.Writer, 0, 64)
	w.Flags(permanent)
	for _, t := range tags {
		head, isOthers := uint8(len(t.Title)), !t.IsRaw() && t.Owner != t.Payer
		if isOthers {
			head |= othersCourse
		}
		w.U8(head)
		if w.U64(uint64(t.Payer)); isOthers {
			w.U64(uint64(t.Owner))
		}
		if !t.IsRaw() {
			w.Raw([]byte(t.Title))
			w.Uvarint(uint64(t.Stamp))
		}
	}
	return Set(w)
}

// Merge returns the tags of both sets, each with the higher of its stamps.
func (s Set) Merge(other Set) Set {
	switch {
	case s == other || other == Nothing:
		return s
	case s == Nothing:
		return other
	}
	return normal(other.AppendTags(s.Tags()), s.IsPermanent() || other.IsPermanent())
}

func normal(tags []Tag, permanent bool) Set {
	slices.SortFunc(tags, func(a, b Tag) int {
		if order := a.compare(b); order != 0 {
			return order
		}
		return int(int64(b.Stamp) - int64(a.Stamp))
	})
	tags = slices.CompactFunc(tags, func(a, b Tag) bool { return a.compare(b) == 0 })
	return encode(tags[:min(len(tags), MaxTags)], permanent || len(tags) > MaxTags)
}

// Covers reports whether a copy with this set is kept for as long as one with the other.
func (s Set) Covers(other Set) bool { return s.IsPermanent() || s.Merge(other) == s }

// Hash is the set's part in the digest that two holders compare. That of every permanent set is zero: they need not agree
// on who else wants such a copy, and zero is what a program without tags counts.
func (s Set) Hash() uint64 {
	if s.IsPermanent() {
		return 0
	}
	sum := sha256.Sum256([]byte(s))
	return binary.BigEndian.Uint64(sum[:])
}

func (s Set) String() string {
	if s.IsPermanent() {
		return fmt.Sprint("permanent ", s.Tags())
	}
	return fmt.Sprint(s.Tags())
}

func (t Tag) String() string { return fmt.Sprintf("%v for %v", t.Payer, t.Claim) }

// parse takes bytes from outside. Those that are not exactly some set's are Untagged.
func parse(text []byte) Set {
	s := Set(text)
	tags := s.Tags()
	isBad := func(t Tag) bool { return t.Stamp == 0 || !t.IsRaw() && !IsTitle(t.Title) }
	if slices.ContainsFunc(tags, isBad) || normal(tags, s.IsPermanent()) != s {
		return Untagged
	}
	return s
}

// Sets has one set for each key of a message or of a journal's record. It is an optional last field,
// so every copy of which a program without tags speaks is Untagged.
type Sets []Set

// maxSetsSize leaves half of a message to its keys. FullSets sets of any size fit it.
const maxSetsSize, FullSets = 48 << 10, 64

// At is the set at one place.
func (m Sets) At(i int) Set {
	if i < len(m) {
		return m[i]
	}
	return Untagged
}

// Write names a set that has come before by its place. One that is too long for its share of the room goes as Untagged.
func (m Sets) Write(w *wire.Writer) {
	if !slices.ContainsFunc(m, func(s Set) bool { return s != Untagged }) {
		return
	}
	w.Uvarint(uint64(len(m)))
	for i, s := range m {
		if earlier := slices.Index(m[:i], s); earlier >= 0 {
			w.Uvarint(uint64(earlier)<<1 | 1)
		} else if len(s) <= maxSetsSize/len(m) {
			w.Uvarint(uint64(len(s)) << 1)
			w.Raw([]byte(s))
		} else {
			w.Uvarint(0)
		}
	}
}

func (m *Sets) Read(r *wire.Reader) {
	const mostKeys = 256
	if *m = nil; !r.More() {
		return
	}
	for range r.Count(mostKeys) {
		if head := r.Uvarint(); head&1 == 1 {
			*m = append(*m, m.At(int(min(head>>1, mostKeys))))
		} else {
			*m = append(*m, parse(r.Raw(int(min(head>>1, maxSetsSize)))))
		}
	}
}
