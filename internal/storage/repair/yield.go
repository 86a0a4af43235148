package repair

import (
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/placement"
)

// A blob's third copy is worth more than another's fourth. So a full store tells holders how much of it would yield, and one
// that finds no room elsewhere for a blob at risk asks for that. The store then frees just what those requests lack.
//
// Each deletion leaves three copies that have vouched, and what it makes way for has fewer. So the number of short blobs only falls,
// and nothing that has yielded can displace another in its turn. With blobs of one size, none stays short that the room allows to mend:
// any longer chain of moves can be cut down to one of the steps below (journal/decisions/making-way.md).

// A sacrifice is what it takes to free a copy's room. The lesser are made first.
type sacrifice uint8

const (
	// fourthCopy leaves three that are as well placed.
	fourthCopy sacrifice = iota
	// wellPlacedCopy leaves three, but on fewer campuses, or on machines that are off at night.
	wellPlacedCopy
	// thirdCopy must first be copied to a keeper with room. That may be one which has the blob at risk already.
	thirdCopy

	sacrifices
)

const (
	// maxCandidates of each kind last from one sweep to the next.
	maxCandidates = 4096
	// maxYielding is the copies that make way at once.
	maxYielding = 64
)

// candidates are some of the copies that could make way, with the room of each.
type candidates struct {
	keys [sacrifices]keyset.Table[footprint]
	room int64
}

type footprint int64

// Hash implements keyset.Value. No digest is taken of these tables.
func (footprint) Hash() uint64 { return 0 }

func (c *candidates) add(key blob.Key, kind sacrifice, room int64) {
	if kind == sacrifices || c.keys[kind].Len() == maxCandidates {
		return
	}
	if _, known := c.keys[kind].Get(key); !known {
		c.keys[kind].Put(key, footprint(room))
		c.room += room
	}
}

// take removes one of the cheapest kind, the next from some place on. Stores that chose alike would foil each other's deletions.
func (c *candidates) take(from blob.Key) (key blob.Key, kind sacrifice) {
	for kind < sacrifices && c.keys[kind].Len() == 0 {
		kind++
	}
	if kind < sacrifices {
		key = nextIn(&c.keys[kind], from)
		room, _ := c.keys[kind].Get(key)
		c.keys[kind].Remove(key)
		c.room -= int64(room)
	}
	return key, kind
}

// yielding is a store's making way.
type yielding struct {
	candidates
	steps []yield // under way
	// After maxYielding steps in a row have failed it pauses, twice as long each time, since each has three copies hashed.
	failures int
	pause    time.Duration
	resumeAt peer.Time
}

// A yield is the deletion of one copy, or the move that comes before it.
type yield struct {
	key   blob.Key
	room  int64
	moves bool
}

// isTight reports whether the store may soon lack room for a blob at risk.
func (r *Repairer) isTight() bool {
	used, limit := r.Bodies.Space()
	return !r.Role.Draining && (r.isPressed() || limit-used < blob.MaxSize)
}

// mayHaveRoom lists the other keepers in view that are not known to be full.
func (r *Repairer) mayHaveRoom() []peer.Info {
	return slices.DeleteFunc(slices.Clone(r.Overlay.Keepers().List), func(k peer.Info) bool {
		s := r.stores[k.ID]
		return k.ID == r.Self.ID || s != nil && s.known && !s.hasRoom(k, intake.Request{Size: 1, Reason: placement.Urgent})
	})
}

// sacrificeOf is sacrifices for a copy that must stay. takers are from mayHaveRoom.
func (r *Repairer) sacrificeOf(key blob.Key, copies []placement.Copy, takers []peer.Info) sacrifice {
	others := liveOthers(copies)
	couldTake := func(k peer.Info) bool {
		s := r.stores[k.ID]
		return !slices.ContainsFunc(copies, func(c placement.Copy) bool { return c.ID == k.ID }) &&
			(s == nil || !s.known || s.hasRoom(k, intake.Request{Size: r.Bodies.Size(key), Reason: placement.Urgent}))
	}
	switch {
	case !r.Inventory.Has(key) || r.Inventory.Putting(key):
	case len(others) >= placement.SafeCopies && placement.PlacedAsWell(others, copies[0]):
		return fourthCopy
	case len(others) >= placement.SafeCopies:
		return wellPlacedCopy
	case len(others) == placement.SafeCopies-1 && slices.ContainsFunc(takers, couldTake):
		return thirdCopy
	}
	return sacrifices
}

// roomThatYields is what the store could still free for blobs at risk, or is freeing.
func (r *Repairer) roomThatYields() int64 {
	if r.returns.keeping || r.yielding.failures >= maxYielding {
		return r.roomInHand()
	}
	return r.roomInHand() + r.yielding.room
}

// roomInHand is what the steps under way will free.
func (r *Repairer) roomInHand() int64 {
	room := r.freeing
	for _, step := range r.yielding.steps {
		if step.moves {
			room += step.room
		}
	}
	return room
}

// makeWay frees what the intake lacks. It waits for no lane, since this node's own blobs at risk may be waiting for a store that waits likewise.
func (r *Repairer) makeWay(now peer.Time) {
	y := &r.yielding
	r.followSteps(now)
	if r.Intake.Shortfall() <= r.roomInHand() || r.returns.keeping || y.failures >= maxYielding {
		return
	}
	r.sweepAt = min(r.sweepAt, now+budget.Call) // for more candidates
	takers, b := r.mayHaveRoom(), &batch{Repairer: r}
	defer b.flush(now)
	for looks := sweepStep; looks > 0 && len(y.steps) < maxYielding && r.Intake.Shortfall() > r.roomInHand(); looks-- {
		key, was := y.take(keyset.FirstAt(ring.ID(r.Rand.Uint64())))
		if was == sacrifices {
			return
		}
		switch kind := r.sacrificeOf(key, r.assess(key).copies, takers); {
		case kind > was:
			y.add(key, kind, r.roomOf(key))
		case r.working[key] == nil && !b.yield(now, key):
			return // its takers have yet to answer
		}
	}
}

// yield begins to delete a copy, or to move one that has only two others. It reports whether it could.
func (b *batch) yield(now peer.Time, key blob.Key) bool {
	a := b.assess(key)
	others := liveOthers(a.copies)
	step := yield{key, b.roomOf(key), len(others) < placement.SafeCopies}
	if b.claim(key, urgent); step.moves {
		a.need = placement.Need{Reason: placement.Urgent}
		b.copy(now, key, a, others)
	} else {
		b.giveUp(now, key, others, placement.SafeCopies)
	}
	if b.working[key] == nil {
		return false
	}
	b.yielding.steps = append(b.yielding.steps, step)
	return true
}

// followSteps takes note of those that have ended. A copy that has been moved is the next to go, if its room is still wanted.
func (r *Repairer) followSteps(now peer.Time) {
	y := &r.yielding
	if y.failures >= maxYielding && now >= y.resumeAt {
		y.failures = 0
	}
	y.steps = slices.DeleteFunc(y.steps, func(step yield) bool {
		switch {
		case r.working[step.key] != nil:
			return false
		case !r.Inventory.Has(step.key):
			y.failures, y.pause = 0, 0
		case step.moves && len(liveOthers(r.assess(step.key).copies)) >= placement.SafeCopies:
			y.add(step.key, wellPlacedCopy, step.room)
		default:
			if y.failures++; y.failures == maxYielding {
				y.pause = min(max(2*y.pause, budget.Call), firstStay)
				y.resumeAt = now + y.pause
			}
		}
		return true
	})
}
