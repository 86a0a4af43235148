package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
)

// refill fetches every blob whose name this node knows, whose holder it is, and which it lacks.
type refill struct {
	fresh    []blob.Key // wanted since the last census; they go before the sweep's
	counting bool
	queue    []tally           // fewest copies first
	underway map[blob.Key]bool // in a census, in the queue or being fetched
	fetching int
	restAt   peer.Time // the store had no room; nothing is fetched until then
	cramped  bool
	roomThen int64 // if cramped, the bytes that were free when it last had no room
}

const maxFresh = 1024 // the sweep finds the rest

// Want is to be told of each new name, and of each copy that is lost.
func (k *Keeper) Want(now peer.Time, key blob.Key) {
	switch {
	case !k.lacks(key):
	case len(k.fresh) < maxFresh:
		k.fresh = append(k.fresh, key)
	default:
		k.sweepSoon(now)
	}
}

func (k *Keeper) fetchMissing(now peer.Time) {
	k.noticeRoom(now)
	for k.fetching < k.Pace.Fetches && (k.fetching == 0 || !k.yielding) && len(k.queue) > 0 && now >= k.restAt {
		next := k.queue[0]
		k.queue = k.queue[1:]
		k.fetch(now, next)
	}
	if k.counting || len(k.queue) >= k.Pace.Lookahead {
		return
	}
	keys := k.takeFresh()
	if len(keys) == 0 {
		keys = k.sweepOn(now)
	}
	if len(keys) > 0 {
		k.takeCensus(now, keys)
	}
}

// noticeRoom tries every blob afresh once a store that was full has gained much room. The debt that they
// ran up for want of it is forgiven, or one more failure would have them wait that out.
func (k *Keeper) noticeRoom(now peer.Time) {
	if !k.cramped {
		return
	}
	if used, limit := k.Host.Space(); float64(limit-used-k.roomThen) > (1-placement.CrowdedAbove)*float64(limit) {
		k.cramped, k.thwarted = false, names.Set{}
		k.Pace.Retries.ForgiveBeyond(0)
		k.sweepSoon(now)
	}
}

// takeFresh returns newly wanted keys of one stretch.
func (k *Keeper) takeFresh() (keys []blob.Key) {
	var of *placement.Stretch
	k.fresh = slices.DeleteFunc(k.fresh, func(key blob.Key) bool {
		if k.underway[key] || !k.lacks(key) {
			return true
		}
		if of == nil {
			of = k.stretches.At(placement.SliceOf(key))
		}
		if len(keys) == k.Pace.Census || !of.Contains(placement.SliceOf(key)) {
			return false
		}
		keys, k.underway[key] = append(keys, key), true
		return true
	})
	return keys
}

// takeCensus queues those of the keys, all of one stretch, that can be had.
func (k *Keeper) takeCensus(now peer.Time, keys []blob.Key) {
	k.counting = true
	countedAt := now
	window := k.stretches.At(placement.SliceOf(keys[0])).Window
	k.Host.Census(now, keys, window, func(now peer.Time, holders [][]peer.Contact, bytes int) {
		k.counting = false
		for i, key := range keys {
			if len(holders[i]) > 0 {
				k.queue = append(k.queue, tallyOf(key, holders[i], countedAt, k.Host.Keepers()))
				continue
			}
			k.askedInVain(now, bytes/len(keys), k.thwarted.Has(key))
			delete(k.wards, key) // there is nothing to offer
			k.thwarted.Add(key)
			delete(k.underway, key)
			k.sweepAgain(now)
		}
		slices.SortStableFunc(k.queue, func(a, b tally) int { return a.sourceCount() - b.sourceCount() })
		k.Host.Soon(now, k.fetchMissing)
	})
}

func (k *Keeper) fetch(now peer.Time, t tally) {
	if !k.lacks(t.key) {
		delete(k.underway, t.key)
		return
	}
	k.fetching++
	t.forget(absentFrom(k.Host.Keepers())) // it may have waited for minutes, and calls to the dead look like strain
	k.Host.Fetch(now, t.key, t.sources(), func(now peer.Time, outcome Outcome, size int64) {
		k.fetching--
		delete(k.underway, t.key)
		if outcome == NoRoom {
			k.restAt, k.pressed = now+k.Pace.Rest, true
			used, limit := k.Host.Space()
			k.cramped, k.roomThen = true, limit-used
			retried := !k.thwarted.Add(t.key)
			k.findStandIns(now, &ward{tally: t, size: size, retried: retried})
		}
		if outcome == Stored {
			k.thwarted.Remove(t.key)
			k.stats.Missing = max(0, k.stats.Missing-1)
		} else {
			k.sweepAgain(now)
		}
		k.Host.Soon(now, k.fetchMissing)
	})
}

// askedInVain charges the allowance. What did not have to wait for it puts it only so far in debt, or a minute
// of turmoil would hold every retry up for ten.
func (k *Keeper) askedInVain(now peer.Time, bytes int, retried bool) {
	if retried || k.Pace.Retries.Wait(now) < lastRetry/2 {
		k.Pace.Retries.Spend(now, bytes)
	}
	k.stats.VainBytes += int64(bytes)
}
