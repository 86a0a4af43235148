package node

import (
	"time"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
)

// accounting finds out, for a drain or a rescue that may never end, which blobs can do without the files that have gone from the store.
// A volume that is not mounted looks just like an emptied one, and would leave with the machine.
type accounting struct {
	keys   []blob.Key // yet to be asked after, in this pass
	asking int
	nextAt peer.Time
	gap    time.Duration
}

// A few blobs are asked after at once, as a client would. Those that are left are asked after ever more rarely.
const accountingWidth, longestAccountingGap = 4, time.Minute

func (h *housekeeper) accountForVanished(now peer.Time) {
	a := &h.accounting
	if !h.core.Storage.Role.Draining && h.folder.store.Stranded() == 0 || a.asking > 0 || now < a.nextAt {
		return
	}
	if a.keys = h.folder.store.Vanished(); len(a.keys) > 0 {
		a.gap = min(a.gap+chorePeriod, longestAccountingGap)
	}
	for range accountingWidth {
		h.askAfterNext(now)
	}
}

func (h *housekeeper) askAfterNext(now peer.Time) {
	a := &h.accounting
	if len(a.keys) == 0 {
		return
	}
	key := a.keys[0]
	a.keys, a.asking = a.keys[1:], a.asking+1
	h.core.Storage.Secured(now, key, func(now peer.Time, secured bool) {
		if a.asking--; secured {
			h.folder.store.SetVanished(key, false)
			h.core.Storage.Inventory.Forget(key)
		}
		a.nextAt = now + a.gap
		h.askAfterNext(now)
	})
}
