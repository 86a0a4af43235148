package directory

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/budget"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/presence"
)

// whereabouts is what is known of a member that is not in the view. Most searches in a split or after a mass failure
// would be for the same few machines, so that they were not found is remembered too.
type whereabouts struct {
	addr      netip.AddrPort // where it last was, if that is known
	seenAt    peer.Time
	leftAt    peer.Time // the view
	wasLost   bool      // and that was this node's own, not a copy
	found     bool      // by the last search
	until     peer.Time // when that search is out of date
	misses    int
	forClient bool      // the search that waits to begin is
	missAt    peer.Time // when the last search failed
	// waiters is not empty while a search is under way.
	waiters []func(peer.Time, peer.Contact, bool)
}

const (
	// A few searches run at a time, since a cut can make hundreds due at once.
	maxRunning, maxWhereabouts = 8, 1024
	// A vain search is not repeated for firstMiss, and twice as long each time, up to a minute.
	firstMiss = budget.Call
	// lastAddressLife is long enough for repair to have replaced a holder that has gone or resigned.
	lastAddressLife = 5 * time.Minute
)

// InView returns a keeper as this node's own view has it.
func (d *Directory) InView(id ring.ID) (peer.Info, bool) {
	known := d.Overlay.Keepers()
	if i := known.Index(id); i < len(known.List) && known.List[i].ID == id {
		return known.List[i], true
	}
	return peer.Info{}, false
}

// Follow notes who has left the view since it was last called, and their addresses. keeps is whether this node is a keeper.
func (d *Directory) Follow(now peer.Time, keeps bool) {
	view := d.Overlay.Keepers().List
	for _, k := range d.view {
		if !placement.Includes(view, k.ID) {
			if w := d.entry(now, k.ID); w != nil {
				w.addr, w.seenAt, w.found, w.until, w.misses = k.Addr, now, false, 0, 0
				w.leftAt, w.wasLost = now, !d.copied
			}
		}
	}
	d.Labs.Follow(presence.Moment{Running: now, Wall: d.Wall(now)}, d.Self.ID, keeps, d.Overlay.Keepers())
	d.view, d.copied = slices.Clone(view), d.Overlay.Keepers().Copied
}

// Address is where a member is, or was within the last few minutes. It is not valid if that is unknown.
func (d *Directory) Address(now peer.Time, id ring.ID) (addr netip.AddrPort, gone bool) {
	keeper, inView := d.InView(id)
	if w := d.whereabouts[id]; !inView && w != nil && now-w.seenAt < lastAddressLife {
		return w.addr, !w.found
	}
	return keeper.Addr, false
}

// AddressForReader is Address, or else the one that Recall has given.
func (d *Directory) AddressForReader(now peer.Time, id ring.ID) (addr netip.AddrPort, gone bool) {
	if addr, gone = d.Address(now, id); addr.IsValid() || now >= d.recalledUntil {
		return addr, gone
	}
	if i := slices.IndexFunc(d.recalled, func(k peer.Info) bool { return k.ID == id }); i >= 0 {
		return d.recalled[i].Addr, true
	}
	return addr, gone
}

// Recall takes the members that the last process knew. Their addresses stand in for the view while that forms,
// or after a restart of all labs each reader would look its holders up.
func (d *Directory) Recall(now peer.Time, members []peer.Info) {
	d.recalled, d.recalledUntil = members, now+budget.Settle
}

// NoteAddress spares a search for a member that has just been heard.
func (d *Directory) NoteAddress(now peer.Time, at peer.Contact) {
	if _, inView := d.InView(at.ID); inView {
		return
	}
	if w := d.entry(now, at.ID); w != nil {
		w.addr, w.seenAt, w.found, w.until, w.misses = at.Addr, now, true, now+budget.Refresh, 0
	}
}

// SeenAt is when a member was last in the view or heard, or zero.
func (d *Directory) SeenAt(now peer.Time, id ring.ID) peer.Time {
	if _, inView := d.InView(id); inView {
		return now
	}
	if w := d.whereabouts[id]; w != nil {
		return w.seenAt
	}
	return 0
}

// LeftAt is when a member last left the view, or zero.
func (d *Directory) LeftAt(id ring.ID) peer.Time {
	if w := d.whereabouts[id]; w != nil {
		return w.leftAt
	}
	return 0
}

// WasLost reports whether a member has ever left this node's own view.
func (d *Directory) WasLost(id ring.ID) bool {
	return d.whereabouts[id] != nil && d.whereabouts[id].wasLost
}

func (d *Directory) entry(now peer.Time, id ring.ID) *whereabouts {
	if len(d.whereabouts) >= maxWhereabouts && d.whereabouts[id] == nil {
		maps.DeleteFunc(d.whereabouts, func(_ ring.ID, w *whereabouts) bool { return now >= w.until && w.waiters == nil })
	}
	if len(d.whereabouts) < maxWhereabouts && d.whereabouts[id] == nil {
		d.whereabouts[id] = new(whereabouts)
	}
	return d.whereabouts[id]
}

// NeedsLookup reports whether a Search would begin one.
func (d *Directory) NeedsLookup(now peer.Time, id ring.ID) bool {
	_, inView := d.InView(id)
	w := d.whereabouts[id]
	return !inView && (w == nil || w.waiters == nil && (now >= w.until || w.found && d.Peers.Silent(now, id)))
}

// MissedAt is when the search failed whose result Search would now repeat. It is Never if there is none.
func (d *Directory) MissedAt(now peer.Time, id ring.ID) peer.Time {
	if w := d.whereabouts[id]; w != nil && !w.found && now < w.until {
		return w.missAt
	}
	return peer.Never
}

// Search finds a member's address. It calls done once, and later.
func (d *Directory) Search(now peer.Time, id ring.ID, done func(now peer.Time, at peer.Contact, found bool)) {
	keeper, found := d.InView(id)
	if w := d.whereabouts[id]; !found && w != nil && w.waiters != nil {
		w.waiters = append(w.waiters, done)
		return
	} else if d.NeedsLookup(now, id) && d.entry(now, id) != nil {
		d.whereabouts[id].waiters, d.queue = append(d.whereabouts[id].waiters, done), append(d.queue, id)
		d.Alarms.Set(now, d.startSearch)
		return
	} else if !found && w != nil {
		keeper.Contact, found = peer.Contact{ID: id, Addr: w.addr}, w.found
	}
	d.Alarms.Set(now, func(now peer.Time) { done(now, keeper.Contact, found) })
}

// SearchForClient is Search at the expense of the budget for extra work, which gets it back if the member is found.
// It reports false, and does nothing, if that cannot be afforded.
func (d *Directory) SearchForClient(now peer.Time, id ring.ID, done func(now peer.Time, at peer.Contact, found bool)) bool {
	pays := d.NeedsLookup(now, id)
	if pays && !d.Peers.Afford(now, rpc.LookupCalls) {
		return false
	}
	d.Search(now, id, func(now peer.Time, at peer.Contact, found bool) {
		if pays && found {
			d.Peers.Refund(rpc.LookupCalls)
		}
		done(now, at, found)
	})
	if w := d.whereabouts[id]; pays && w != nil {
		w.forClient = true
	}
	return true
}

func (d *Directory) startSearch(now peer.Time) {
	if len(d.queue) == 0 || d.running == maxRunning {
		return
	}
	id := d.queue[0]
	d.queue, d.running = d.queue[1:], d.running+1
	take := func(now peer.Time, found peer.Found) {
		d.running--
		d.Alarms.Set(now, d.startSearch)
		w := d.whereabouts[id]
		if w.found = found.OK && found.Owner.ID == id; w.found {
			w.addr, w.seenAt, w.until, w.misses = found.Owner.Addr, now, now+budget.Refresh, 0
		} else {
			w.until, w.misses, w.missAt = now+min(firstMiss<<w.misses, budget.Refresh), min(w.misses+1, 8), now
		}
		waiters := w.waiters
		w.waiters = nil
		for _, done := range waiters {
			done(now, peer.Contact{ID: id, Addr: w.addr}, w.found)
		}
	}
	if w := d.whereabouts[id]; w.forClient {
		w.forClient = false
		d.Overlay.Search(now, id, take)
	} else {
		d.Calls.Ceiling.Bill(func() { d.Overlay.Search(now, id, take) })
	}
}

// Seek finds a member for a client that must have today's answer, and remembers nothing. If it is not found, it has no address.
// It may call done before it returns.
func (d *Directory) Seek(now peer.Time, id ring.ID, done func(peer.Time, peer.Contact)) {
	if keeper, inView := d.InView(id); inView {
		done(now, keeper.Contact)
		return
	}
	d.Overlay.Search(now, id, func(now peer.Time, found peer.Found) {
		if found.OK && found.Owner.ID == id {
			done(now, found.Owner.Contact)
		} else {
			done(now, peer.Contact{ID: id})
		}
	})
}
