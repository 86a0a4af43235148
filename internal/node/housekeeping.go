package node

import (
	"net/netip"
	"slices"
	"time"

	"driftwood/internal/disk"
	"driftwood/internal/disk/journal"
	"driftwood/internal/host"
	"driftwood/internal/peer"
)

const (
	// chorePeriod is how soon a node notices a full disk, a trouble to log, or that it has slept.
	chorePeriod = 2 * time.Second
	// spareDiskPeriod is that for the disk of a node that keeps nothing, as most do, which spares its battery.
	spareDiskPeriod = 20 * time.Second
	// sleepGap is longer than any delay of a busy machine. A gap beyond it was sleep, and not uptime.
	sleepGap = 15 * time.Second
	// Memory is saved as soon as there is somebody to remember, and then ever more rarely, up to this.
	// The early saves are left out while there is nobody new in it.
	maxSavePeriod = 5 * time.Minute
	// refusalsToGiveUp is more than one stray answer could account for.
	refusalsToGiveUp = 3
)

// housekeeper does the slow chores that need the disk or the host, on a goroutine of its own.
type housekeeper struct {
	*Node
	memory     memory
	last       peer.Time
	nextSave   peer.Time
	savedAt    peer.Time
	saved      []acquaintance
	savePeriod time.Duration
	logged     map[string]bool // the troubles of last time
	addresses  []netip.Addr
	wasReady   bool

	keepsNothing bool
	lookedAt     peer.Time // at the disk
}

func (n *Node) keepHouse(remembered memory, addresses []netip.Addr) {
	h := housekeeper{Node: n, memory: remembered, last: host.Steady(), savePeriod: chorePeriod, addresses: addresses}
	h.mindManners()
	h.serveCampus()
	h.shelf.Rescue()
	h.folder.cache.ListRest()
	for n.chores.Set(h.last + chorePeriod); n.chores.Wait(); n.chores.Set(h.last + chorePeriod) {
		h.doChores()
	}
	h.reclaim()
	h.save()
}

// lookAtDisk is most of the chores' cost.
func (h *housekeeper) lookAtDisk() {
	h.lookedAt = h.last
	h.watchFolder()
	h.reclaim()
	h.mendJournals()
	h.mendRun()
	h.serveCampus()
	h.shelf.MeasureSpace()
	h.shelf.Audit()
	h.shelf.SaveSizes()
	h.shelf.Rescue()
}

func (h *housekeeper) doChores() {
	if !h.keepsNothing || h.last-h.lookedAt >= spareDiskPeriod {
		h.lookAtDisk()
	}
	h.mindManners()
	h.watchNetwork()
	alone := len(h.memory.Members) == 0
	var due, busy, ready bool
	var troubles []trouble
	h.loop.enter(func(now peer.Time) {
		h.countUptime(now)
		h.keepsNothing = h.core.Storage.Role.Idle() && h.folder.store.Empty()
		h.accountForVanished(now)
		if alone || now >= h.nextSave {
			h.memory.meet(h.core.Overlay.Remember())
		}
		due = now >= h.nextSave || alone && len(h.memory.Members) > 0
		if spent, isNews := h.core.Statement(now); isNews {
			h.memory.Spent, busy = spent, true
		}
		if labsChanged := h.core.Overlay.HasUnsavedLabs(now); labsChanged || due {
			h.memory.Roster, busy = h.core.Overlay.SaveRoster(now, time.Now()), busy || labsChanged
		}
		if labs := h.core.Storage.Labs; labs.Unsaved {
			h.memory.Labs, labs.Unsaved, busy = labs.Saved(), false, true
		}
		troubles, ready = h.troubles(now), h.core.Overlay.Ready()
		h.steerTunnels()
		mayGiveUp := alone && !ready && !h.login.Exists() // or its page could not offer to sign in
		if link := h.core.Link.Stats(); mayGiveUp && link.Refusals >= refusalsToGiveUp && len(h.refused) == 0 {
			h.refused <- link.Refusal
		}
	})
	if due {
		h.savePeriod = min(2*h.savePeriod, maxSavePeriod)
		h.nextSave = h.last + h.savePeriod
	}
	if due && h.memoryIsStale() || busy {
		h.save()
	}
	if ready && !h.wasReady {
		h.wasReady = true
		h.log.Info("on the ring")
	}
	h.logChanges(troubles)
}

func (h *housekeeper) reclaim() {
	if !h.folder.fs.Hangs() {
		_ = disk.Reclaim(h.folder.fs) // or else next time
	}
}

// mendJournals writes those anew whose files have gone, and tries again with orders that the disk did not take.
func (h *housekeeper) mendJournals() {
	if h.isGone(h.journal.Journal) {
		h.loop.enter(h.core.Storage.JournalGone)
	}
	if h.isGone(h.orderFile.Journal) {
		h.loop.enter(h.rewriteOrders)
	}
	h.orderFile.flush()
}

func (h *housekeeper) isGone(j *journal.Journal) bool {
	return !h.folder.fs.Hangs() && h.folder.fs.Do(j.Check) == journal.ErrGone
}

func (h *housekeeper) mindManners() {
	why, changed, dead := "", false, h.folder.fs.Dead() || h.folder.lost() != nil
	if dead {
		why = "its disk cannot be read"
	} else if h.config.MustRest != nil {
		why = h.config.MustRest()
	}
	h.shelf.Rest(why != "")
	h.loop.enter(func(peer.Time) {
		changed, h.resting = h.resting != why, why
		h.core.Storage.Role.Resting, h.core.Storage.Role.Unreadable = why != "", dead
		recovering := !h.drains && h.folder.store.ServesBuried()
		h.core.Storage.Role.Draining, h.core.Storage.Role.Recovering = h.drains || recovering, recovering
	})
	if changed && why != "" {
		h.log.Info("resting: not storing or serving for others", "why", why)
	} else if changed {
		h.log.Info("done resting")
	}
}

// watchNetwork tells the overlay at once when a laptop has moved, say from the campus to behind a NAT.
func (h *housekeeper) watchNetwork() {
	if !h.config.Listen.Addr().IsUnspecified() {
		return // it is bound to one address, whatever others come and go
	}
	if addresses, err := host.Addresses(); err == nil && !slices.Equal(addresses, h.addresses) {
		h.addresses = addresses
		h.loop.enter(func(now peer.Time) {
			h.core.Link.SetAddresses(h.ownAddresses(addresses))
			h.core.Overlay.NetworkChanged(now)
		})
	}
}

func (h *housekeeper) countUptime(now peer.Time) {
	gap := now - h.last
	h.last = now
	sparesItself := h.resting != "" && !h.core.Storage.Role.Unreadable // a machine that often does is no steady keeper
	h.memory.Uptime.Pass(time.Now(), gap, gap < sleepGap && !sparesItself)
	h.tellHours(&h.memory.Uptime, time.Now())
}

func (h *housekeeper) memoryIsStale() bool {
	isNew := func(a acquaintance) bool { return !slices.Contains(h.saved, a) }
	return h.saved == nil || h.last-h.savedAt >= maxSavePeriod/2 || slices.ContainsFunc(h.memory.Members, isNew)
}

func (h *housekeeper) save() {
	if h.folder.fs.Hangs() {
		return
	}
	memory := h.memory // the save may outlast this call
	if err := h.folder.fs.Save(memoryFile, func() error { return memory.save(h.folder.fs, time.Now()) }); err != nil {
		h.log.Error("cannot write to the data folder", "err", err)
		return
	}
	h.saved, h.savedAt = memory.Members, h.last
}

// logChanges says once when a trouble begins, and once when it ends.
func (h *housekeeper) logChanges(troubles []trouble) {
	current := map[string]bool{}
	for _, t := range troubles {
		if current[t.code] = true; !h.logged[t.code] {
			h.log.Warn(t.advice, "trouble", t.code)
		}
	}
	for code := range h.logged {
		if !current[code] && h.stopping.Err() == nil {
			h.log.Info("the trouble is over", "trouble", code)
		}
	}
	h.logged = current
}
