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
// that have wards whether they have lost anything, and offers each the wards that are short until it refuses one.
type watch struct {
	wards    map[blob.Key]*ward
	roundAt  peer.Time
	rounds   int
	visiting map[ring.ID]bool
}

// watchGap keeps a round of 52 keepers that all refuse within the allowance for asking in vain.
const watchGap = time.Minute

func (k *Keeper) watchWards(now peer.Time) {
	if now < k.roundAt || len(k.wards) == 0 {
		return
	}
	k.roundAt = now + watchGap
	k.missKeepers(now) // the farthest leave the view without changing a window
	wards := k.sortedWards()
	short := slices.DeleteFunc(slices.Clone(wards), func(w *ward) bool { return !w.short() })
	if k.rounds++; len(short) > 0 { // each round starts with another, since a refusal may be of the one blob
		first := k.rounds % len(short)
		short = slices.Concat(short[first:], short[:first])
	}
	for _, keeper := range k.Host.Keepers() {
		if keeper.ID == k.Self || k.visiting[keeper.ID] {
			continue
		}
		k.visiting[keeper.ID] = true
		k.checkOn(now, keeper.Contact, wards, func(now peer.Time) {
			k.offerUntilRefused(now, keeper, short, func() { delete(k.visiting, keeper.ID) })
		})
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
func (k *Keeper) checkOn(now peer.Time, keeper peer.Contact, wards []*ward, done func(peer.Time)) {
	if !slices.ContainsFunc(wards, func(w *ward) bool { return w.copyOn(keeper.ID) != nil }) {
		done(now)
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
func (k *Keeper) confirm(asked peer.Time, keeper peer.Contact, wards []*ward, done func(peer.Time)) {
	if len(wards) == 0 {
		done(asked)
		return
	}
	keys := make([]blob.Key, min(len(wards), k.Pace.Census))
	for i := range keys {
		keys[i] = wards[i].key
	}
	k.Host.AskForStock(asked, keeper, keys, func(now peer.Time, stock Stock) {
		if k.stats.VainBytes += int64(stock.Bytes); !stock.Heard {
			done(now)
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

func (k *Keeper) offerUntilRefused(now peer.Time, keeper peer.Info, wards []*ward, done func()) {
	i := slices.IndexFunc(wards, func(w *ward) bool {
		current := k.wards[w.key] == w && !k.underway[w.key]
		return current && w.short() && !w.offering && k.mayTake(keeper, w) && k.lacks(w.key)
	})
	if i < 0 {
		done()
		return
	}
	k.offer(now, wards[i], keeper.Contact, func(now peer.Time, taken bool) {
		if taken {
			k.offerUntilRefused(now, keeper, wards[i+1:], done)
			return
		}
		k.askedInVain(now, refusalCost)
		done()
	})
}
