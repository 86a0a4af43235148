package repair

import (
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
)

// watch keeps the wards at four copies. Counting them all again would cost a census each, and the sweep's
// allowance would stretch that over many minutes. So it goes round the keepers, which are few: it asks those
// that have wards whether they have lost anything, and offers the short wards to each until it refuses one.
type watch struct {
	wards    map[blob.Key]*ward
	roundAt  peer.Time
	checking map[ring.ID]bool
	placing  bool // a round's offers are still under way
	rounds   int
}

// watchGap keeps the rounds to some 350 B/s if all 52 keepers have wards and refuse more.
const watchGap = time.Minute

func (k *Keeper) watchWards(now peer.Time) {
	if now < k.roundAt || len(k.wards) == 0 {
		return
	}
	k.roundAt = now + watchGap
	k.missKeepers(now) // the farthest leave the view without changing a window
	wards := k.sortedWards()
	for _, keeper := range k.Host.Keepers() {
		if !k.checking[keeper.ID] {
			k.checking[keeper.ID] = true
			k.checkOn(now, keeper.Contact, wards, func() { delete(k.checking, keeper.ID) })
		}
	}
	short := slices.DeleteFunc(slices.Clone(wards), func(w *ward) bool { return !w.short() })
	if len(short) > 0 && !k.placing {
		k.rounds++
		first := k.rounds % len(short) // another each time, since a refusal may be of the one blob
		k.placing = true
		k.place(now, slices.Concat(short[first:], short[:first]), slices.Clone(k.Host.Keepers()))
	}
}

// sortedWards has an order so that a simulation replays.
func (k *Keeper) sortedWards() []*ward {
	return slices.SortedFunc(maps.Values(k.wards), func(a, b *ward) int { return a.key.Compare(b.key) })
}

// missKeepers strikes off the copies on keepers that have left the view.
func (k *Keeper) missKeepers(now peer.Time) {
	departed := absentFrom(k.Host.Keepers())
	for _, w := range k.sortedWards() {
		if k.lacks(w.key) {
			k.strikeOff(now, w, departed)
		} else { // unwatched from now on, so it starts afresh if the duty comes back
			delete(k.wards, w.key)
			k.thwarted.Remove(w.key)
		}
	}
}

// strikeOff has a ward that loses a copy counted again, as news. Four may seem to be left, but one of those may
// have been deleted as surplus.
func (k *Keeper) strikeOff(now peer.Time, w *ward, gone func(sighting) bool) {
	if w.forget(gone) {
		k.thwarted.Remove(w.key)
		k.Want(now, w.key)
	}
}

// checkOn asks a keeper about the copies that were last seen on it before it last lost one, or restarted.
func (k *Keeper) checkOn(now peer.Time, keeper peer.Contact, wards []*ward, done func()) {
	if !slices.ContainsFunc(wards, func(w *ward) bool { return w.copyOn(keeper.ID) != nil }) {
		done()
		return
	}
	k.Host.AskForStock(now, keeper, nil, func(now peer.Time, stock Stock) {
		k.stats.VainBytes += int64(stock.Bytes)
		k.confirm(now, keeper, slices.DeleteFunc(slices.Clone(wards), func(w *ward) bool {
			c := w.copyOn(keeper.ID)
			return !stock.Heard || c == nil || c.at > stock.LostAt
		}), done)
	})
}

// confirm asks a keeper which of the wards it still has. If it falls silent, the next round goes on from there.
func (k *Keeper) confirm(asked peer.Time, keeper peer.Contact, wards []*ward, done func()) {
	if len(wards) == 0 {
		done()
		return
	}
	keys := make([]blob.Key, min(len(wards), k.Pace.Census))
	for i := range keys {
		keys[i] = wards[i].key
	}
	k.Host.AskForStock(asked, keeper, keys, func(now peer.Time, stock Stock) {
		if k.stats.VainBytes += int64(stock.Bytes); !stock.Heard {
			done()
			return
		}
		for i, w := range wards[:len(keys)] {
			if c := w.copyOn(keeper.ID); c != nil && stock.Held[i] {
				c.at = asked
			} else {
				k.strikeOff(now, w, func(c sighting) bool { return c.ID == keeper.ID })
			}
		}
		k.confirm(now, keeper, wards[len(keys):], done)
	})
}

// place offers the wards, one at a time, to the keepers that have refused none in this round.
func (k *Keeper) place(now peer.Time, wards []*ward, willing []peer.Info) {
	for ; len(wards) > 0; wards = wards[1:] {
		w := wards[0]
		if k.wards[w.key] != w || k.underway[w.key] || w.offering || !w.short() || !k.lacks(w.key) {
			continue
		}
		line := k.candidates(w, willing)
		if len(line) == 0 {
			continue
		}
		k.offer(now, w, line[0].Contact, func(now peer.Time, taken bool) {
			if !taken {
				k.askedInVain(now, refusalCost, false)
				willing = slices.DeleteFunc(willing, func(other peer.Info) bool { return other.ID == line[0].ID })
			}
			k.place(now, wards, willing)
		})
		return
	}
	k.placing = false
}
