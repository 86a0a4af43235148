package orders

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/ring"
)

// MaxOrders is the most of one kind. Only the authority can fill the book.
const MaxOrders = member.MaxOfKind

// A place is where an order stands in every book: its section, its date, and the start of its signature.
// Higher places travel first. So takedowns, which come by the thousand, hold up no other kind, and the old never hold up the new.
type place [1 + 8 + 8]byte

// A mark is the end of a place, which is enough to tell the takedowns of one tag apart.
type mark [8]byte

func (p place) mark() mark { return mark(p[9:]) }

// The takedowns lie between bottom and middle, and all other orders between middle and top.
var bottom, middle, top = place{0}, place{1}, place{2}

func placeOf(o member.Order) (p place) {
	if !o.IsTakedown() {
		p = middle
	}
	binary.BigEndian.PutUint64(p[1:], uint64(o.Issued))
	copy(p[9:], o.Signature[:])
	return p
}

func (p place) compare(q place) int { return bytes.Compare(p[:], q[:]) }

// A span is the places between two others, which are not part of it.
type span struct{ low, high place }

func (s span) ofTakedowns() bool { return s.high.compare(middle) <= 0 }

// A digest is a hash, and no sum: a member that picks which orders to pass on could make two sums agree.
type digest [16]byte

// A tag is the start of a key. It is too short to tell anybody the key.
type tag [2]byte

func tagOf(key blob.Key) tag { return tag(key[:]) }

// book is a set of orders, lowest place first.
type book struct {
	orders []member.Order
	tagged map[tag][]place // the takedowns
	extra  int             // their keys beyond the first of each
	whole  ladder          // nil until it is needed

	about  map[ring.ID][]place      // the orders about members
	named  int                      // their members beyond the first of each
	counts map[member.OrderKind]int // of orders
	lapsed member.Expiry            // what the latest Lapse names
}

func (b *book) find(p place) (int, bool) {
	return slices.BinarySearchFunc(b.orders, p, func(o member.Order, p place) int { return placeOf(o).compare(p) })
}

func (b *book) at(p place) member.Order {
	i, _ := b.find(p)
	return b.orders[i]
}

// has also holds for an order whose place a Lapse has taken.
func (b *book) has(o member.Order) bool {
	if o.IsEndedBy(b.lapsed) {
		return true
	}
	i, found := b.find(placeOf(o))
	if found {
		o.Founder = b.orders[i].Founder // which is no part of the order
	}
	return found && b.orders[i] == o
}

// add takes a genuine order, and reports whether it is new.
func (b *book) add(o member.Order) bool {
	i, found := b.find(placeOf(o))
	if found || o.IsEndedBy(b.lapsed) || b.counts[o.Kind] == MaxOrders {
		return false
	}
	if b.counts == nil {
		b.counts, b.tagged, b.about = map[member.OrderKind]int{}, map[tag][]place{}, map[ring.ID][]place{}
	}
	b.orders, b.whole = slices.Insert(b.orders, i, o), nil
	b.counts[o.Kind]++
	for i, id := range o.About() {
		b.about[id], b.named = append(b.about[id], placeOf(o)), b.named+min(i, 1)
	}
	if o.Kind == member.Lapse && o.Ends() > b.lapsed {
		all := b.orders
		*b = book{lapsed: o.Ends()}
		for _, order := range all {
			b.add(order)
		}
	} else if o.IsTakedown() {
		for _, key := range o.Keys() {
			if places := b.tagged[tagOf(key)]; len(places) == 0 || places[len(places)-1] != placeOf(o) {
				b.tagged[tagOf(key)] = append(places, placeOf(o))
			}
		}
		b.extra += len(o.Keys()) - 1
	}
	return true
}

func (b *book) placesAbout(members []ring.ID) (places []place) {
	for _, id := range members {
		places = append(places, b.about[id]...)
	}
	slices.SortFunc(places, place.compare)
	return slices.Compact(places)
}

// others returns a page of the orders at some places, but for those that the asker has, and whether there are more.
func (b *book) others(places []place, has []mark) (orders []member.Order, more bool) {
	var found []member.Order
	for _, p := range places {
		if len(found) <= maxPageOrders && !slices.Contains(has, p.mark()) {
			found = append(found, b.at(p))
		}
	}
	orders = highest(found, maxPageOrders)
	return orders, len(orders) < len(found)
}

// isCrowded reports whether the orders about members are a backlog for a node that lacks them.
func (b *book) isCrowded() bool { return len(b.about) > recent }

func (b *book) in(s span) []member.Order {
	first, found := b.find(s.low)
	if found {
		first++
	}
	end, _ := b.find(s.high)
	return b.orders[first:max(first, end)]
}

// takedowns counts their keys.
func (b *book) takedowns() int { return len(b.in(span{bottom, middle})) + b.extra }

// isOld reports whether a span lies below the recent orders, in a section that has them by the thousand.
func (b *book) isOld(s span) bool {
	if !s.ofTakedowns() {
		return b.isCrowded() && len(b.in(span{s.high, top})) >= recent-1
	}
	return len(b.in(span{s.high, middle})) >= recent-1
}

// A rung sums up the orders in a span.
type rung struct {
	span
	count  int
	digest digest // zero if there are none
}

// A ladder is rungs that follow each other downwards. Between two of them stands one order of its book, or the middle.
type ladder []rung

// maxRungs narrows the largest book down to one place in six steps.
const maxRungs = 8

// recent is how many of the newest takedowns never wait for older ones.
const recent = 16

// summed returns a span's rung, if that takes no hashing.
func (b *book) summed(s span) (rung, bool) {
	for _, r := range b.ladder() {
		if r.span == s {
			return r, true
		}
	}
	return rung{}, false
}

func (b *book) rung(s span) rung {
	orders := b.in(s)
	r := rung{span: s, count: len(orders)}
	if r.count > 0 {
		hash := sha256.New()
		for i := range orders { // Only the authority can make a signature, so its start stands for the order.
			hash.Write(orders[i].Signature[:len(r.digest)])
		}
		r.digest = digest(hash.Sum(nil))
	}
	return r
}

// ladder describes the whole book. Each section is cut at its newest order, since news is nearly always newer.
// The recent orders of a long section have a rung of their own, so that a hole among them shows while older ones are still missing.
func (b *book) ladder() ladder {
	if b.whole == nil {
		for _, s := range []span{{middle, top}, {bottom, middle}} {
			if orders := b.in(s); len(orders) > 0 {
				newest := placeOf(orders[len(orders)-1])
				b.whole, s.high = append(b.whole, rung{span: span{newest, s.high}}), newest
				if (s.ofTakedowns() || b.isCrowded()) && len(orders) > 2*recent {
					cut := placeOf(orders[len(orders)-recent])
					b.whole, s.high = append(b.whole, b.rung(span{cut, s.high})), cut
				}
			}
			b.whole = append(b.whole, b.rung(s))
		}
	}
	return b.whole
}

// page returns the highest orders of a ladder's first rung, and whether there are more.
// If not, it adds those of the other empty rungs that fit whole.
func (b *book) page(l ladder, most int) (orders []member.Order, more bool) {
	all := b.in(l[0].span)
	if orders = highest(all, most); len(orders) < len(all) {
		return orders, true
	}
	for _, r := range l[1:] {
		if next := b.in(r.span); r.count == 0 && len(orders)+len(next) <= most {
			if both := slices.Concat(next, orders); len(highest(both, most)) == len(both) {
				orders = both
			}
		}
	}
	return orders, false
}

// gapsBelow is the empty spans between the next takedowns down from a place, which must be an order's.
func (b *book) gapsBelow(high place) (l ladder) {
	below := b.in(span{bottom, high})
	for i := len(below) - 1; i >= -1 && len(l) < maxRungs && high != bottom; i-- {
		low := bottom
		if i >= 0 {
			low = placeOf(below[i])
		}
		l, high = append(l, rung{span: span{low, high}}), low
	}
	return l
}

// split describes a span by even parts. Those of a few orders are the empty spans between them.
func (b *book) split(s span) (l ladder) {
	orders := b.in(s)
	parts := min(maxRungs, len(orders)+1)
	for i := parts - 1; i > 0; i-- {
		cut := placeOf(orders[i*(len(orders)+1)/parts-1])
		l, s.high = append(l, b.rung(span{cut, s.high})), cut
	}
	return append(l, b.rung(s))
}
