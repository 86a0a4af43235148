package tag

import (
	"math/bits"

	"driftwood/internal/ring"
)

// A Share is a part of a store, in 2^-48ths. A quota is the same share of every store, so no keeper has to ask another.
type Share uint64

const (
	// Whole is the share of a member that has no quota.
	Whole Share = 1 << 48
	// usualShare is that of a member that may not store, until the operator sets another.
	usualShare = Whole / 10
)

// ShareOf is the share that so many bytes are of some room, rounded up.
func ShareOf(bytes, room int64) Share {
	if bytes >= room {
		return Whole
	}
	high, low := bits.Mul64(uint64(bytes), uint64(Whole))
	share, rest := bits.Div64(high, low, uint64(room))
	return Share(share + min(rest, 1))
}

// Of is that share of some room.
func (s Share) Of(room int64) int64 {
	high, low := bits.Mul64(uint64(min(s, Whole)), uint64(max(room, 0)))
	bytes, _ := bits.Div64(high, low, uint64(Whole))
	return int64(bytes)
}

// A Quota is the operator's order on how much a member may have stored.
type Quota struct {
	Member ring.ID // zero for all those that have none of their own
	Number uint32  // the highest counts, whatever the clocks say
	Share  Share
	Bytes  int64 // that the share came to when it was set
}

// Quotas are those in force. The zero value has none.
type Quotas struct {
	Last     uint32 // the highest number of any
	byMember map[ring.ID]Quota
}

// Take notes an order. Of two with one number the larger counts, so their sequence does not matter.
func (q *Quotas) Take(order Quota) {
	if q.Last = max(q.Last, order.Number); q.byMember == nil {
		q.byMember = map[ring.ID]Quota{}
	}
	if old, has := q.byMember[order.Member]; !has || order.Number > old.Number || order.Number == old.Number && order.Share > old.Share {
		q.byMember[order.Member] = order
	}
}

// Of returns the quota that binds a member. Its Number is zero if the operator has set none.
func (q *Quotas) Of(member ring.ID, mayStore bool) Quota {
	for _, id := range []ring.ID{member, 0} {
		if quota, has := q.byMember[id]; has {
			return quota
		}
	}
	if mayStore {
		return Quota{Share: Whole}
	}
	return Quota{Share: usualShare}
}

// Admits reports whether a store of some size takes one more blob of a member that already has so much of that kind there.
// Notes have room of their own, so that a member at its quota can still withdraw a course.
func (q Quota) Admits(size, charged int64, isNote bool) bool {
	const leastForNotes = 1 << 20
	room := q.Share.Of(size)
	if isNote {
		room = max(room/10, leastForNotes)
	}
	return q.Share >= Whole || charged < room
}
