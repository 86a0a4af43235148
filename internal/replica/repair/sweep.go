package repair

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/names"
	"driftwood/internal/replica/placement"
)

// sweeper finds the copies that are missing, whatever events the node has failed to see.
type sweeper struct {
	sweep   *sweep // nil between two
	sweepAt peer.Time
	retry   time.Duration

	thwarted  names.Set // blobs that nobody had, or that found no room, when last tried
	againFrom blob.Key  // the first of those whose turn it is
	behind    bool      // the last sweep did not try them all, so the next need only wait for the allowance
}

// A sweep goes once through the names of this node's stretches.
type sweep struct {
	next          blob.Key
	duty, missing int
	resumed       bool // it passes over those that an earlier one has tried
	putOff        bool // some blob that was thwarted before had to wait for the allowance
}

const (
	sweepStep = 10_000 // names a beat: about a millisecond
	sweepGap  = 10 * time.Minute
	// A sweep that left something undone is repeated, ever less often.
	firstRetry, lastRetry = 2 * time.Second, time.Minute
)

func (s *sweeper) sweepSoon(now peer.Time) { s.sweepAt, s.retry = min(s.sweepAt, now), 0 }

func (s *sweeper) sweepAgain(now peer.Time) {
	if now+s.retry < s.sweepAt {
		s.retry = min(max(2*s.retry, firstRetry), lastRetry)
		s.sweepAt = min(s.sweepAt, now+s.retry)
	}
}

// sweepOn continues the sweep, and returns the next missing keys of one stretch.
func (k *Keeper) sweepOn(now peer.Time) (keys []blob.Key) {
	if k.sweep == nil {
		if now < k.sweepAt && !(k.behind && k.Pace.Retries.Allows(now)) {
			return nil
		}
		k.sweep, k.sweepAt = &sweep{resumed: k.againFrom != blob.Key{}}, now+sweepGap
	}
	w, steps := k.sweep, 0
	for _, s := range k.stretches {
		arc := s.Arc()
		if arc.Last < w.next.Position() || !s.Line.MayHold(k.Self) {
			continue
		}
		if arc.First > w.next.Position() {
			w.next = names.FirstAt(arc.First)
		}
		for key := range k.Names.From(w.next, arc.Last) {
			if steps++; steps > sweepStep || len(keys) == k.Pace.Census {
				w.next = key
				return keys
			}
			if k.inspect(now, key) {
				keys, k.underway[key] = append(keys, key), true
			}
		}
		if len(keys) > 0 && s.Last < placement.Everything.Last {
			w.next = names.FirstAt(arc.Last + 1)
			return keys
		}
	}
	k.endSweep(now)
	return keys
}

// inspect adds a key to the sweep's counts, and reports whether to go and get it now.
func (k *Keeper) inspect(now peer.Time, key blob.Key) bool {
	if !k.shouldHold(key) {
		return false
	}
	if k.sweep.duty++; k.Held.Has(key) {
		return false
	}
	k.sweep.missing++
	return !k.underway[key] && k.mayTry(now, key)
}

// mayTry lets a first attempt go at once. Only those that have failed before wait, in turn, for the
// allowance, so that blobs which cannot be had never hold up those that can.
func (k *Keeper) mayTry(now peer.Time, key blob.Key) bool {
	if !k.thwarted.Has(key) {
		return true
	}
	k.sweepAgain(now)
	if key.Compare(k.againFrom) < 0 {
		return false
	}
	if k.sweep.putOff = k.sweep.putOff || !k.Pace.Retries.Allows(now); !k.sweep.putOff {
		k.againFrom = names.After(key)
	}
	return !k.sweep.putOff
}

func (k *Keeper) endSweep(now peer.Time) {
	w := k.sweep
	k.behind = w.putOff || w.resumed
	if k.sweep, k.stats.Missing = nil, w.missing; !w.putOff {
		k.againFrom = blob.Key{}
	}
	if w.missing == 0 {
		k.thwarted = names.Set{}
	}
	k.adjustShed(now, w.duty)
}

// adjustShed has a keeper whose duty outgrows its store pass some keys on to the next in line.
func (k *Keeper) adjustShed(now peer.Time, duty int) {
	used, limit := k.Host.Space()
	if now < k.shedAt || k.Held.Len() == 0 && limit > 0 && k.shed == 0 {
		return
	}
	need := float64(duty) * float64(used) / float64(max(k.Held.Len(), 1))
	if shed := placement.NextShed(k.shed, (need+1)/float64(max(limit, 1))); shed != k.shed {
		k.shed, k.shedAt = shed, now+placement.ShedGap
	}
}
