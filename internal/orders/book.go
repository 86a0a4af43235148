package orders

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"driftwood/internal/member"
)

// MaxOrders is twice the size of the consortium, in about 20 MB. Only the authority can fill it.
const MaxOrders = 1 << 17

// book is a set of orders, oldest first. New orders nearly always go at the end, so two books differ
// only after a long common start, and a few digests find where that ends.
type book struct {
	orders  []member.Order
	digests []uint32 // digests[i] sums up orders[:i+1]
}

func compare(a, b member.Order) int {
	return cmp.Or(cmp.Compare(a.Issued, b.Issued), bytes.Compare(a.Signature[:], b.Signature[:]))
}

func (b *book) has(o member.Order) bool {
	i, found := slices.BinarySearchFunc(b.orders, o, compare)
	return found && b.orders[i] == o
}

// add takes a genuine order, and reports whether it is new.
func (b *book) add(o member.Order) bool {
	i, found := slices.BinarySearchFunc(b.orders, o, compare)
	if found || len(b.orders) == MaxOrders {
		return false
	}
	b.orders, b.digests = slices.Insert(b.orders, i, o), b.digests[:i]
	for _, later := range b.orders[i:] {
		// A signature is as good as a hash here, since only the authority can make one.
		b.digests = append(b.digests, b.digest(len(b.digests))+binary.BigEndian.Uint32(later.Signature[:]))
	}
	return true
}

func (b *book) digest(length int) uint32 {
	if length == 0 {
		return 0
	}
	return b.digests[length-1]
}

func (b *book) startsWith(length int, digest uint32) bool {
	return length <= len(b.orders) && b.digest(length) == digest
}

// A ladder describes a book by its length, and by the digests of all of it, of all but the last
// order, all but the last 3, the last 7, and so on.
type ladder struct {
	length int
	rungs  []uint32
}

func rungLength(length, rung int) int { return length - (1<<rung - 1) }

func (b *book) ladder() ladder {
	l := ladder{length: len(b.orders)}
	for rung := 0; rungLength(l.length, rung) > 0; rung++ {
		l.rungs = append(l.rungs, b.digest(rungLength(l.length, rung)))
	}
	return l
}

// shared is the length of a start that both books are known to have. What follows it in the other
// book is at most twice what really differs.
func (b *book) shared(theirs ladder) int {
	for rung, digest := range theirs.rungs {
		if n := rungLength(theirs.length, rung); n > 0 && b.startsWith(n, digest) {
			return n
		}
	}
	return 0
}
