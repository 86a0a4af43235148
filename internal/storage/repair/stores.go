package repair

import (
	"maps"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
)

// stores is what keepers have said of their room, so that one without any is asked now and then, and not for each blob.
type stores map[ring.ID]*store

type store struct {
	known       bool      // it has been asked
	heardAt     peer.Time // when it last stored something
	used, limit int64     // as it said
	weight      uint8     // that it gossiped then
	// promised is the bytes on their way to it, and load their part of the window.
	promised, load int64
	// If it seems to have no room, it is tried with one blob at tryAt, and twice as long after each refusal.
	tryAt peer.Time
	gap   time.Duration
}

// A full keeper is tried twice a minute. With over thirty of them it is less, so that they cost about 400 B/s at most.
const longestTryGap, tryGapPerStore = budget.Refresh / 2, time.Second

// hasRoom takes the keeper's own word, or else the weight that it gossips.
func (s *store) hasRoom(k peer.Info, r intake.Request) bool {
	if s == nil || !s.known {
		return k.Weight > 0 && r.Reason != placement.MakeRoom
	}
	return placement.Takes(r.Reason, r.Size, s.used+s.promised, s.limit)
}

func (s *store) swamped() bool { return s != nil && s.load > window/2 }

func (all stores) mayTake(now peer.Time, k peer.Info, r intake.Request) bool {
	s := all[k.ID]
	return s == nil || s.hasRoom(k, r) || s.promised == 0 && (now >= s.tryAt || k.Weight > s.weight)
}

func (all stores) promise(k peer.Info, r intake.Request) {
	if all[k.ID] == nil {
		all[k.ID] = new(store)
	}
	all[k.ID].count(r, 1)
}

func (s *store) count(r intake.Request, change int64) {
	const block = 4 << 10 // the least that a file takes
	s.promised, s.load = s.promised+change*max(r.Size, block), s.load+change*loadOf(r.Size)
}

// learn takes a keeper's reply, and reports whether it has room that it seemed not to have.
func (all stores) learn(now peer.Time, k peer.Info, requests intake.Requests, m intake.Outcome) (opened bool) {
	s, stored, unexplained := all[k.ID], false, false
	for i, r := range requests {
		s.count(r, -1)
		if m.Stored.Has(i) {
			stored, opened = true, opened || !s.hasRoom(k, r)
		} else {
			unexplained = unexplained || placement.Takes(r.Reason, r.Size, m.Used, m.Limit)
		}
	}
	unexplained = unexplained && !stored
	if s.known, s.used, s.limit, s.weight = true, m.Used, m.Limit, k.Weight; unexplained { // it fails, or is no keeper: as good as full
		s.limit = -1
	}
	if stored {
		s.gap, s.heardAt = budget.Beat, now
	} else if now >= s.tryAt { // refusals that come together count once
		s.gap = min(max(2*s.gap, 2*budget.Beat), max(longestTryGap, time.Duration(len(all))*tryGapPerStore))
	}
	s.tryAt = now + s.gap
	return opened
}

// forgetIdle keeps the table to the keepers that are in use.
func (all stores) forgetIdle(now peer.Time) {
	maps.DeleteFunc(all, func(_ ring.ID, s *store) bool { return s.promised == 0 && now > s.tryAt+5*budget.Refresh })
}
