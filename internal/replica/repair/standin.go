package repair

import (
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/replica/placement"
	"driftwood/internal/ring"
)

// standIns finds other keepers for the blobs that this node has no room for. Shedding is slow and goes by averages.
type standIns struct {
	homeless []shortage // still short when all had been asked, the longest ago first; the sweep comes back to those that do not fit here
	offerAt  peer.Time
	// entrusted says which keepers had each such blob, so that the loss of one is acted on as news. The sweep
	// would come to the blob only as the allowance lets it, which can take ten minutes.
	entrusted map[blob.Key][]ring.ID
}

// maxEntrusted is about 2 MB. A store that lacks more has yet to shed them.
const maxEntrusted = 16_384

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
	if k.entrust(s) < placement.Copies {
		k.offer(now, s, func() {})
	}
}

// entrust notes and counts the blob's sources that are keepers in view. Some may have died since its census.
func (k *Keeper) entrust(s shortage) (copies int) {
	var keepers []ring.ID
	for _, source := range s.sources {
		if placement.Includes(k.Host.Keepers(), source.ID) {
			keepers = append(keepers, source.ID)
		}
	}
	if _, known := k.entrusted[s.key]; known || len(k.entrusted) < maxEntrusted {
		k.entrusted[s.key] = keepers
	}
	return len(keepers)
}

// missKeepers wants afresh each entrusted blob that has just lost a copy which it needs.
func (k *Keeper) missKeepers(now peer.Time) {
	inView := k.Host.Keepers()
	var bereft []blob.Key
	for key, had := range k.entrusted {
		left := slices.DeleteFunc(had, func(id ring.ID) bool { return !placement.Includes(inView, id) })
		switch k.entrusted[key] = left; {
		case !k.lacks(key): // unwatched from now on, so it starts afresh if the duty comes back
			delete(k.entrusted, key)
			k.thwarted.Remove(key)
		case len(left) < min(len(had), placement.Copies):
			bereft = append(bereft, key)
		}
	}
	slices.SortFunc(bereft, blob.Key.Compare) // so that a simulation replays
	for _, key := range bereft {
		k.thwarted.Remove(key)
		k.Want(now, key)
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
			s.sources = append(slices.Clip(s.sources), line[0].Contact)
			if k.entrust(s) < placement.Copies {
				ask(now, line[1:], 0)
			}
		})
	}
	ask(now, k.candidates(s), 0)
}
