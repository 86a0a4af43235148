package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/intake"
	"driftwood/internal/storage/placement"
	"driftwood/internal/traffic"
)

// stores is what keepers have said of their room, so that one without any is asked now and then, and not for each blob.
type stores map[ring.ID]*store

type store struct {
	known                bool      // it has been asked
	heardAt              peer.Time // when it last stored something
	used, limit, reserve int64     // as it said
	yielding             int64     // likewise
	forStranded          int64     // likewise, when it was last asked for such a copy
	askedForStranded     bool
	weight               uint8 // that it gossiped then
	// load is the part of the window that is on its way to it, and promised the bytes of that which it should take.
	load, promised int64
	awaitedFrom    peer.Time     // its last reply, or when it was given a load after none
	pace           pace          // of its copies alone
	took           time.Duration // its last reply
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
	if r.Reason == placement.Stranded && s.askedForStranded && s.promised+placement.Footprint(r.Size) > s.forStranded {
		return false
	}
	if r.Displaces {
		return s.yielding > 0 && s.used+s.promised+r.Size <= s.limit+s.yielding
	}
	return placement.Takes(r.Reason, r.Size, s.used+s.promised, s.limit, s.reserve)
}

// isRoomy reports whether both its gossip and its own word say that one more copy leaves it short of full.
func (s *store) isRoomy(k peer.Info, size int64) bool {
	return k.Weight > 0 && (s == nil || !s.known || placement.Takes(placement.Routine, 0, s.used+s.promised+size, s.limit, s.reserve))
}

// tightestLast reorders the ranked targets that are not roomy, so that a store's last room is left to blobs that have no other choice.
func (all stores) tightestLast(targets []peer.Info, size int64) {
	tightness := func(k peer.Info) float64 {
		s := all[k.ID]
		switch {
		case s.isRoomy(k, size):
			return 0
		case s == nil || !s.known:
			return placement.Full
		}
		return placement.Fill(s.used+s.promised, s.limit)
	}
	slices.SortStableFunc(targets, func(a, b peer.Info) int { return cmp.Compare(tightness(a), tightness(b)) })
}

// isUnheard reports whether it has just been asked, and has yet to say what room it has.
func (s *store) isUnheard(now peer.Time) bool {
	return s != nil && !s.known && now-s.awaitedFrom < budget.Settle
}

// delay is how long one more copy seems likely to wait there.
func (s *store) delay(now peer.Time) time.Duration {
	if s == nil || s.load == 0 {
		return 0
	}
	return max(s.took, now-s.awaitedFrom)
}

// awaits reports whether a copy of the blob is on its way there, in that class or a greater one.
func (s *store) awaits(key blob.Key, class traffic.Class) bool {
	for ; s != nil && class < traffic.Classes; class++ {
		if s.pace.underWay[trip{key: key, class: class}] != nil {
			return true
		}
	}
	return false
}

// unproven reports whether it has been given far more than it has lately stored.
func (s *store) unproven() bool {
	return s != nil && len(s.pace.underWay) >= 2*fewCopies && s.load > 2*s.pace.carried
}

// choose takes the best of the targets that is not far slower than another, for it would set the pace of all,
// and the blobs in its line would stay at risk. If all are slow, the cause is more likely this node's own link.
func (all stores) choose(now peer.Time, targets []peer.Info, reason placement.Reason) peer.Info {
	quickest := slices.MinFunc(targets, func(a, b peer.Info) int { return cmp.Compare(all[a.ID].delay(now), all[b.ID].delay(now)) })
	atRisk, patience := reason >= placement.Urgent, paceTime
	if atRisk {
		patience /= 2
	}
	patience = max(patience, 2*all[quickest.ID].delay(now))
	for _, k := range targets {
		if s := all[k.ID]; s == nil || s.delay(now) <= patience && s.load <= window/2 && !(atRisk && s.unproven()) {
			return k
		}
	}
	return quickest
}

func (all stores) mayTake(now peer.Time, k peer.Info, r intake.Request) bool {
	s := all[k.ID]
	return s == nil || s.hasRoom(k, r) || s.load == 0 && (now >= s.tryAt || k.Weight > s.weight)
}

// promise sets no room aside for a trial, or a blob that will never fit would keep out all those that do.
func (all stores) promise(k peer.Info, r intake.Request) {
	s := cmp.Or(all[k.ID], new(store))
	if all[k.ID], s.load = s, s.load+loadOf(r.Size); !s.known || s.hasRoom(k, r) {
		s.promised += max(r.Size, placement.Block)
	}
}

// learn takes a keeper's reply, and reports whether it has room that it seemed not to have.
func (all stores) learn(now peer.Time, k peer.Info, requests intake.Requests, m intake.Outcome) (opened bool) {
	s, stored, fits := all[k.ID], false, false
	for i, r := range requests {
		s.load, s.promised = s.load-loadOf(r.Size), max(0, s.promised-max(r.Size, placement.Block))
		stored, fits = stored || m.Stored.Has(i), fits || m.Fits(r)
		opened = opened || !s.hasRoom(k, r) && (m.Stored.Has(i) || m.Limit-m.Used > max(0, s.limit-s.used) && s.limit > 0)
	}
	if !stored && slices.ContainsFunc(requests, func(r intake.Request) bool { return r.Displaces }) {
		m.Yielding = 0 // its word is taken again at its next trial
	}
	opened = opened || !stored && requests[0].Purpose().Class().AtRisk() && m.Yielding > s.yielding
	s.known, s.used, s.limit, s.reserve, s.yielding, s.weight = true, m.Used, m.Limit, m.Reserve, m.Yielding, k.Weight
	if requests[0].Reason == placement.Stranded {
		s.forStranded, s.askedForStranded = m.ForStranded, true
	}
	if fits && !stored { // it fails, or is no keeper: as good as full
		s.limit, s.yielding = -1, 0
	}
	if stored {
		s.gap, s.heardAt = budget.Beat, now
	} else if now >= s.tryAt { // refusals that come together count once
		s.gap = min(max(2*s.gap, 2*budget.Beat), max(longestTryGap, time.Duration(len(all))*tryGapPerStore))
	}
	s.tryAt, s.awaitedFrom = now+s.gap, now
	return opened
}

// forgetIdle keeps the table to the keepers that are in use.
func (all stores) forgetIdle(now peer.Time) {
	maps.DeleteFunc(all, func(_ ring.ID, s *store) bool { return s.load == 0 && now > s.tryAt+5*budget.Refresh })
}
