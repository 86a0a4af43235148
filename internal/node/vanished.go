package node

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/blobs"
	"driftwood/internal/storage/env"
	"driftwood/internal/storage/outage"
)

// accounting finds out which blobs can do without the files that have gone from the store.
// A volume that is not mounted looks just like an emptied one, and would leave with the machine. It is only touched inside loop.enter.
type accounting struct {
	keys   []blob.Key // yet to be asked after, in this pass
	asking int
	nextAt peer.Time
	gap    time.Duration

	// unaware says that the folder began empty, and that the keepers have yet to tell what the node held before.
	unaware bool
	isNew   bool // it seems to have had no folder before, so it takes a record that names it to show otherwise
	reading bool // they have told it, and those blobs are being looked for
	// wantedUntil is how long somebody may be waiting to wipe the machine.
	wantedUntil peer.Time
}

const (
	// While somebody waits, a few blobs are asked after at once, as a client would. Those that are left are asked after ever more rarely.
	accountingWidth, longestAccountingGap = 4, time.Minute
	// Otherwise it is upkeep, and one blob is asked after in every leisurelyGap.
	leisurelyGap = 30 * time.Second
	// wipePatience is how long a question of `ok-to-stop` waits for the accounting, which it looks at in every wipePoll.
	wipePatience, wipePoll = 3 * time.Second, 100 * time.Millisecond
)

// mayHoldMore is health.Service.MayHoldMore.
func (n *Node) mayHoldMore() bool {
	return n.folder.lost() != nil || n.folder.isHidden() || !n.folder.store.Empty() || n.accounting.unaware && n.core.Storage.Role.Draining
}

func (n *Node) accountForVanished(now peer.Time) {
	a := &n.accounting
	switch wipes := n.core.Storage.Role.Draining || now < a.wantedUntil; {
	case a.asking > 0:
	case wipes && a.unaware:
		n.askWhatItHeld(now)
	case wipes || n.folder.store.Stranded() > 0:
		if now >= a.nextAt {
			n.askAfterAll(now)
		}
	case (now-n.started)%leisurelyGap >= leisurelyGap-chorePeriod && !n.folder.store.IsUnmounted():
		keys := n.folder.store.Vanished() // in no order, so a lost blob holds up no other
		a.keys = keys[:min(1, len(keys))]
		n.askAfterNext(now)
	}
}

// askWhatItHeld takes those blobs for vanished that the node may have held before, and that no other machine can read.
func (n *Node) askWhatItHeld(now peer.Time) {
	a := &n.accounting
	a.asking++
	var keys []blob.Key
	n.core.Storage.Health.Owed(now, a.isNew, func(key blob.Key) { keys = append(keys, key) }, func(now peer.Time, complete bool) {
		if !complete {
			keys = nil
		}
		one := rpc.Countdown(now, accountingWidth, func(peer.Time) { a.asking, a.unaware, a.reading = a.asking-1, !complete, false })
		var next func(peer.Time)
		next = func(now peer.Time) {
			if len(keys) == 0 {
				one(now)
				return
			}
			key := keys[0]
			keys, a.reading = keys[1:], true
			n.core.Storage.Blobs.Where(now, key, func(now peer.Time, _ []blobs.Holder, err error) {
				if err != nil && !env.NeedsNoCopy(err) {
					n.folder.store.SetVanished(key, true)
				}
				next(now)
			})
		}
		for range accountingWidth {
			next(now)
		}
	})
}

func (n *Node) askAfterAll(now peer.Time) {
	a := &n.accounting
	if a.keys = n.folder.store.Vanished(); len(a.keys) > 0 {
		a.gap = min(a.gap+chorePeriod, longestAccountingGap)
	}
	for range accountingWidth {
		n.askAfterNext(now)
	}
}

func (n *Node) askAfterNext(now peer.Time) {
	a := &n.accounting
	if len(a.keys) == 0 {
		return
	}
	key := a.keys[0]
	a.keys, a.asking = a.keys[1:], a.asking+1
	n.core.Storage.Secured(now, key, func(now peer.Time, secured bool) {
		if a.asking--; secured {
			n.folder.store.SetVanished(key, false)
			n.core.Storage.Inventory.Forget(key)
		}
		a.nextAt = now + a.gap
		n.askAfterNext(now)
	})
}

// judgeFiles is outage.Service.JudgeFiles. Files that were put back by hand are otherwise found only at the next audit.
func (n *Node) judgeFiles(asked peer.Time, done func(peer.Time, outage.Obstacle)) {
	n.accounting.wantedUntil = asked + longestAccountingGap
	readable := !n.core.Storage.Role.Unreadable // a dead disk cannot be listed, and nobody can have put files there
	go func() {
		hasStrays := n.folder.isHidden() || readable && n.folder.fs.Do(n.folder.store.CheckIndexed) != nil
		for over := false; !over && n.stopping.Err() == nil; time.Sleep(wipePoll) {
			n.loop.enter(func(now peer.Time) {
				n.accountForVanished(now)
				obstacle := n.obstacleInFiles(hasStrays)
				// A file that an audit has just found is in neither the strays nor the inventory until that audit ends.
				auditing := readable && n.shelf.IsAuditing()
				if auditing && obstacle == outage.NoObstacle {
					obstacle = outage.Unsettled
				}
				if over = obstacle == outage.NoObstacle || n.accounting.asking == 0 && !auditing || now-asked >= wipePatience; over {
					done(now, obstacle)
				}
			})
		}
	}()
}

// obstacleInFiles leaves out the copies that are Unfound, since the judge looks for their blobs itself.
func (n *Node) obstacleInFiles(hasStrays bool) outage.Obstacle {
	store := n.folder.store
	unfound, unreadable := map[blob.Key]bool{}, store.Unreadable()
	for key := range n.core.Storage.Inventory.Unfound() {
		if unfound[key] = true; store.HasRemains(key) {
			unreadable--
		}
	}
	isNews := func(key blob.Key) bool { return !unfound[key] && !n.core.Storage.Inventory.Has(key) }
	switch {
	case hasStrays || unreadable > 0 && !n.core.Storage.Role.Unreadable || slices.ContainsFunc(store.Vanished(), isNews):
		return outage.Vanished
	case n.accounting.reading:
		return outage.Reading
	case n.accounting.unaware:
		return outage.Unsettled
	}
	return outage.NoObstacle
}
