package directory

import (
	"cmp"
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// maxCharted is more keepers than the consortium has, in under a megabyte.
const maxCharted = 8192

// An atlas is the keepers that lookups have brought, in order of id. Lists that meet or overlap join into one,
// and the latest has the last word on its arc.
type atlas []charted

type charted struct {
	peer.Info
	from    ring.ID // it is the first keeper at or after every position from here to itself
	asked   ring.ID // the lookup at that time spoke only for the positions from here on
	at      peer.Time
	hearsay bool // on the word of a member that may only read
}

func (c *charted) covers(position ring.ID) bool {
	return ring.Arc{First: c.from, Last: c.ID}.Contains(position)
}

// checkedSince reports whether a lookup since some time has found it to be a position's first keeper.
func (c *charted) checkedSince(since peer.Time, position ring.ID) bool {
	return c.at > since && ring.Arc{First: c.asked, Last: c.ID}.Contains(position)
}

func (a atlas) search(position ring.ID) int {
	i, _ := slices.BinarySearchFunc(a, position, func(c charted, id ring.ID) int { return cmp.Compare(c.ID, id) })
	return i
}

// chart takes the keepers that run clockwise from a position.
func (a *atlas) chart(now peer.Time, position ring.ID, list []peer.Info, hearsay bool) {
	arc, from := ring.Arc{First: position, Last: list[len(list)-1].ID}, position
	if len(*a) > 0 {
		if first := (*a)[a.search(position)%len(*a)]; first.covers(position) && !arc.Contains(first.from) {
			from = first.from
		}
		if next := &(*a)[a.search(arc.Last+1)%len(*a)]; next.covers(arc.Last) {
			next.from = arc.Last + 1
		}
	}
	*a = slices.DeleteFunc(*a, func(c charted) bool { return arc.Contains(c.ID) })
	for len(*a)+len(list) > maxCharted {
		oldest := slices.MinFunc(*a, func(a, b charted) int { return cmp.Compare(a.at, b.at) }).at
		*a = slices.DeleteFunc(*a, func(c charted) bool { return c.at <= oldest+(now-oldest)/8 })
	}
	for _, keeper := range list {
		*a = slices.Insert(*a, a.search(keeper.ID), charted{keeper, from, position, now, hearsay})
		from, position = keeper.ID+1, keeper.ID+1
	}
}

// from lists up to a window of keepers from a position, as far as there is no gap and each is good.
func (a atlas) from(position ring.ID, good func(*charted, ring.ID) bool) (list []peer.Info) {
	for first := a.search(position); len(list) < min(len(a), peer.WindowSize); {
		next := &a[(first+len(list))%len(a)]
		if !next.covers(position) || !good(next, position) {
			break
		}
		if list == nil {
			list = make([]peer.Info, 0, peer.WindowSize)
		}
		list, position = append(list, next.Info), next.ID+1
	}
	return list
}
