package repair

import (
	"slices"

	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
)

// standIns finds other keepers for the blobs that this node has no room for. Shedding is slow and goes by averages.
type standIns struct {
	homeless []shortage // still short when all had been asked, the longest ago first; the sweep comes back to those that do not fit here
	offerAt  peer.Time
}

// refusalCost is the bytes of asking a keeper to stand in, and being told no.
const refusalCost = 250

// findStandIn is for a blob that has just found no room.
func (k *Keeper) findStandIn(now peer.Time, s shortage) {
	stretch := k.stretches.At(placement.SliceOf(s.key))
	if stretch == nil {
		return
	}
	k.askedInVain(now, len(stretch.Window)*len(s.key)) // its part of the census
	k.homeless = slices.DeleteFunc(k.homeless, func(h shortage) bool { return h.key == s.key })
	if len(s.sources) < placement.Copies {
		k.offer(now, s, func() {})
	}
}

// offerAgain tries one homeless blob a minute, and the next at once if that was taken. Trying them all, as the
// sweep does, runs the allowance into minutes of debt, in which some keeper may have come by room.
func (k *Keeper) offerAgain(now peer.Time) {
	if now < k.offerAt {
		return
	}
	k.homeless = slices.DeleteFunc(k.homeless, func(h shortage) bool { return !k.lacks(h.key) })
	if len(k.homeless) > 0 {
		s := k.homeless[0]
		k.homeless, k.offerAt = k.homeless[1:], now+lastRetry
		k.offer(now, s, func() { k.offerAt = now })
	}
}

// candidates are the keepers that lack one of this node's blobs: its window, the least crowded first, and then
// any others in view that shed nothing. A copy out there is found as a stray's is.
func (k *Keeper) candidates(s shortage) placement.Line {
	window := k.stretches.At(placement.SliceOf(s.key)).Line
	line := slices.Clone(window)
	slices.SortStableFunc(line, func(a, b peer.Info) int { return int(a.Shed) - int(b.Shed) })
	for _, other := range k.Host.Keepers() {
		if other.Shed == 0 && !placement.Includes(window, other.ID) {
			line = append(line, other)
		}
	}
	return slices.DeleteFunc(line, func(other peer.Info) bool {
		return other.ID == k.Self || slices.Contains(s.sources, other.Contact)
	})
}

// offer asks the candidates in turn until the blob has all its copies, for the sweep's next visit may be minutes
// away. Refusals on the way to one that takes the blob were not in vain.
func (k *Keeper) offer(now peer.Time, s shortage, taken func()) {
	var ask func(now peer.Time, line placement.Line, refusals int)
	ask = func(now peer.Time, line placement.Line, refusals int) {
		if len(line) == 0 {
			k.askedInVain(now, refusals*refusalCost)
			if len(k.homeless) < k.Pace.Census {
				k.homeless = append(k.homeless, s)
			}
			return
		}
		k.Host.AskToStandIn(now, line[0].Contact, s.key, s.sources, func(now peer.Time, stored bool) {
			if !stored {
				ask(now, line[1:], refusals+1)
				return
			}
			taken()
			if s.sources = append(slices.Clip(s.sources), line[0].Contact); len(s.sources) < placement.Copies {
				ask(now, line[1:], 0)
			}
		})
	}
	ask(now, k.candidates(s), 0)
}
